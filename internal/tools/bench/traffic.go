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
	plainReadStream  // over plain HTTP
	plainWriteStream // likewise
	jointStream      // transfers over two tables
	streams
)

func (s stream) String() string {
	return [streams]string{"reads", "writes", "hot", "large", "plain reads", "plain writes", "joint writes"}[s]
}

func (s stream) reads() bool { return s == readStream || s == plainReadStream }
func (s stream) plain() bool { return s == plainReadStream || s == plainWriteStream }

const (
	// standingSenders is how many goroutines a stream keeps. It also bounds a plain stream's connections:
	// more of its requests queue, and their wait counts as latency.
	standingSenders = 1024
	maxUnanswered   = 1 << 20
	// settleFor is how long a transaction is repeated. The server remembers one for ten minutes.
	settleFor = 5 * time.Minute
)

// request is a point read or a transaction, and when it is due.
type request struct {
	due    time.Duration
	table  uint8
	id     int64
	writes []write
}

// runTraffic sends this worker's share of the live load until w.nightEnd. nextID is above every id in the table.
func (w *worker) runTraffic(ctx context.Context, nextID int64) error {
	load, share := w.cfg.Load, float64(w.cfg.LoadWorkers)
	rates := [streams]float64{
		readStream:       load.Reads * (1 - load.PlainReads) / share,
		plainReadStream:  load.Reads * load.PlainReads / share,
		writeStream:      load.Writes * (1 - (load.PlainWrites + load.JointWrites)) / (float64(1+load.TxnRows) / 2) / share,
		plainWriteStream: load.Writes * load.PlainWrites / (float64(1+load.TxnRows) / 2) / share,
		jointStream:      load.Writes * load.JointWrites / (float64(2+load.TxnRows) / 2) / share,
		hotStream:        load.Hot / share,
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
		source := newWorkload(w.tables[0].Ledger, len(w.tables), load, rng, nextID+int64(w.index), int64(w.cfg.LoadWorkers))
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

	queue := make(chan request, int(min(2*rate*w.cfg.Load.Timeout.Seconds()+1, maxUnanswered)))
	var senders sync.WaitGroup
	defer senders.Wait()
	defer close(queue)
	// Senders start only as they are needed: a channel serves its receivers in turn, so spare ones would all be cold.
	var started, unanswered, extra atomic.Int64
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
		// Requests for a slow key must not make those for other keys wait here, where the cluster could not help it.
		if !s.plain() && unanswered.Load() >= standingSenders && extra.Load() < int64(cap(queue)) {
			extra.Add(1)
			senders.Go(func() {
				w.send(ctx, s, req)
				extra.Add(-1)
			})
			continue
		}
		select {
		case queue <- req:
			if min(unanswered.Add(1), standingSenders) > started.Load() {
				started.Add(1)
				senders.Go(sender)
			}
		default:
			w.rec.failed(s, due, "not sent")
		}
	}
}

func (w *worker) send(ctx context.Context, s stream, req request) {
	limited, cancel := context.WithDeadline(ctx, w.rec.start.Add(req.due+w.cfg.Load.Timeout))
	defer cancel()
	queued := w.rec.now() - req.due
	w.rec.update(func() { w.rec.Queued[s].Add(queued) })
	// In an overload every request would otherwise leave the queue just before its deadline, and none could succeed.
	if ctx.Err() != nil || queued > w.cfg.Load.Timeout*3/4 {
		w.rec.failed(s, req.due, "not sent")
		return
	}
	var via liveClient = w.clients[rand.IntN(len(w.clients))]
	if s.plain() {
		via = w.plain
	}
	if s.reads() {
		w.finish(s, req, w.read(limited, via, w.tables[req.table], req.id))
	} else {
		w.commit(ctx, limited, via, req.writes, func(err error) { w.finish(s, req, err) })
	}
}

// commit sends a transaction while limited lasts, and tells answered what came of that. It then learns the outcome, if that is unknown, and records it.
func (w *worker) commit(ctx, limited context.Context, via liveClient, writes []write, answered func(error)) {
	for i := range writes {
		writes[i].Worker = uint16(w.index)
	}
	ops, key := operations(w.tables, writes), client.NewIdempotencyKey()
	floor := w.rec.newestAcked()
	ts, err := via.CommitWithKey(limited, key, ops...)
	answered(err)
	if client.CodeOf(err) == client.OutcomeUnknown {
		// The transaction still counts as failed, but the replay must know whether it committed.
		if ts, err = settle(ctx, via, key, ops); !settled(err) {
			w.rec.update(func() { w.rec.Unsettled++ })
		}
	}
	if err == nil {
		w.rec.committed(writes, ts, floor)
	}
}

func (w *worker) finish(s stream, req request, err error) {
	if err != nil {
		w.rec.failed(s, req.due, string(client.CodeOf(err)))
	} else {
		w.rec.succeeded(s, req.due)
	}
}

func (w *worker) read(ctx context.Context, via liveClient, t *table, id int64) error {
	r := read{ID: id, Table: t.index, Sent: w.rec.now(), Worker: uint16(w.index)}
	row, err := via.Get(ctx, t.name, keyOf(t.Ledger, id))
	if err == nil {
		r.Found, r.Version, r.Hash = true, row.Version, xxhash.Sum64(row.Row)
	} else if client.CodeOf(err) != client.RowNotFound {
		return err
	}
	w.rec.update(func() { w.rec.Reads.append(r) })
	return nil
}

// settle repeats a transaction until its outcome is known.
func settle(ctx context.Context, via liveClient, key string, ops []client.Op) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, settleFor)
	defer cancel()
	for {
		ts, err := via.CommitWithKey(ctx, key, ops...)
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
