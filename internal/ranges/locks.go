package ranges

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

//msgp:vartuple Claim

// Mode says whom a prepared write can share its key with. Writes of one shared mode
// succeed in any order, so they need not know their order until they commit.
type Mode uint8

// The modes.
const (
	Exclusive Mode = iota // it depends on the exact row
	Adding
	Replacing
)

func (w *Write) mode() Mode {
	switch {
	case w.IfVersion != nil, w.Replace && len(w.Adds) > 0:
		return Exclusive
	case w.Replace:
		return Replacing
	}
	return Adding
}

// SharesWith reports whether writes of two modes can hold one key together.
func (m Mode) SharesWith(o Mode) bool { return m == o && m != Exclusive }

// lock is a key with prepared writes.
type lock struct {
	holders []holder // in the order of their prepares
	current Version  // the row, so that a commit need not read it again
}

type holder struct {
	txn   *Prepared
	write *Write
}

// Claim keeps younger transactions off a key that an older one was refused.
// Without it, a stream of sharers would starve a write that cannot share.
type Claim struct {
	Key   base.Key
	Age   Age
	Mode  Mode
	Until base.Time
}

// claimTime outlasts a coordinator's longest pause between tries.
const claimTime = 200 * time.Millisecond

// current returns the newest version of a row.
func (r *Range) current(key base.Key) Version {
	if l := r.locks[key]; l != nil {
		return l.current
	}
	return Current(r.store.Get, key)
}

// clash says whether a transaction can lock a key now, must wait, or must die.
// Only the older of two transactions waits for the other, so waits form no cycle.
func (r *Range) clash(w *Write, age Age) (status Status, mode Mode) {
	mode = w.mode()
	l := r.locks[w.Key]
	if l != nil && mode == Adding && l.holders[0].write.mode() == Adding && !r.fitsInAnyOrder(l, w) {
		mode = Exclusive
	}
	if c, ok := r.claims[w.Key]; ok && c.Until > r.state.Now && c.Age < age && !c.Mode.SharesWith(mode) {
		return Die, mode
	}
	if l == nil || l.holders[0].write.mode().SharesWith(mode) {
		return OK, mode
	}
	for _, h := range l.holders {
		if h.txn.TS == 0 && h.txn.Age < age {
			return Die, mode
		}
	}
	return Wait, mode
}

// fitsInAnyOrder reports whether w's adds stay in bounds whichever of the
// prepared adds commit, and in whatever order.
func (r *Range) fitsInAnyOrder(l *lock, w *Write) bool {
	for _, mine := range w.Adds {
		low, ok := r.table.Number(l.current.Row, mine.Column)
		if !ok {
			continue // a null fails in every order
		}
		high := low
		stretch := func(adds []Add) bool {
			for _, a := range adds {
				if a.Column == mine.Column && !r.widen(&low, &high, a) {
					return false
				}
			}
			return true
		}
		if !stretch(w.Adds) || slices.ContainsFunc(l.holders, func(h holder) bool { return !stretch(h.write.Adds) }) {
			return false
		}
	}
	return true
}

func (r *Range) widen(low, high *schema.Number, a Add) (fits bool) {
	bound := high
	if a.Delta.Negative() {
		bound = low
	}
	*bound, fits = r.table.Sum(a.Column, *bound, a.Delta)
	return fits
}

func (r *Range) claim(key base.Key, age Age, mode Mode) {
	if c, ok := r.claims[key]; !ok || c.Until <= r.state.Now || age <= c.Age {
		r.claims[key] = Claim{Key: key, Age: age, Mode: mode, Until: r.state.Now.Add(claimTime)}
	}
}

func (r *Range) unclaim(writes []Write, age Age) {
	for i := range writes {
		if r.claims[writes[i].Key].Age == age {
			delete(r.claims, writes[i].Key)
		}
	}
}

func (r *Range) sweepClaims() {
	if r.state.Now >= r.nextSweep {
		maps.DeleteFunc(r.claims, func(_ base.Key, c Claim) bool { return c.Until <= r.state.Now })
		r.nextSweep = r.state.Now.Add(claimTime)
	}
}

// hold adds a prepared write to its key's lock.
func (r *Range) hold(txn *Prepared, w *Write, current Version) {
	l := r.locks[w.Key]
	if l == nil {
		l = &lock{current: current}
		r.locks[w.Key] = l
	}
	l.holders = append(l.holders, holder{txn, w})
	txn.held++
}

// letGo removes holder i from a lock.
func (r *Range) letGo(key base.Key, l *lock, i int) {
	txn := l.holders[i].txn
	if l.holders = slices.Delete(l.holders, i, i+1); len(l.holders) == 0 {
		delete(r.locks, key)
	}
	if txn.held--; txn.held == 0 {
		delete(r.prepared, txn.Txn)
	}
}

// place returns the index of a transaction among the holders, or -1.
func (l *lock) place(txn *Prepared) int {
	if l == nil {
		return -1
	}
	return slices.IndexFunc(l.holders, func(h holder) bool { return h.txn == txn })
}

// highest returns the highest timestamp of the commits that wait for their turn at a key.
func (l *lock) highest() (ts base.Timestamp) {
	if l != nil {
		for _, h := range l.holders {
			ts = max(ts, h.txn.TS)
		}
	}
	return ts
}

// next returns the committed holder with the lowest timestamp, or -1 if there is none or an
// undecided one could yet come before it. That one cannot if it has promised a higher timestamp,
// or was prepared after some holder's commit reached this log, since its floor then covers that.
func (l *lock) next() int {
	next, barrier := -1, uint64(math.MaxUint64)
	for i, h := range l.holders {
		if h.txn.TS != 0 {
			if barrier = min(barrier, h.txn.Barrier); next < 0 || h.txn.TS < l.holders[next].txn.TS {
				next = i
			}
		}
	}
	if next < 0 || slices.ContainsFunc(l.holders, func(h holder) bool {
		return h.txn.TS == 0 && h.txn.Serial <= barrier && h.txn.Above < l.holders[next].txn.TS
	}) {
		return -1
	}
	return next
}

// drain applies as many of a key's committed writes as are sure of their turn.
func (r *Range) drain(key base.Key) {
	for l := r.locks[key]; l != nil; {
		next := l.next()
		if next < 0 {
			return
		}
		h := l.holders[next]
		row, failure := r.evaluate(h.write, l.current)
		if failure != nil {
			panic(fmt.Sprintf("range %d: a prepared write failed: %v", r.state.Descriptor.ID, failure))
		}
		l.current = r.replace(key, l.current, h.txn.TS, row)
		r.letGo(key, l, next)
	}
}
