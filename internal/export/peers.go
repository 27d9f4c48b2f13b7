package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// Nodes ask each other for frames with a POST whose body is a [request]. The answer is a run
// of big-endian 32-bit words. Zero means "still working"; any other is the length of a [result],
// which follows, and then come the frames. So a busy peer can be told from a dead one within
// a second, and is not given up on, which would only add to the load.
const (
	piecePath  = "/export/v1/piece"  // a whole, checked piece from its home
	renderPath = "/export/v1/render" // the first part of a span from a replica

	keepAliveEvery = 150 * time.Millisecond
	firstPatience  = 900 * time.Millisecond // of silence; it grows with each round
	callTimeout    = 12 * time.Second       // for a peer that keeps talking, but whose disk is stuck
	suspectFor     = 3 * time.Second        // long enough for the cluster to notice a death
)

var errSilent = errors.New("the peer went silent")

// peers calls other nodes, and remembers which of them failed to answer lately.
type peers struct {
	client   *http.Client
	suspects sync.Map // base.NodeID to the time.Time of the failure
}

func (p *peers) suspected(node base.NodeID) bool {
	at, ok := p.suspects.Load(node)
	return ok && time.Since(at.(time.Time)) < suspectFor
}

// call appends a peer's frames to b. After an error b is as it was.
func (p *peers) call(ctx context.Context, node meta.Node, path string, req request, b *buffer) (result, error) {
	kept := len(b.frames)
	res, err := p.exchange(ctx, "http://"+node.Addr+path, req, b)
	switch {
	case err != nil:
		b.frames = b.frames[:kept]
		if ctx.Err() == nil {
			p.suspects.Store(node.ID, time.Now())
		}
	case res.Failure != "":
		err = errors.New(res.Failure)
	}
	return res, err
}

func (p *peers) exchange(ctx context.Context, url string, req request, b *buffer) (res result, err error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, callTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := firstPatience * time.Duration(min(1+req.Round, 4))
	silence := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer silence.Stop()

	encoded, err := req.MarshalMsg(nil)
	if err != nil {
		return res, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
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

// readAnswer reads a result, and appends the frames that follow it to b.
func readAnswer(body io.Reader, req request, b *buffer) (res result, err error) {
	if err := readMessage(body, &res); err != nil {
		return res, err
	}
	// Frames of bytes that do not compress are a little longer than those bytes.
	if res.FrameSize < 0 || res.FrameSize > 2*req.Want.Size.Bytes+maxMessageBytes {
		return res, fmt.Errorf("the answer has %d bytes for a piece of %d", res.FrameSize, req.Want.Size.Bytes)
	}
	kept := len(b.frames)
	b.frames = b.frames.withRoom(res.FrameSize)[:kept+int(res.FrameSize)]
	if _, err := io.ReadFull(body, b.frames[kept:]); err != nil {
		return res, err
	}
	// Reading to the end lets the connection be used again.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return res, err
	}
	return res, b.frames[kept:].check(res.Tally.Size.Bytes)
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
func (s *Service) peerHandler(buffers *pool, produce func(context.Context, request, *buffer) (result, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var req request
		encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
		if err == nil {
			_, err = req.UnmarshalMsg(encoded)
		}
		if err != nil || req.Format > base.CSV || req.Round < 0 || len(req.Span.Start) < len(base.RowKey(0, nil)) {
			http.Error(w, "malformed request", http.StatusBadRequest)
			return
		}
		// The deadline frees the buffer if the peer stops reading. Without one, its connection ending does.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(callTimeout))

		var res result
		var payload frames
		stop := keepAlive(w)
		b, err := buffers.get(r.Context())
		if err == nil {
			defer b.release()
			res, err = produce(r.Context(), req, b)
		}
		stop()
		if err != nil {
			res = result{Failure: err.Error()}
		} else {
			payload, res.FrameSize = b.frames, int64(len(b.frames))
		}
		if s.answer(r.Context(), w, res, payload) != nil {
			panic(http.ErrAbortHandler)
		}
	}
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

func (s *Service) answer(ctx context.Context, w io.Writer, res result, payload frames) error {
	if err := writeMessage(w, &res); err != nil {
		return err
	}
	for slice := range slices.Chunk(payload, sliceBytes) {
		if err := s.pace(ctx, toPeer, len(slice)); err != nil {
			return err
		}
		if _, err := w.Write(slice); err != nil {
			return err
		}
	}
	return nil
}
