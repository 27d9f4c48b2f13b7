package export

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/delta"
)

// openedPieces is how many of the readingPieces may be kept as text between the questions of a comparison.
const openedPieces = 64

// openID names a piece's text, and the rendering that it came from.
type openID struct {
	fileID
	start, end base.Key
	as         form
}

// openPiece is a piece that has been decoded. It has one owner, who must hand it to [opened.put].
type openPiece struct {
	text  []byte // from [piece.SpareFrames]
	holds piece.Contents
	rows  *delta.Piece // of that text; nil until it is first compared

	// These are set while it is kept.
	slot   *piece.Buffer
	expiry *time.Timer
}

// opened keeps pieces for their next question, since decoding one costs more than answering all three. A piece that is not kept costs only that.
// When it is full it refuses new ones. Dropping the oldest would serve no question at all of a client with a wider window.
type opened struct {
	slots *piece.Pool
	most  int

	mu     sync.Mutex
	pieces map[openID]*openPiece
}

// take returns nil unless the piece is kept.
func (o *opened) take(id openID) *openPiece {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.pieces[id]
	if p != nil {
		p.expiry.Stop()
		delete(o.pieces, id)
	}
	return p
}

// put keeps a piece for a while if more questions are to come and there is room, and otherwise frees it.
func (o *opened) put(id openID, p *openPiece, more bool) {
	if more && o.keep(id, p) {
		return
	}
	piece.SpareFrames.Put(p.text)
	if p.slot != nil {
		p.slot.Release()
	}
}

func (o *opened) keep(id openID, p *openPiece) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pieces[id] != nil || len(o.pieces) >= o.most || o.slots.Crowded() {
		return false
	}
	if p.slot == nil {
		p.slot = o.slots.TryGet()
	}
	if p.slot == nil {
		return false
	}
	o.pieces[id], p.expiry = p, time.AfterFunc(piece.Tenure, func() { o.drop(id) })
	return true
}

func (o *opened) drop(id openID) {
	p := o.take(id)
	if p != nil {
		o.put(id, p, false)
	}
}
