package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/schema"
)

const (
	batchRows  = 2000
	batchBytes = 512 << 10 // and one row more, which stays far below a transaction's limit

	maxOpenBytes   = 96 << 20 // in batches that are still filling
	maxQueuedBytes = 96 << 20 // in batches that are waiting or on their way
	maxQueued      = 512

	commitsPerLeader = 4
	rangesMaxAge     = time.Second
)

// Tally counts the rows that were sent.
type Tally struct {
	Rows      int64 `json:"rows"`                     // committed
	Uncertain int64 `json:"uncertain_rows,omitempty"` // in transactions whose outcome is unknown
}

// Writer puts rows into a table, in many transactions at once. Each holds rows of one range,
// so it needs no agreement between ranges. A transaction waits for every earlier one whose keys
// could meet its own, which is all that "the last row wins" rests on: the list of ranges may
// be stale or change at any time.
//
// It is safe for concurrent use. After a failure it starts no more transactions.
type Writer struct {
	ctx     context.Context
	cluster Cluster
	table   *schema.Table
	name    string

	mu        sync.Mutex // held while waiting for room, so that batches queue in order
	lanes     []lane
	listed    time.Time
	openBytes int
	queued    []*receipt
	leaders   map[string]*semaphore.Weighted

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
	keys keySpan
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

// NewWriter returns a writer that works until ctx ends. The caller must close it.
func NewWriter(ctx context.Context, cluster Cluster, table *schema.Table) (*Writer, error) {
	w := &Writer{
		ctx: ctx, cluster: cluster, table: table, name: table.Definition().Name,
		leaders: map[string]*semaphore.Weighted{},
		room:    semaphore.NewWeighted(maxQueuedBytes),
	}
	if err := w.listRanges(); err != nil {
		return nil, err
	}
	return w, nil
}

// Put queues copies of rows, which are JSON objects. It blocks while too much is queued.
// Its error may be that of an earlier transaction.
func (w *Writer) Put(objects []json.RawMessage) error {
	rows := make([]row, len(objects))
	for i, object := range objects {
		key, err := w.table.RoutingKey(object)
		if err != nil {
			return err
		}
		rows[i] = row{key, object}
	}
	return w.add(rows)
}

func (w *Writer) add(rows []row) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.listed) > rangesMaxAge {
		_ = w.listRanges() // the old list still works; if the cluster does not, a commit says so
	}
	for _, r := range rows {
		next := sort.Search(len(w.lanes), func(i int) bool { return bytes.Compare(w.lanes[i].start, r.key) > 0 })
		l := &w.lanes[max(next-1, 0)]
		b := &l.batch
		b.json.Write(r.json)
		b.ends = append(b.ends, b.json.Len())
		b.keys.include(r.key)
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
func (w *Writer) listRanges() error {
	ranges, err := w.cluster.Ranges(w.ctx, w.name)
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

func (w *Writer) queueAll() {
	for i := range w.lanes {
		w.queue(&w.lanes[i])
	}
}

// queue sends a lane's batch on its way, once there is room.
func (w *Writer) queue(l *lane) {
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

func (w *Writer) commit(b batch, leader *semaphore.Weighted) error {
	if err := leader.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer leader.Release(1)
	if err := w.err(); err != nil {
		return err
	}
	ops, start := make([]client.Op, len(b.ends)), 0
	for i, end := range b.ends {
		ops[i], start = client.Put(w.name, b.json.Bytes()[start:end]), end
	}
	_, err := w.cluster.Commit(w.ctx, ops...)
	if err == nil {
		w.rows.Add(int64(len(ops)))
	} else if client.CodeOf(err) == client.OutcomeUnknown {
		w.uncertain.Add(int64(len(ops)))
	}
	return err
}

func (w *Writer) fail(err error) { w.failure.CompareAndSwap(nil, &err) }

func (w *Writer) err() error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Close sends what is left and waits for every transaction. If it returns nil, all rows are committed.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queueAll()
	for _, r := range w.queued {
		<-r.done
	}
	return w.err()
}

// Tally counts the rows sent so far.
func (w *Writer) Tally() Tally { return Tally{w.rows.Load(), w.uncertain.Load()} }
