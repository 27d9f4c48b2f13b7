package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestEnoughWitnesses(t *testing.T) {
	// Each letter is a member: the node itself, or a peer that was heard, is missing, or is lost.
	for _, c := range []struct {
		members      string
		plain, aCopy bool
	}{
		{"s", true, true},
		{"sm", false, false}, {"sh", true, true}, {"sl", true, true},
		{"smm", false, false}, {"shm", true, false}, {"shh", true, true},
		{"sml", false, false}, {"shl", true, true},
		{"smmm", false, false}, {"shmm", true, false}, // two of four may be the meta group's majority
		{"shmmm", false, false}, {"shhmm", true, false}, {"shhhm", true, false}, {"shhhh", true, true},
	} {
		var members []meta.Node
		heard := map[base.NodeID]bool{99: true} // a stranger counts for nothing
		for i, state := range c.members {
			id := base.NodeID(i + 1)
			members, heard[id] = append(members, meta.Node{ID: id, Lost: state == 'l'}), state == 's' || state == 'h'
		}
		if plain, aCopy := enoughWitnesses(members, heard, false), enoughWitnesses(members, heard, true); plain != c.plain || aCopy != c.aCopy {
			t.Errorf("%s: a store may start: %t, and a copy: %t; want %t and %t", c.members, plain, aCopy, c.plain, c.aCopy)
		}
	}
}
