package identity

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A vouch lets a node count without the members that could have corrected it. If its disk had gone back, those have another history,
// whose terms and indexes Raft would take for this one's. So the node first tells the others which Seqs it has skipped, and whom it has not heard.
// They admit none of those until it has found that it saw no such Seq. One that did see one is left behind, and keeps its data.

// WaiversSince is the first version that has waivers.
const WaiversSince base.Version = 5

// keptWaivers bounds those that await no member. They keep a peer that has been away from bringing an older form back.
const keptWaivers = 128

// Waive returns the waiver by which a process goes on with some gaps, after a round of answers.
// An export node that saw a skipped Seq counts as unheard even if it has answered, since no election saves what it has.
func Waive(self Self, number uint64, gaps base.Gaps, answers Answers) Waiver {
	w, kin := Waiver{Node: self.Node, Number: number, Gaps: gaps}, newRound(self, answers).kin
	for _, m := range self.Roster.Members {
		takesPart := func(p heard) bool {
			return p.Token == m.Token && (p.isStorage() && p.Running || !slices.ContainsFunc(p.SeenByRun, gaps.Hold))
		}
		if m.ID != self.Node && !kin.any(takesPart) {
			w.Unheard = append(w.Unheard, m.ID)
		}
	}
	return w
}

// MayGoOn reports whether the meta group serves, or will once the vouches take effect. A vouch waits until then,
// so that it leaves nobody behind for the sake of a cluster that stays down.
func MayGoOn(self Self, answers Answers) bool {
	counting := append(newRound(self, answers).storage, heard{Report: self.Report}).where(func(p heard) bool { return p.CountsIn != nil })
	counts := func(node base.NodeID) bool { return counting.has(node) || slices.Contains(self.GivenUp, node) }
	return self.Serving || counting.any(func(p heard) bool { return p.CountsIn.HasQuorum(counts) })
}

// Awaits reports whether a node has yet to compare its marks with some waiver.
func (all Waivers) Awaits(node base.NodeID) bool {
	return slices.ContainsFunc(all, func(w Waiver) bool { return slices.Contains(w.Unheard, node) })
}

// Equal reports whether two lists say the same.
func (all Waivers) Equal(other Waivers) bool {
	return slices.EqualFunc(all, other, func(a, b Waiver) bool { return compareWaivers(a, b) == 0 && slices.Equal(a.Unheard, b.Unheard) })
}

func compareWaivers(a, b Waiver) int {
	return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.Node, b.Node))
}

// leftBehindBy returns a waiver that went on without this node, and without a Seq that it has seen, or nil.
func (s Self) leftBehindBy(all Waivers) *Waiver {
	for i, w := range all {
		if slices.Contains(w.Unheard, s.Node) && slices.ContainsFunc(s.MarksByRun[w.Node], w.Gaps.Hold) {
			if _, passed := slices.BinarySearchFunc(s.Waivers, w, compareWaivers); !passed {
				return &all[i]
			}
		}
	}
	return nil
}

// WithWaivers returns the process's waivers once it has taken in some more, and has struck itself from those.
// It takes none from a history that has left it behind.
func (s Self) WithWaivers(more Waivers) Waivers {
	if s.leftBehindBy(more) != nil {
		return s.Waivers
	}
	all := slices.Clone(s.Waivers)
	for _, w := range more {
		i, known := slices.BinarySearchFunc(all, w, compareWaivers)
		if !known {
			all = slices.Insert(all, i, w)
		}
		all[i].Unheard = slices.DeleteFunc(slices.Clone(all[i].Unheard), func(node base.NodeID) bool {
			return node == s.Node || !slices.Contains(w.Unheard, node)
		})
	}
	awaitsMember := func(w Waiver) bool {
		return slices.ContainsFunc(s.Roster.Members, func(m meta.Node) bool { return slices.Contains(w.Unheard, m.ID) })
	}
	spent := 0
	return slices.DeleteFunc(all, func(w Waiver) bool {
		if i, given := slices.BinarySearchFunc(more, w, compareWaivers); awaitsMember(w) || given && awaitsMember(more[i]) { // whoever gave it has yet to hear
			return false
		}
		spent++
		return spent > keptWaivers
	})
}

// HearWaivers is [Self.WithWaivers] for those of the members that have answered.
func HearWaivers(self Self, answers Answers) Waivers {
	for _, p := range newRound(self, answers).kin {
		if self.Roster.Has(p.Token) && p.Roster.Has(self.Token) {
			self.Waivers = self.WithWaivers(p.Waivers)
		}
	}
	return self.Waivers
}

// yieldToWaiver keeps a node out of a cluster that has gone on without writes that the node saw.
func (r round) yieldToWaiver() (v *Decision) {
	for _, p := range r.kin {
		w := r.leftBehindBy(p.Waivers)
		if w == nil || r.Serving {
			continue
		}
		v = wait("node %d was vouched for, though its disk had been rolled back, so this node may have acknowledged writes that the cluster lacks. "+
			"It serves nothing, and keeps its data. Once the cluster serves and can spare it, it rejoins empty, and keeps that data in a folder outgrown-*. "+
			"'tidemark ranges rescue' reads the rows out of that folder, or out of this node's own once it is stopped", w.Node)
		if p.Serving && p.isStorage() {
			v.Successor = p.at
			break
		}
	}
	return v
}
