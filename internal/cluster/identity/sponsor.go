package identity

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Sponsor returns the address of a member that can speak for a store which does not run as one, or "" if no answer names a cluster.
// A store that has a roster, its own or that of the one which it replaces, keeps to that history, and to its lineage unless --join names a later one.
func Sponsor(self Report, answers Answers) (string, error) {
	chosen := ""
	for _, addr := range slices.Sorted(maps.Keys(answers)) {
		switch p, best := answers[addr], answers[chosen]; {
		case p.Cluster == "" || !self.mayTurnTo(p, addr):
		case chosen != "" && (best.Cluster != p.Cluster || best.Lineage.Name != p.Lineage.Name):
			return "", fmt.Errorf("the nodes at %s and %s belong to different clusters, so take one of them out of --join", chosen, addr)
		case chosen == "" || p.outranks(best):
			chosen = addr
		}
	}
	return chosen, nil
}

func (r Report) mayTurnTo(p Report, addr string) bool {
	follows := slices.Contains(p.Lineage.Ancestors, r.Lineage.Name) && slices.Contains(r.Join, addr)
	if p.Lineage.Name != r.Lineage.Name && !follows {
		return false
	}
	shares := slices.ContainsFunc(r.Roster.Members, func(m meta.Node) bool { return p.Roster.tokens()[m.ID] == m.Token })
	return len(r.Roster.Members) == 0 || shares && r.Roster.agreesWith(p.Roster) && p.Roster.highest() >= r.Roster.highest()
}

// outranks reports whether a peer is a better sponsor than another: it alone serves, or else it knows of later members.
func (r Report) outranks(o Report) bool {
	if r.Serving != o.Serving {
		return r.Serving
	}
	return r.Roster.highest() > o.Roster.highest()
}
