package base

import (
	"strings"
	"testing"
)

func TestAQuorumOfAJointChangeIsAMajorityFromBeforeAndFromAfter(t *testing.T) {
	d := Descriptor{Replicas: []Replica{{ID: 'a'}, {ID: 'b'}, {ID: 'x', Leaving: true}, {ID: 'n', Joining: true}, {ID: 'l', Learner: true}}}
	for nodes, want := range map[string]bool{"ab": true, "axn": true, "ax": false, "anl": false, "xn": false, "": false} {
		if got := d.HasQuorum(func(id NodeID) bool { return strings.ContainsRune(nodes, rune(id)) }); got != want {
			t.Errorf("the nodes %q are a quorum: %t", nodes, got)
		}
	}
}
