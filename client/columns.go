package client

import (
	"context"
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
	shape    patch.Shape // of the text that a piece's frames stand for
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

func (p *packed) isWhole() bool { return p.frames != nil && int64(len(*p.frames)) >= p.tag.Bytes }

// expect prepares for an answer, which goes on from the bytes so far if it has their tag.
func (p *packed) expect(tag piece.Tag) {
	if tag != p.tag {
		if p.progress().Bytes > 0 {
			p.restarts++
		}
		p.drop()
		p.frames, p.tag = wireBuffers.get(int(tag.Bytes)+1), tag
	}
}

// receive keeps every byte of an answer, even if it is cut short.
func (p *packed) receive(tag piece.Tag, body io.Reader) (err error) {
	p.expect(tag)
	if *p.frames, err = fill(*p.frames, body); int64(len(*p.frames)) < tag.Bytes {
		return err
	}
	return nil
}

// takesColumns reports whether the next request may be answered with columns.
func (f *fetch) takesColumns() bool {
	return f.columns != nil && f.takesPatches() && len(*f.data) == 0 && f.packed.restarts < maxColumnRestarts
}

// requestColumns asks for nothing but frames of columns, which may be those of stacks.
func (d *download) requestColumns(ctx context.Context, n *node, query string, has piece.Progress) *http.Request {
	req := d.client.request(ctx, n, &call{method: http.MethodGet, path: *d.path.Load(), query: query})
	req.Header.Set(patch.AcceptHeader, patch.Progress{}.String())
	req.Header.Set(piece.AcceptColumnsHeader, has.String())
	req.Header["Accept-Encoding"] = acceptZstd
	return req
}

func (f *fetch) mayHave(tag piece.Tag) bool {
	return f.takesColumns() && tag.Bytes <= maxStackFactor*f.Bytes+maxBlockBytes
}

// receiveColumns adds a body to f.packed.
func (f *fetch) receiveColumns(answer http.Header, shape patch.Shape, body *watchedBody) error {
	announced := answer.Get(piece.ColumnsHeader)
	tag, err := piece.ParseTag(announced)
	if err != nil || !f.mayHave(tag) {
		f.unpatched = true
		return fmt.Errorf("a piece of %d bytes came with the unexpected columns %.100q", f.Bytes, announced)
	}
	f.gotColumns.Store(true)
	f.packed.shape = shape
	return f.receiveStriped(tag, body)
}

// unpack waits until the writer is near, and turns whole frames into f.data. Frames that cannot be decoded leave that empty.
func (f *fetch) unpack(ctx context.Context) {
	f.land(true)
	defer f.packed.drop()
	select {
	case <-f.place.near:
	case <-ctx.Done():
		return
	}
	f.shape = f.packed.shape
	f.makeRoom()
	blocks, check := f.columns, f.newCheck()
	if !f.shape.Patched() {
		blocks = blocks.WithWatcher(check.AddRows)
	}
	if text, err := frameCodec.AppendText(*f.data, *f.packed.frames, f.length(), blocks); err == nil {
		*f.data, f.check = text, check
	}
}
