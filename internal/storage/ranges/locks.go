package ranges

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:vartuple Claim

// Mode says whether a prepared write can share its key. Sharers succeed in
// any order, so they need not know their order until they commit.
type Mode uint8

// The modes.
const (
	Exclusive Mode = iota // it depends on the exact row, or some order would make an add fail
	Shared
)

func (w *Write) mode() Mode {
	if w.IfVersion != nil {
		return Exclusive
	}
	return Shared
}

// SharesWith reports whether writes of two modes can hold one key together.
func (m Mode) SharesWith(o Mode) bool { return m == Shared && o == Shared }

// Claim keeps younger transactions off a key that an older one was refused.
// Without it, a stream of sharers would starve a write that cannot share.
type Claim struct {
	Key   base.Key
	Age   Age
	Mode  Mode
	Until base.Time
}

// claimTime is longer than a coordinator's longest pause between tries.
const claimTime = 200 * time.Millisecond

// stallTime is how long a holder may stay undecided before a Wary prepare takes it to have stalled.
const stallTime = time.Second

// mayStall reports whether a prepare keeps off a key because of a holder from before disk format 4.
// The meta group knows nothing of such a holder, so a write that had committed behind it would have no turn until its anchor answered.
func (r *Range) mayStall(key base.Key, c *Prepare) bool {
	l := r.locks[key]
	if l == nil || len(l.undecided) == 0 || l.undecided[0].txn.Judged {
		return false
	}
	return c.Judged || c.Wary && r.state.Now.Sub(l.undecided[0].txn.Since) > stallTime+c.Linger
}

// current returns the newest version of a row.
func (r *Range) current(key base.Key) Version {
	if l := r.locks[key]; l != nil {
		return l.current
	}
	return Current(r.store.Get, key)
}

// lockConflict says whether a transaction can lock a key now, must wait, or must die.
// Only the older of two transactions waits for the other, so waits form no cycle.
func (r *Range) lockConflict(w *Write, age Age) (status Status, mode Mode) {
	mode = w.mode()
	l := r.locks[w.Key]
	if l != nil && l.mode.SharesWith(mode) && !r.fitsInAnyOrder(l, w) {
		if fallsShort(r.table, l.writes(), w) {
			return OK, mode // it fails on the present row too, and need not drive the holders out first
		}
		mode = Exclusive
	}
	if c, ok := r.claims[w.Key]; ok && c.Until > r.state.Now && c.Age < age && !c.Mode.SharesWith(mode) {
		return Die, mode
	}
	if l == nil || l.mode.SharesWith(mode) {
		return OK, mode
	}
	if slices.ContainsFunc(l.undecided, func(h holder) bool { return h.txn.Age < age }) {
		return Die, mode
	}
	return Wait, mode
}

// claim records that an older transaction wants a key. An exclusive claim stays exclusive. The key's sharers
// have left only because of it, and they would otherwise be back before the claimant's other keys were free.
func (r *Range) claim(key base.Key, age Age, mode Mode, linger time.Duration) {
	switch c, ok := r.claims[key]; {
	case !ok || c.Until <= r.state.Now:
	case age > c.Age:
		return
	case c.Mode == Exclusive:
		mode = Exclusive
	}
	r.claims[key] = Claim{Key: key, Age: age, Mode: mode, Until: r.state.Now.Add(claimTime + linger)}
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

// A command can carry a time that is ahead of the cluster's, from a node that has counted through an outage which the others have left out.
// The range's clock then stands still until the cluster's has caught up, and no claim would lapse. So while it is
// over frozenBy ahead of the prepares, all claims are dropped every clearEvery by their clocks. A live claimant claims again.
const frozenBy, clearEvery = 5 * time.Second, time.Second

func (r *Range) clearFrozenClaims(sent base.Time, c *Prepare) {
	if (c.Wary || c.Judged) && r.state.Now.Sub(sent) > frozenBy && sent.Sub(r.state.Cleared).Abs() > clearEvery+c.Linger {
		r.state.Cleared = sent
		clear(r.claims)
	}
}
