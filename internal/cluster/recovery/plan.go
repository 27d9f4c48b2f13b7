package recovery

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Node is what the meta leader knows of a member that does not count as gone.
type Node struct {
	Up      bool
	Damaged bool
	// Stateless has the ranges whose saved state it has lost. It may have dropped the bad block since, and so no longer be damaged.
	Stateless []base.RangeID
	// Roomy says that it is a storage node that may be given replicas.
	Roomy bool
	// Storage says that it could be given one, if no node is roomy.
	Storage bool
}

// Situation is one table as the meta leader sees it.
type Situation struct {
	Ranges []base.Descriptor // as the map has them
	Begun  []meta.Recovery
	Nodes  map[base.NodeID]Node
	Gone   []base.NodeID // the other members
	Terms  meta.Terms
}

func (s Situation) isUp(id base.NodeID) bool { return s.Nodes[id].Up }

// runs returns a test of whether a node is up, and has not lost a range's state.
func (s Situation) runs(d base.Descriptor) func(base.NodeID) bool {
	return func(id base.NodeID) bool { return s.isUp(id) && !slices.Contains(s.Nodes[id].Stateless, d.ID) }
}

func (s Situation) remains(id base.NodeID) bool { _, remains := s.Nodes[id]; return remains }

// unfinished returns the recovery that is making a range, or nil.
func (s Situation) unfinished(d base.Descriptor) *meta.Recovery {
	if i := slices.IndexFunc(s.Begun, func(r meta.Recovery) bool { return !r.Done && r.Range.Span.Overlaps(d.Span) }); i >= 0 {
		return &s.Begun[i]
	}
	return nil
}

// hasSoundVoter reports whether a range has a voter from which it heals by itself. A learner may have no rows yet.
func (s Situation) hasSoundVoter(d base.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(r base.Replica) bool {
		return !r.Learner && s.runs(d)(r.ID.Node()) && !s.Nodes[r.ID.Node()].Damaged
	})
}

// Suspects returns the ranges that may be lost. Only their replicas can tell.
func (s Situation) Suspects() []base.Descriptor {
	return slices.DeleteFunc(slices.Clone(s.Ranges), func(d base.Descriptor) bool {
		if r := s.unfinished(d); r != nil {
			return !slices.ContainsFunc(r.Needs(), func(id base.NodeID) bool { return !s.isUp(id) })
		}
		return d.HasQuorum(s.runs(d)) && s.hasSoundVoter(d)
	})
}

// Awaited returns the nodes that may have a replica of a suspect, and are neither up nor gone. Nothing is known to be lost until there are none.
func (s Situation) Awaited(replicas []Replica) []base.NodeID {
	return slices.DeleteFunc(s.absent(replicas), func(id base.NodeID) bool { return !s.remains(id) })
}

// Heals reports whether every suspect would have a majority of sound voters, once the nodes that are down had started.
func (s Situation) Heals() bool {
	return !slices.ContainsFunc(s.Suspects(), func(d base.Descriptor) bool {
		return s.unfinished(d) != nil || !d.HasQuorum(func(id base.NodeID) bool {
			return s.remains(id) && !s.Nodes[id].Damaged && !slices.Contains(s.Nodes[id].Stateless, d.ID)
		})
	})
}

// IsLike reports whether a plan for another situation holds for this one too, but for the choice of founders.
func (s Situation) IsLike(o Situation) bool {
	sameRange := func(a, b base.Descriptor) bool { return a.ID == b.ID && a.Generation == b.Generation }
	sameNode := func(a, b Node) bool {
		return a.Up == b.Up && a.Damaged == b.Damaged && slices.Equal(a.Stateless, b.Stateless)
	}
	return slices.EqualFunc(s.Suspects(), o.Suspects(), sameRange) && maps.EqualFunc(s.Nodes, o.Nodes, sameNode)
}

// absent returns the nodes that may have a replica of a suspect, and are not up.
func (s Situation) absent(replicas []Replica) []base.NodeID {
	nodes := slices.Clone(s.Gone)
	named := s.Suspects()
	for _, d := range named {
		if r := s.unfinished(d); r != nil {
			nodes = append(nodes, r.Sources...)
			if r.Roll != nil {
				nodes = append(nodes, r.Roll.Absent...)
			}
		}
	}
	for _, c := range replicas {
		named = append(named, c.Descriptor)
	}
	for _, d := range named {
		nodes = append(nodes, d.Observers().Nodes()...)
		for _, member := range d.Replicas {
			nodes = append(nodes, member.ID.Node())
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id base.NodeID) bool { return id == 0 || s.isUp(id) })
}

func overlapping(replicas []Replica, span base.Span) []Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(c Replica) bool { return !c.Descriptor.Span.Overlaps(span) })
}

// isLost reports whether a suspect has no majority left, or no member that can go on, or a row that no member can read.
func (s Situation) isLost(d base.Descriptor, replicas []Replica) bool {
	if s.unfinished(d) != nil {
		return true
	}
	members := slices.DeleteFunc(overlapping(replicas, d.Span), func(c Replica) bool { return c.Observer })
	for _, c := range members { // the map may lag
		if c.Descriptor.Generation > d.Generation && c.Descriptor.HasQuorum(s.runs(c.Descriptor)) && s.hasSoundVoter(c.Descriptor) {
			return false
		}
	}
	unreadable := func(part Stretch) bool {
		return !slices.ContainsFunc(part.Replicas, func(c *Replica) bool { return !c.isTainted(part.Start) })
	}
	return !d.HasQuorum(s.runs(d)) || !slices.ContainsFunc(members, func(c Replica) bool { return !c.Stuck }) ||
		slices.ContainsFunc(Stretches(d.Span, members), unreadable)
}

// Plan returns the recoveries that the table needs, given all replicas of its suspects. Their ranges have no id yet.
// Lost neighbours become one range if a replica has keys of both, so that no replica is needed by two recoveries.
func (s Situation) Plan(replicas []Replica) (plan []meta.Recovery) {
	for _, d := range s.Suspects() {
		if !s.isLost(d, replicas) {
			continue
		}
		straddles := func(c Replica) bool {
			return c.Descriptor.Span.Start < d.Span.Start && d.Span.Start < c.Descriptor.Span.End
		}
		if len(plan) == 0 || plan[len(plan)-1].Range.Span.End != d.Span.Start || !slices.ContainsFunc(replicas, straddles) {
			plan = append(plan, meta.Recovery{Range: base.Descriptor{Span: d.Span}})
		}
		r := &plan[len(plan)-1]
		r.Range.Span.End, r.Range.Generation, r.Replaces = d.Span.End, max(r.Range.Generation, d.Era().Next().FirstGeneration()), append(r.Replaces, d.ID)
	}
	founded := map[base.NodeID]int{}
	for i := range plan {
		r := &plan[i]
		own := overlapping(replicas, r.Range.Span)
		for _, c := range own {
			r.Range.Generation = max(r.Range.Generation, c.Descriptor.Era().Next().FirstGeneration())
		}
		stretches := Stretches(r.Range.Span, own)
		for _, part := range stretches {
			for _, c := range part.Sources() {
				if !slices.Contains(r.Sources, c.Node) {
					r.Sources = append(r.Sources, c.Node)
				}
			}
		}
		r.Roll = &meta.Roll{Absent: s.absent(replicas), Terms: slices.DeleteFunc(slices.Clone(s.Terms), func(t meta.RangeTerms) bool {
			return !slices.ContainsFunc(own, func(c Replica) bool { return c.Descriptor.ID == t.Range })
		})}
		for _, d := range s.Ranges {
			if d.Span.Overlaps(r.Range.Span) {
				r.Roll.Spans = append(r.Roll.Spans, d.Span)
			}
		}
		founder := s.chooseFounder(r, own, founded)
		if !s.Nodes[founder].Damaged {
			founded[founder]++
		}
		r.Loss, r.Range.Replicas = LossOf(stretches), []base.Replica{{ID: base.NewReplicaID(r.Range.Generation, founder)}}
	}
	return plan
}

// chooseFounder returns the storage node that can begin at once and has room, if possible the one with the best replica. The meta leader is always a candidate.
// Among damaged nodes it always chooses the same one. A node cannot be rebuilt while it has a range's only replica, and the range cannot grow until some node has been.
func (s Situation) chooseFounder(r *meta.Recovery, replicas []Replica, founded map[base.NodeID]int) base.NodeID {
	unfitness := func(id base.NodeID) (unfit int) {
		inTheWay := slices.ContainsFunc(replicas, func(c Replica) bool { return c.Node == id && !r.Range.Retires(c.Descriptor) })
		n := s.Nodes[id]
		for _, fault := range []bool{!n.Up || !n.Storage, inTheWay, !n.Roomy, n.Damaged || len(r.Sources) == 0 || r.Sources[0] != id} {
			unfit *= 2
			if fault {
				unfit++
			}
		}
		return unfit
	}
	return slices.MinFunc(slices.Collect(maps.Keys(s.Nodes)), func(a, b base.NodeID) int {
		return cmp.Or(unfitness(a)-unfitness(b), founded[a]-founded[b], cmp.Compare(a, b))
	})
}

// Name returns a name for all that a plan may lose. It is never given again once the plan has begun, since that changes the eras.
func Name(plan []meta.Recovery) string {
	if len(plan) == 0 {
		return ""
	}
	hash := sha256.New()
	for _, r := range plan {
		_, _ = fmt.Fprintf(hash, "%q %d %d %q\n", r.Range.Span, r.Range.Generation, r.Sources, r.Loss)
	}
	return fmt.Sprintf("%.12x", hash.Sum(nil))
}
