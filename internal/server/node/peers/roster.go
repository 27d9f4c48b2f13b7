package peers

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Roster returns the latest that the node has. The folder's may lag.
func (s *Service) Roster() identity.Roster {
	if r := s.members.Load(); r != nil {
		return *r
	}
	return s.cfg.Folder.Identity().Roster()
}

// Moves returns how often the node had changed its address when it last ran. A move of the whole cluster is counted only in the roster.
func (s *Service) Moves() uint32 {
	id := s.cfg.Folder.Identity()
	for _, m := range s.Roster().Members {
		if m.ID == id.Node && m.Addr == id.Home() {
			return max(id.Moves, m.Moves)
		}
	}
	return id.Moves
}

// Members returns the members as far as this node knows them.
func (s *Service) Members() ([]meta.Node, error) {
	members := s.Roster().Members
	if len(members) == 0 {
		return nil, directory.ErrStarting
	}
	members = s.cfg.Book.Latest(members)
	for i, m := range members {
		if addr := s.movers.addressOf(m.ID); addr != "" && s.cfg.Transport.Occupant(m.Addr) != m.ID {
			members[i].Addr = addr
		}
	}
	return members, nil
}

// Moving reports whether a member has said that it waits at a new address. Such a one is not connected as a member yet.
func (s *Service) Moving(id base.NodeID) bool { return s.movers.addressOf(id) != "" }

// Resume begins to act as a member, by the roster that the folder has.
func (s *Service) Resume(saved identity.Roster) { s.takeRoster(saved) }

// SetRoster takes a later roster, and has it saved.
func (s *Service) SetRoster(r identity.Roster) {
	s.takeRoster(r)
	s.SaveSoon()
}

func (s *Service) takeRoster(r identity.Roster) {
	id := s.cfg.Folder.Identity()
	for _, m := range r.Members {
		s.cfg.Log().NoteName(m.ID, identity.Name(id.LineageName, m.Token), len(id.Ancestors))
	}
	s.members.Store(&r)
}

// SaveSoon tells [Service.KeepRoster] that the members or their runs have changed.
func (s *Service) SaveSoon() { wait.Signal(s.unsaved) }

// KeepRoster saves the members and their runs as soon as they change, so that the next start finds the members, and hears no run that is over.
func (s *Service) KeepRoster() {
	for wait.For(s.life, RetryPause) == nil {
		select {
		case <-s.unsaved:
		case <-s.life.Done():
			return
		}
		id, roster := s.cfg.Folder.Identity(), s.Roster()
		roster.Members = s.cfg.Book.Latest(roster.Members)
		runs := s.runsOf(roster.Members)
		if slices.Equal(id.Members, roster.Members) && maps.Equal(id.Runs, runs) {
			continue
		}
		if err := s.cfg.Folder.Update(func(id *folder.Identity) { id.SetRoster(roster); id.Runs = runs }); err != nil {
			s.cfg.Logger.Warn("could not save the list of members", "error", err)
			_ = wait.For(s.life, RefusalPause)
			wait.Signal(s.unsaved)
		}
	}
}

// SavedRun returns a peer's latest run that the folder knows of. The identity may lag, and the log has only the number.
func SavedRun(id folder.Identity, log *raftlog.Log, node base.NodeID) base.Run {
	if noted := log.NotedRun(node); noted > id.Runs[node].Number {
		return base.Run{Number: noted}
	}
	return id.Runs[node]
}

// runsOf returns the latest runs of the other members.
func (s *Service) runsOf(members []meta.Node) map[base.NodeID]base.Run {
	runs, self := map[base.NodeID]base.Run{}, s.cfg.Folder.Identity().Node
	for _, m := range members {
		if run := s.cfg.Transport.Run(m.ID); m.ID != self && run != (base.Run{}) {
			runs[m.ID] = run
		}
	}
	return runs
}
