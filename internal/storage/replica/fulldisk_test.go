package replica

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/logwriter"
)

// onLogWrites restarts a node, whose log then calls f before each write.
func (r *rig) onLogWrites(id base.NodeID, f func() error) {
	r.crash(id)
	r.startOn(id, errorfs.Wrap(r.disks[id], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "/log") {
			return f()
		}
		return nil
	})))
}

func TestALogWaitsForRoomAndGivesUpWhatTheStoreHas(t *testing.T) {
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		withLogOf(t, 1<<20, 1, 1, func(t *testing.T, r *rig) {
			var refusals atomic.Int32
			r.onLogWrites(1, func() error {
				if refusals.Add(-1) >= 0 {
					return full
				}
				return nil
			})
			h, leader, text := r.host(1), r.leader("k", 1), strings.Repeat("x", 4<<10)
			for i := range 50 {
				must.Do(propose(leader, "k "+text))
				if i == 39 {
					h.Checkpoint()
				}
			}
			h.saveAll(0, (*Replica).save) // which is not durable
			before := h.Log.Size()
			refusals.Store(1)
			must.Do(propose(leader, "k y"))
			if size := h.Log.Size(); size > before/2 || h.OwedBytes() < before-size {
				t.Fatalf("the log went from %d to %d bytes, and %d are owed", before, size, h.OwedBytes())
			}
			r.crash(1)
			r.start(1)
			r.reads(r.leader("k", 1), "k", strings.Repeat(text, 50)+"y")
		})
	}
}

func TestAFullNodeTakesOnlyTheEntriesThatItsRangeNeeds(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		setFull := func(nodes ...base.NodeID) {
			for id := range base.NodeID(3) {
				r.host(id + 1).SetFull(nodes)
			}
		}
		staysAt := func(want string) {
			t.Helper()
			time.Sleep(5 * time.Second)
			must.Equal(t, "the value at the full node", value(r.host(1).Holding("k"), "k"), want)
		}
		must.Do(propose(r.leader("k", 1), "k a"))
		setFull(1)
		must.Do(propose(r.leader("k", 2, 3), "k b"))
		staysAt("a")

		setFull(1, 2, 3)
		leader := r.leader("k", 2, 3)
		synctest.Wait() // for this instant's probe, which node 1 would rightly take if it ended in an entry that is not committed
		must.Do(propose(leader, "k c"))
		staysAt("a")

		r.crash(5 - leader.host.Node)
		must.Do(propose(leader, "k d"))
		r.awaitValue(1, "k", "abcd")
	})
}

func TestAFullNodeCatchesUpOnceItHasRoom(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		r.host(3).SetFull([]base.NodeID{3})
		must.Do(propose(r.leader("k", 1), "k a"))
		time.Sleep(time.Minute)
		r.host(3).SetFull(nil)
		r.awaitValue(3, "k", "a")
	})
}

func TestADiskHangsOnlyIfItDoesNotAnswer(t *testing.T) {
	withRig(t, 1, 1, func(t *testing.T, r *rig) {
		var full, frozen atomic.Bool
		r.onLogWrites(1, func() error {
			for frozen.Load() {
				time.Sleep(time.Millisecond)
			}
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		h, leader := r.host(1), r.leader("k", 1)
		for fault, hangs := range map[*atomic.Bool]bool{&full: false, &frozen: true} {
			fault.Store(true)
			answer := submit(leader, "k a")
			time.Sleep(logwriter.HangTime / 2)
			must.Equal(t, "it hangs at first", h.DiskHangs(), false)
			time.Sleep(logwriter.HangTime)
			must.Equal(t, "it hangs", h.DiskHangs(), hangs)
			fault.Store(false)
			must.Do(<-answer)
			must.Equal(t, "it hangs afterwards", h.DiskHangs(), false)
		}
	})
}

func TestALogGivesUpItsOldEntriesWhenRoomIsWanted(t *testing.T) {
	withLogOf(t, 1<<20, 1, 1, func(t *testing.T, r *rig) {
		h, leader := r.host(1), r.leader("k", 1)
		for range 50 {
			must.Do(propose(leader, "k "+strings.Repeat("x", 4<<10)))
		}
		h.Checkpoint()
		before := h.Log.Size()
		h.WantRoom(true)
		time.Sleep(time.Minute)
		if h.Log.Size() > before/2 {
			t.Fatalf("the log went from %d to %d bytes", before, h.Log.Size())
		}
	})
}
