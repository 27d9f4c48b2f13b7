package peers

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// Three findings keep a node from serving until an operator vouches, even once their witness has gone: that it went back as a lone voter, that it was given up, and a refuted waiver.

// NoteShown saves [identity.Decision.Shown].
func (s *Service) NoteShown(seq uint64) {
	if seq <= s.cfg.Folder.Identity().Shown {
		return
	}
	if err := s.cfg.Folder.Update(func(id *folder.Identity) { id.Shown = max(id.Shown, seq) }); err != nil && s.shown.Swap(seq) == 0 {
		s.cfg.Logger.Warn("could not record that this node's disk has gone back", "error", err)
	}
}

// NoteSurvivors saves [identity.Decision.Survivors].
func (s *Service) NoteSurvivors(tokens []string) {
	if slices.Equal(tokens, s.cfg.Folder.Identity().Survivors) {
		return
	}
	if err := s.cfg.Folder.Update(func(id *folder.Identity) { id.Survivors = tokens }); err != nil {
		s.cfg.Logger.Warn("could not record whether this node was given up", "error", err)
	}
}

// Excuse takes an operator's word for all that the cluster has gone on without so far, whether or not a witness has shown it yet.
func (s *Service) Excuse() {
	log, id := s.cfg.Log(), s.cfg.Folder.Identity()
	if log == nil {
		return
	}
	s.NoteSurvivors(nil)
	s.TakeWaivers(s.Waivers().As(identity.Vouched))
	shown := max(id.Shown, s.shown.Swap(0))
	if shown == 0 && len(id.GapsAlone.Above(id.Excused)) == 0 {
		return
	}
	excused := max(id.Excused, shown, log.Seq())
	if err := s.cfg.Folder.Update(func(id *folder.Identity) { id.Shown, id.Excused = 0, excused }); err != nil {
		s.excused.Store(excused)
		s.cfg.Logger.Warn("could not record an operator's vouch", "error", err)
	}
}

// LiftRefusal lets the node serve again, unless a waiver is refuted.
func (s *Service) LiftRefusal() {
	s.waivers.mu.Lock()
	defer s.waivers.mu.Unlock()
	if why := s.latestWaivers().Objection(); why != "" {
		s.cfg.Directory.Refuse(why)
	} else {
		s.cfg.Directory.LiftRefusal()
	}
}
