package replica

import "github.com/quarrytide/tidemark/internal/storage/statemachine"

// Machine returns the state machine, for those of its methods that are safe while it applies a command.
func (r *Replica) Machine() statemachine.Machine { return r.machine }

// Preview answers a command without logging it, if this replica has applied the start of a term that it leads, and its
// machine is a [statemachine.Previewer] that can. That term may be over. Otherwise it proposes the command. It does not block.
func (r *Replica) Preview(command []byte, done Done) {
	if r.mu.TryLock() {
		defer r.mu.Unlock()
		r.preview(command, done)
		return
	}
	// One goroutine waits for all. If each took the lock in turn, the log would be applied only once for each pass through their line.
	r.inboxMu.Lock()
	defer r.inboxMu.Unlock()
	r.previews = append(r.previews, previewCall{command, done})
	if len(r.previews) == 1 {
		go r.previewWaiting()
	}
}

type previewCall struct {
	command []byte
	done    Done
}

func (r *Replica) previewWaiting() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inboxMu.Lock()
	calls := r.previews
	r.previews = nil
	r.inboxMu.Unlock()
	for _, c := range calls {
		r.preview(c.command, c.done)
	}
}

// preview is called with r.mu held.
func (r *Replica) preview(command []byte, done Done) {
	r.reportWaiters()
	if machine, ok := r.machine.(statemachine.Previewer); ok && !r.stopped && r.Leadership() == (Leadership{r.host.Node, r.applied.Term}) {
		if out, ok := machine.Preview(command); ok {
			r.answer(out, done)
			r.pollWaiters()
			return
		}
	}
	r.Propose(command, false, done)
}

// reportWaiters has [Config.Waiting] told of each new waiter. The caller holds r.mu.
func (r *Replica) reportWaiters() {
	if r.waiters.OnAdd == nil && r.host.Waiting != nil {
		r.waiters.OnAdd = func() { r.host.Waiting(r) }
	}
}
