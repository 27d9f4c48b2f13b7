package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A store that will never run again, since it is damaged, removed or given up, may still be the only witness of a rollback.
// So it is heard before it is set aside, before its process ends, and before it is deleted.

// Remains is what can be read of such a store.
type Remains struct {
	// Self has no Cluster if the store has lost its identity.
	Self
	// Names has the [Name] of each member that its log has known.
	Names map[base.NodeID]uint64
	// Runs has the latest known run of each.
	Runs map[base.NodeID]base.Run
	// Whole says that MarksByRun lacks nothing.
	Whole bool
}

// Name stands for a member of one lineage. A log's marks mean nothing without it, since every cluster has the same ids.
func Name(lineage uint32, token string) uint64 {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, lineage), token...))
	return binary.BigEndian.Uint64(sum[:])
}

// Fate is what may become of a store's data.
type Fate uint8

// The fates.
const (
	Undecided Fate = iota // too few storage nodes have answered
	Spare                 // the cluster has gone on without nothing that it has
	Keep                  // it may have acknowledged writes that the cluster lacks
)

// Hearing is the outcome of [Hear].
type Hearing struct {
	Fate    Fate
	Refuted Waivers
	// Over says that the cluster has made its waivers and that the store refutes no more of them, or that the cluster has stopped.
	Over bool
}

// Hear compares a store's remains with a round of answers.
func Hear(store Remains, answers Answers) Hearing {
	if store.Cluster == "" {
		store = store.recognised(answers)
	}
	r := newRound(store.Self, answers)
	follows := func(p heard) bool { return slices.Contains(p.Lineage.Ancestors, r.Lineage.Name) }
	refuted := r.refute(r.others.where(func(p heard) bool {
		return r.sharesLineage(p) || !r.isStorage() && follows(p) && slices.Contains(r.Join, p.at)
	}))
	peers := r.others.where(func(p heard) bool { return p.isStorage() && (r.sharesLineage(p) || follows(p)) })
	forgot := func(p heard) bool {
		return r.Roster.Has(p.Token) && slices.ContainsFunc(r.MarksByRun[p.Node], p.hasForgotten)
	}
	forgetful := len(peers.where(forgot))
	// A storage node is spared only by ranges that serve, and have made their waivers. An export node's may have yet to.
	silent := func(p heard) int {
		return len(slices.DeleteFunc(p.Roster.storage(), func(m meta.Node) bool { return peers.has(m.ID) || slices.Contains(p.Empty, m.ID) }))
	}
	settles := func(p heard) bool { return p.Serving && (r.isStorage() || forgetful+silent(p) < 2 || silent(p) == 0) }
	h := Hearing{Refuted: refuted, Over: len(refuted) == 0 && peers.any(func(p heard) bool { return settles(p) || p.Waivers.Objection() != "" })}
	switch {
	case len(refuted) > 0 || forgetful >= 2 || peers.any(func(p heard) bool { return store.mayDisprove(p.Waivers) }):
		h.Fate = Keep
	case peers.any(settles):
		h.Fate = Spare
	}
	return h
}

// recognised gives a store without an identity that of the cluster whose members its log names. In any other, its marks count for nothing.
func (s Remains) recognised(answers Answers) Remains {
	for _, addr := range slices.Sorted(maps.Keys(answers)) {
		p := answers[addr]
		if p.Cluster == "" {
			continue
		}
		for _, lineage := range append(slices.Clone(p.Lineage.Ancestors), p.Lineage.Name) {
			s.Cluster, s.Lineage.Name = p.Cluster, lineage
			for node, token := range p.Roster.tokens() {
				if s.Names[node] == Name(lineage, token) {
					s.Roster.Members = append(s.Roster.Members, meta.Node{ID: node, Token: token})
				}
			}
			if len(s.Roster.Members) > 0 {
				return s
			}
		}
	}
	s.MarksByRun, s.Whole = nil, false
	return s
}

// mayDisprove reports whether a store has seen, or cannot show that it has not seen, the Seqs without which some waiver went on.
func (s Remains) mayDisprove(all Waivers) bool {
	missed := func(w Waiver) bool {
		later := func(seq uint64) bool { return seq >= w.Gaps.End() }
		return !s.Waivers.has(w) && !later(s.Runs[w.Node].Number) && !slices.ContainsFunc(s.MarksByRun[w.Node], later)
	}
	for _, standing := range [...]Standing{Vouched, Presumed} {
		if some := all.Of(standing); len(some) >= keptWaivers && missed(some[keptWaivers-1]) { // earlier ones may have been dropped
			return true
		}
	}
	return slices.ContainsFunc(all, func(w Waiver) bool {
		awaited := slices.Contains(w.Unheard, s.Node) || s.Node == 0 && len(w.Unheard) > 0
		return s.disproves(w) || awaited && w.Standing != Presumed || !s.Whole && (awaited || missed(w))
	})
}
