package meta

import "testing"

// This is an exhaustive model of a watch: one load, and two writers that have a node each. Every message may take any time.
// A change of leader is a delay here, since all that the protocol keeps is logged. So is a split, whose halves inherit the floor and the prepared attempts.

type watchRule string

const (
	announces       watchRule = "the beginning counts as a revocation"
	avoidsOnePhase  watchRule = "a watched table takes no write without a verdict"
	raisesFloor     watchRule = "the ranges bar earlier timestamps"
	awaitsPrepared  watchRule = "the ranges wait for what is prepared"
	abortsAfterSwap watchRule = "a verdict that is logged after the swap is an abort"
)

// watchView is the catalog, as one of its successive versions.
type watchView uint8

const (
	beforeWatch watchView = iota
	watching
	watchEnded
	swappedIn
)

type writerStep uint8

const (
	atStart writerStep = iota
	hasTimestamp
	sentOnePhase
	toPrepare
	prepared
	asked
	batched
	committed
	finished
)

type watchWriter struct {
	step          writerStep
	view, checked watchView
	ts            uint8
	awaited       bool // by the floor
}

type watchWorld struct {
	catalog, revoked watchView
	clock, floorTS   uint8
	floored          bool
	answered         bool
	lateWrite        bool // the old table has a write that could not be read when the beginning was answered
	writers          [2]watchWriter
}

// after returns the worlds that one step can lead to, if one rule is left out.
func (w watchWorld) after(without watchRule) (next []watchWorld) {
	try := func(enabled bool, step func(*watchWorld)) {
		if n := w; enabled {
			step(&n)
			next = append(next, n)
		}
	}
	try(w.catalog == beforeWatch, func(n *watchWorld) {
		n.catalog = watching
		if without != announces {
			n.revoked = watching
		}
	})
	try(w.catalog != beforeWatch && w.floorTS == 0, func(n *watchWorld) { n.clock, n.floorTS = n.clock+1, n.clock+1 })
	try(w.floorTS != 0 && !w.floored, func(n *watchWorld) {
		n.floored = true
		for i, x := range n.writers {
			n.writers[i].awaited = x.step >= prepared && x.step < finished && without != awaitsPrepared
		}
	})
	try(w.floored && !w.writers[0].awaited && !w.writers[1].awaited, func(n *watchWorld) { n.answered = true })
	try(w.answered && w.catalog == watching, func(n *watchWorld) { n.catalog, n.revoked = swappedIn, swappedIn })
	for i, x := range w.writers {
		try(true, func(n *watchWorld) { n.writers[i].view = n.catalog })
		try(x.step == atStart, func(n *watchWorld) { n.writers[i].step = toPrepare })
		try(x.step >= prepared && x.step < committed, func(n *watchWorld) { n.writers[i].abort() })
		try(x.step != finished, func(n *watchWorld) { n.advance(&n.writers[i], without) })
	}
	return next
}

func (x *watchWriter) abort() { x.step, x.awaited = toPrepare, false }

func (w *watchWorld) advance(x *watchWriter, without watchRule) {
	step := x.step
	x.step++
	switch step {
	case atStart:
		w.clock++
		x.ts, x.view = w.clock, max(x.view, w.revoked)
	case hasTimestamp:
		if x.view == swappedIn || x.view == watching && without != avoidsOnePhase {
			x.abort()
		}
	case sentOnePhase:
		if !w.floored || x.ts > w.floorTS || without == raisesFloor {
			w.write(x)
		}
	case prepared:
		x.checked = x.view
		if x.view == swappedIn {
			x.abort()
		}
	case asked:
		if x.checked < w.revoked {
			x.abort()
		}
	case batched:
		if x.checked == watching && w.catalog == swappedIn && without != abortsAfterSwap {
			x.abort()
		} else if x.checked == watching && w.catalog == watching {
			w.catalog = watchEnded
		}
	case committed:
		w.write(x)
	case toPrepare, finished:
	}
}

func (w *watchWorld) write(x *watchWriter) {
	x.step, x.awaited, w.lateWrite = finished, false, w.lateWrite || w.answered
}

func exploreWatches(without watchRule) (states, swaps, losses int) {
	seen := map[watchWorld]bool{{}: true}
	for queue := []watchWorld{{}}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if w.catalog == swappedIn && w.lateWrite {
			losses++
		} else if w.catalog == swappedIn {
			swaps++
		}
		for _, n := range w.after(without) {
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	return len(seen), swaps, losses
}

func TestNoOrderOfEventsLetsASwapDiscardAWrite(t *testing.T) {
	states, swaps, losses := exploreWatches("")
	if swaps == 0 || losses > 0 {
		t.Errorf("of %d states, %d follow a sound swap, and %d have lost a write", states, swaps, losses)
	}
	t.Logf("%d states", states)
	for _, rule := range []watchRule{announces, avoidsOnePhase, raisesFloor, awaitsPrepared, abortsAfterSwap} {
		if _, _, losses := exploreWatches(rule); losses == 0 {
			t.Errorf("nothing is lost without the rule that %s", rule)
		}
	}
}
