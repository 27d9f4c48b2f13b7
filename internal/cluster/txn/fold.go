package txn

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// fold turns operations into one write for each key, in key order. A failure here follows
// from the operations alone, such as an add after a delete, so no attempt could ever commit.
func fold(ops []Op, version base.Version) ([]ranges.Write, *base.Error) {
	byKey := func(a, b Op) int { return cmp.Compare(a.Key, b.Key) }
	if !slices.IsSortedFunc(ops, byKey) {
		ops = slices.Clone(ops)
		slices.SortStableFunc(ops, byKey)
	}
	writes := make([]ranges.Write, 0, len(ops))
	for len(ops) > 0 {
		n := 1
		for n < len(ops) && ops[n].Key == ops[0].Key {
			n++
		}
		writes = append(writes, ranges.Write{Key: ops[0].Key})
		if failure := foldRow(&writes[len(writes)-1], ops[:n], version); failure != nil {
			return nil, failure
		}
		ops = ops[n:]
	}
	return writes, nil
}

// foldRow makes one write of all the operations on its row.
func foldRow(w *ranges.Write, ops []Op, version base.Version) *base.Error {
	for _, op := range ops {
		switch {
		case op.IfVersion == nil:
		case w.IfVersion == nil:
			w.IfVersion, w.VersionOp = op.IfVersion, op.Number
		case *w.IfVersion == *op.IfVersion:
		case version >= ranges.BlameSince:
			w.Rival = cmp.Or(w.Rival, op.Number)
		default:
			return op.Number.Blame(base.Errorf(base.ConditionFailed, "one row cannot have both version %s and version %s", *w.IfVersion, *op.IfVersion))
		}
		if failure := absorb(w, op); failure != nil {
			return failure
		}
	}
	if len(ops) > 1 && !w.Replace && version >= ranges.BlameSince {
		w.Updates = updatesAmong(ops)
	}
	return nil
}

// updatesAmong returns the [ranges.Write.Updates] of one row's operations.
func updatesAmong(ops []Op) (updates []ranges.Update) {
	setLater := map[int]bool{}
	for _, op := range slices.Backward(ops) {
		if op.Kind != Update {
			continue
		}
		sets := slices.Clone(op.Sets)
		for i, a := range sets {
			if !setLater[a.Place] {
				sets[i].Cell, setLater[a.Place] = nil, true
			}
		}
		updates = append(updates, ranges.Update{Op: op.Number, Sets: sets})
	}
	if len(updates) < 2 {
		return nil
	}
	slices.Reverse(updates)
	return updates
}

func absorb(w *ranges.Write, op Op) (failure *base.Error) {
	add := ranges.Add{Column: op.Table.Place(op.Column), Delta: op.Delta, Min: op.Min, Op: op.Number}
	set, isSet := slices.BinarySearchFunc(w.Sets, add.Column, comparePlace)
	switch {
	case op.Kind == Put:
		w.Replace, w.Row = true, op.Table.ToStored(op.Row)
	case op.Kind == Delete:
		w.Replace, w.Row = true, nil
	case op.Kind == Update && w.Replace:
		w.Row, failure = ranges.Updated(op.Table, op.Key, w.Row, op.Sets)
		return op.Number.Blame(failure)
	case op.Kind == Update:
		w.Sets, w.SetOp = overlay(w.Sets, op.Sets), cmp.Or(w.SetOp, op.Number)
	case w.Replace:
		w.Row, failure = add.To(op.Table.Places(), op.Key, w.Row)
	case isSet:
		w.Sets[set].Cell, failure = add.ToCell(op.Table.Places(), op.Key, w.Sets[set].Cell)
	default:
		w.Adds = append(w.Adds, add)
	}
	return failure
}

func comparePlace(a schema.Assignment, place int) int { return cmp.Compare(a.Place, place) }

// overlay adds some later assignments to a write's own, in place of any to the same columns.
func overlay(own, later []schema.Assignment) []schema.Assignment {
	for _, a := range later {
		if i, found := slices.BinarySearchFunc(own, a.Place, comparePlace); found {
			own[i] = a
		} else {
			own = slices.Insert(own, i, a)
		}
	}
	return own
}

// byRange cuts writes, which are in key order, into one batch for each range.
func byRange(cluster Cluster, writes []ranges.Write) [][]ranges.Write {
	var batches [][]ranges.Write
	for len(writes) > 0 {
		end := cluster.Locate(writes[0].Key).End
		n, _ := slices.BinarySearchFunc(writes, end, func(w ranges.Write, k base.Key) int { return cmp.Compare(w.Key, k) })
		batches, writes = append(batches, writes[:n]), writes[n:]
	}
	return batches
}

func boundsOf(batch []ranges.Write) ranges.Bounds {
	return ranges.Bounds{First: batch[0].Key, Last: batch[len(batch)-1].Key}
}
