package peers

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
)

// Two histories of a cluster may have no running member in common. So a node keeps greeting every other address that it knows,
// and any node of its cluster that is there asks it in turn, and refutes what it can.

// NoteStrangers adds some addresses to those of the next [Service.Greet].
func (s *Service) NoteStrangers(addrs []string) {
	for _, addr := range addrs {
		s.strangers.put(addr)
	}
}

// Greet greets a few of those, and of the addresses in --join that are no member's.
func (s *Service) Greet() {
	if s.cfg.Folder.Version() < identity.WaiversSince {
		return
	}
	members, q := s.Roster().Members, s.question()
	q.Greeting = true
	addrs := slices.DeleteFunc(s.Addresses(nil, s.strangers.take()...), func(addr string) bool {
		return addr == s.cfg.Addr || slices.ContainsFunc(members, func(m meta.Node) bool { return m.Addr == addr })
	})
	s.ask(s.life, q, Sample(addrs), route.MethodReport)
}

func (s *Service) hearGreeting(q question) {
	if q.Cluster == s.cfg.Folder.Identity().Cluster && q.Process != s.cfg.Transport.Process() && q.Process != s.cfg.Transport.Run(q.Node).Process {
		s.callers.put(q.Addr)
	}
}
