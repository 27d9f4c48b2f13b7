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
func fold(ops []Op) ([]ranges.Write, *base.Error) {
	byKey := func(a, b Op) int { return cmp.Compare(a.Key, b.Key) }
	if !slices.IsSortedFunc(ops, byKey) {
		ops = slices.Clone(ops)
		slices.SortStableFunc(ops, byKey)
	}
	writes := make([]ranges.Write, 0, len(ops))
	for _, op := range ops {
		if len(writes) == 0 || writes[len(writes)-1].Key != op.Key {
			writes = append(writes, ranges.Write{Key: op.Key})
		}
		if failure := absorb(&writes[len(writes)-1], op); failure != nil {
			return nil, failure
		}
	}
	return writes, nil
}

func absorb(w *ranges.Write, op Op) (failure *base.Error) {
	if op.IfVersion != nil {
		if w.IfVersion != nil && *w.IfVersion != *op.IfVersion {
			return op.Number.Blame(base.Errorf(base.ConditionFailed, "one row cannot have both version %s and version %s", *w.IfVersion, *op.IfVersion))
		}
		w.IfVersion, w.VersionOp = op.IfVersion, cmp.Or(w.VersionOp, op.Number)
	}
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
