package txn

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Kind is what an operation does to its row.
type Kind uint8

// The kinds of operation.
const (
	Put Kind = iota
	Delete
	Add
	Update
)

// Op is one operation, already checked against its table.
type Op struct {
	Kind      Kind
	Table     *schema.Table
	Key       base.Key
	Row       schema.Row          // for Put
	Column    int                 // for Add
	Delta     schema.Number       // for Add
	Min       *schema.Number      // for Add; optional
	Sets      []schema.Assignment // for Update
	IfVersion *base.Timestamp
	Number    base.OpNumber // zero before [ranges.UpdatesSince]
}

// StoredBytes returns the length of the row that an operation puts, or of the cells that it sets, as they are stored. Every estimate of a transaction's size rests on it.
func (o *Op) StoredBytes() (n int64) {
	if o.Row != nil {
		return int64(o.Table.StoredBytes(o.Row))
	}
	for _, a := range o.Sets {
		n += int64(assignmentBytes + len(a.Cell))
	}
	return n
}

// assignmentBytes is what a cell that is set takes in a command, besides itself.
const assignmentBytes = 8

// OpWeight is what an operation costs beyond its bytes.
const OpWeight = 1 << 10

// Weight estimates the bytes that an operation holds on each of its replicas.
func (o *Op) Weight() int64 { return OpWeight + o.StoredBytes() }

// Weigh returns the weight of a transaction.
func Weigh(ops []Op) (weight int64) {
	for i := range ops {
		weight += ops[i].Weight()
	}
	return weight
}

// Request is a transaction.
type Request struct {
	Ops []Op // at least one
	// Version is the cluster's, as the operations were read.
	Version base.Version
	// Repeat is a digest of the API key, the idempotency key and the body.
	// It is empty if the client gave no idempotency key.
	Repeat string
	// Refusal, if not nil, says that it cannot commit. The operations then give only their keys, and some
	// may be missing. If the first that was sent is, the rest are in key order.
	Refusal *Refusal
	// Expires, unless it is zero, is the time after which no attempt may begin, since an earlier duplicate's outcome may be forgotten.
	Expires base.Time
	// Waited is how long ago it first came. The older of two transactions that conflict goes first.
	Waited time.Duration
	// LockWait, unless it is zero, is how long it may go on waiting for rows that others have locked. It is then refused as busy.
	LockWait time.Duration
	// Wanted, if not nil, is asked between attempts whether anyone still waits for the answer.
	Wanted func() bool
	// Check, if not nil, is asked about each of its tables once an attempt has its timestamp. An error refuses the transaction.
	Check func(base.TableID) error
	// IsWatched, if not nil, says whether a load watches a table, by the node's present catalog. A commit to such a table needs a verdict.
	IsWatched func(base.TableID) bool
	// Source is set if it is a follower's. It then commits only by a verdict, which judges that.
	Source *meta.SourceWrite
	// FormerKeys, if not nil, gives a row's keys in the tables that its own has lately replaced.
	FormerKeys func(base.Key) []base.Key
	// MakeRoom, if not nil, is called with no locks held, before an attempt that may hold more bytes of stored rows
	// than the operations' own size suggests. Each call replaces the last. An error refuses the transaction.
	MakeRoom func(rowBytes int64) error
	// Overtime, if not nil, gives the context for the verdict on an attempt whose ranges took seconds to prepare it. The meta group's disks may need as long.
	Overtime func() (context.Context, context.CancelFunc)
}
