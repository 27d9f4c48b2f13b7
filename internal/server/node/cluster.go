package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The methods in this file make a member the [txn.Cluster] of its coordinator.

const postPatience = 2500 * time.Millisecond

// Now does not wait for a heartbeat to correct a clock that has been frozen. Each batch of timestamps does so too.
func (m *member) Now() base.Time { return max(m.node.clock.Now(), m.node.meta.Logged()) }

func (m *member) Random() uint64                { return rand.Uint64() }
func (m *member) Locate(key base.Key) base.Span { return m.router.Locate(key) }

func (m *member) Sleep(ctx context.Context, d time.Duration) error { return wait.For(ctx, d) }

func (m *member) AskTimestamp() txn.PendingTimestamp {
	pending := m.node.meta.AskTimestamp()
	return func(ctx context.Context) (base.Timestamp, error) {
		began := time.Now()
		ts, err := pending(ctx)
		if err == nil {
			err = m.node.directory.CatchUpTo(ctx, m.node.meta.Revoked())
		}
		m.steps.timestamp.Observe(time.Since(began).Seconds())
		return ts, err
	}
}

func (m *member) LastTimestamp() base.Timestamp { return m.node.meta.LastTimestamp() }

func (m *member) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	defer m.steps.observe(commands, time.Now())
	return m.router.Send(ctx, m.node.clock.Stamp(m.node.meta.Logged()), patience, commands)
}

func (m *member) SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) []txn.Reply {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return m.Send(ctx, limit, commands...)
}

func (m *member) Post(commands ...ranges.Command) {
	m.SendThen(postPatience, commands, func([]txn.Reply) {})
}

func (m *member) SendThen(patience time.Duration, commands []ranges.Command, done func([]txn.Reply)) {
	m.router.SendThen(m.node.life, m.node.clock.Stamp(m.node.meta.Logged()), patience, commands, done)
}
