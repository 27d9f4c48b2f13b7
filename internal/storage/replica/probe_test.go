package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestAFollowerThatSyncsNothingIsNotFlooded(t *testing.T) {
	for _, size := range []int{1 << 10, 20 << 10} {
		t.Run(fmt.Sprintf("with entries of %d bytes", size), func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				// Node 3 answers heartbeats and no append, and the new leader does not know where its log ends.
				var probes, largest int
				r.lose(func(from, to base.NodeID, m *wire.Message) bool {
					if from == 2 && to == 3 && m.Type == raftpb.MsgApp {
						bytes := 0
						for _, e := range m.Entries {
							bytes += len(e.Data)
						}
						probes, largest = probes+1, max(largest, bytes)
					}
					return from == 3 && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgPreVote) || to == 3 && m.Type == raftpb.MsgApp
				})
				r.check(propose(r.leader("b", 1), "b ."))
				r.crash(1)
				leader := r.leader("b", 2)
				r.start(1)
				r.host(1).Vouch() // or the range would wait for node 3
				want := "."
				for len(want) < 20<<10 {
					text := strings.Repeat(".", size)
					r.check(propose(leader, "b "+text))
					want += text
				}
				time.Sleep(2 * time.Second)
				r.heal()
				if probes < 10 || largest > probeBytes {
					t.Errorf("the largest of %d probes had %d bytes, want at least 10 of at most %d", probes, largest, probeBytes)
				}
				r.awaitValue(3, "b", want)
			})
		})
	}
}

func TestReadsDoNotMultiplyProbes(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		var probes int
		r.lose(func(from, to base.NodeID, m *wire.Message) bool {
			if from == 2 && to == 3 && m.Type == raftpb.MsgApp {
				probes++
			}
			return from == 3 && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgPreVote)
		})
		r.check(r.leader("b", 1).HandOver(t.Context(), 2))
		leader := r.leader("b", 2)
		for range 200 {
			r.reads(leader, "b", "")
			time.Sleep(time.Millisecond)
		}
		r.heal()
		if probes > 20 {
			t.Errorf("200 reads set off %d probes", probes)
		}
	})
}
