package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/uplink"
)

const (
	batchRows  = 2000
	batchBytes = 512 << 10 // or one larger row; with its framing, a batch passes a proxy that takes 1 MiB, as nginx does

	maxOpenBytes   = 96 << 20 // in batches that are still filling
	maxQueuedBytes = 96 << 20 // in batches that are waiting or on their way
	maxQueued      = 512

	commitsPerLeader = 4
	rangesMaxAge     = time.Second
)

var errNotSent = errors.New("an earlier transaction has failed")

// Tally counts the rows that were sent.
type Tally struct {
	Rows      int64 `json:"rows"`                     // committed
	Uncertain int64 `json:"uncertain_rows,omitempty"` // in transactions whose outcome is unknown
}

// writer puts rows into a table, in many transactions at once. Each holds rows of one range,
// so it needs no agreement between ranges. A transaction waits for every earlier one whose keys
// could meet its own, which is all that "the last row wins" rests on: the list of ranges may
// be stale or change at any time.
//
// Only tally may be called concurrently. After a failure it starts no more transactions.
type writer struct {
	ctx     context.Context
	cluster Cluster
	table   string

	lanes     []lane
	listed    time.Time
	openBytes int
	queued    []*receipt
	leaders   map[string]*semaphore.Weighted

	window          *uplink.Window
	room            *semaphore.Weighted
	rows, uncertain atomic.Int64
	failure         atomic.Pointer[error] // the first
}

// lane gathers rows for one range.
type lane struct {
	start  []byte
	leader *semaphore.Weighted
	batch  batch
}

type batch struct {
	json bytes.Buffer // which grows in fewer steps than a slice
	ends []int
	// onlyNew and deletes are those of each row.
	onlyNew, deletes []bool
	keys             keySpan
	// yearZero says that some row needs [client.Op.AllowYearZero].
	yearZero bool
}

// receipt is what later batches know of a queued one.
type receipt struct {
	keys keySpan
	done chan struct{}
}

func (r *receipt) finished() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// newWriter returns a writer that works until ctx ends. The caller must close it.
func newWriter(ctx context.Context, cluster Cluster, table string) (*writer, error) {
	w := &writer{
		ctx: ctx, cluster: cluster, table: table,
		leaders: map[string]*semaphore.Weighted{},
		window:  uplink.NewWindow(commitsPerLeader),
		room:    semaphore.NewWeighted(maxQueuedBytes),
	}
	if err := w.listRanges(); err != nil {
		return nil, err
	}
	return w, nil
}

// put queues copies of rows. It blocks while too much is queued. Its error may be that of an earlier transaction.
func (w *writer) put(rows []row) error {
	if time.Since(w.listed) > rangesMaxAge {
		_ = w.listRanges() // the old list still works; if the cluster does not, a commit says so
	}
	for _, r := range rows {
		next := sort.Search(len(w.lanes), func(i int) bool { return bytes.Compare(w.lanes[i].start, r.key) > 0 })
		l := &w.lanes[max(next-1, 0)]
		b := &l.batch
		if b.json.Len()+len(r.json) > batchBytes {
			w.queue(l)
		}
		b.json.Write(r.json)
		b.ends, b.onlyNew, b.deletes = append(b.ends, b.json.Len()), append(b.onlyNew, r.onlyNew), append(b.deletes, r.deletes)
		b.keys.include(r.key)
		b.yearZero = b.yearZero || r.yearZero
		w.openBytes += len(r.json)
		if len(b.ends) == batchRows || b.json.Len() >= batchBytes {
			w.queue(l)
		} else if w.openBytes > maxOpenBytes {
			w.queueAll()
		}
	}
	return w.err()
}

// listRanges gives each of the table's ranges a lane.
func (w *writer) listRanges() error {
	ranges, err := w.cluster.Ranges(w.ctx, w.table)
	w.listed = time.Now()
	if err != nil {
		return fmt.Errorf("listing the table's ranges: %w", err)
	}
	if len(ranges) == 0 {
		ranges = []client.Range{{}}
	}
	if !slices.EqualFunc(w.lanes, ranges, func(l lane, r client.Range) bool { return bytes.Equal(l.start, r.Start) }) {
		w.queueAll()
		w.lanes = make([]lane, len(ranges))
	}
	for i, r := range ranges {
		if w.leaders[r.Leader] == nil {
			w.leaders[r.Leader] = semaphore.NewWeighted(commitsPerLeader)
		}
		w.lanes[i].start, w.lanes[i].leader = r.Start, w.leaders[r.Leader]
	}
	return nil
}

func (w *writer) queueAll() {
	for i := range w.lanes {
		w.queue(&w.lanes[i])
	}
}

// queue sends a lane's batch on its way, once there is room.
func (w *writer) queue(l *lane) {
	b, leader := l.batch, l.leader
	l.batch = batch{}
	w.openBytes -= b.json.Len()
	if len(b.ends) == 0 {
		return
	}
	weight := int64(min(max(b.json.Len(), maxQueuedBytes/maxQueued), maxQueuedBytes))
	if err := w.room.Acquire(w.ctx, weight); err != nil {
		w.fail(err)
		return
	}
	w.queued = slices.DeleteFunc(w.queued, (*receipt).finished)
	earlier := slices.DeleteFunc(slices.Clone(w.queued), func(r *receipt) bool { return !r.keys.overlaps(b.keys) })
	own := &receipt{b.keys, make(chan struct{})}
	w.queued = append(w.queued, own)
	go func() {
		defer w.room.Release(weight)
		defer close(own.done)
		for _, r := range earlier {
			<-r.done
		}
		if err := w.commit(b, leader); err != nil {
			w.fail(err)
		}
	}()
}

func (w *writer) commit(b batch, leader *semaphore.Weighted) error {
	if err := leader.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer leader.Release(1)
	ops, start := make([]client.Op, len(b.ends)), 0
	for i, end := range b.ends {
		ops[i], start = opOf(w.table, b.json.Bytes()[start:end], b.deletes[i]), end
		ops[i].AllowYearZero = b.yearZero && !b.deletes[i]
		if b.onlyNew[i] {
			ops[i] = ops[i].If(0)
		}
	}
	return w.commitInParts(ops)
}

// commitInParts halves a batch that is too large, as it is when the rows that it replaces are far longer than its own.
func (w *writer) commitInParts(ops []client.Op) error {
	err := w.send(ops)
	switch code := client.CodeOf(err); {
	case err == nil:
		w.rows.Add(int64(len(ops)))
	case code == client.OutcomeUnknown:
		w.uncertain.Add(int64(len(ops)))
	case code == client.ConditionFailed:
		return fmt.Errorf("%w (%w)", errWouldEraseNewRow, err)
	case code == client.TooLarge && len(ops) > 1:
		if err = w.commitInParts(ops[:len(ops)/2]); err == nil {
			err = w.commitInParts(ops[len(ops)/2:])
		}
	}
	return err
}

// send commits a batch. The client gives up on a batch that a busy cluster keeps refusing, but a load gives up only if no batch gets through.
func (w *writer) send(ops []client.Op) error {
	for {
		before := w.rows.Load()
		err := w.sendOnce(ops)
		if client.CodeOf(err) != client.Busy || w.rows.Load() == before || w.err() != nil {
			return err
		}
	}
}

func (w *writer) sendOnce(ops []client.Op) error {
	w.window.Enter()
	defer w.window.Leave()
	defer func(began time.Time) { w.window.Note(time.Since(began)) }(time.Now())
	if w.err() != nil {
		return errNotSent
	}
	_, err := w.cluster.Commit(w.ctx, ops...)
	return err
}

func (w *writer) fail(err error) { w.failure.CompareAndSwap(nil, &err) }

func (w *writer) err() error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// close sends what is left and waits for every transaction. If it returns nil, all rows are committed.
func (w *writer) close() error {
	w.queueAll()
	for _, r := range w.queued {
		<-r.done
	}
	return w.err()
}

// tally counts the rows sent so far.
func (w *writer) tally() Tally { return Tally{w.rows.Load(), w.uncertain.Load()} }
