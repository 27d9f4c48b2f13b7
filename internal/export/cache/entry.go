package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

const (
	// A piece's file may grow to maxFileGrowth times the length of one rendering, as edits are appended to it.
	maxFileGrowth = 3
	// soundFor is how long frames that have been written or checked may be sent without another check.
	// For about that long they are still in the kernel's memory.
	soundFor = 30 * time.Second
)

// Entry is a piece's rendering at one instant, as it lies in a file. Once it is cached, no field changes except checked.
type Entry struct {
	piece piece.ID
	ts    base.Timestamp
	tally piece.Tally
	holds piece.Contents
	depth int // how many patches its index has

	file        *cacheFile
	layout      patch.Layout // of the frames
	indexLayout patch.Layout
	index       patch.Shape

	checked atomic.Pointer[time.Time] // all of the frames have been written or checked since then
}

func (e *Entry) checkedWithin(d time.Duration) bool { return time.Since(*e.checked.Load()) < d }

// newEntry describes the answer to a request, if that is written to a file at an offset. old is what it edits, if anything.
func newEntry(req piece.Request, res piece.Result, b *piece.Buffer, old *Entry, at int64) (e *Entry, err error) {
	frames := patch.Stretch{Start: at, End: at + int64(len(b.Frames))}
	index := patch.Stretch{Start: frames.End, End: frames.End + int64(len(b.Index))}
	if old == nil {
		e = &Entry{
			piece: req.Piece(), ts: req.TS, tally: req.Want, holds: res.Holds, layout: patch.Layout{frames}, indexLayout: patch.Layout{index},
			index: patch.Shape{Base: index.Len(), Total: index.Len(), Sum: piece.IndexSum(0, b.Index)},
		}
		e.checked.Store(new(time.Now()))
		return e, nil
	}
	e = &Entry{
		piece: req.Piece(), ts: req.TS, tally: req.Want, holds: piece.PlainContents(req.TS, req.Want.Size.Bytes), depth: old.depth,
		indexLayout: slices.Clone(old.indexLayout).Append(index),
		index:       patch.Shape{Base: old.index.Base, Total: old.index.Total + index.Len(), Sum: piece.IndexSum(old.index.Sum, b.Index)},
	}
	e.holds.Digest = res.Holds.Digest
	e.checked.Store(old.checked.Load())
	if index.Len() > 0 {
		e.depth++
	}
	if e.holds.Digest == old.holds.Digest {
		e.holds.TextHash = old.holds.TextHash
	}
	if req.Offer.Room > 0 {
		stack := patch.Shape{Base: old.holds.Shape.Base, Total: old.holds.Shape.Total + res.Holds.Shape.Total, Sum: e.index.Sum}
		e.layout = slices.Clone(old.layout).Append(frames)
		if stack.Patched() {
			e.holds.Shape, e.holds.Oldest = stack, min(old.holds.Oldest, req.TS)
		}
		e.holds.Tag = piece.Tag{Bytes: e.layout.Len(), Sum: b.Frames.Sum(old.holds.Tag.Sum)}
		return e, nil
	}
	edits := slices.Clone(res.Edits)
	for i, edit := range edits {
		edits[i].Add = patch.Stretch{Start: at + edit.Add.Start, End: at + edit.Add.End}
	}
	e.layout, err = patch.Apply(nil, old.layout, edits)
	e.holds.Tag = piece.Tag{Bytes: e.layout.Len(), Sum: b.Frames.Sum(old.holds.Tag.Sum)}
	return e, err
}

// room returns how long a patch on e may be, for a piece of some size.
func (e *Entry) room(pieceBytes int64) int64 {
	return pieceBytes + pieceBytes/e.piece.StackSurplus() - e.holds.Shape.Total
}

// spent reports whether e has been edited so often that it is better to render the piece afresh. The caller holds the cache's mu.
func (e *Entry) spent() bool {
	return e.depth == patch.MaxPatches || e.index.Total > piece.MaxIndexBytes || e.file.bytes > maxFileGrowth*(e.layout.Len()+e.index.Base)
}
