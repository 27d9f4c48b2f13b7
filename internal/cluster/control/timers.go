package control

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// announce tells the voters of new leases before any user is told. A briefing takes a round trip, which an outage could cut short.
func (l *Leader) announce(granted meta.Remainders) {
	if len(granted) == 0 {
		return
	}
	for _, voter := range l.voters() {
		l.Book.Transport.Send(l.Book.Addr(voter), route.MethodLeases, statemachine.Encode(nil, &granted))
	}
}

// logTimers returns once the log has what the nodes' timers have shown. Before the clock is settled it
// does nothing, since the first command to carry the time carries them too, and no node serves until then.
func (l *Leader) logTimers(ctx context.Context) error {
	if !l.hasTimersToLog() {
		return nil
	}
	l.inspect(func(m *meta.Machine) {
		l.mu.Lock()
		defer l.mu.Unlock()
		elapsed := l.elapsed()
		l.timers.KeepDisputed(elapsed, elapsed, &m.Catalog, l.clock.at(elapsed))
	})
	if !l.hasTimersToLog() {
		return nil
	}
	_, err := l.propose(ctx, &meta.Command{})
	return err
}

func (l *Leader) hasTimersToLog() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.settled && l.timers.Len() > 0
}
