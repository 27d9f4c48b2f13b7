package ranges

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// lock is a key with prepared writes, all of one mode.
//
// A hot key has as many holders as arrive during a commit, which is thousands once commits slow down.
// If each step then cost in proportion, they would slow down for good.
type lock struct {
	mode      Mode
	undecided []holder // in the order of their prepares
	committed []holder // in timestamp order, waiting for their turn
	current   Version  // the row, so that a commit need not read it again
	// reach, unless nil, allows for the row and every holder, and perhaps for writes that have gone or were refused.
	// It saves work, and need not agree between replicas.
	reach reach
}

// holder repeats what a search needs of its transaction, so that it follows no pointer.
type holder struct {
	txn   *Prepared
	write *Write
	ts    base.Timestamp // its Above, until it has a TS
	mark  uint64         // its Serial, until it has a Barrier
}

// hold adds a prepared write to its key's lock. The lock's reach allowed for it when it was found not to clash.
func (r *Range) hold(txn *Prepared, w *Write, current Version) {
	l := r.locks[w.Key]
	if l == nil {
		l = &lock{mode: w.mode(), current: current}
		r.locks[w.Key] = l
	}
	if txn.held++; txn.TS == 0 {
		l.undecided = append(l.undecided, holder{txn, w, txn.Above, txn.Serial})
	} else {
		l.enqueue(txn, w)
	}
}

func (l *lock) enqueue(txn *Prepared, w *Write) {
	i, _ := l.findCommitted(txn)
	l.committed = slices.Insert(l.committed, i, holder{txn, w, txn.TS, txn.Barrier})
}

// withdraw takes a transaction out of the undecided, and returns its write.
func (l *lock) withdraw(txn *Prepared) *Write {
	i, _ := l.findUndecided(txn)
	w := l.undecided[i].write
	copy(l.undecided[1:], l.undecided[:i]) // the oldest tend to go first
	l.undecided[0], l.undecided = holder{}, l.undecided[1:]
	return w
}

func (l *lock) findUndecided(txn *Prepared) (int, bool) {
	return slices.BinarySearchFunc(l.undecided, txn.Serial, func(h holder, serial uint64) int { return cmp.Compare(h.mark, serial) })
}

func (l *lock) findCommitted(txn *Prepared) (int, bool) {
	return slices.BinarySearchFunc(l.committed, txn, func(h holder, txn *Prepared) int {
		return cmp.Or(cmp.Compare(h.ts, txn.TS), cmp.Compare(h.txn.Serial, txn.Serial))
	})
}

// awaits reports whether a transaction's write to the lock's key has yet to be applied.
func (l *lock) awaits(txn *Prepared) (found bool) {
	if l != nil && txn.TS != 0 {
		_, found = l.findCommitted(txn)
	}
	return found || txn.TS == 0
}

// highest returns the highest timestamp of the commits that wait for their turn at a key.
func (l *lock) highest() base.Timestamp {
	if l == nil || len(l.committed) == 0 {
		return 0
	}
	return l.committed[len(l.committed)-1].ts
}

// due reports whether the first committed holder is sure of its turn, as no undecided one can come before it.
// One cannot if it has promised a higher timestamp. Nor can it if it was prepared after some holder's
// commit reached this log, since its floor then covers that. Nor, then, can any that were prepared later.
func (l *lock) due() bool {
	if len(l.committed) == 0 {
		return false
	}
	for i := range l.undecided {
		if rival := &l.undecided[i]; rival.ts < l.committed[0].ts {
			return slices.ContainsFunc(l.committed, func(h holder) bool { return h.mark < rival.mark })
		}
	}
	return true
}

// drain applies as many of a key's committed writes as are sure of their turn, and frees the key if nobody is left.
func (r *Range) drain(key base.Key) {
	l := r.locks[key]
	for l.due() {
		h := l.committed[0]
		l.committed[0], l.committed = holder{}, l.committed[1:]
		row, failure := r.evaluate(h.write, l.current)
		if failure != nil {
			panic(fmt.Sprintf("range %d: a prepared write failed: %v", r.state.Descriptor.ID, failure))
		}
		l.current = r.replace(key, l.current, h.ts, row)
		if h.txn.held--; h.txn.held == 0 {
			delete(r.prepared, h.txn.Txn)
		}
	}
	if len(l.undecided)+len(l.committed) == 0 {
		delete(r.locks, key)
	}
}

// fitsInAnyOrder reports whether w and the held writes all succeed, whichever of them commit and in whatever order.
func (r *Range) fitsInAnyOrder(l *lock, w *Write) bool {
	if l.reach != nil && l.reach.widen(r.table, w) {
		return true
	}
	writes := []*Write{{Replace: true, Row: l.current.Row}, w}
	for _, h := range slices.Concat(l.undecided, l.committed) {
		writes = append(writes, h.write)
	}
	l.reach = reachOf(r.table, writes)
	return l.reach != nil
}
