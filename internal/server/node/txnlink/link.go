// Package txnlink gives package txn, which has no I/O, a member's clock, its routes to the ranges and its calls to the meta leader.
// It also tells the ranges that the member leads what has become of the transactions that they wait for.
package txnlink

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/delays"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Config is the parts of a member that a [Link] joins.
type Config struct {
	Router    *route.Router
	Meta      *control.Client
	Catalog   *catalog.Client
	Directory *directory.Directory
	Clock     *clustertime.Clock
	Metrics   prometheus.Registerer
	Delays    *delays.Log
}

// Link is a member's [txn.Cluster] and [txn.Leaders].
type Link struct {
	cfg   Config
	life  context.Context
	steps stepTimes
}

// New returns a link whose work in the background ends with ctx.
func New(ctx context.Context, cfg Config) *Link { return &Link{cfg, ctx, newStepTimes(cfg.Metrics)} }

const postPatience = 2500 * time.Millisecond

// Now does not wait for a heartbeat to correct a clock that has been frozen. Each batch of timestamps does so too.
func (l *Link) Now() base.Time { return max(l.cfg.Clock.Now(), l.cfg.Meta.Logged()) }

// Random implements [txn.Cluster].
func (l *Link) Random() uint64 { return rand.Uint64() }

// Locate implements [txn.Cluster].
func (l *Link) Locate(key base.Key) base.Span { return l.cfg.Router.Locate(key) }

// Sleep implements [txn.Cluster].
func (l *Link) Sleep(ctx context.Context, d time.Duration) error { return wait.For(ctx, d) }

// AskTimestamp implements [txn.Cluster].
func (l *Link) AskTimestamp() txn.PendingTimestamp {
	pending := l.cfg.Meta.AskTimestamp()
	return func(ctx context.Context) (base.Timestamp, error) {
		began := time.Now()
		ts, err := pending(ctx)
		if err == nil {
			err = l.cfg.Directory.CatchUpTo(ctx, l.cfg.Meta.Revoked())
		}
		l.steps.timestamp.Observe(time.Since(began).Seconds())
		return ts, err
	}
}

// LastTimestamp implements [txn.Cluster].
func (l *Link) LastTimestamp() base.Timestamp { return l.cfg.Meta.LastTimestamp() }

// Send implements [txn.Cluster].
func (l *Link) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	defer l.steps.observe(commands, time.Now())
	return l.cfg.Router.Send(ctx, l.cfg.Clock.Stamp(l.cfg.Meta.Logged()), patience, commands)
}

// SendWithin implements [txn.Cluster].
func (l *Link) SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) []txn.Reply {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return l.Send(ctx, limit, commands...)
}

// Post implements [txn.Cluster].
func (l *Link) Post(commands ...ranges.Command) {
	l.SendThen(postPatience, commands, func([]txn.Reply) {})
}

// SendThen implements [txn.Cluster].
func (l *Link) SendThen(patience time.Duration, commands []ranges.Command, done func([]txn.Reply)) {
	l.cfg.Router.SendThen(l.life, l.cfg.Clock.Stamp(l.cfg.Meta.Logged()), patience, commands, done)
}

// Tenure implements [txn.Cluster].
func (l *Link) Tenure(key base.Key) (ranges.Tenure, bool) { return l.cfg.Router.Tenure(key) }
