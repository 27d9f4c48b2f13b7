// Package heartbeat reports a member to the meta leader a few times a second, and passes each answer on to the parts of the node that need it.
package heartbeat

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/footprint"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/node/witness"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

const (
	heartbeatEvery = 250 * time.Millisecond
	// heartbeatsPerSecond is about the most heartbeats that the meta leader
	// gets. The nodes of a large cluster send theirs less often to keep to it.
	heartbeatsPerSecond = 400
	// heartbeatTries is how many tries' time a report has, before it is made afresh.
	heartbeatTries = 2
)

// Config is the parts of a member that a [Sender] reports on, and briefs.
type Config struct {
	Machine   boottime.Clock
	Clock     *clustertime.Clock
	Leases    *clustertime.Leases
	Folder    *folder.Folder
	Book      *route.Book
	Meta      *control.Client
	Catalog   *catalog.Client
	Directory *directory.Directory
	Peers     *peers.Service
	Inquiry   *witness.Inquiry
	Damage    *damage.Handler
	Host      *replica.Host
	Router    *route.Router
	Writes    *admission.Writes
	Keeper    *upkeep.Keeper
	Governor  *governor.Governor
	Footprint *footprint.Watcher
	Exports   *export.Service
	Logger    *slog.Logger
	// Reachable reports whether a peer has been answering.
	Reachable func(addr string) bool
	// Load describes the node.
	Load func() meta.Load
	// Self returns the node as the catalog should list it.
	Self func() meta.Node
}

// Sender sends one member's heartbeats.
type Sender struct {
	cfg     Config
	life    context.Context
	mapSeen atomic.Uint64
	audit   audit

	// Only [Sender.Run] uses these.
	assembly   control.Assembly
	news       mapNews
	wasCurrent bool
}

// New returns a sender that runs until ctx ends.
func New(ctx context.Context, cfg Config) *Sender { return &Sender{cfg: cfg, life: ctx} }

// MapVersion returns the version of the range map up to which the node has been briefed.
func (s *Sender) MapVersion() meta.MapVersion { return meta.MapVersion(s.mapSeen.Load()) }

// outcome is how far a heartbeat got.
type outcome int

const (
	unheard outcome = iota
	untimed         // the leader heard, but has no time to give yet
	partial         // more of the catalog or the map is ready to come
	current
)

// Run sends a heartbeat whenever one is due or wanted.
func (s *Sender) Run() {
	saved := s.resumeAudit()
	go s.saveAudit(saved)
	for {
		answered := s.cfg.Directory.BeginHeartbeat()

		for activity := s.cfg.Exports.TakeActivity(); ; {
			if s.life.Err() != nil {
				return
			}
			s.awaitDisk()
			got := s.heartbeat(activity)
			if got == current {
				break
			}
			if got != partial {
				time.Sleep(peers.RetryPause / 4)
			}
			if got != unheard {
				activity = s.cfg.Exports.TakeActivity()
			}
		}
		answered()

		// Any request with an unknown key or table asks for a heartbeat, so this pause keeps a flood of those from flooding the meta leader.
		time.Sleep(2 * time.Millisecond)
		select {
		case <-s.cfg.Directory.HeartbeatWanted():
		case <-time.After(max(heartbeatEvery, time.Duration(len(s.cfg.Directory.Last().Nodes))*time.Second/heartbeatsPerSecond)):
		}
	}
}

// heartbeat reports to the meta leader.
func (s *Sender) heartbeat(activity []meta.Activity) outcome {
	id, sent := s.cfg.Folder.Identity(), s.cfg.Machine.Now()
	count := s.cfg.Clock.Reckoning() // before the time of day, so that a pause between the two cannot date an instant early
	hb := &control.Heartbeat{
		Cluster: id.Cluster, Node: id.Node, Token: id.Token, Seq: s.cfg.Host.Log.Seq(), MadeUp: s.cfg.Inquiry.MadeUp(), Wall: s.cfg.Machine.Wall(), Clock: count, Map: meta.MapVersion(s.mapSeen.Load()),
		Load: s.cfg.Load(), Survey: s.cfg.Keeper.TakeSurvey(), Activity: activity, Refuses: !s.cfg.Directory.IsCurrentAt(sent),
	}
	hb.Footprint, hb.Outages, hb.Unconfirmed = s.cfg.Footprint.Report(), s.cfg.Router.Outages.Hash(), s.cfg.Host.Unconfirmed()
	hb.Edition, hb.Parts, hb.News, hb.Timers = s.assembly.Edition(), s.assembly.Has(), s.news.page(hb.Survey), s.cfg.Leases.Report(sent)
	old := s.cfg.Directory.Last()
	if old != nil {
		hb.Catalog, hb.Deleted, hb.Confirmed = old.Version, s.deletedReplicas(old.Expelled), s.confirmedRanges(old)
		s.cfg.Directory.Publish(s.cfg.Clock.UpToNow(old))
	}
	ctx, cancel := context.WithTimeout(s.life, heartbeatTries*s.cfg.Meta.Patience())
	defer cancel()
	resp, err := s.cfg.Meta.Call(ctx, &control.Request{Heartbeat: hb})
	switch {
	case err != nil:
		if base.CodeOf(err) == base.Forbidden {
			s.cfg.Logger.Error("this node does not serve", "reason", err)
		}
		s.cfg.Keeper.ReturnSurvey(hb.Survey)
		return unheard
	case resp.Briefing.Stranger:
		s.cfg.Damage.Leave(resp.Briefing.Removed)
	}
	s.cfg.Book.SetRevoked(resp.Revoked) // before the map and the catalog, which let others count on it
	if resp.Briefing.Clock != 0 {
		s.cfg.Clock.Hear(resp.Briefing, s.cfg.Machine.Now()-sent)
	}
	incomplete, err := s.assembly.Complete(resp.Briefing)
	if err != nil {
		s.cfg.Damage.Fail(fmt.Errorf("decode the catalog: %w", err))
	}
	if s.news.answered(hb, resp.Briefing) {
		s.cfg.Directory.RequestHeartbeat()
	}
	s.news.tell(s.cfg.Host.Replicas())
	s.absorb(resp.Briefing)
	if b := resp.Briefing; b.Catalog != nil && len(b.Ranges) > 0 {
		s.cfg.Directory.SetTerm(b.Ranges[0].Term)
	}
	switch {
	case resp.Briefing.Clock == 0:
		return untimed
	case incomplete:
		return partial
	}
	s.cfg.Directory.Publish(s.cfg.Clock.UpToNow(s.cfg.Directory.Last()))
	s.cfg.Leases.Brief(&s.cfg.Directory.Last().Catalog, resp.Briefing.Clock)
	s.followVersion(s.cfg.Directory.Last())
	// A map that lags does no harm, but a node that was away may have gaps in it until the last page.
	if !resp.Briefing.More || s.cfg.Directory.IsCurrentAt(sent) {
		s.cfg.Directory.Renew(sent)
	}
	if resp.Briefing.More {
		return partial
	}
	if !s.wasCurrent {
		s.wasCurrent = true
		s.cfg.Host.ExpectRanges(unloaded(s.cfg.Directory.Last().Loads, s.news.briefed))
	}
	return current
}

// confirmedRanges returns the ranges for which this node has heard of a view's pending revocations and recoveries. A clone's image may lack some that its original serves.
// If nothing is pending, it returns only those with a pair of voters, of which this node could be the survivor.
func (s *Sender) confirmedRanges(view *meta.View) (ranges []base.RangeID) {
	pending := len(view.Revocations) > 0 || slices.ContainsFunc(view.Recoveries, func(r meta.Recovery) bool { return !r.Done })
	for _, r := range s.cfg.Host.Replicas() {
		if d := r.Descriptor(); r.Confirmed() && (pending || quorum.HasPair(d)) {
			ranges = append(ranges, d.ID)
		}
	}
	return ranges
}

// deletedReplicas returns those of this node's expelled replicas that it no longer has.
func (s *Sender) deletedReplicas(expelled []base.Expulsion) []base.Expulsion {
	return slices.DeleteFunc(slices.Clone(expelled), func(e base.Expulsion) bool { return e.Replica.Node() != s.cfg.Host.Node || s.cfg.Host.Holds(e) })
}

func (s *Sender) isOutForItsDisk() bool {
	if !s.cfg.Host.DiskHangs() {
		return false
	}
	view := s.cfg.Directory.Last()
	return s.cfg.Host.LogHangs() || view == nil || canBeSpared(s.cfg.Host.Node, view.Nodes, s.cfg.Reachable)
}

// canBeSpared reports whether every range has its majority without a node. One whose log still works must otherwise go on counting towards those.
func canBeSpared(self base.NodeID, members []meta.Node, reachable func(addr string) bool) bool {
	others := 0
	for _, n := range members {
		if n.ID == self || n.Role != meta.StorageNode || n.Lost {
			continue
		}
		others++
		if !reachable(n.Addr) {
			return false
		}
	}
	return others >= meta.MaxReplicas-1
}

// awaitDisk holds back the heartbeats while the disk hangs. So the cluster treats the node as it would one that
// has stopped: it counts as down, refuses users, is given no work, and has its replicas rebuilt if that lasts.
func (s *Sender) awaitDisk() {
	if !s.isOutForItsDisk() {
		return
	}
	time.Sleep(heartbeatEvery)
	if !s.isOutForItsDisk() { // it was the process that stood still
		return
	}
	s.cfg.Logger.Error("the disk does not answer: this node counts as down until it does")
	for s.isOutForItsDisk() && s.life.Err() == nil {
		time.Sleep(heartbeatEvery)
	}
	s.cfg.Logger.Info("the disk answers again")
}
