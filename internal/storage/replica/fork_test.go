package replica

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAWitnessStopsWhenALeaderLacksItsCommittedEntries(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.crash(3)
		image := r.disks[2].CrashClone(vfs.CrashCloneCfg{})
		for range 3 {
			r.check(propose(r.leader("k", 1), "k 1"))
		}
		r.isolate(1)
		r.crash(2)
		r.disks[2] = image
		r.start(2)
		r.start(3)
		r.check(propose(r.leader("k", 2, 3), "k 2"))

		var failure atomic.Pointer[error]
		h := r.host(1)
		r.check(h.inRaft(func() { h.Fail = func(err error) { failure.Store(&err); runtime.Goexit() } }))
		r.heal()
		r.await("the witness to stop", func() bool { return failure.Load() != nil })
		if err := *failure.Load(); !errors.Is(err, ErrForked) {
			t.Fatal(err)
		}
	})
}
