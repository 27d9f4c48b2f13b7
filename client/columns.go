package client

import (
	"fmt"
	"io"
	"net/http"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// maxColumnRestarts is how often a piece's columns may have to begin again before it is asked for as text,
// which can go on from any node. Columns can go on only from a node that has the very same frames.
const maxColumnRestarts = 3

var frameCodec = func() *piece.Codec {
	codec, err := piece.NewCodec()
	if err != nil {
		panic(err) // its options are constants
	}
	return codec
}()

// tableOf returns nil if the export does not describe its table, or has a type that this release does not know.
func tableOf(export Export) *schema.Table {
	if export.Schema == nil {
		return nil
	}
	table, _ := schema.Compile(*export.Schema)
	return table
}

// packed is what has arrived of an answer that has a tag: a piece as frames of columns, an outline, or the rows that a base lacks.
type packed struct {
	frames   *[]byte // from wireBuffers; nil if none has arrived
	tag      piece.Tag
	restarts int
}

func (p *packed) progress() piece.Progress {
	if p.frames == nil {
		return piece.Progress{}
	}
	return piece.Progress{Bytes: int64(len(*p.frames)), Of: p.tag}
}

func (p *packed) drop() {
	if p.frames != nil {
		wireBuffers.put(p.frames)
	}
	p.frames, p.tag = nil, piece.Tag{}
}

// receive keeps every byte of an answer, even if it is cut short. The answer goes on from the bytes so far if it has their tag.
func (p *packed) receive(tag piece.Tag, body io.Reader) (err error) {
	if tag != p.tag {
		if p.progress().Bytes > 0 {
			p.restarts++
		}
		p.drop()
		p.frames, p.tag = wireBuffers.get(int(tag.Bytes)+1), tag
	}
	if *p.frames, err = fill(*p.frames, body); int64(len(*p.frames)) < tag.Bytes {
		return err
	}
	return nil
}

// takesColumns reports whether the next request may be answered with columns.
func (f *fetch) takesColumns() bool {
	return f.columns != nil && f.takesPatches() && len(*f.data) == 0 && f.packed.restarts < maxColumnRestarts
}

// receiveColumns decodes the frames into f.data once they are whole.
func (f *fetch) receiveColumns(answer http.Header, body io.Reader) error {
	p, announced := &f.packed, answer.Get(piece.ColumnsHeader)
	tag, err := piece.ParseTag(announced)
	if err != nil || !f.takesColumns() || tag.Bytes > maxStackFactor*f.Bytes+maxBlockBytes {
		f.unpatched = true
		return fmt.Errorf("a piece of %d bytes came with the unexpected columns %.100q", f.Bytes, announced)
	}
	if err := p.receive(tag, body); err != nil {
		return err
	}
	defer p.drop()
	if err := f.expect(answer.Get(patch.ShapeHeader)); err != nil {
		return err
	}
	// Frames that cannot be decoded leave f.data empty, and so count as a bad copy.
	if text, err := frameCodec.AppendText(*f.data, *p.frames, f.length(), f.columns); err == nil {
		*f.data = text
	}
	return nil
}
