package quorum_test

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// In these tests a letter is a voter's state: silent, unconfirmed or confirmed.
func stateOf(letters string) func(base.NodeID) quorum.State {
	return func(i base.NodeID) quorum.State { return quorum.State(strings.IndexByte("-uc", letters[i])) }
}

func TestAQuorumIsAConfirmedMajorityOrALargerSet(t *testing.T) {
	for letters, want := range map[string]bool{
		"": false, "-": false, "u": true,
		"c-": false, "uu": true,
		"cc-": true, "cu-": false, "uuu": true,
		"cc--": false, "uuu-": true,
		"ccc--": true, "ccu--": false, "uuuu-": true,
	} {
		var d base.Descriptor
		for i := range letters {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.ReplicaID(i)})
		}
		if got := quorum.Reached(d, stateOf(letters)); got != want {
			t.Errorf("%q is a quorum: %t", letters, got)
		}
	}
}

func TestAJointChangeNeedsAQuorumFromBeforeAndFromAfter(t *testing.T) {
	d := base.Descriptor{Replicas: []base.Replica{{ID: 0}, {ID: 1, Leaving: true}, {ID: 2, Joining: true}, {ID: 3, Learner: true}}}
	for letters, want := range map[string]bool{"uuu-": true, "cc-c": false, "c-cc": false, "c-u-": false} {
		if got := quorum.Reached(d, stateOf(letters)); got != want {
			t.Errorf("%q is a quorum: %t", letters, got)
		}
	}
}

func TestOnlyAConfirmedSurvivorSpeaksForItsPair(t *testing.T) {
	pair := []base.Replica{{ID: 0}, {ID: 1}, {ID: 2, Learner: true}}
	swap := []base.Replica{{ID: 0}, {ID: 1, Leaving: true}, {ID: 2, Joining: true}}
	three := []base.Replica{{ID: 0}, {ID: 1}, {ID: 2}}
	for _, c := range []struct {
		replicas []base.Replica
		letters  string
		want     bool
	}{{pair, "c--", true}, {pair, "u-c", false}, {swap, "c-u", true}, {swap, "c--", false}, {three, "c--", false}, {three, "c-u", false}} {
		if got := quorum.ReachedBy(quorum.Pair{Survivor: 0, Expelled: 1}, base.Descriptor{Replicas: c.replicas}, stateOf(c.letters)); got != c.want {
			t.Errorf("%q is a quorum of %v: %t", c.letters, c.replicas, got)
		}
	}
}
