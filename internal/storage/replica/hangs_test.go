package replica

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func TestANodeWhoseStoreHangsLeadsNothingThoughItsLogWorks(t *testing.T) {
	for name, c := range map[string]struct {
		call  errorfs.OpKind
		after time.Duration
		meet  func(*Replica)
	}{
		"a read":  {errorfs.OpFileReadAt, store.ReadHangTime, func(rep *Replica) { replicatest.Records(rep.host.Store, statemachine.RowSpace) }},
		"a flush": {errorfs.OpFileWrite, store.WriteHangTime, func(rep *Replica) { rep.host.Checkpoint() }},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				must.Do(propose(r.leader("k", 1), "k a"))
				r.awaitValue(2, "k", "a")
				r.checkpoint(2)
				r.crash(2)
				var frozen atomic.Bool
				defer frozen.Store(false)
				r.startOn(2, errorfs.Wrap(r.disks[2], errorfs.InjectorFunc(func(op errorfs.Op) error {
					for op.Kind == c.call && strings.HasSuffix(op.Path, ".sst") && frozen.Load() {
						time.Sleep(tick)
					}
					return nil
				})))
				h, sick := r.host(2), r.host(2).Replica(firstRange)
				r.await("its confirmation", sick.Confirmed)
				must.Do(r.leader("k", 1).HandOver(t.Context(), 2), propose(r.leader("k", 2), "j a"))

				frozen.Store(true)
				met := make(chan struct{})
				go func() { defer close(met); c.meet(sick) }()
				time.Sleep(c.after - time.Second)
				must.Equal(t, "whether it hangs, and leads, at first", []bool{h.DiskHangs(), sick.Leads()}, []bool{false, true})
				time.Sleep(2 * time.Second)
				must.Equal(t, "whether it hangs, and leads", []bool{h.DiskHangs(), sick.Leads()}, []bool{true, false})
				next := r.leader("k", 1, 3)
				r.reads(next, "k", "a")
				must.Equal(t, "whether it refuses the lead", next.HandOver(t.Context(), 2) != nil, true)

				frozen.Store(false)
				<-met
				must.Equal(t, "whether it hangs afterwards", h.DiskHangs(), false)
				must.Do(next.HandOver(t.Context(), 2))
				r.reads(r.leader("k", 2), "k", "a")
			})
		})
	}
}
