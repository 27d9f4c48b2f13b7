package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// stream is a kind of request, with its own schedule and its own latency figures.
type stream int

const (
	readStream stream = iota
	writeStream
	hotStream
	largeStream
	plainStream // reads over plain HTTP
	streams
)

func (s stream) String() string {
	return [streams]string{"reads", "writes", "hot", "large", "plain reads"}[s]
}

const (
	// maxInFlight bounds a stream's connections. More requests queue, and their wait counts as latency.
	maxInFlight = 1024
	maxQueued   = 1 << 20
	// settleFor is how long a transaction is repeated. The server remembers one for ten minutes.
	settleFor = 5 * time.Minute
)

// request is a point read or a transaction, and when it is due.
type request struct {
	due    time.Duration
	id     int64
	writes []write
}

// runTraffic sends this worker's share of the live load until w.nightEnd. nextID is above every id in the table.
func (w *worker) runTraffic(ctx context.Context, nextID int64) error {
	load, share := w.cfg.Load, float64(w.cfg.LoadWorkers)
	rates := [streams]float64{
		readStream:  load.Reads * (1 - load.PlainReads) / share,
		plainStream: load.Reads * load.PlainReads / share,
		writeStream: load.Writes / (float64(1+load.TxnRows) / 2) / share,
		hotStream:   load.Hot / share,
	}
	if load.LargeEvery > 0 && w.index == 0 {
		rates[largeStream] = 1 / load.LargeEvery.Seconds()
	}
	g, ctx := errgroup.WithContext(ctx)
	for s := range streams {
		if w.index >= w.cfg.LoadWorkers || rates[s] == 0 {
			continue
		}
		rng := rand.New(rand.NewPCG(w.cfg.Ledger.Seed, uint64(w.index)<<8|uint64(s)))
		source := newWorkload(w.ledger, load, rng, nextID+int64(w.index), int64(w.cfg.LoadWorkers))
		g.Go(func() error { return w.runStream(ctx, s, rates[s], source) })
	}
	return g.Wait()
}

// runStream is an open loop: requests fall due as a Poisson process, whatever became of earlier ones.
func (w *worker) runStream(ctx context.Context, s stream, rate float64, source *workload) error {
	// A timer that woke late would add to the baseline's latency, and make every ratio to it look too good.
	alarm, err := wait.NewAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()

	queue := make(chan request, int(min(2*rate*w.cfg.Load.Timeout.Seconds()+1, maxQueued)))
	var senders sync.WaitGroup
	defer senders.Wait()
	defer close(queue)
	// Senders start only as they are needed: a channel serves its receivers in turn, so spare ones would all be cold.
	var started, unanswered atomic.Int64
	sender := func() {
		for req := range queue {
			w.send(ctx, s, req)
			unanswered.Add(-1)
		}
	}

	var due time.Duration
	for {
		gap := source.rng.ExpFloat64() / rate
		if s == largeStream {
			gap = 1 / rate
		} else if after := w.cfg.Load.SurgeAfter; after > 0 && due >= w.cfg.nightStart()+after {
			gap /= 2
		}
		due += time.Duration(min(gap, 1e6) * float64(time.Second))
		req := source.request(s, due)
		for {
			if ctx.Err() != nil || min(due, w.rec.now()) >= time.Duration(w.nightEnd.Load()) {
				return context.Cause(ctx)
			}
			early := due - w.rec.now()
			if early <= 0 {
				w.rec.update(func() { w.rec.Lateness.Add(-early) })
				break
			}
			alarm.Sleep(min(early, 100*time.Millisecond))
		}
		select {
		case queue <- req:
			if min(unanswered.Add(1), maxInFlight) > started.Load() {
				started.Add(1)
				senders.Go(sender)
			}
		default:
			w.rec.failed(s, due, "not sent")
		}
	}
}

func (w *workload) request(s stream, due time.Duration) request {
	switch s {
	case readStream, plainStream:
		return request{due: due, id: w.read()}
	case writeStream:
		return request{due: due, writes: w.transaction()}
	case hotStream:
		return request{due: due, writes: w.hotTransfer()}
	default:
		return request{due: due, writes: w.largeTransfer()}
	}
}

func (w *worker) send(ctx context.Context, s stream, req request) {
	limited, cancel := context.WithDeadline(ctx, w.rec.start.Add(req.due+w.cfg.Load.Timeout))
	defer cancel()
	// In an overload every request would otherwise leave the queue just before its deadline, and none could succeed.
	if ctx.Err() != nil || w.rec.now()-req.due > w.cfg.Load.Timeout*3/4 {
		w.rec.failed(s, req.due, "not sent")
		return
	}
	if s == readStream || s == plainStream {
		w.finish(s, req, w.read(limited, s, req.id))
		return
	}

	for i := range req.writes {
		req.writes[i].Worker = uint16(w.index)
	}
	ops, key := operations(w.ledger, w.cfg.Table, req.writes), client.NewIdempotencyKey()
	floor := w.rec.newestAcked()
	ts, err := w.client.CommitWithKey(limited, key, ops...)
	w.finish(s, req, err)
	if client.CodeOf(err) == client.OutcomeUnknown {
		// The transaction still counts as failed, but the replay must know whether it committed.
		if ts, err = w.settle(ctx, key, ops); !settled(err) {
			w.rec.update(func() { w.rec.Unsettled++ })
		}
	}
	if err == nil {
		w.rec.committed(req.writes, ts, floor)
	}
}

func (w *worker) finish(s stream, req request, err error) {
	if err != nil {
		w.rec.failed(s, req.due, string(client.CodeOf(err)))
	} else {
		w.rec.succeeded(s, req.due)
	}
}

func (w *worker) read(ctx context.Context, s stream, id int64) error {
	get := w.client.Get
	if s == plainStream {
		get = w.plain.Get
	}
	r := read{ID: id, Sent: w.rec.now(), Worker: uint16(w.index)}
	row, err := get(ctx, w.cfg.Table, keyOf(w.ledger, id))
	if err == nil {
		r.Found, r.Version, r.Hash = true, row.Version, xxhash.Sum64(row.Row)
	} else if client.CodeOf(err) != client.RowNotFound {
		return err
	}
	w.rec.update(func() { w.rec.Reads.append(r) })
	return nil
}

// settle repeats a transaction until its outcome is known.
func (w *worker) settle(ctx context.Context, key string, ops []client.Op) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, settleFor)
	defer cancel()
	for {
		ts, err := w.client.CommitWithKey(ctx, key, ops...)
		if settled(err) || wait.For(ctx, 100*time.Millisecond) != nil {
			return ts, err
		}
	}
}

// settled reports whether the answer to a repeat also gives the outcome of the earlier attempts.
func settled(err error) bool {
	code := client.CodeOf(err)
	return err == nil || code == client.ConditionFailed || code == client.Overflow
}
