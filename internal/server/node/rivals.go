package node

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A splinter that takes in nodes becomes a rival of its cluster: each has members that the other lacks, and has seen a run of the first node
// that the other has forgotten. So marks accuse both alike. The one that took in its own nodes later is the splinter, since by then it was
// serving without the other's writes. That does not depend on which folder the first node is running on now.

// precedes reports whether two nodes' histories have parted, this one's took in a node first,
// and at least half of its storage nodes have joined since. It never holds both ways.
func (t peerInfo) precedes(o peerInfo) bool {
	ours, theirs := t.everMembers(), o.everMembers()
	addUnstamped(ours, theirs)
	addUnstamped(theirs, ours)
	parting := partingID(ours, theirs)
	if t.Cluster != o.Cluster || t.Lineage != o.Lineage || parting == 0 || ours[parting].Joined >= theirs[parting].Joined {
		return false
	}
	shared := map[base.NodeID]bool{}
	for node := range ours {
		shared[node] = node < parting
	}
	return !areMost(t.Members, shared)
}

// partingID returns the first id that two histories gave to different stores after the last on which they agree, or zero.
func partingID(ours, theirs map[base.NodeID]formerMember) (parting base.NodeID) {
	for _, node := range slices.Sorted(maps.Keys(ours)) {
		if other, known := theirs[node]; known && other.Token == ours[node].Token {
			parting = 0
		} else if known && parting == 0 {
			parting = node
		}
	}
	return parting
}

// addUnstamped enters in one history the ids that it gave out under an earlier release, and the other under this one.
// Those releases kept no tokens of the members that left, but ids are given out in order.
func addUnstamped(ours, theirs map[base.NodeID]formerMember) {
	var last base.NodeID
	for node, m := range ours {
		if m.Joined == 0 {
			last = max(last, node)
		}
	}
	for node, m := range theirs {
		if _, known := ours[node]; !known && node < last && m.Joined != 0 {
			ours[node] = formerMember{Node: node}
		}
	}
}

// everMembers returns the stores that a node knows its history to have had.
func (t peerInfo) everMembers() map[base.NodeID]formerMember {
	all := map[base.NodeID]formerMember{}
	if t.Role == meta.StorageNode { // an export node follows a rollback, and takes the nodes that were forgotten to have left
		for _, m := range t.Former {
			all[m.Node] = m
		}
	}
	for _, m := range t.Members {
		all[m.ID] = formerMember{m.ID, m.Token, m.Joined}
	}
	return all
}

// isElderOf reports whether a peer's history precedes a store's. A member that runs below the store's mark of it
// was started with a clock that was behind, so the order of its joins means nothing.
func (t peerInfo) isElderOf(id folder.Identity, seen uint64) bool {
	return t.precedes(listOf(id)) && (!t.Running || seen <= t.Seq || !isMember(id.Members, t.Token))
}

// supersedes reports whether a store must stop for an elder peer. Any leftover or backup from before a rollback on purpose is an elder too.
// So the peer must be serving, or be a member of the store's own list that is back on the very folder that it last ran on there.
func (t peerInfo) supersedes(id folder.Identity, seen uint64) bool {
	return t.isElderOf(id, seen) && (t.Serving || isMember(id.Members, t.Token) && !t.Copied)
}
