package peers

import (
	"math"
	"math/rand/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Report returns what this process says of itself to anybody.
func (s *Service) Report() identity.Report {
	id := s.cfg.Folder.Identity()
	_, stale := s.cfg.Directory.View()
	r := identity.Report{
		Cluster: id.Cluster, Lineage: id.Lineage(), Node: id.Node, Token: id.Token, Role: s.cfg.Folder.Role(), Roster: s.Roster(), Empty: id.Empty,
		Process: s.cfg.Transport.Process(), Addr: s.cfg.Addr, Join: s.cfg.Join, Moves: s.Moves(), Moving: id.Node != 0 && id.Home() != s.cfg.Addr,
		Reached: s.reached.Load(), Running: s.members.Load() != nil, Serving: stale == nil, Waiting: s.movers.addresses(), Waivers: s.Waivers(),
	}
	if host := s.cfg.Host(); host != nil && s.cfg.Folder.Version() >= identity.WaiversSince {
		if group := host.Replica(base.MetaRange); group != nil && (s.cfg.Vouching() || group.Confirmed()) {
			r.CountsIn = new(group.Descriptor())
		}
	}
	if log := s.cfg.Log(); log != nil {
		r.Seq = log.Seq()
		r.Skipped = id.Skipped(log.Gaps()) // after the Seq, which passes a gap only once that is listed
		r.Behind = r.Seq < id.Reached
	}
	if s.cfg.Folder.Version() >= identity.WaiversSince {
		r.MadeUp = id.MadeUp
		if len(id.Accepted) > 0 {
			r.MadeUp = id.Accepted[0][0]
		}
	}
	if s.cfg.Folder.Version() >= identity.SuccessionsSince {
		r.Clock = s.cfg.Clock.Now()
	}
	return r
}

// Facts returns all that this process knows of itself. Its log must be open.
func (s *Service) Facts() identity.Self { return s.factsWith(s.cfg.Log()) }

func (s *Service) factsWith(log *raftlog.Log) identity.Self {
	self := identity.Self{
		Report: s.Report(), Alone: s.VotesAlone(), Unmigrated: !s.cfg.Folder.IsMigrated(), Version: s.cfg.Folder.Version(),
		Marks: map[base.NodeID]uint64{}, MarksByRun: log.SeqsByRun(), Fresh: 1 + rand.Uint32N(math.MaxUint32),
	}
	id := s.cfg.Folder.Identity()
	self.Shown, self.Excused = id.Shown > s.excused.Load() || s.shown.Load() > 0, max(id.Excused, s.excused.Load())
	self.Survivors = id.Survivors
	self.Vouched, self.GivenUp = s.cfg.Orders()
	if host := s.cfg.Host(); host != nil {
		group := host.Replica(base.MetaRange)
		self.Rules = group != nil && group.Descriptor().HasQuorum(func(node base.NodeID) bool { return node == self.Node })
	}
	for _, m := range self.Roster.Members {
		self.Marks[m.ID] = log.Witnessed(m.ID)
	}
	return self
}

// VotesAlone reports whether the node is some range's only voter, or was when it last ran.
func (s *Service) VotesAlone() bool {
	id := s.cfg.Folder.Identity()
	host := s.cfg.Host()
	if host == nil {
		return id.LoneVoter || id.Roster().VotesAlone(id.Node)
	}
	return host.VotesAlone()
}

// ServeReport tells a node what this one knows of itself, and of the asker.
func (s *Service) ServeReport(body []byte, reply func([]byte, error)) {
	var asker question
	log := s.cfg.Log()
	_, err := asker.UnmarshalMsg(body)
	if err == nil && asker.Echo != 0 {
		reply(s.hearEcho(asker.Echo), nil)
		return
	}
	if err == nil && asker.Greeting {
		s.hearGreeting(asker)
		reply(nil, nil)
		return
	}
	if err == nil && asker.Farewell {
		s.farewells.Store(asker.Node, asker.Process)
		reply(nil, nil)
		return
	}
	if err != nil || log == nil {
		reply(nil, directory.ErrStarting)
		return
	}
	go s.callBack(s.life, asker)
	go func() {
		s.hearNews(asker)
		r := s.Report()
		marks := log.Marks(asker.Node)
		r.Seen, r.SeenByRun, r.Twin = marks.Highest().Seq, marks.Seqs(), s.cfg.Transport.Twin(asker.Node, asker.Process)
		if asker.Cluster == r.Cluster && asker.Node != 0 {
			s.movers.note(asker)
			r.Grants = s.grant(asker)
		}
		r.Misled = s.misled.Load() == asker.Process
		r.Run = s.cfg.Transport.Run(asker.Node)
		if !r.Running {
			r.Run = SavedRun(s.cfg.Folder.Identity(), log, asker.Node)
		}
		if asker.Process != r.Process && (!r.Running || s.VotesAlone() && s.cfg.Transport.Occupant(asker.Addr) != asker.Node) {
			s.NoteCaller(transport.Identity{Cluster: asker.Cluster}, asker.Addr)
		}
		reply(statemachine.Encode(nil, &r), nil)
	}()
}
