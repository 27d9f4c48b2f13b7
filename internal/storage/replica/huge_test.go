package replica

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestShortEntriesThatRewriteLongRowsDoNotFillTheBuffer(t *testing.T) {
	withLogOf(t, 64<<20, 1, 1, func(t *testing.T, r *rig) {
		const rows, rowBytes = 12, 1 << 20
		leader := r.leader("k", 1)
		for i := range rows {
			r.check(propose(leader, fmt.Sprintf("k%d %s", i, strings.Repeat("x", rowBytes))))
		}
		var most int
		var applied sync.WaitGroup
		applied.Add(rows)
		r.check(leader.withGroup(func(*group) { // so that they share a round
			for i := range rows {
				leader.Propose(fmt.Appendf(nil, "k%d y", i), false, func([]byte, error) {
					most = max(most, leader.buffer.Bytes())
					applied.Done()
				})
			}
		}))
		applied.Wait()
		must.Equal(t, "the buffer stayed small", most < machinestore.HugeBytes+2*rowBytes, true)
		must.Equal(t, "the last row's length", len(value(leader, "k11")), rowBytes+1)
	})
}

func TestAHugeEntryIsNotDecodedUntilItsTurn(t *testing.T) {
	withLogOf(t, 64<<20, 1, 1, func(t *testing.T, r *rig) {
		leader, turns := r.leader("k", 1), r.host(1).hugeTurns
		for range cap(turns) {
			turns <- struct{}{}
		}
		done := submit(leader, "long "+strings.Repeat("x", machinestore.HugeBytes))
		synctest.Wait()
		counted := leader.store.CommandBytes()
		<-turns
		r.check(<-done)
		must.Equal(t, "it waited with just its entry counted", counted, wire.ProposalIDLen+len("long ")+machinestore.HugeBytes)
	})
}

func TestOnlyHugeCommandsWaitForATurn(t *testing.T) {
	withLogOf(t, 64<<20, 1, 1, func(t *testing.T, r *rig) {
		leader, turns := r.leader("k", 1), r.host(1).hugeTurns
		r.check(propose(leader, "long "+strings.Repeat("x", machinestore.HugeBytes)))
		for range cap(turns) {
			turns <- struct{}{}
		}
		r.check(propose(leader, "k a"))
		done := submit(leader, "long y")
		synctest.Wait()
		must.Equal(t, "answers without a turn", len(done), 0)
		<-turns
		r.check(<-done)
		must.Equal(t, "turns that are taken afterwards", len(turns), cap(turns)-1)
	})
}
