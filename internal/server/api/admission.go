package api

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A transaction is copied many times on its way to three stores, and those that are prepared at once slow
// each other down until none ends in time. So a node runs only as many as keep it busy, by weight.
const (
	maxWeightInFlight = 32 << 20 // of transactions, and as much again of reads
	// opWeight is what an operation costs beyond its bytes.
	opWeight = 1 << 10
	// Lighter calls than this never wait behind heavy ones. [maxCalls] bounds them.
	lightWeight = 16 << 10
)

const (
	// The first shortBody bytes of a body are charged as they arrive, so that promising a long one holds
	// nothing. Then it waits for room for all of it, or many would each get a part and none the whole.
	shortBody        = 128 << 10
	maxLongBodyBytes = 96 << 20
	// maxTurnWait evens out a burst, and keeps a client that ignores Retry-After from sending at full speed.
	maxTurnWait = 2 * time.Second
)

var (
	errTooManyBytes  = base.Errorf(base.Busy, "this node has too many bytes of requests in progress")
	errTooMuchWeight = base.Errorf(base.Busy, "this node has too many large transactions or rows in progress")
)

// acquire waits in line for a share of something, but not for long.
func acquire(c *call, from *semaphore.Weighted, share int64) bool {
	ctx, cancel := context.WithTimeout(c.ctx(), maxTurnWait)
	defer cancel()
	return from.Acquire(ctx, share) == nil
}

// bodyRoom is the memory that one request's body is charged with.
type bodyRoom struct {
	*server
	short, long int64
}

// grow makes room for size bytes of a body that may come to whole, and reports whether there was any.
func (r *bodyRoom) grow(c *call, size, whole int64) bool {
	switch {
	case r.long > 0:
	case size <= shortBody && r.bodyBytes.take(size-r.short):
		r.short = size
	case size > shortBody && acquire(c, r.longBodies, whole):
		r.free()
		r.long = whole
	default:
		return false
	}
	return true
}

func (r *bodyRoom) free() {
	if r.short > 0 {
		r.bodyBytes.give(r.short)
	}
	if r.long > 0 {
		r.longBodies.Release(r.long)
	}
	r.short, r.long = 0, 0
}

// weigh judges a transaction before it is parsed. Each operation opens two objects.
func weigh(body []byte) int64 {
	return int64(len(body) + opWeight*min(bytes.Count(body, []byte("{"))/2, maxTxnOps))
}

// awaitTurn returns once there is room for work of some weight. The caller leaves when that has ended.
func awaitTurn(c *call, room *semaphore.Weighted, weight int64) (leave func(), _ error) {
	switch {
	case weight < lightWeight:
		return func() {}, nil
	case acquire(c, room, weight):
		return func() { room.Release(weight) }, nil
	}
	return nil, errTooMuchWeight
}

// widths guesses how large a table's next row will be, from those read lately.
// Tables that share an entry only spoil each other's guess.
type widths [256]atomic.Int64

func (w *widths) of(table base.TableID) *atomic.Int64 { return &w[int(table)%len(w)] }

// guess assumes the worst of a table that has not been read.
func (w *widths) guess(table base.TableID) int64 {
	return cmp.Or(w.of(table).Load(), schema.MaxRowBytes)
}

// note raises the guess at once, and lowers it slowly. Narrow rows leave it unwritten, since all cores read it.
func (w *widths) note(table base.TableID, size int64) {
	if old := w.of(table).Load(); old == 0 || max(old, size) >= lightWeight {
		w.of(table).Store(max(1, size, old-old/8))
	}
}

// fetchRow keeps wide rows from filling the links to other nodes, which also carry the heartbeats.
func (s *server) fetchRow(c *call, key base.Key) (row schema.Row, version base.Timestamp, leader base.NodeID, _ error) {
	if c.streamReader() != nil { // which has one row in hand at most, and takes none from another node
		if row, version, ok := s.Cluster.ReadAtOnce(key); ok {
			return row, version, s.Cluster.Self(), nil
		}
		c.mayWait()
	}
	leave, err := awaitTurn(c, s.reading, s.widths.guess(key.Table()))
	if err != nil {
		return nil, 0, 0, err
	}
	defer leave()
	if row, version, leader, err = s.Cluster.Read(c.ctx(), key); err == nil {
		s.widths.note(key.Table(), int64(len(row)))
	}
	return row, version, leader, err
}
