package statemachine

import (
	"cmp"
	"maps"
	"slices"
)

// Waiters holds the callers, of type C, of commands whose replies depend on later commands.
// A hot key has thousands of them, so one that can be watched is polled only after its machine has woken it.
// Its user must keep it from the machine's other work, as it must the machine. The zero value is empty.
type Waiters[C any] struct {
	OnAdd func() // if set, is told of each new waiter

	awake  []*waiter[C]
	asleep map[*waiter[C]]struct{}
	added  uint64
}

type waiter[C any] struct {
	Outcome
	caller C
	serial uint64
}

// Add takes an outcome that has no reply yet.
func (ws *Waiters[C]) Add(out Outcome, caller C) {
	ws.added++
	ws.awake = append(ws.awake, &waiter[C]{out, caller, ws.added})
	if ws.OnAdd != nil {
		ws.OnAdd()
	}
}

// Poll passes on the replies that have come about. answer must not call the machine.
func (ws *Waiters[C]) Poll(answer func(C, Reply)) {
	ws.awake = slices.DeleteFunc(ws.awake, func(w *waiter[C]) bool {
		if reply := w.Poll(); reply != nil {
			answer(w.caller, reply)
			return true
		}
		if w.Watch != nil {
			ws.sleep(w)
		}
		return w.Watch != nil
	})
}

func (ws *Waiters[C]) sleep(w *waiter[C]) {
	if ws.asleep == nil {
		ws.asleep = map[*waiter[C]]struct{}{}
	}
	ws.asleep[w] = struct{}{}
	w.Watch(func() {
		if _, waiting := ws.asleep[w]; waiting {
			delete(ws.asleep, w)
			ws.awake = append(ws.awake, w)
		}
	})
}

// Drop gives up every waiter, in the order in which they were added.
func (ws *Waiters[C]) Drop(fail func(C)) {
	if len(ws.awake)+len(ws.asleep) == 0 {
		return
	}
	all := slices.AppendSeq(ws.awake, maps.Keys(ws.asleep))
	ws.awake, ws.asleep = nil, nil
	slices.SortFunc(all, func(a, b *waiter[C]) int { return cmp.Compare(a.serial, b.serial) })
	for _, w := range all {
		fail(w.caller)
	}
}

// Overslept reports whether the machine has failed to wake a waiter whose reply is there. It is for checks, since it polls them all.
func (ws *Waiters[C]) Overslept() bool {
	for w := range ws.asleep {
		if w.Poll() != nil {
			return true
		}
	}
	return false
}
