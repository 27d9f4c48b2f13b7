package identity

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Watch decides what a running member does about some peers that it is not connected to. run is its own.
func Watch(self Self, run base.Run, answers Answers) Decision {
	r := newRound(self, answers)
	restartToMove := func() *Decision {
		switch v := r.followMove(); {
		case v == nil || r.Serving || r.isStorage():
		case v.Action != Wait:
			return &Decision{Action: Restart, Why: v.Why}
		case v.Successor != "" || v.Refuted != nil:
			return v
		}
		return nil
	}
	return r.decide(r.heedWitness, r.awaitVouch, r.yieldToSuccessor, r.yieldToWaiver, r.yieldToSurvivor, restartToMove, r.followRollback, func() *Decision { return r.yieldToLaterRun(run) }, r.yieldAddress, r.awaitLateCall, r.catchUp)
}

// yieldToLaterRun ends a run that the members refuse, since they know a later one. The next start finds out whether that one is still there.
func (r round) yieldToLaterRun(run base.Run) *Decision {
	for _, p := range r.kin {
		if !r.Serving && r.Roster.Has(p.Token) && p.Roster.Has(r.Token) && p.Run.After(run) {
			return &Decision{Action: Restart, Why: fmt.Sprintf("node %d knows a later run of this node", p.Node)}
		}
	}
	return nil
}

// yieldAddress ends a run that began while no peer answered, if its address turns out to lead to another process. That may be its original.
func (r round) yieldAddress() *Decision {
	for _, p := range r.storage {
		if !r.Reached && p.Misled && r.Roster.Has(p.Token) {
			return &Decision{Action: Restart, Why: fmt.Sprintf("node %d reaches another process at this one's --advertise", p.Node)}
		}
	}
	return nil
}

// awaitLateCall is [round.awaitCall] for a lone voter whose members were silent at its start.
func (r round) awaitLateCall() *Decision {
	if !r.Uncalled {
		return nil
	}
	return r.awaitCall()
}

// OwesCall reports whether a member has answered a lone voter, and so should call it back.
// last is the highest id that the folder knew at the start. The process has admitted any later member itself, so that is no original's.
func OwesCall(self Self, last base.NodeID, answers Answers) bool {
	return self.Alone && !self.Reached && newRound(self, answers).kin.any(func(p heard) bool { return p.Node <= last })
}

// Strangers returns the addresses of the members of any other history of the cluster that has answered. Either history may have writes that the other lacks.
func Strangers(self Self, answers Answers) (addrs []string) {
	for _, p := range self.others(answers).where(self.sharesLineage) {
		if self.Roster.agreesWith(p.Roster) {
			continue
		}
		for _, m := range p.Roster.Members {
			if !self.Roster.Has(m.Token) {
				addrs = append(addrs, m.Addr)
			}
		}
	}
	return addrs
}

// catchUp learns from peers what a node would need in order to admit them, and otherwise says why it cannot.
func (r round) catchUp() *Decision {
	v, forgetful := &Decision{}, r.forgetful()
	for _, p := range forgetful.where(isServing) {
		remembers := func(o heard) bool {
			return o.Serving && r.Roster.Has(o.Token) && p.Roster.Has(o.Token) && !forgetful.has(o.Node)
		}
		if !r.isStorage() && !p.Skipped.Alone.Hold(r.Marks[p.Node]) && r.storage.any(remembers) {
			v.Pardoned = append(v.Pardoned, p.Report)
		}
	}
	if r.Serving { // the catalog tells it the rest
		return v
	}
	r.kin = r.kin.where(func(p heard) bool { return p.Roster.Has(r.Token) })
	if roster := r.roster(); roster.highest() > r.Roster.highest() && !r.Rules && !forgetful.any(r.refuses) {
		v.Roster = &roster
	}
	v.Why = r.explainAbsence()
	return v
}

func (r round) refuses(p heard) bool {
	return r.Roster.Has(p.Token) && Admit(r.Role, r.Roster, r.Marks[p.Node], p.Report) != nil
}

// explainAbsence says why a node does not serve beside a peer that does, if a report shows that.
func (r round) explainAbsence() string {
	for _, p := range r.others.where(isServing) {
		switch {
		case p.Lineage.Name != r.Lineage.Name && slices.Contains(p.Lineage.Ancestors, r.Lineage.Name):
			return fmt.Sprintf("the cluster at %s was moved or copied without this node. To bring an export node along, restart it with a --join that names only the new addresses", p.Addr)
		case p.Lineage.Name != r.Lineage.Name:
		case !p.Roster.Has(r.Token) || !r.Roster.agreesWith(p.Roster) || p.Skipped.Alone.Hold(r.Marks[p.Node]):
			return fmt.Sprintf("the node at %s serves without this one, and has not shown that it gave this one up, so this node's data stays in place. "+
				"If the cluster was rolled back on purpose, move this node's folder aside and start it without. Keep that folder, which may have writes that no other has", p.Addr)
		}
	}
	return ""
}
