package replica

import (
	"bytes"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
)

// SavedState returns the state of a range's machine that goes with its records in a view
// of the store, or nil if the view has no replica of it.
func SavedState(view machine.Scanner, id base.RangeID) (state []byte) {
	view.Scan(rangeKey(machine.StateSpace, id), rangeKey(machine.StateSpace, id+1), func(_, value []byte) bool {
		state = bytes.Clone(decodeRecord(value).state)
		return false
	})
	return state
}
