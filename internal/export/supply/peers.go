package supply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Nodes ask each other for frames with a POST whose body is a [piece.Request], after its length. The answer is a run
// of big-endian 32-bit words. Zero means "still working"; any other is the length of a [piece.Result],
// which follows, and then come the frames. So a busy peer can be told from a dead one within
// a second, and is not given up on, which would only add to the load.
const (
	piecePath  = "/export/v4/piece"  // a whole, checked piece from its home
	renderPath = "/export/v4/render" // the first part of a span from a replica

	keepAliveEvery = 150 * time.Millisecond
	firstPatience  = 900 * time.Millisecond // how long a peer may be silent; it grows with each round
	callTimeout    = 12 * time.Second       // for a peer that keeps talking, but whose disk is stuck
	suspectFor     = 3 * time.Second        // long enough for the cluster to notice a death
)

var errSilent = errors.New("the peer went silent")

// peers calls other nodes, and remembers which of them failed to answer lately.
type peers struct {
	client   *http.Client
	failedAt sync.Map // base.NodeID to the time.Time of the failure
}

func (p *peers) suspects(node meta.Node) bool { return p.suspected(node.ID) }

func (p *peers) suspected(node base.NodeID) bool {
	at, ok := p.failedAt.Load(node)
	return ok && time.Since(at.(time.Time)) < suspectFor
}

// call appends a peer's frames to b. After an error b is as it was.
func (p *peers) call(ctx context.Context, node meta.Node, path string, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	rewind := b.Mark()
	res, err := p.exchange(ctx, "http://"+node.Addr+path, req, b)
	switch {
	case err != nil:
		rewind()
		if ctx.Err() == nil {
			p.failedAt.Store(node.ID, time.Now())
		}
	case res.Failure != "":
		err = errors.New(res.Failure)
	}
	return res, err
}

func (p *peers) exchange(ctx context.Context, url string, req piece.Request, b *piece.Buffer) (res piece.Result, err error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, callTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := firstPatience * time.Duration(min(1+req.Round, 4))
	silence := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer silence.Stop()

	body := bytes.NewBuffer(piece.SpareIndexes.Grow(nil, 0))
	if err := errors.Join(writeMessage(body, &req), writeIndex(body, req)); err != nil {
		return res, err
	}
	defer func() {
		if err == nil { // otherwise the transport may still be reading it
			piece.SpareIndexes.Put(body.Bytes())
		}
	}()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body.Bytes()))
	if err != nil {
		return res, err
	}
	resp, err := p.client.Do(post)
	if err != nil {
		return res, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return res, fmt.Errorf("the peer answered %s", resp.Status)
	}
	return readAnswer(&watchedReader{resp.Body, silence, patience}, req, b)
}

// watchedReader lets a timer fire only if a single read takes too long.
type watchedReader struct {
	r        io.Reader
	silence  *time.Timer
	patience time.Duration
}

func (w *watchedReader) Read(p []byte) (int, error) {
	w.silence.Reset(w.patience)
	return w.r.Read(p)
}

// peerHandler answers requests with what produce puts in a buffer from the given pool.
func (s *Supplier) peerHandler(buffers *piece.Pool, produce func(context.Context, piece.Request, *piece.Buffer) (piece.Result, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req, err := readRequest(r.Body)
		defer piece.SpareIndexes.Put(req.Offer.IndexData)
		if err != nil {
			http.Error(w, "malformed request: "+err.Error(), http.StatusBadRequest)
			return
		}
		// The deadline frees the buffer if the peer stops reading. If no deadline can be set, the buffer is freed when the connection ends.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(callTimeout))

		var res piece.Result
		stop := keepAlive(w)
		b, err := buffers.Get(r.Context())
		if err == nil {
			defer b.Release()
			res, err = produce(r.Context(), req, b)
		}
		for i := 0; i < len(res.Changes) && err == nil; i++ {
			err = s.pacer.WaitBatched(r.Context(), pace.ToPeer, int(res.Changes[i].Size()))
		}
		stop()
		if err != nil {
			res = piece.Result{Failure: err.Error()}
		}
		if writeAnswer(w, res, b, func(payload []byte) error { return s.sendToPeer(r.Context(), w, payload) }) != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

func readRequest(body io.Reader) (req piece.Request, err error) {
	if err := readMessage(body, &req); err != nil {
		return req, err
	}
	if req.Format > base.CSV || req.Round < 0 || len(req.Span.Start) < piece.TableKeyLen || !req.Span.Contains(req.From) {
		return req, errors.New("it names no piece")
	}
	if err := readIndex(body, &req); err != nil {
		return req, err
	}
	_, err = io.Copy(io.Discard, body) // or the server would not notice the caller hang up
	return req, err
}

// keepAlive writes "still working" to w until stop is called.
func keepAlive(w http.ResponseWriter) (stop func()) {
	quit := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		tick := time.NewTicker(keepAliveEvery)
		defer tick.Stop()
		for {
			select {
			case <-quit:
				return
			case <-tick.C:
			}
			if _, err := w.Write(make([]byte, 4)); err != nil || http.NewResponseController(w).Flush() != nil {
				return
			}
		}
	})
	return func() {
		close(quit)
		running.Wait()
	}
}

func (s *Supplier) sendToPeer(ctx context.Context, w io.Writer, payload []byte) error {
	return s.pacer.Send(ctx, pace.ToPeer, int64(len(payload)), func(from, to int64) error {
		_, err := w.Write(payload[from:to])
		return err
	})
}
