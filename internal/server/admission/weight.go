package admission

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// A transaction is copied many times on its way to three stores, and those that are prepared at once slow
// each other down until none ends in time. So a node runs only as many as keep it busy, by weight.
const (
	MaxWeightInFlight = 32 << 20 // of transactions, and as much again of reads
	// Lighter calls than this never wait behind heavy ones. The node's limit on calls bounds them.
	lightWeight = 16 << 10
)

// MaxTurnWait evens out a burst, and keeps a client that ignores Retry-After from sending at full speed.
const MaxTurnWait = 2 * time.Second

var errTooMuchWeight = base.Errorf(base.Busy, "this node has too many large transactions or rows in progress")

// acquire waits in line for a share of something, but not for long.
func acquire(ctx context.Context, from *semaphore.Weighted, share int64) bool {
	ctx, cancel := context.WithTimeout(ctx, MaxTurnWait)
	defer cancel()
	return from.Acquire(ctx, share) == nil
}

// Weigh guesses at [txn.Weigh] before a transaction is parsed. It counts the operations by the two JSON objects that each one opens.
func Weigh(body []byte) int64 {
	return int64(len(body) + txn.OpWeight*min(bytes.Count(body, []byte("{"))/2, input.MaxOps))
}

// Light reports whether work of some weight passes every gate without counting.
func Light(weight int64) bool { return weight < lightWeight }

// Gate admits work up to a total weight.
type Gate struct {
	room *semaphore.Weighted
	size int64
}

// NewGate returns a gate with no work behind it.
func NewGate(scale memory.Scale) Gate {
	size := scale.Bytes(MaxWeightInFlight)
	return Gate{semaphore.NewWeighted(size), size}
}

// Enter returns once there is room for work of some weight. The caller leaves when that has ended.
// Work that is heavier than the whole room runs alone.
func (g Gate) Enter(ctx context.Context, weight int64) (leave func(), _ error) {
	weight = min(weight, g.size)
	switch {
	case Light(weight):
		return func() {}, nil
	case acquire(ctx, g.room, weight):
		return func() { g.room.Release(weight) }, nil
	}
	return nil, errTooMuchWeight
}

// TryEnter is [Gate.Enter] that does not wait.
func (g Gate) TryEnter(weight int64) (leave func(), ok bool) {
	weight = min(weight, g.size)
	return func() { g.room.Release(weight) }, g.room.TryAcquire(weight)
}
