package join

import (
	"context"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// survey asks the nodes that this one's --join names, those that theirs name, and so on. All of them must answer, and have no cluster.
func (j *Joiner) survey(ctx context.Context) (identity.Answers, error) {
	all := identity.Answers{}
	for addrs := j.cfg.Peers.Addresses(nil); len(addrs) > 0; {
		answers, next := j.cfg.Peers.Ask(ctx, addrs), map[string]bool{}
		maps.Copy(all, answers)
		for _, t := range answers {
			if t.Cluster != "" || len(t.Roster.Members) > 0 {
				return nil, errExists
			}
			for _, named := range t.Join {
				if _, asked := all[named]; !asked {
					next[named] = true
				}
			}
		}
		for _, addr := range addrs {
			if _, ok := answers[addr]; !ok {
				return nil, base.Errorf(base.Unavailable, "the node at %s does not answer; it must be running, with the same secret", addr)
			}
		}
		addrs = slices.Collect(maps.Keys(next))
	}
	return all, nil
}

// chooseFounder returns the address of the storage node that should found a cluster, or "" if there is none. The others find it only through
// their --join, or that of a node which they name, so it is one that most of them lead to. Among those it has the lowest token.
// If all lead to some nodes, so does every survey, and each chooses the same.
func chooseFounder(answers identity.Answers) (founder string) {
	namers := map[string][]string{} // by token, since a node may answer under several addresses
	for _, t := range answers {
		for _, named := range t.Join {
			namers[answers[named].Token] = append(namers[answers[named].Token], t.Token)
		}
	}
	best := 0
	for addr, t := range answers {
		if t.Role != meta.StorageNode {
			continue
		}
		finders := map[string]bool{t.Token: true}
		for queue := []string{t.Token}; len(queue) > 0; queue = queue[1:] {
			for _, namer := range namers[queue[0]] {
				if !finders[namer] {
					finders[namer], queue = true, append(queue, namer)
				}
			}
		}
		if len(finders) > best || len(finders) == best && t.Token < answers[founder].Token {
			founder, best = addr, len(finders)
		}
	}
	return founder
}
