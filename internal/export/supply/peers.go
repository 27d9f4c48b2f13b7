package supply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Nodes ask each other for frames with a POST whose body is a [piece.Request], after its length. The answer is a [piece.Result],
// after its length, and then the frames. It comes in parts, and an empty part means "still working". So a busy peer can be told
// from a dead one within a second, and from one behind a slow link, and is not given up on, which would only add to the load.
// A call has no other limit on its time, so a node whose disk is stuck falls silent too.
const (
	piecePath    = "/export/v4/piece"    // a whole, checked piece from its home
	renderPath   = "/export/v4/render"   // the first part of a span from a replica
	derivePath   = "/export/v4/derive"   // a recipe's rows in a section, or their runs, from the section's home
	readBackPath = "/export/v4/recall"   // a piece's stored rows, from a sorted batch at its section's home
	gatherPath   = "/export/v4/gather"   // a piece of a measured export, from the home of the section that has its rows
	describePath = "/export/v4/describe" // a part's length and hash, from its home
	encodePath   = "/export/v4/encode"   // a whole part, from the node that has its rows

	keepAliveEvery = 150 * time.Millisecond
	firstPatience  = 900 * time.Millisecond // how long a peer may be silent; it grows with each round
	stuckAfter     = 12 * time.Second       // for one step of work, or one write of an answer
	suspectFor     = 3 * time.Second        // long enough for the cluster to notice a death
	slowFor        = 30 * time.Second       // how long a peer whose link was too slow is avoided

	// A saturated node has hundreds of requests waiting, and saying so for each would take a tenth of its cores.
	// So one that has waited for longWait hears only that often. Its asker still gives up at once on a peer that the cluster finds to be down.
	longWait, longPatience = 1500 * time.Millisecond, 3 * time.Second
	// patientQuery says that the asker knows that. A node of release 0.5 neither sends nor heeds it.
	patientQuery = "patient"
)

var (
	errSilent = errors.New("the peer went silent")
	errPaused = errors.New("the peer was silent for a moment")
)

// peers calls other nodes, and remembers which of them failed to answer lately.
type peers struct {
	client   *http.Client
	live     func() []meta.Node
	failedAt sync.Map // base.NodeID to the time.Time of the failure
	lostAt   sync.Map // likewise, unless the peer was silent for only a moment
	slowAt   sync.Map // likewise, for [errSlowLink]
}

func (p *peers) suspects(node meta.Node) bool { return p.suspected(node.ID) }

func (p *peers) suspected(node base.NodeID) bool {
	return lately(&p.failedAt, node, suspectFor) || p.slow(node)
}

// lost is [peers.suspected] for work that would be costly to move. A saturated node may well be silent for a moment.
func (p *peers) lost(node base.NodeID) bool {
	return lately(&p.lostAt, node, suspectFor) || p.slow(node)
}

func (p *peers) slow(node base.NodeID) bool { return lately(&p.slowAt, node, slowFor) }

func lately(times *sync.Map, node base.NodeID, within time.Duration) bool {
	at, ok := times.Load(node)
	return ok && time.Since(at.(time.Time)) < within
}

// call appends a peer's frames to b. After an error b is as it was.
// A peer that is known to be slow is asked only as a last resort, and so is given all the time that it needs.
func (p *peers) call(ctx context.Context, node meta.Node, path string, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	return p.callFor(ctx, ctx, node, path, req, b)
}

// callFor is [peers.call] for work that may outlast its caller. It does so only once the answer has begun.
func (p *peers) callFor(ctx, caller context.Context, node meta.Node, path string, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	rewind := b.Mark()
	defer pace.Waiting(ctx)()
	res, err := p.exchange(ctx, caller, node, path, req, b)
	switch {
	case err != nil:
		rewind()
		if errors.Is(err, errSlowLink) {
			p.slowAt.Store(node.ID, time.Now())
		} else if caller.Err() == nil {
			p.failedAt.Store(node.ID, time.Now())
			if !errors.Is(err, errPaused) {
				p.lostAt.Store(node.ID, time.Now())
			}
		}
	case res.Failure != "":
		err = errors.New(res.Failure)
	}
	return res, err
}

func (p *peers) exchange(ctx, caller context.Context, node meta.Node, path string, req piece.Request, b *piece.Buffer) (res piece.Result, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	answer := &watchedReader{patience: firstPatience * time.Duration(min(1+req.Round, 4))}
	began := time.Now()
	answer.silence = time.AfterFunc(answer.patience, func() {
		more := longPatience
		switch {
		case answer.begun.Load(): // frames come at the pace of the peer's governor, with no words between them
			more = stuckAfter
		case time.Since(began) <= longWait && path != derivePath: // which another node could answer only by sorting the section again
			cancel(errPaused)
			return
		}
		if reads := answer.reads.Load(); !p.outwait(ctx, node.ID, more, func() bool { return answer.reads.Load() != reads }) {
			cancel(errSilent)
		}
	})
	defer answer.silence.Stop()
	defer context.AfterFunc(caller, func() {
		if !answer.begun.Load() {
			cancel(context.Cause(caller))
		}
	})()
	parts := &partReader{r: answer, patient: p.slow(node.ID)}

	req.Rank = uint8(wait.RankIn(ctx))
	body := bytes.NewBuffer(piece.SpareIndexes.Grow(nil, int64(req.Msgsize()+len(req.Offer.IndexData))))
	if err := errors.Join(writeMessage(body, &req), writeIndex(body, req)); err != nil {
		return res, err
	}
	defer func() {
		if err == nil { // otherwise the transport may still be reading it
			piece.SpareIndexes.Put(body.Bytes())
		}
	}()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node.Addr+path+"?"+patientQuery, bytes.NewReader(body.Bytes()))
	if err != nil {
		return res, err
	}
	post.Header["Idempotency-Key"] = nil // so a connection from before the peer's reboot is replaced, and does not make it a suspect
	resp, err := p.client.Do(post)
	if err != nil {
		return res, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return res, fmt.Errorf("the peer answered %s", resp.Status)
	}
	answer.r = resp.Body
	if err := readMessage(parts, &res); err != nil {
		return res, err
	}
	answer.begun.Store(true)
	return res, readPayloads(parts, req, res, b)
}

// outwait reports whether heard comes true within a time, and while a node stays up.
func (p *peers) outwait(ctx context.Context, node base.NodeID, limit time.Duration, heard func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !heard() {
		if !slices.ContainsFunc(p.live(), func(n meta.Node) bool { return n.ID == node }) || wait.For(ctx, firstPatience/2) != nil {
			return false
		}
	}
	return true
}

// watchedReader lets a timer fire only if a single read takes too long.
type watchedReader struct {
	r        io.Reader
	silence  *time.Timer
	patience time.Duration
	reads    atomic.Int64
	begun    atomic.Bool // the result has come
}

func (w *watchedReader) Read(p []byte) (int, error) {
	w.reads.Add(1)
	w.silence.Reset(w.patience)
	return w.r.Read(p)
}

// producer answers a request, and puts what follows the result in a buffer.
type producer = func(context.Context, piece.Request, *piece.Buffer) (piece.Result, error)

// peerHandler answers requests with what produce puts in a buffer from the given pool.
func (s *Supplier) peerHandler(buffers *piece.Pool, produce producer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req, err := readRequest(r.Body)
		defer piece.SpareIndexes.Put(req.Offer.IndexData)
		if err != nil {
			http.Error(w, "malformed request: "+err.Error(), http.StatusBadRequest)
			return
		}
		ctx, unfollow := s.pacer.Follow(wait.WithRank(wait.WithAssurance(r.Context(), req.Recipe == ""), wait.Rank(req.Rank)))
		defer unfollow()
		if req.StandIn {
			ctx = pace.WithConsumer(ctx, func() governor.Consumer { return governor.StandIn })
		}
		out := peerWriter{w}

		var b *piece.Buffer
		defer func() {
			if b != nil {
				b.Release()
			}
		}()
		res, err := contain.Value(func() (res piece.Result, err error) {
			defer s.keepAlive(out, r.URL.RawQuery == patientQuery)()
			resume := pace.Waiting(ctx)
			b, err = buffers.Get(ctx)
			resume()
			if err == nil {
				res, err = produce(ctx, req, b)
			}
			for i := 0; i < len(res.Changes) && err == nil; i++ {
				err = s.pacer.WaitBatched(ctx, pace.ToPeer, int(res.Changes[i].Size()))
			}
			return res, err
		})
		s.logPanic(err)
		if err != nil {
			res = piece.Result{Failure: err.Error()}
		}
		if writeAnswer(out, res, b, func(payload []byte) error { return s.sendToPeer(ctx, out, payload) }) != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

// peerWriter flushes each write as one part, and gives it a deadline that frees the buffer if the peer stops reading.
type peerWriter struct{ w http.ResponseWriter }

func (p peerWriter) Write(data []byte) (int, error) {
	control := http.NewResponseController(p.w)
	_ = control.SetWriteDeadline(time.Now().Add(stuckAfter)) // without one, the buffer is freed when the connection ends
	n, err := writePart(p.w, data)
	if err != nil {
		return n, err
	}
	return n, control.Flush()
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

// keepAlive writes "still working" to w until stop is called, unless the request has lasted long and the node is stuck.
func (s *Supplier) keepAlive(w io.Writer, patient bool) (stop func()) {
	began, quit, ended := time.Now(), make(chan struct{}), make(chan struct{})
	contain.Go(func() error {
		tick := time.NewTicker(keepAliveEvery)
		defer tick.Stop()
		for {
			select {
			case <-quit:
				return nil
			case <-tick.C:
			}
			if patient && time.Since(began) > longWait {
				tick.Reset(longWait)
			}
			if time.Since(began) > stuckAfter && s.isStuck() {
				continue
			}
			if _, err := w.Write(nil); err != nil {
				return err
			}
		}
	}, func(error) { close(ended) }) // the peer notices the silence
	return func() {
		close(quit)
		<-ended
	}
}

// isStuck reports whether some step of the node's work has hung. Hundreds of waiting requests ask that, and each look goes through them all, so they share one.
func (s *Supplier) isStuck() bool {
	s.stuckLooks.Do(func() { s.stuck.Store(s.pacer.Stuck(stuckAfter)) })
	return s.stuck.Load()
}

func (s *Supplier) sendToPeer(ctx context.Context, w io.Writer, payload []byte) error {
	return s.pacer.Send(ctx, pace.ToPeer, int64(len(payload)), func(from, to int64) error {
		_, err := w.Write(payload[from:to])
		return err
	})
}
