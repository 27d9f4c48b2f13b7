package replica

import (
	"context"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Excerpt is [store.Buffer.Excerpt]. Call it only within [Replica.Inspect].
func (r *Replica) Excerpt(of statemachine.Selection) statemachine.Records {
	return r.buffer.Excerpt(of)
}

// Await returns once the machine is ready, the replica does not lead, or ctx ends. ready is called between commands, until then.
func (r *Replica) Await(ctx context.Context, ready func() bool) {
	over := make(chan struct{})
	r.Inspect(func(statemachine.Machine) {
		r.reportWaiters()
		r.waiters.Add(statemachine.Outcome{Poll: func() statemachine.Reply {
			if ctx.Err() == nil && !ready() {
				return nil
			}
			return msgp.Raw{}
		}}, func([]byte, error) { close(over) })
		r.pollWaiters()
	})
	select {
	case <-over:
	case <-ctx.Done():
	}
}
