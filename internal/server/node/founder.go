package node

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// chooseFounder returns the address of the storage node that should found a cluster, or "" if there is none. The others
// find it only through their --join, so it is one that most of them name. Among those it has the lowest token.
func chooseFounder(answers map[string]peerInfo) (founder string) {
	best := 0
	for addr, t := range answers {
		if t.Role != meta.StorageNode {
			continue
		}
		finders := map[string]bool{t.Token: true} // by token, since a node may answer under several addresses
		for _, other := range answers {
			if slices.ContainsFunc(other.Join, func(named string) bool { return named == t.Addr || answers[named].Token == t.Token }) {
				finders[other.Token] = true
			}
		}
		if len(finders) > best || len(finders) == best && t.Token < answers[founder].Token {
			founder, best = addr, len(finders)
		}
	}
	return founder
}
