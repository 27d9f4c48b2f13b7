package identity

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Nodes that were given up while they were off may be a quorum of their old cluster, and must not serve beside the one that was recovered without them.

// Survivors returns the tokens of the storage nodes that go on without this one, as the answers show them, or else as it was last told.
// It returns none if one of those counts it as a member, since the peer is then left over from a rollback.
func Survivors(self Self, answers Answers) []string {
	r, tokens := newRound(self, answers), self.Survivors
	if !r.isStorage() {
		return nil
	}
	for _, p := range r.storage.where(r.isSurvivor) {
		tokens = tokensOf(p.Roster.storage())
	}
	if r.storage.any(func(p heard) bool { return slices.Contains(tokens, p.Token) && p.Roster.Has(r.Token) }) {
		return nil
	}
	return tokens
}

// isSurvivor reports whether a peer has no place for this node, and has given it up by its token, or else some member of the cluster that it has joined since.
func (r round) isSurvivor(p heard) bool {
	if !p.Roster.Excludes(r.Node, r.Token) {
		return false
	}
	known := p.Roster.tokens()
	return slices.ContainsFunc(r.Roster.storage(), func(m meta.Node) bool { return known[m.ID] == m.Token && !p.Roster.Has(m.Token) })
}

func tokensOf(members []meta.Node) (tokens []string) {
	for _, m := range members {
		tokens = append(tokens, m.Token)
	}
	return tokens
}

// yieldToSurvivor keeps such a node from serving. Once a survivor serves, that dismisses it.
func (r round) yieldToSurvivor() *Decision {
	if len(Survivors(r.Self, r.answers)) == 0 {
		return nil
	}
	return wait("another storage node has shown that this node was given up or removed, so this node's data stays in place, and 'tidemark ranges rescue' reads it. " +
		"If the cluster was rolled back to this folder on purpose, stop the nodes that were not, and run 'tidemark nodes vouch'")
}
