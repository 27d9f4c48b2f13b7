package quorum_test

import (
	"math/bits"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// In these tests a letter is a voter's state: silent, doubted, unconfirmed or confirmed.
func stateOf(letters string) func(base.NodeID) quorum.State {
	return func(i base.NodeID) quorum.State { return quorum.State(strings.IndexByte("-duc", letters[i])) }
}

func TestAQuorumIsAConfirmedMajorityOrALargerSet(t *testing.T) {
	for letters, want := range map[string]bool{
		"": false, "-": false, "u": true,
		"c-": false, "uu": true,
		"cc-": true, "cu-": false, "uuu": true,
		"cc--": false, "uuu-": true,
		"ccc--": true, "ccu--": false, "uuuu-": true,
		"d": true, "du": true, "dd": false, "duu": true, "ddc": false, "duuu-": true, "ddcc-": false, "dduuu": true,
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

// Every state of up to five voters is tried against every majority that may have committed an entry.
func TestDoubtOnlyRemovesTheQuorumsThatCouldHaveForgottenACommit(t *testing.T) {
	d, all := base.Descriptor{Replicas: []base.Replica{{ID: 0}}}, strings.Split("-duc", "")
	for voters := 2; voters <= 5; voters++ {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.ReplicaID(voters - 1)})
		var longer []string
		for _, letters := range all {
			longer = append(longer, letters+"-", letters+"d", letters+"u", letters+"c")
		}
		all = longer
		for _, letters := range all {
			var remember uint
			for i, letter := range letters {
				if letter == 'u' || letter == 'c' {
					remember |= 1 << i
				}
			}
			want := quorum.Reached(d, stateOf(strings.ReplaceAll(letters, "d", "u")))
			for committers := range uint(1) << voters {
				want = want && (bits.OnesCount(committers) <= voters/2 || committers&remember != 0)
			}
			if got := quorum.Reached(d, stateOf(letters)); got != want {
				t.Errorf("%q is a quorum: %t", letters, got)
			}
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

// The model has a tie of four members. This tries every two quorums of the six that the meta group has, of which the second comes later.
func TestAQuorumOfATieSharesAVoterThatRemembersWithEveryOther(t *testing.T) {
	d := base.Descriptor{Tied: true, Replicas: []base.Replica{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Leaving: true}, {ID: 5, Joining: true}}}
	type voters struct{ agreed, confirmed, doubted uint }
	var quorums []voters
	for states := range 1 << 12 {
		var q voters
		for i := range base.NodeID(6) {
			switch unpack(states)(i) {
			case quorum.Silent:
				continue
			case quorum.Confirmed:
				q.confirmed |= 1 << i
			case quorum.MaybeRolledBack:
				q.doubted |= 1 << i
			case quorum.Unconfirmed:
			}
			q.agreed |= 1 << i
		}
		if quorum.Reached(d, unpack(states)) {
			quorums = append(quorums, q)
		}
	}
	for _, first := range quorums {
		for _, second := range quorums {
			if shared := first.agreed & second.agreed; shared&second.confirmed == 0 && (bits.OnesCount(shared) < 2 || shared&^second.doubted == 0) {
				t.Fatalf("%06b may have forgotten all of %06b", second, first.agreed)
			}
		}
	}
	for letters, want := range map[string]bool{"cc--uu": true, "cc--ud": true, "cc--dd": false, "cc--c-": false, "cu--uu": false, "ccc---": true, "uuuu--": true} {
		if got := quorum.Reached(d, stateOf(letters)); got != want {
			t.Errorf("%q is a quorum: %t", letters, got)
		}
	}
}
