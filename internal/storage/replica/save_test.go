package replica

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// scanHistory returns the keys of history that a scan of a replica finds, or "refused".
func scanHistory(h *Host) (keys string) {
	keys = "refused"
	h.Replica(firstRange).InspectForScan(func(statemachine.Machine) {
		view := h.Store.View()
		defer view.Close()
		keys = ""
		view.Scan(statemachine.HistorySpace, statemachine.HistorySpace+"~", func(key, _ []byte) bool {
			keys += string(key[1:])
			return true
		})
	})
	return keys
}

// peekAtDisk returns the indexes with which a crashed node's replica will open. One that runs replays its log at once, and changes them.
func (r *rig) peekAtDisk(id base.NodeID) (saved, releasedAt uint64) {
	db := must.Get(store.Open(store.Config{
		FS: r.disks[id].CrashClone(vfs.CrashCloneCfg{}), Dir: "/store", CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	h := &Host{Config: Config{Store: db, Open: openNotebook}}
	rep := h.open(firstRange, record.Decode(db.NewBuffer().Get(record.PartKey(firstRange, 0))))
	r.check(db.Close())
	return rep.saved, rep.releasedAt
}

func TestHistoryWithNoRoomWaitsInMemoryWhileWritesAndReleasesGoOn(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, text := r.leader("k", 1), strings.Repeat("x", 1000)
		run := func(command, mark string) {
			r.check(propose(leader, command))
			r.check(propose(leader, "k "+mark))
			r.awaitValue(3, "k", value(leader, "k"))
			r.host(1).Checkpoint()
			r.host(3).Checkpoint()
		}
		run("hold a "+text, "1")
		for _, id := range []base.NodeID{1, 3} {
			r.host(id).Store.SetHistoryLimit(1)
		}
		run("hold b "+text, "2")
		must.Equal(t, "the leader's store with no room", scanHistory(r.host(1)), "a")
		run("release a", "3")
		must.Equal(t, "after a release", scanHistory(r.host(1)), "")
		r.reads(leader, "k", "123")

		// Node 3 comes back with the state from before the release, and without the history that this state counts on.
		r.isolate(3)
		r.crash(3)
		saved, releasedAt := r.peekAtDisk(3)
		must.Equal(t, "the release ran ahead of the saved state", releasedAt > saved, true)
		r.start(3)
		rep := r.host(3).Replica(firstRange)
		r.heal()
		r.awaitValue(3, "k", "123")
		r.host(3).Checkpoint()
		must.Equal(t, "once it has replayed the log", scanHistory(r.host(3)), "b")
		must.Equal(t, "the mark is gone", rep.buffer.Get(record.ReleasedKey(firstRange)) == nil, true)

		r.host(1).Store.SetHistoryLimit(1 << 20)
		r.host(1).Checkpoint()
		must.Equal(t, "the leader's store once it has room", scanHistory(r.host(1)), "b")
	})
}

func TestAReplicaThatHasYetToReplayAReleaseIsNeitherScannedNorShipped(t *testing.T) {
	withRig(t, 2, 1, func(t *testing.T, r *rig) {
		leader, observer := r.leader("k", 1), base.NewReplicaID(0, 2)
		leader.mu.Lock()
		leader.releasedAt = leader.applied.Index + 1
		leader.mu.Unlock()
		must.Equal(t, "a scan", scanHistory(r.host(1)), "refused")
		_, err := leader.ship(observer, port{}.Pace)
		must.Equal(t, "a snapshot is refused", errors.Is(err, errChanged), true)
		r.check(propose(leader, "k a"))
		must.Equal(t, "a scan afterwards", scanHistory(r.host(1)), "")
	})
}

// Node 3 skips a split, so the new range has a majority only once node 1 has sent it a snapshot.
// Node 1 must therefore replay its release with no leader to tell it that this was committed.
func TestAReleaseThatRanAheadIsReplayedWithoutALeader(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		left, text := r.leader("b", 1), strings.Repeat("x", 1000)
		r.crash(3)
		r.check(propose(left, "split m"))
		right := r.leader("x", 1)
		r.outrun(left, "b")
		r.check(propose(right, "x 1"))
		r.check(propose(right, "hold a "+text))
		r.host(1).Checkpoint()
		r.host(1).Store.SetHistoryLimit(1)
		r.check(propose(right, "hold b "+text))
		r.check(propose(right, "release a"))
		r.host(1).Checkpoint()

		r.crash(1, 2)
		r.start(1)
		r.start(3)
		r.vouch(1, 3)
		r.check(propose(r.leader("b", 1, 3), "c 1"))
		r.check(propose(r.leader("x", 1, 3), "x 2"))
		r.awaitValue(3, "x", "12")
	})
}
