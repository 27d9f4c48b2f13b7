package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// attempt makes one request about the piece to n, and hands the answer to receive.
// It returns nil if the answer ended cleanly.
func (f *fetch) attempt(
	ctx context.Context, n *node, retry *retrier, request func(context.Context, *node) *http.Request, receive func(http.Header, *watchedBody) error,
) *failure {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	sent := f.pace.bytesFrom(n)
	body := &watchedBody{watched: &watched{ctx: ctx, download: f.download, node: n, sent: sent, asked: time.Now()}}
	req := request(ctx, n)
	limits := f.limitsOn(n, retry, req)
	go orCancel(cancel, func() { f.watch(ctx, cancel, body.watched, limits) })
	defer func(before int64) { f.crowdedOut = body.received.Load() == 0 && sent.Load() > before }(sent.Load())

	f.asked.Store(true)
	resp, fail := f.client.roundTrip(n, req)
	if fail == nil {
		defer resp.Body.Close()
		if !f.payload().isAnswer(resp) {
			fail := refusal(n, resp)
			fail.disowned = fail.disowned || fail.code == Forbidden
			return fail
		}
		f.digest = cmp.Or(resp.Header.Get(digest.Header), f.digest)
		f.textHash = cmp.Or(digest.Parse(resp.Header.Get(digest.TextHashHeader)), f.textHash)
		n.noteAnswer()
		body.ReadCloser = resp.Body
		f.link.addBodies(1)
		body.end = sync.OnceFunc(func() { f.link.addBodies(-1) })
		defer body.end()
		err := receive(resp.Header, body)
		if err == nil {
			f.took = time.Since(body.asked)
			return nil
		}
		fail = linkFailure(n, err)
	}
	if errors.Is(fail.err, errMoved) {
		retry.failed = f.pace.slowNodes() // the node that it moves to may have failed it before
	}
	f.client.distrustIdle(fail.err)
	stalled := errors.Is(fail.err, errStalled)
	f.patient = (f.patient || stalled) && body.received.Load() == 0
	if body.received.Load() > 2*maxBlockBytes {
		f.stalls = 0 // so the pauses are not those of a node that paces each block
	} else if stalled {
		f.stalls++
	}
	if errors.Is(fail.err, errSlow) {
		f.detours++
		f.pace.avoid(n)
	}
	return fail
}

func (f *fetch) isAnswer(resp *http.Response) bool {
	return resp.StatusCode == http.StatusOK && hasExportBytes(resp.Header)
}

// hasExportBytes tells a node's answer to a download from a proxy's own page.
func hasExportBytes(answer http.Header) bool { return answer.Get("Tidemark-Checksum") != "" }

// request asks for the rest of the piece.
func (f *fetch) request(ctx context.Context, n *node) *http.Request {
	skip := int64(len(*f.data))
	has := patch.Progress{Bytes: skip, Of: f.shape}
	if f.takesPatches() {
		skip = 0
	}
	req := f.client.request(ctx, n, &call{method: http.MethodGet, path: *f.path.Load(), query: f.query(skip)})
	if f.takesPatches() {
		req.Header.Set(patch.AcceptHeader, has.String())
	} else {
		delete(req.Header, "Authorization") // the URL is signed, and only patches need more
	}
	if f.takesColumns() {
		req.Header.Set(piece.AcceptColumnsHeader, f.packed.progress().String())
	}
	if f.compresses() {
		req.Header["Accept-Encoding"] = acceptZstd
	}
	return req
}

// query names the piece, but for its first bytes.
func (f *fetch) query(skip int64) string {
	return fmt.Sprintf("offset=%d&length=%d", f.Offset+skip, f.Bytes-skip)
}

// shapeOf returns the shape that an answer announces, which is zero unless it holds a stack.
func (f *fetch) shapeOf(answer http.Header) (shape patch.Shape, err error) {
	if announced := answer.Get(patch.ShapeHeader); announced != "" {
		if shape, err = patch.ParseShape(announced); err != nil || !f.mayBe(shape) {
			f.unpatched = true
			return shape, fmt.Errorf("a piece of %d bytes came with the unexpected shape %.100q", f.Bytes, announced)
		}
	}
	return shape, nil
}

func (f *fetch) mayBe(stack patch.Shape) bool {
	return f.takesPatches() && stack.Total <= maxStackFactor*f.Bytes
}

// receive keeps as much of a body as can be used, even if it is cut short. It continues f.data only if it has the same shape.
func (f *fetch) receive(answer http.Header, body *watchedBody) error {
	shape, err := f.shapeOf(answer)
	if err != nil {
		return err
	}
	if answer.Get(piece.ColumnsHeader) != "" {
		return f.receiveColumns(answer, shape, body)
	}
	f.packed.drop()
	if shape != f.shape {
		f.restart()
		f.shape = shape
	}
	f.makeRoom()
	if answer.Get("Content-Encoding") != "zstd" {
		had := len(*f.data)
		if *f.data, err = fill(*f.data, body); len(*f.data)-had >= maxBlockBytes {
			f.fruitless = 0
		}
		return err
	}
	// Decoding in one go, straight into place, spares the copy that a streaming decoder makes.
	missing := int(f.length()) - len(*f.data)
	wire := wireBuffers.get(missing + missing/8 + 1024)
	*wire, err = fill(*wire, body)
	body.end()

	// Given a cut stream, DecodeAll returns the whole blocks along with its error.
	data, decodeErr := decoder.DecodeAll(*wire, *f.data)
	if f.zstd && len(*f.data) == 0 && !f.shape.Patched() && int64(len(data)) == f.Bytes && err == nil && decodeErr == nil {
		f.frames = wire
	} else {
		defer wireBuffers.put(wire)
	}
	if len(data) > len(*f.data) {
		*f.data, f.fruitless = data, 0
	} else if len(*wire) > 0 {
		f.fruitless++
	}
	if err == nil {
		err = decodeErr
	}
	return err
}

// fill appends r to buf without growing it.
func fill(buf []byte, r io.Reader) ([]byte, error) {
	for len(buf) < cap(buf) {
		n, err := r.Read(buf[len(buf):cap(buf)])
		buf = buf[:len(buf)+n]
		if err == io.EOF {
			return buf, nil
		} else if err != nil {
			return buf, err
		}
	}
	return buf, errTooLong
}
