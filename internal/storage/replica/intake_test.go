package replica

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestAFollowerTakesNoEntriesWhileTooManyWaitForItsLog(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, writer := r.leader("b", 1), r.host(3).writer
		stalled := make(chan struct{})
		stallLog(writer, stalled)
		write := func(text string) (unlogged int64) {
			r.check(propose(leader, "b "+text))
			synctest.Wait()
			return writer.Unlogged()
		}
		first := write("1")
		must.Equal(t, "bytes that wait for the log", first, int64(wire.ProposalIDLen+len("b 1")))

		writer.Expect(mostUnloggedBytes) // as if other ranges had brought that much
		must.Equal(t, "after another entry", write("2"), first+mostUnloggedBytes)
		writer.Expect(-mostUnloggedBytes)

		close(stalled)
		r.awaitValue(3, "b", "12")
		synctest.Wait()
		must.Equal(t, "once all is logged", writer.Unlogged(), 0)
		must.Equal(t, "snapshots", r.installed, 0)
	})
}

func TestEntriesThatAreAppliedInSeveralBatchesWaitForNoTick(t *testing.T) {
	withRig(t, 1, 1, func(t *testing.T, r *rig) {
		leader, began := r.leader("b", 1), time.Now()
		stalled := make(chan struct{})
		stallLog(r.host(1).writer, stalled) // so that they are committed together
		small, large := submit(leader, "b ."), submit(leader, "c "+strings.Repeat(".", applyBatchBytes))
		synctest.Wait()
		close(stalled)
		must.Do(<-small, <-large)
		must.Equal(t, "the wait", time.Since(began), 0)
	})
}
