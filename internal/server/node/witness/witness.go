// Package witness finds out from the other nodes whether this node's disk has gone back.
//
// A quorum makes up for one disk that has gone back, and must not rest on two. So a storage node's unconfirmed replicas are [quorum.MaybeRolledBack]
// until the other nodes have said how far they saw its log go, and for as long as they are unconfirmed if one saw it go further.
package witness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// recheckEvery is the pause between two rounds, once the nodes that are up have answered.
const recheckEvery = 250 * time.Millisecond

// Config is the parts of a node that an [Inquiry] works with.
type Config struct {
	Folder    *folder.Folder
	Book      *route.Book
	Directory *directory.Directory
	Peers     *peers.Service
	Logger    *slog.Logger
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log
	// Run returns the number of this process's run.
	Run func() uint64
	// Farewell returns that of an earlier process, or nil once that has lapsed.
	Farewell func() *identity.LastWord
	// TrustDisks stands for a vouch at every start, unless a member shows it to be wrong.
	TrustDisks bool
}

// Inquiry is what a process has learnt by asking them.
type Inquiry struct {
	cfg   Config
	life  context.Context
	began time.Time

	atStart identity.Roster // the folder's, as [Inquiry.Run] began

	wentBack     atomic.Bool
	meta, tables atomic.Bool // enough nodes have answered for those ranges

	owesWaiver atomic.Bool // a loss has been accepted, and the export nodes have yet to be kept out
	closed     atomic.Bool

	answeredFor atomic.Bool     // there has been a vouch for this process
	word        atomic.Int32    // a [word]
	vouched     chan struct{}   // has a token once that has been set
	lastWaiver  identity.Waiver // the last that a vouch made
	delayed     sync.Once       // to say why a vouch waits
	lastNumber  uint64          // of any waiver of this process; it needs mu

	mu       sync.Mutex
	answered map[base.NodeID]bool
	restarts identity.Restarts
	tied     map[base.NodeID]base.Descriptor // the meta group, as the confirmed voters that are in a tie have it
}

// New returns an inquiry that ends with ctx at the latest.
func New(ctx context.Context, cfg Config) *Inquiry {
	q := &Inquiry{cfg: cfg, life: ctx, began: time.Now(), vouched: make(chan struct{}, 1), restarts: identity.Restarts{}, tied: map[base.NodeID]base.Descriptor{}}
	if cfg.TrustDisks {
		q.word.Store(int32(settings))
		q.answeredFor.Store(true)
	}
	return q
}

// WentBack reports whether the disk is known to have gone back.
func (q *Inquiry) WentBack() bool { return q.wentBack.Load() }

// MaybeRolledBack is [replica.Config.MaybeRolledBack].
func (q *Inquiry) MaybeRolledBack(id base.RangeID) bool {
	heard := &q.tables
	if id == base.MetaRange {
		heard = &q.meta
	}
	return !heard.Load() || q.wentBack.Load() || q.owesWaiver.Load() && !q.closed.Load()
}

func (q *Inquiry) hasHeard(node base.NodeID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.answered[node]
}

// Hear takes in a round of answers. It saves what they show, since the witnesses may be down at the next start.
func (q *Inquiry) Hear(answers identity.Answers) {
	self := q.cfg.Peers.Facts()
	t := identity.Testify(self, answers)
	q.mu.Lock()
	defer q.mu.Unlock()
	if id := q.cfg.Folder.Identity(); self.Role == meta.StorageNode && max(t.Forgot, id.Forgot) > id.MadeUp {
		if !q.wentBack.Swap(true) {
			q.cfg.Logger.Warn("this node's disk has gone back, so each of its ranges needs the replicas on other nodes")
		}
		if t.Forgot > id.Forgot {
			q.saveFinding(func(id *folder.Identity) { id.Forgot = t.Forgot })
		}
	}
	if q.answered == nil {
		q.answered = map[base.NodeID]bool{self.Node: true}
	}
	for _, node := range t.Witnesses {
		q.answered[node] = true
	}
	q.restarts.Hear(self, answers)
	for _, r := range answers {
		if r.CountsIn != nil && r.CountsIn.Tied && self.Roster.Has(r.Token) && slices.Contains(t.Witnesses, r.Node) {
			q.tied[r.Node] = *r.CountsIn
		}
	}
}

// hasHeardTie reports whether the nodes that have answered are a quorum of a meta group in a tie, of which this node's own replica knows nothing yet.
func (q *Inquiry) hasHeardTie() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	state := func(node base.NodeID) quorum.State {
		if _, confirmed := q.tied[node]; confirmed {
			return quorum.Confirmed
		} else if q.answered[node] {
			return quorum.Unconfirmed
		}
		return quorum.Silent
	}
	for _, d := range q.tied {
		if quorum.Reached(d, state) {
			return true
		}
	}
	return false
}

// saveFinding lets a full disk stop nothing. The witnesses still know.
func (q *Inquiry) saveFinding(change func(*folder.Identity)) {
	if err := q.cfg.Folder.Update(change); err != nil {
		q.cfg.Logger.Warn("could not record whether this node's disk has gone back", "error", err)
	}
}

// Run asks the storage nodes that have not answered, until no answer could matter.
// The tables need every one that the meta leader has not said to be down. The meta group has no such word, and needs a quorum of its voters.
// Export nodes have a moment to answer before that.
func (q *Inquiry) Run(host *replica.Host, outages *route.Outages) {
	state := func(node base.NodeID) quorum.State {
		if q.hasHeard(node) {
			return quorum.Unconfirmed
		}
		return quorum.Silent
	}
	q.atStart = q.cfg.Folder.Identity().Roster()
	q.Hear(nil)
	go q.clearSurvivors(host)
	if q.cfg.Folder.Role() == meta.StorageNode {
		go q.honourVouches(host)
	}
	presumed := presumption{Inquiry: q, lastMember: q.atStart.With(nil).Last}
	for pause := peers.RetryPause; q.cfg.Folder.Role() == meta.StorageNode; {
		silent, group := q.silent(meta.StorageNode), host.Replica(base.MetaRange)
		tables := q.tables.Load() || !slices.ContainsFunc(silent, func(o meta.Node) bool { return !slices.Contains(q.cfg.Book.Down(), o.ID) })
		presumed.notePartners(host)
		if tables || q.meta.Load() || group != nil && quorum.Reached(group.Descriptor(), state) || q.hasHeardTie() {
			if !q.meta.Load() {
				presumed.askExportNodes()
			}
			presumed.waive(tables)
			q.meta.Store(true)
		}
		if tables {
			q.tables.Store(true)
			pause = recheckEvery
		}
		if tables && q.cfg.Directory.IsCurrent() && outages.Hash() == 0 && len(host.Unconfirmed()) == 0 && !q.owesWaiver.Load() {
			q.closed.Store(true)
			q.closeInquiry(nil)
			return
		}
		if wait.For(q.life, pause) != nil {
			return
		}
		if len(silent) > 0 {
			q.askWitnesses(q.cfg.Peers.Addresses(silent))
		}
	}
}

// silent returns the members of a role that have not answered, and are not lost.
func (q *Inquiry) silent(role meta.NodeRole) []meta.Node {
	return slices.DeleteFunc(role.Among(q.cfg.Peers.Roster().Members), func(o meta.Node) bool { return o.Lost || q.hasHeard(o.ID) })
}

// departed returns the nodes that have been removed or given up since the start, and were never heard. A waiver awaits them too.
func (q *Inquiry) departed() []meta.Node {
	roster := q.cfg.Peers.Roster()
	return slices.DeleteFunc(slices.Clone(q.atStart.Members), func(o meta.Node) bool { return o.Lost || roster.Has(o.Token) || q.hasHeard(o.ID) })
}

// clearSurvivors lets replicas count beside expelled partners, once every storage node, even one that was down, has said that it saw nothing which the log lacks.
// It asks by the members' method, so whoever answers has admitted this run.
func (q *Inquiry) clearSurvivors(host *replica.Host) {
	madeUp, clean := q.MadeUp(), map[base.NodeID]bool{host.Node: true}
	for wait.For(q.life, recheckEvery) == nil && len(host.Unconfirmed()) > 0 {
		view, err := q.cfg.Directory.View()
		if err != nil || len(view.Expelled) == 0 {
			continue
		}
		rest := slices.DeleteFunc(meta.StorageNode.Among(view.Nodes), func(o meta.Node) bool { return o.Lost || clean[o.ID] })
		answers := q.cfg.Peers.AskBy(q.life, route.MethodWitness, q.cfg.Peers.Addresses(rest))
		t := identity.Testify(q.cfg.Peers.Facts(), answers)
		q.Hear(answers)
		if max(t.Forgot, q.cfg.Folder.Identity().Forgot) > madeUp {
			return
		}
		if len(rest) == 0 {
			host.Clear()
			return
		}
		for _, node := range t.Witnesses {
			clean[node] = true
		}
	}
}

// askWitnesses is [peers.Service.AskEveryWay], but neither way's answers wait for the other's.
func (q *Inquiry) askWitnesses(addrs []string) {
	var asking sync.WaitGroup
	for _, method := range [...]transport.Method{route.MethodReport, route.MethodWitness} {
		asking.Go(func() { q.Hear(q.cfg.Peers.AskBy(q.life, method, addrs)) })
	}
	asking.Wait()
}

// closeInquiry records that nothing which the log has forgotten so far casts doubt on it again, whoever saw it. No quorum has made up for the accepted gaps yet.
func (q *Inquiry) closeInquiry(accepted base.Gaps) {
	q.saveFinding(func(id *folder.Identity) {
		id.MadeUp, id.Accepted = max(id.MadeUp, id.Forgot, q.cfg.Log().Seq()), accepted
	})
}

// MadeUp returns the Seq below which the node needs no witness. An export node never does.
func (q *Inquiry) MadeUp() uint64 {
	if q.cfg.Folder.Role() != meta.StorageNode {
		return q.cfg.Run()
	}
	return q.cfg.Folder.Identity().MadeUp
}
