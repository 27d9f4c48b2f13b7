package supply

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// helpedPerSlot is enough requests to keep a helper's cores at work.
const helpedPerSlot = 2

// SectionHomes chooses the nodes that keep what is made of sections' rows at one instant. It goes by the nodes as they were when it was made.
type SectionHomes struct {
	supplier *Supplier
	ts       base.Timestamp
	working  nodeList // export nodes
}

// SectionHomes returns those of an instant.
func (s *Supplier) SectionHomes(ts base.Timestamp) SectionHomes {
	unfit := func(n meta.Node) bool { return n.Role != meta.ExportNode || s.peers.lost(n.ID) }
	return SectionHomes{s, ts, slices.DeleteFunc(slices.Clone(s.source.LiveNodes()), unfit)}
}

// observers returns those of a key that work. One that has restarted since the instant would have to scan for it, so it comes after one that has not.
func (h SectionHomes) observers(key base.Key) (working nodeList) {
	located, _ := h.supplier.source.Locate(key)
	for _, id := range located.Descriptor.Observers().Nodes() {
		if i := slices.IndexFunc(h.working, func(n meta.Node) bool { return n.ID == id }); i >= 0 {
			working = append(working, h.working[i])
		}
	}
	if len(working) == 2 && h.isColder(working[0], working[1]) {
		slices.Reverse(working)
	}
	return working
}

// isColder reports whether one node has restarted since the instant, and another has not.
func (h SectionHomes) isColder(node, other meta.Node) bool {
	return h.ts < h.supplier.conditionOf(node).Missed && h.ts >= h.supplier.conditionOf(other).Missed
}

// Of returns a section's home. That is one of its observers if any works, so that no row crosses the network to be sorted.
// It does not go by load, since nodes that disagreed would have both observers do the same work.
func (h SectionHomes) Of(section base.Span) meta.Node {
	if observers := h.observers(section.Start); len(observers) > 0 {
		return observers[0]
	}
	return h.supplier.Home(piece.ID{Span: section})
}

// isFitFor reports whether this node observes the section that a request is for, or is its home. Any other would fetch all of its rows to sort them.
func (s *Supplier) isFitFor(ctx context.Context, req piece.Request) bool {
	_, sections, err := s.recipeAt(ctx, req.TS, req.From.Table(), req.Recipe)
	if err != nil {
		return false
	}
	homes, section := s.SectionHomes(req.TS), sections.Extent(sections.Holding(req.From)).Span
	return homes.observers(section.Start).has(s.itself()) || homes.Of(section).ID == s.source.Self()
}

// askWithHelp puts a request to a section's home. If the other observer overtakes that and has a core for it, it asks that one too, and takes the first answer.
// The home is not given up on, since the other has yet to do all that the home has done so far. That is work done twice, so only a few requests at a time get help.
// One that has restarted would scan a section for each of them, so it helps only a home that is marked as slow.
func (s *Supplier) askWithHelp(ctx context.Context, ts base.Timestamp, home meta.Node, section base.Span, ask func(context.Context, meta.Node) (derived, error)) (derived, error) {
	counted := func(ctx context.Context, node meta.Node) (derived, error) {
		defer s.awaitedHomes.begin(node.ID)()
		return ask(ctx, node)
	}
	homes := s.SectionHomes(ts)
	observers := homes.observers(section.Start)
	if len(observers) < 2 || observers[0].ID != home.ID || homes.isColder(observers[1], home) && !home.Slow {
		return counted(ctx, home)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	helper, helped := observers[1], make(chan derived, 1)
	s.awaitedHomes.watch(ctx, home.ID, helper.ID, func() (turned bool) {
		if !s.hasRoom(ctx, helper) {
			return false
		}
		leave := s.helped.TryEnter()
		if leave == nil {
			return false
		}
		defer leave()
		s.metrics.Overtaken.Inc()
		got, err := contain.Value(func() (derived, error) { return counted(pace.Apart(ctx), helper) })
		s.logPanic(err)
		if err == nil {
			helped <- got
			cancel()
		}
		return true
	})
	got, err := counted(ctx, home)
	if err != nil && len(helped) > 0 {
		return <-helped, nil
	}
	return got, err
}
