package control

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// slowEcho answers each command with its own timestamp, after a second.
type slowEcho struct {
	txn.Cluster
	mu     sync.Mutex
	sentAt map[time.Time]int
}

func (c *slowEcho) Send(_ context.Context, _ time.Duration, commands ...ranges.Command) (replies []txn.Reply) {
	c.mu.Lock()
	c.sentAt[time.Now()] += len(commands)
	c.mu.Unlock()
	time.Sleep(time.Second)
	for _, command := range commands {
		replies = append(replies, txn.Reply{Result: ranges.Result{TS: command.Arm}})
	}
	return replies
}

func TestABroadcastGoesInSmallWavesWithinABoundedTime(t *testing.T) {
	for _, c := range []struct{ nodes, ranges, waves, largest int }{{3, 12, 1, 12}, {16, 113, 2, 57}, {64, 20_000, maxWaves, 334}} {
		synctest.Test(t, func(t *testing.T) {
			echo, commands := &slowEcho{sentAt: map[time.Time]int{}}, make([]ranges.Command, c.ranges)
			for i := range commands {
				commands[i].Arm = base.Timestamp(i + 1)
			}
			began, largest := time.Now(), 0
			replies := inWaves{echo, c.nodes}.Send(t.Context(), 0, commands...)
			for i := range commands {
				must.Equal(t, "a reply", replies[i].TS, commands[i].Arm)
			}
			for _, count := range echo.sentAt {
				largest = max(largest, count)
			}
			must.Equal(t, "the waves, and the largest", []int{len(echo.sentAt), largest}, []int{c.waves, c.largest})
			must.Equal(t, "the time", time.Since(began), time.Second+time.Duration(c.waves-1)*waveEvery)
		})
	}
}

// busyNodes work through commands one at a time, including those whose sender has given up.
type busyNodes struct {
	willingRanges
	mu        sync.Mutex
	busyUntil time.Time
}

func (c *busyNodes) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	const each = 2 * time.Millisecond
	c.mu.Lock()
	left := max(time.Until(c.busyUntil), 0) + time.Duration(len(commands))*each
	c.busyUntil = time.Now().Add(left)
	c.mu.Unlock()
	time.Sleep(min(left, patience))
	if left > patience {
		return slices.Repeat([]txn.Reply{{Err: context.DeadlineExceeded}}, len(commands))
	}
	return c.willingRanges.Send(ctx, patience, commands...)
}

func TestABroadcastToNodesThatAreShortOfCPUEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := make([]base.TableID, 8400) // each is one range
		for i := range tables {
			tables[i] = base.TableID(i + 1)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must.Equal(t, "the error", txn.Arm(ctx, inWaves{new(busyNodes), 3}, base.LatestVersion, 1, tables), nil)
	})
}
