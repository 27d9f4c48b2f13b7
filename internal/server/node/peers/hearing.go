package peers

import (
	"context"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
)

// HearOut has a store that no longer runs compare itself with every storage node, as [identity.Hear] describes.
func (s *Service) HearOut(ctx context.Context, store identity.Remains) identity.Hearing {
	asked := s.Addresses(meta.StorageNode.Among(s.Roster().Members), s.LatestCallers()...)
	answers := s.Ask(ctx, asked)
	var known []meta.Node
	for _, p := range answers {
		known = append(known, meta.StorageNode.Among(p.Roster.Members)...)
	}
	maps.Copy(answers, s.Ask(ctx, slices.DeleteFunc(s.Addresses(known), func(addr string) bool { return slices.Contains(asked, addr) })))

	store.Addr, store.Join = s.cfg.Addr, s.cfg.Join
	hearing := identity.Hear(store, answers)
	for addr, p := range answers {
		if theirs := hearing.Refuted.Among(p.Waivers); len(theirs) > 0 {
			q := s.question()
			q.Cluster, q.News = p.Cluster, &news{Lineage: p.Lineage.Name, Waivers: theirs}
			s.ask(ctx, q, []string{addr}, route.MethodReport)
		}
	}
	return hearing
}
