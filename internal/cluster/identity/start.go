package identity

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// round is a process's view of one round of answers.
type round struct {
	Self
	answers Answers
	others  group // of the cluster's name, in any lineage
	kin     group
	storage group // among the kin
}

func newRound(self Self, answers Answers) round {
	r := round{Self: self, answers: answers, others: self.others(answers)}
	r.kin = r.others.where(self.isKin)
	r.storage = r.kin.where(isStorage)
	return r
}

func wait(format string, args ...any) *Decision {
	return &Decision{Action: Wait, Why: fmt.Sprintf(format, args...)}
}

// decide returns the decision of the first rule that has one.
func (r round) decide(rules ...func() *Decision) Decision {
	var v Decision
	for _, rule := range rules {
		if found := rule(); found != nil {
			v = *found
			break
		}
	}
	v.Survivors = Survivors(r.Self, r.answers)
	v.Dismisser, v.Served = r.dismisser(), r.kin.any(isServing)
	if v.Refuted == nil {
		v.Refuted = r.refute(r.others.where(r.sharesLineage))
	}
	for _, p := range r.kin {
		v.Floor, v.Moves = max(v.Floor, p.Seen, p.Run.Number), max(v.Moves, p.Roster.entry(r.Token).Moves)
		if r.Moving {
			v.Leads = append(v.Leads, p.Waiting...)
		}
		if p.Twin != "" {
			v.Leads = append(v.Leads, p.Twin)
		}
	}
	for _, m := range r.roster().storage() {
		v.Leads = append(v.Leads, m.Addr)
	}
	return v
}

// Start decides whether a member's process may begin a run. An ordinary restart needs no answer at all.
func Start(self Self, answers Answers) Decision {
	r := newRound(self, answers)
	return r.decide(r.followMove, r.yieldToSuccessor, r.yieldToTwin, r.awaitCall, r.yieldToWaiver, r.awaitSoundLogs, r.heedWitness, r.awaitVouch, r.yieldToSurvivor, r.awaitWitness, r.awaitUpgrade, r.settleAddress, r.followRollback)
}

// roster returns the node's own, with the later members that it may take from its kin.
func (r round) roster() Roster {
	roster := r.Roster
	for _, p := range r.kin.where(r.mayLearnFrom) {
		if roster.agreesWith(p.Roster) {
			roster = roster.extended(p.Roster)
		}
	}
	return roster
}

// mayLearnFrom reports whether a peer's members are this node's too. If the node has forgotten what the peer saw, the whole cluster may have
// been put back, and the peer be left over. Only one of the node's own storage nodes can show otherwise, unless they have all left.
func (r round) mayLearnFrom(p heard) bool {
	fellowStays := slices.ContainsFunc(r.Roster.storage(), func(m meta.Node) bool { return m.ID != r.Node && p.Roster.Has(m.Token) })
	return !r.hasForgotten(p.Seen) || p.isStorage() && r.Roster.Has(p.Token) || !r.Alone && (p.Serving || p.isStorage() && p.Running) && !fellowStays
}

// awaited returns the storage nodes that may hold something, itself included. It leaves out those that an operator has given up,
// those that some storage node saw leave, and those that all know to be empty.
func (r round) awaited() []meta.Node {
	reports := append(group{{Report: r.Report}}, r.storage...)
	return slices.DeleteFunc(r.roster().storage(), func(m meta.Node) bool {
		others := reports.where(func(p heard) bool { return p.Node != m.ID })
		left := m.ID != r.Node && others.any(func(p heard) bool { return p.Roster.Excludes(m.ID, m.Token) })
		empty := len(others) > 0 && !others.any(func(p heard) bool { return !slices.Contains(p.Empty, m.ID) })
		return left || empty || slices.Contains(r.GivenUp, m.ID)
	})
}

// silent returns the awaited nodes that have not answered.
func (r round) silent() []meta.Node {
	return slices.DeleteFunc(r.awaited(), func(m meta.Node) bool { return m.ID == r.Node || r.storage.has(m.ID) })
}

func describe(nodes []meta.Node) (text string) {
	for i, m := range nodes {
		if i > 0 {
			text += ", "
		}
		text += fmt.Sprintf("node %d at %s", m.ID, m.Addr)
	}
	return text
}

// yieldToSuccessor ends a process whose node has moved on without its folder.
// An export node's word is not enough for a storage node, since it says the same after every storage node was put back on purpose.
func (r round) yieldToSuccessor() *Decision {
	for _, p := range r.others {
		if r.isStorage() && !p.isStorage() {
			continue
		}
		if p.Lineage.Name == r.Lineage.Name && r.Roster.agreesWith(p.Roster) && p.Roster.leavesBehind(r.Report) && !r.Serving {
			return movedTo(r.Node, p.Roster.entry(r.Token).Addr)
		}
	}
	return nil
}

func movedTo(node base.NodeID, addr string) *Decision {
	return &Decision{Action: Exit, Why: fmt.Sprintf("node %d has moved to %s, and this folder is from before that: keep it stopped, or empty it if the folder that was moved is gone", node, addr)}
}

// yieldToTwin keeps a second process of a node from beginning a run, which would end the first one's.
func (r round) yieldToTwin() *Decision {
	for _, p := range r.others {
		if p.Token != r.Token || p.Lineage.Name != r.Lineage.Name || !p.Moving && p.Moves < r.Moves {
			continue
		}
		switch {
		case p.Addr == r.Addr && p.Running:
			return wait("node %d is running from another folder under the same --advertise, so run only one of the two", r.Node)
		case p.Addr == r.Addr:
		case r.Moving && (!p.Moving || p.Process < r.Process):
			return &Decision{Action: Exit, Why: fmt.Sprintf("node %d is running at %s too, so one of the two folders is a clone: run only one of them", r.Node, p.Addr)}
		case p.Running:
			return movedTo(r.Node, p.Addr)
		}
	}
	for _, p := range r.kin {
		if p.Twin != "" {
			return wait("node %d is still connected to another process of node %d, at %s, so run only one of the two", p.Node, r.Node, p.Twin)
		}
	}
	return nil
}

// awaitCall keeps a process from running under an address that does not lead to it. At its old address, a storage node depends on no export node, unless it votes alone.
func (r round) awaitCall() *Decision {
	callers := r.kin
	if !r.Moving && !r.Alone {
		callers = r.storage
	}
	if r.Reached || len(callers) == 0 && !r.Uncalled || r.Vouched && !r.Moving {
		return nil
	}
	return wait("its peers do not reach it at its --advertise, %s, which may be mistyped or lead to another process", r.Addr)
}

// heedWitness keeps a lone voter from serving while a storage node that saw more of its log is running.
func (r round) heedWitness() *Decision {
	witnesses := r.others.where(func(p heard) bool {
		here := p.Lineage.Name == r.Lineage.Name || p.Roster.hasAt(r.Token, r.Addr)
		return r.Alone && p.isStorage() && p.Node != r.Node && here && r.Roster.agreesWith(p.Roster) && !r.Roster.Excludes(p.Node, p.Token) && r.hasForgotten(p.Seen)
	})
	if len(witnesses) == 0 {
		return nil
	}
	v := wait("this node's disk has gone back: node %d at %s has seen writes of it that it lacks. Start this node on its latest folder, or on an empty one if the cluster has three storage nodes. "+
		"To go on without those writes instead, stop that node, move its folder aside, and run 'tidemark nodes vouch'", witnesses[0].Node, witnesses[0].Addr)
	v.Shown = witnesses[0].Seen
	if serving := witnesses.where(isServing).where(r.isKin); len(serving) > 0 {
		v.Successor = serving[0].at
	}
	return v
}

// awaitVouch keeps a lone voter from serving once any node has shown it to have gone back, until an operator accepts that.
func (r round) awaitVouch() *Decision {
	var shown uint64
	for _, p := range r.kin.where(func(p heard) bool { return r.Alone && !p.isStorage() && p.Roster.Has(r.Token) }) {
		for _, seen := range p.SeenByRun {
			if seen > r.Excused && (seen > r.Seq || r.Skipped.Alone.Hold(seen)) {
				shown = max(shown, seen)
			}
		}
	}
	if shown == 0 && !r.Shown {
		return nil
	}
	v := wait("this node's disk has gone back: another node has seen writes of it that it lacks. Start this node on its latest folder. " +
		"To go on without those writes instead, run 'tidemark nodes vouch'")
	v.Shown = shown
	return v
}

// isRestored reports whether a lone voter runs on a copy of its folder, under its old address. That may be a backup, or have an original that runs.
func (r round) isRestored() bool { return r.Alone && r.Copied && !r.Moving }

// awaitWitness has a lone voter hear another storage node first, unless none is left that could have seen more of its log.
// It then still listens for a moment, since its folder may be from before others joined. A restored one waits for every member.
func (r round) awaitWitness() *Decision {
	if !r.Alone || len(r.storage) > 0 {
		return nil
	}
	silent := slices.DeleteFunc(r.silent(), func(m meta.Node) bool {
		successor, answered := r.answers[m.Addr]
		return answered && successor.Cluster == ""
	})
	if r.isRestored() {
		silent = slices.DeleteFunc(slices.Clone(r.Roster.Members), func(m meta.Node) bool {
			return m.ID == r.Node || m.Lost || r.others.has(m.ID) || slices.Contains(r.GivenUp, m.ID)
		})
	}
	switch {
	case len(silent) > 0 && !r.Vouched:
		return wait("this node is the only voter, and compares its log with %s first. If no disk was put back from an image, 'tidemark nodes vouch' ends the wait", describe(silent))
	case !r.Listened:
		return wait("listening for other nodes")
	}
	return nil
}

// awaitUpgrade keeps a folder in an earlier release's format until most storage nodes run this release, so that a node can go back until then.
func (r round) awaitUpgrade() *Decision {
	if !r.Unmigrated {
		return nil
	}
	for _, p := range r.storage {
		if p.Run.Number != 0 { // the earlier release may have written to it since, in the terms that the upgraded cluster has used
			return wait("this node's folder is from before an upgrade that node %d at %s has seen it make, so its data stays in place. "+
				"Move this folder aside and start the node without, or do that to the other node if the cluster was rolled back on purpose", p.Node, p.Addr)
		}
	}
	if silent := r.silent(); !r.storage.any(isServing) && len(silent) > 0 && 2*len(silent) >= len(r.awaited()) {
		return wait("this folder is upgraded only once most storage nodes run this release, and none does as %s", describe(silent))
	}
	if !r.Listened && !r.storage.any(isServing) { // for members that joined after such an upgrade
		return wait("listening for other nodes")
	}
	return nil
}

// awaitSoundLogs lets a storage node that knows its log to be short catch up only beside nodes that have lost nothing. A quorum makes up for one such log, and not for two.
func (r round) awaitSoundLogs() *Decision {
	switch {
	case !r.Behind || !r.isStorage():
	case r.Alone || r.storage.any(isServing):
		return &Decision{Action: Rebuild, Why: "its log ends before a position that its folder has recorded"}
	case len(r.silent()) > 0 || r.storage.any(func(p heard) bool { return p.Behind }):
		return wait("this node's log ends before a position that its folder has recorded, so it waits until the cluster serves, or until every other storage node answers with a whole log")
	}
	return nil
}

// dismisser returns the address of a member that serves without this node. Only the node's own history may give it up.
func (r round) dismisser() string {
	for _, p := range r.storage {
		if !r.Serving && p.Serving && !p.Roster.Has(r.Token) && r.Roster.Has(p.Token) && !p.Skipped.Alone.Hold(r.Marks[p.Node]) {
			return p.at
		}
	}
	return ""
}

// forgetful returns the storage nodes that lack something which this node saw of their logs.
func (r round) forgetful() group {
	return r.others.where(func(p heard) bool {
		return p.isStorage() && p.Lineage.Name == r.Lineage.Name && r.Roster.Has(p.Token) && p.hasForgotten(r.Marks[p.Node])
	})
}

// followRollback has an export node rejoin empty, and keep its data, once the cluster serves though most of the storage nodes
// that it knew, and that are still members, have gone back. That is for the rollbacks which no waiver covers.
func (r round) followRollback() *Decision {
	forgetful := r.forgetful()
	if r.isStorage() || r.Serving || len(r.refute(r.others.where(r.sharesLineage))) > 0 {
		return nil
	}
	for _, p := range forgetful.where(func(p heard) bool { return p.Serving && p.Roster.Has(r.Token) }) {
		staying := slices.DeleteFunc(r.Roster.storage(), func(m meta.Node) bool { return r.isKin(p) && p.Roster.Excludes(m.ID, m.Token) })
		if all := len(staying); 2*len(slices.DeleteFunc(staying, func(m meta.Node) bool { return forgetful.has(m.ID) })) < all {
			v := wait("most storage nodes have been rolled back, %s", leftBehind)
			v.Successor = p.at
			return v
		}
	}
	return nil
}
