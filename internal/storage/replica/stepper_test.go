package replica

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

func TestRaftStopsAfterAPanicThatItsCallerSurvives(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		synctest.Wait()
		h := r.host(1)
		h.raft.combiner.Hold()
		h.steps.Push(func() { panic("half of a round") })
		err := contain.Call(func() error { h.raft.combiner.Release(); return nil })
		must.Equal(t, "whether the host failed", strings.Contains(fmt.Sprint(err), "panic in Raft: half of a round"), true)

		h.steps.Push(func() { t.Error("Raft went on") })
		time.Sleep(time.Second)
		h.raft.combiner.Hold()
		h.raft.combiner.Release()
	})
}
