package identity

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A cluster that is put back to an earlier state gives its ids out again, so only an id and a token together name a member.

// Has reports whether the store with a token is a member.
func (r Roster) Has(token string) bool {
	return slices.ContainsFunc(r.Members, func(m meta.Node) bool { return m.Token == token && !m.Lost })
}

func (r Roster) hasAt(token, addr string) bool {
	return slices.ContainsFunc(r.Members, func(m meta.Node) bool { return m.Token == token && m.Addr == addr })
}

// entry returns the member with a token, or the zero value.
func (r Roster) entry(token string) meta.Node {
	if i := slices.IndexFunc(r.Members, func(m meta.Node) bool { return m.Token == token }); i >= 0 {
		return r.Members[i]
	}
	return meta.Node{}
}

// leavesBehind reports whether a process is on a folder that stayed where it was when its node moved.
// Such folders pile up as a cluster moves node by node, and together they would be a cluster that has gone back.
func (r Roster) leavesBehind(p Report) bool {
	m := r.entry(p.Token)
	return !p.Moving && m.Addr != p.Addr && m.Moves > p.Moves
}

// Excludes reports whether a store is known to be no member: its id has left, or is another store's.
func (r Roster) Excludes(node base.NodeID, token string) bool {
	return !r.Has(token) && node <= r.highest()
}

func (r Roster) highest() base.NodeID {
	last := r.Last
	for _, m := range r.Members {
		last = max(last, m.ID)
	}
	return last
}

// tokens returns the token of every id that the roster remembers.
func (r Roster) tokens() map[base.NodeID]string {
	all := map[base.NodeID]string{}
	for _, m := range r.Former {
		all[m.Node] = m.Token
	}
	for _, m := range r.Members {
		all[m.ID] = m.Token
	}
	return all
}

// agreesWith reports whether two rosters can be of one history, in which no id has gone to two stores.
func (r Roster) agreesWith(o Roster) bool {
	theirs := o.tokens()
	for node, token := range r.tokens() {
		if other, known := theirs[node]; known && other != token {
			return false
		}
	}
	return true
}

// With returns the roster once a catalog has listed the members.
func (r Roster) With(members []meta.Node) Roster {
	next := Roster{Members: members, Last: r.highest()}
	tokens := r.tokens()
	for _, m := range members {
		delete(tokens, m.ID)
	}
	for node, token := range tokens {
		next.Former = append(next.Former, Former{node, token})
	}
	slices.SortFunc(next.Former, func(a, b Former) int { return int(a.Node) - int(b.Node) })
	return next
}

// extended returns the roster with the members that have joined since, as another roster has them.
func (r Roster) extended(o Roster) Roster {
	known := r.highest()
	r.Members, r.Last = slices.Clone(r.Members), max(known, o.highest())
	for _, m := range o.Members {
		if m.ID > known {
			r.Members = append(r.Members, m)
		}
	}
	return r
}

// storage returns the storage nodes that are not lost.
func (r Roster) storage() []meta.Node {
	return slices.DeleteFunc(meta.StorageNode.Among(r.Members), func(m meta.Node) bool { return m.Lost })
}

// VotesAlone reports whether a roster shows a node to be its cluster's only voter, as the first of fewer than three storage nodes is.
func (r Roster) VotesAlone(node base.NodeID) bool {
	storage := meta.StorageNode.Among(r.Members)
	return 0 < len(storage) && len(storage) < meta.MaxReplicas && storage[0].ID == node
}
