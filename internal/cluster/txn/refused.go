package txn

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// A node judges operations by its tables as they are now, and a duplicate may have had its outcome when they were otherwise.
// So a refused transaction that may be a repeat is still prepared, with a write that changes nothing at each of its receipts.
// That finds an outcome as any attempt would. It also tells those ranges the present columns, so that they
// turn away a duplicate that was read by earlier ones. The attempt is then aborted, and never asks for a verdict.

// Refusal is the answer to a transaction unless an earlier duplicate has an outcome.
type Refusal struct {
	Err *base.Error
	// Final has it recorded as the outcome. Otherwise a later try may commit, as when it finds the table or the column that this one lacked.
	Final bool
}

// touching returns a write that changes nothing for the key of each operation, in key order.
func touching(ops []Op) []ranges.Write {
	writes := make([]ranges.Write, len(ops))
	for i := range ops {
		writes[i].Key = ops[i].Key
	}
	slices.SortFunc(writes, func(a, b ranges.Write) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(writes, func(a, b ranges.Write) bool { return a.Key == b.Key })
}

// toPrepare returns the writes that an attempt locks.
func (t *transaction) toPrepare() []ranges.Write {
	if t.refused == nil {
		return t.writes
	}
	writes := make([]ranges.Write, len(t.receipts))
	for i, key := range t.receipts {
		writes[i].Key = key
	}
	return writes
}
