package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// The third is gone. Each of the two can read the state that the other has lost, but answers nobody until it has all of its own.
func TestTwoNodesSupplyEachOthersLostStates(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(t *testing.T, r *rig) {
		r.write("b", "b 1", "x 1", "split m")
		lost := map[base.NodeID]base.Key{1: "b", 2: "x"}
		for _, key := range lost {
			r.write(key, "keep "+stateText(key))
		}
		time.Sleep(time.Second)
		r.crash(3)
		var starts sync.WaitGroup
		r.damaged = []base.NodeID{1, 2}
		for id, key := range lost {
			r.host(id).Checkpoint()
			r.crash(id)
			flip(r.t, r.disks[id], stateText(key)[1000:1016])
		}
		for id := range lost {
			starts.Go(func() { r.start(id) })
		}
		time.Sleep(10 * longestMendPause)
		started := r.host(1) != nil && r.host(2) != nil
		known.Bug(t, "bad-block-on-every-replica", func() error {
			if !started {
				return known.Broken("neither node starts")
			}
			return nil
		})
		r.start(3) // so that the starts end
		starts.Wait()
	})
}
