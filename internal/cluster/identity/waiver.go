package identity

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A vouch lets a node count without the members that could have corrected it. If its disk had gone back, those have another history,
// whose terms and indexes Raft would take for this one's. So the node first tells the others which Seqs it has skipped, and whom it has not heard.
// They admit none of those until it has found that it saw no such Seq. One that did see one is left behind, and keeps its data.
//
// Two voters of a range that have both restarted take the same risk with no operator's word, so each makes a waiver too, as does a lone voter.
// A node that saw Seqs which they skipped refutes it, and the cluster then serves nothing until an operator vouches.

// WaiversSince is the first version that has waivers.
const WaiversSince base.Version = 5

// keptWaivers bounds those of each standing that await nothing. They keep a peer that has been away from bringing an older form back.
// Beyond that, a presumed one leaves its gaps to the next of its node, so that a witness can refute it however late it comes.
const keptWaivers = 128

// mostFoldedGaps bounds those. The earliest are then joined, so a witness from that long ago stops the cluster even if it saw no rollback.
const mostFoldedGaps = 1024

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

// WaiveAlone returns the waiver by which a lone voter goes on after a gap. Its witnesses refuse it by themselves, so it awaits none.
func WaiveAlone(self Self, gap [2]uint64) Waiver {
	w := Waiver{Node: self.Node, Token: self.Token, Number: gap[1] - 1, Gaps: base.Gaps{gap}, Standing: Presumed}
	if self.Vouched || self.Excused >= gap[1] {
		w.Standing = Vouched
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

// Covers reports whether a later waiver of the same process would add nothing to this one.
func (w Waiver) Covers(later Waiver) bool {
	return slices.EqualFunc(w.With, later.With, func(a, b Fellow) bool { return a.Node == b.Node && slices.Equal(a.Gaps, b.Gaps) }) &&
		!slices.ContainsFunc(later.Unheard, func(node base.NodeID) bool { return !slices.Contains(w.Unheard, node) })
}

// Awaits reports whether a node has yet to compare its marks with some waiver.
func (all Waivers) Awaits(node base.NodeID) bool {
	return slices.ContainsFunc(all, func(w Waiver) bool { return slices.Contains(w.Unheard, node) })
}

// Equal reports whether two lists say the same.
func (all Waivers) Equal(other Waivers) bool {
	return slices.EqualFunc(all, other, func(a, b Waiver) bool {
		return compareWaivers(a, b) == 0 && slices.Equal(a.Unheard, b.Unheard) && a.Standing == b.Standing
	})
}

func compareWaivers(a, b Waiver) int {
	return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.Node, b.Node))
}

// Of returns those of some standings.
func (all Waivers) Of(standings ...Standing) Waivers {
	return slices.DeleteFunc(slices.Clone(all), func(w Waiver) bool { return !slices.Contains(standings, w.Standing) })
}

// As returns a copy in which all have one standing.
func (all Waivers) As(standing Standing) Waivers {
	all = slices.Clone(all)
	for i := range all {
		all[i].Standing = standing
	}
	return all
}

// Among returns those that another list has too, in whatever form.
func (all Waivers) Among(other Waivers) Waivers {
	return slices.DeleteFunc(slices.Clone(all), func(w Waiver) bool { return !other.has(w) })
}

func (all Waivers) has(w Waiver) bool {
	_, found := slices.BinarySearchFunc(all, w, compareWaivers)
	return found
}

// Objection says why a node with these waivers must not serve, or is empty.
func (all Waivers) Objection() string {
	i := slices.IndexFunc(all, func(w Waiver) bool { return w.Standing == Refuted })
	if i < 0 {
		return ""
	}
	finding := fmt.Sprintf("the disks of node %d and of another were rolled back together", all[i].Node)
	if all[i].Token != "" {
		finding = fmt.Sprintf("node %d's disk has gone back while it was the only voter", all[i].Node)
	}
	return finding + ", so the cluster may have gone on without writes that it had acknowledged. " +
		"The node at " + all[i].Witness + " has shown this, and keeps its data, which 'tidemark ranges rescue' reads. To go on without those writes, run 'tidemark nodes vouch'"
}

// disproves reports whether this node has seen the Seqs without which a waiver went on. It has passed any waiver that it holds.
func (s Self) disproves(w Waiver) bool {
	saw := func(f Fellow) bool { return slices.ContainsFunc(s.MarksByRun[f.Node], f.Gaps.Hold) }
	return saw(Fellow{w.Node, w.Gaps}) && (len(w.With) == 0 || slices.ContainsFunc(w.With, saw)) && !s.Waivers.has(w)
}

// leftBehindBy returns the waiver of the lowest standing that went on without this node, and that this node disproves, or nil.
func (s Self) leftBehindBy(all Waivers) (found *Waiver) {
	for i, w := range all {
		if slices.Contains(w.Unheard, s.Node) && s.disproves(w) && (found == nil || w.Standing < found.Standing) {
			found = &all[i]
		}
	}
	return found
}

// refute returns the peers' presumed waivers that this node disproves, unless an operator has already answered for one that it does.
func (r round) refute(peers group) (refuted Waivers) {
	for _, p := range peers.where(func(p heard) bool { return len(p.Waivers) > 0 }) {
		ours, theirs := r.Roster.tokens(), p.Roster.tokens()
		differs := func(f Fellow) bool { return ours[f.Node] == "" || ours[f.Node] != theirs[f.Node] } // a cluster that has gone back gives ids out again
		for _, w := range p.Waivers {
			shared := w
			shared.With = slices.DeleteFunc(slices.Clone(w.With), differs)
			switch i, listed := slices.BinarySearchFunc(refuted, w, compareWaivers); {
			case ours[w.Node] == "", ours[w.Node] != cmp.Or(w.Token, theirs[w.Node]), len(w.With) > 0 && len(shared.With) == 0, !r.disproves(shared):
			case w.Standing == Vouched:
				return nil
			case w.Standing == Presumed && !listed:
				w.Standing, w.Witness = Refuted, r.Addr
				refuted = slices.Insert(refuted, i, w)
			}
		}
	}
	return refuted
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
		switch {
		case known:
		case w.Standing == Presumed && len(w.Unheard) == 0 && w.Node != s.Node && w.Token == "": // every full restart makes these, and they keep nobody out
			continue
		case w.Standing != Vouched && s.disproves(w): // it is another history's, which must not stop this one
			continue
		default:
			all = slices.Insert(all, i, w)
		}
		all[i].Standing, all[i].Witness = min(all[i].Standing, w.Standing), cmp.Or(all[i].Witness, w.Witness)
		all[i].Unheard = slices.DeleteFunc(slices.Clone(all[i].Unheard), func(node base.NodeID) bool {
			return node == s.Node || !slices.Contains(w.Unheard, node)
		})
	}
	isOpen := func(w Waiver) bool { return w.Standing == Refuted || len(w.Unheard) > 0 } // even a former member's store may yet be heard
	spent := map[Standing]int{}
	type owner struct {
		node  base.NodeID
		token string
	}
	heirs := map[owner]int{} // the index of the earliest that is kept of each node's presumed ones
	kept := all[:0]
	for _, w := range all {
		if i, given := slices.BinarySearchFunc(more, w, compareWaivers); isOpen(w) || given && isOpen(more[i]) { // whoever gave it has yet to hear
			kept = append(kept, w)
			continue
		}
		spent[w.Standing]++
		heir, hasHeir := heirs[owner{w.Node, w.Token}]
		switch surplus := spent[w.Standing] > keptWaivers; {
		case w.Standing != Presumed && surplus:
		case w.Standing != Presumed:
			kept = append(kept, w)
		case surplus && hasHeir:
			kept[heir] = kept[heir].absorbing(w)
		default:
			heirs[owner{w.Node, w.Token}], kept = len(kept), append(kept, w)
		}
	}
	return kept
}

// absorbing returns a waiver that is refuted by whoever could refute either of two.
func (w Waiver) absorbing(earlier Waiver) Waiver {
	w.Gaps, w.With = foldGaps(earlier.Gaps, w.Gaps), slices.Clone(w.With)
	for _, f := range earlier.With {
		if i := slices.IndexFunc(w.With, func(own Fellow) bool { return own.Node == f.Node }); i >= 0 {
			w.With[i].Gaps = foldGaps(f.Gaps, w.With[i].Gaps)
		} else {
			w.With = append(w.With, f)
		}
	}
	return w
}

// foldGaps returns a new list that holds every Seq of two others.
func foldGaps(a, b base.Gaps) base.Gaps {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b [2]uint64) int { return cmp.Or(cmp.Compare(a[1], b[1]), cmp.Compare(a[0], b[0])) })
	all = slices.Compact(all)
	for ; len(all) > mostFoldedGaps; all = all[1:] {
		all[1][0] = min(all[0][0], all[1][0])
	}
	return all
}

// HearWaivers is [Self.WithWaivers] for those of the members that have answered.
func HearWaivers(self Self, answers Answers) Waivers {
	for _, p := range newRound(self, answers).kin {
		outgrown := p.Roster.VotesAlone(p.Node) && !self.Roster.VotesAlone(p.Node)
		if self.Roster.Has(p.Token) && p.Roster.Has(self.Token) && !outgrown {
			self.Waivers = self.WithWaivers(p.Waivers)
		}
	}
	return self.Waivers
}

const leftBehind = "so this node may have acknowledged writes that the cluster lacks. " +
	"It serves nothing, and keeps its data. Once the cluster serves and can spare it, it rejoins empty, and keeps that data in a folder outgrown-*. " +
	"'tidemark ranges rescue' reads the rows out of that folder, or out of this node's own once it is stopped"

// yieldToWaiver keeps a node out of a cluster that has gone on without writes that the node saw. It leaves only once an operator has answered for that.
func (r round) yieldToWaiver() (v *Decision) {
	for _, p := range r.kin {
		w := r.leftBehindBy(p.Waivers)
		if w == nil || r.Serving {
			continue
		}
		v = wait("node %d was vouched for, though its disk had been rolled back, %s", w.Node, leftBehind)
		if len(w.With) > 0 {
			v = wait("node %d and other storage nodes have been rolled back, %s", w.Node, leftBehind)
		}
		if p.Serving && p.isStorage() && w.Standing == Vouched {
			v.Successor = p.at
			break
		}
	}
	return v
}
