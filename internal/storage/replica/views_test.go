package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// wideRows is enough for several pages.
const wideRows = 300

// wideRow returns a key, and a value that takes a block of its own, and is stored as it is. The last row is in the second range.
func wideRow(i int) (key base.Key, value string) {
	var text strings.Builder
	for part := range 150 {
		fmt.Fprintf(&text, "%x", sha256.Sum256(fmt.Append(nil, i, part)))
	}
	if i == wideRows {
		return "x", text.String()
	}
	return base.Key(fmt.Sprintf("b%03d", i)), text.String()
}

// withBadBlocks restarts three voters of four nodes, with a flipped bit in each of some rows. A voter that has no rows listed is lost.
func withBadBlocks(t *testing.T, rows map[base.NodeID][]int, test func(r *rig, leader *Replica)) {
	withLogOf(t, 64<<20, 4, 3, func(_ *testing.T, r *rig) {
		leader := r.leader("b", 1)
		for i := range wideRows + 1 {
			key, value := wideRow(i)
			r.check(propose(leader, string(key)+" "+value))
		}
		r.check(propose(leader, "split m"))
		time.Sleep(time.Second)
		for id := base.NodeID(1); id <= 3; id++ {
			r.checkpoint(id)
		}
		r.crash(1, 2, 3)
		r.trusted = true // since one may be lost
		for id, bad := range rows {
			for _, i := range bad {
				_, value := wideRow(i)
				flip(r.t, r.disks[id], value[1000:1016])
			}
			r.damaged = append(r.damaged, id)
			r.start(id)
		}
		test(r, r.leader("b", r.damaged...))
	})
}

func flip(t *testing.T, disk vfs.FS, text string) {
	for _, name := range must.Get(disk.List("/store")) {
		if strings.HasSuffix(name, ".sst") {
			file := must.Get(disk.OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified))
			defer file.Close()
			if at := bytes.Index(must.Get(io.ReadAll(file)), []byte(text)); at >= 0 {
				must.Get(file.WriteAt([]byte{text[0] ^ 1}, int64(at)))
				must.Do(file.Sync()) // or a crash would undo it
				return
			}
		}
	}
	t.Fatalf("the store lacks %s", text)
}

func TestARangeIsRebuiltFromTwoVotersThatEachHaveBadBlocks(t *testing.T) {
	for name, rows := range map[string]map[base.NodeID][]int{
		"in the range, and just after it": {1: {50}, 2: {wideRows}},
		"in turn":                         {1: {0, 20, 200}, 2: {10, 30, 299}},
	} {
		t.Run(name, func(t *testing.T) {
			withBadBlocks(t, rows, func(r *rig, leader *Replica) {
				r.check(leader.TryCopy(3))
				ctx, cancel := context.WithTimeout(r.t.Context(), snapshot.StallTime/2)
				defer cancel()
				added, writes := make(chan error, 1), ""
				go func() { added <- leader.AddVoter(ctx, 4, 3) }()
				for ; len(added) == 0; writes += "." {
					r.check(propose(leader, "a ."))
					time.Sleep(time.Millisecond)
				}
				r.check(<-added)
				r.awaitValue(4, "a", writes)
				for i := range wideRows {
					key, value := wideRow(i)
					r.awaitValue(4, key, value)
				}
				time.Sleep(time.Second)
				for id := range rows {
					must.Equal(t, "whether a view is left open", r.host(id).Holding("b").views.Of(0) != nil, false)
				}
			})
		})
	}
}

func TestAViewThatNobodyDropsEndsInTimeForCleanup(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: {150}, 3: {250}}, func(r *rig, leader *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.DropView })
		r.check(leader.TryCopy(4))
		time.Sleep(45 * time.Second)
		for id := base.NodeID(1); id <= 3; id++ {
			must.Equal(r.t, "whether a view is left open", r.host(id).Holding("b").views.Of(0) != nil, false)
		}
	})
}

func TestViewsLastThroughASlowCopy(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: {150}, 3: {250}}, func(r *rig, leader *Replica) {
		r.check(leader.readFromViews(r.t.Context(), 0, func(s snapshot.Snapshot) error {
			time.Sleep(3 * peerview.Lifetime)
			rows := 0
			for _, in := range s.Intervals {
				r.check(s.Scan(in.Start, in.End, func(_, _ []byte) bool { rows++; return true }))
			}
			must.Equal(r.t, "the rows", rows, wideRows)
			return nil
		}))
	})
}

func TestARowThatOnlyOneVoterCanReadNeedsThatVoter(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: {50}, 3: {150}}, func(r *rig, leader *Replica) {
		r.check(errors.Join(leader.TryCopy(1), leader.TryCopy(2)))
		must.Equal(t, "whether it is unreadable without node 3", errors.Is(leader.TryCopy(3), peerview.ErrUnreadable), true)

		r.crash(3)
		leader = r.leader("b", 1, 2)
		ctx, cancel := context.WithTimeout(r.t.Context(), 3*snapshot.StallTime)
		defer cancel()
		if err := leader.AddVoter(ctx, 4, 3); err == nil || r.host(4).Holding("b") != nil {
			t.Fatalf("a copy with a hole was made, and the leader said %v", err)
		}
	})
}
