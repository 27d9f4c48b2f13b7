package ranges

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Whether a transaction succeeds depends on all of its rows, but what it then does to each depends on that row alone.
// So a row that a [trace] taints can be made again, once it is known which of its writes have been applied.

// taintedRow is a row as it was when it was first tainted, and the writes that it may have had since.
type taintedRow struct {
	before Version
	known  bool           // whether before is
	floor  base.Timestamp // no earlier write was above it
	writes []possibleWrite

	redone, historyRedone bool
}

type possibleWrite struct {
	Write
	txn *TxnID         // nil if it is of one phase
	ts  base.Timestamp // zero until it is known
	// These are for one of one phase: the key of its outcome, if it keeps one, and the epoch of that.
	outcome string
	epoch   Epoch
}

func (t *trace) taint(key base.Key) *taintedRow {
	if row := t.rows[key]; row != nil {
		return row
	}
	row := &taintedRow{before: t.r.current(key), known: t.knows(key), floor: t.r.state.HighestWrite}
	t.rows[key] = row
	if row.before.Row != nil {
		row.floor = row.before.TS
	}
	if l := t.r.locks[key]; l != nil {
		t.mayDelete = t.mayDelete || row.before.Row == nil
		for _, h := range slices.Concat(l.undecided, l.committed) {
			t.taintWrites([]Write{*h.write}, possibleWrite{txn: &h.txn.Txn, ts: h.txn.TS})
			*h.write = Write{Key: key} // which cannot fail
		}
	}
	return row
}

func (t *trace) taintWrites(writes []Write, like possibleWrite) {
	for _, like.Write = range writes {
		row := t.taint(like.Key)
		row.writes = append(row.writes, like)
		t.mayDelete = t.mayDelete || len(like.Row) == 0 && (like.Replace || len(like.Adds)+len(like.Sets) == 0)
	}
}

func (t *trace) End(goal statemachine.Machine, atGoal statemachine.Lookup) {
	t.r.store = t.r.store.(certainStore).Store
	for key, row := range t.rows {
		if applied, known := t.applied(row, goal.(*Range), atGoal); known {
			t.redo(key, row, applied)
		}
	}
}

// applied returns the writes that the goal has applied to a row since it was first tainted, in order.
func (t *trace) applied(row *taintedRow, goal *Range, atGoal statemachine.Lookup) (applied []possibleWrite, known bool) {
	for _, w := range row.writes {
		var was bool
		switch {
		case w.txn != nil:
			waiting := goal.prepared[*w.txn]
			w.ts = cmp.Or(w.ts, t.verdicts[*w.txn])
			was = w.ts != 0 && (waiting == nil || !goal.locks[w.Key].awaits(waiting))
		case w.ts > row.before.TS:
			// One that is not above the floor may be a second copy of a command.
			was, known = w.succeeded(goal, atGoal)
			if !known || was && w.ts <= row.floor {
				return nil, false
			}
		}
		if was {
			applied = append(applied, w)
		}
	}
	slices.SortFunc(applied, func(a, b possibleWrite) int { return cmp.Compare(a.ts, b.ts) })
	return slices.CompactFunc(applied, func(a, b possibleWrite) bool { return a.ts == b.ts }), true
}

// succeeded looks up the outcome of a write of one phase.
func (w *possibleWrite) succeeded(goal *Range, atGoal statemachine.Lookup) (did, known bool) {
	if w.outcome == "" || w.epoch+1 < goal.epoch() {
		return false, false
	}
	value, known := atGoal(w.outcome)
	if value == nil {
		return false, known
	}
	var o Outcome
	_, err := o.UnmarshalMsg(value)
	return o == Outcome{TS: w.ts}, err == nil
}

// redo stores the row that some writes lead to, and the versions that they replace, as far as those are known.
func (t *trace) redo(key base.Key, row *taintedRow, applied []possibleWrite) {
	now, known, linkKnown := row.before, row.known, row.known
	for _, w := range applied {
		if !known && !w.Replace {
			continue
		} else if !known {
			w.Write, known = Write{Key: key, Replace: true, Row: w.Row}, true
		}
		written, failure := t.r.evaluate(&w.Write, now)
		if failure != nil {
			return
		}
		next := Version{TS: w.ts, Row: written}
		linkKnown = linkKnown && !t.refiled
		if now.Row != nil && linkKnown {
			next.link = t.r.keep(key, now, next, 0)
		}
		// A sound replica may have a link for pins that have since ended. That has no effect, so the row does without it.
		now, linkKnown = next, linkKnown || !t.r.mayLink(next)
		if written == nil {
			now = Version{}
		}
	}
	row.redone, row.historyRedone = known && linkKnown || len(applied) == 0, len(applied) == 0 || row.known && !t.refiled
	if now.Row != nil {
		t.r.store.Set(statemachine.RowSpace+string(key), now.encode())
	} else if known {
		t.r.store.Delete(statemachine.RowSpace + string(key))
	}
}
