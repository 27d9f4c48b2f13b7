package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

// Raft hears of most applied entries only in its next round, which may be a tick away.
func TestAReadThatWaitsForASlowSplitDoesNotWaitForATickToo(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k a"))
		time.Sleep(2 * tick)
		const slowly = tick / 10
		began := time.Now()
		leader.Propose([]byte("split m"), true, func([]byte, error) { time.Sleep(slowly) })
		time.Sleep(slowly / 2)
		r.check(confirm(leader))
		if took := time.Since(began); took != slowly {
			t.Errorf("the read took %v, where the split took %v", took, slowly)
		}
	})
}

func TestRaftHearsOfEveryEntryOfABatchThatIsAppliedInParts(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		const entries = 5
		leader, follower := r.leader("k", 1), r.host(3).Holding("k")
		stopAt := func(index uint64) {
			follower.mu.Lock()
			defer follower.mu.Unlock()
			follower.stopAt = index
		}
		before := follower.Progress()
		stopAt(before + 1)
		for range entries {
			r.check(propose(leader, "k a"))
		}
		for index := before; index <= before+entries; index++ {
			stopAt(index + 1)
			time.Sleep(time.Second)
			var heard uint64
			r.check(follower.withGroup(func(g *group) { heard = g.raft.BasicStatus().Applied }))
			must.Equal(t, "what is applied, and what Raft has heard of", [2]uint64{follower.Progress(), heard}, [2]uint64{index, index})
		}
	})
}

func TestACommandThatNoFrameCouldCarryIsRefusedAndHoldsUpNoOther(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, huge := r.leader("k", 1), "k "+strings.Repeat(".", MaxCommand)
		for _, err := range []error{propose(leader, huge), <-send(leader.ProposeUnhurried, huge)} {
			must.Equal(t, "it is too large", errors.Is(err, ErrTooLarge), true)
		}
		r.check(propose(leader, "k a"))
		r.reads(leader, "k", "a")
	})
}

func TestAnyNumberOfReplicasCanWaitToApply(t *testing.T) {
	const replicas = 1<<16 + 1
	waiting := workqueue.NewShared[int]()
	for i := range replicas {
		waiting.Push(i)
	}
	for i := range replicas {
		if got, ok := waiting.Next(t.Context()); !ok || got != i {
			t.Fatalf("got %d in place of %d", got, i)
		}
	}
}

func TestEveryRangeThatANodeLeadsCanWaitForItsDiskAtOnce(t *testing.T) {
	withRig(t, 1, 1, func(t *testing.T, r *rig) {
		const ranges, read = 3 * mostFollowerWorkers, tick / 100
		var leaders []*Replica
		for i := range ranges {
			d := base.Descriptor{ID: secondRange + base.RangeID(i), Generation: base.FirstGeneration, Replicas: r.leader("k", 1).Descriptor().Replicas}
			d.Span = base.Span{Start: base.Key(fmt.Sprintf("z%02d", i)), End: base.Key(fmt.Sprintf("z%02d", i+1))}
			r.host(1).Bootstrap(d, statemachine.Encode(nil, &d))
			leaders = append(leaders, r.leader(d.Span.Start, 1))
		}
		readAll := func() time.Duration {
			began := time.Now()
			var answers []<-chan error
			for _, leader := range leaders {
				answer := make(chan error, 1)
				leader.Propose([]byte("wait "+read.String()), false, func(_ []byte, err error) { answer <- err })
				answers = append(answers, answer)
			}
			for _, answer := range answers {
				r.check(<-answer)
			}
			return time.Since(began)
		}
		readAll() // from which the node learns that its workers wait
		time.Sleep(read)
		must.Equal(t, "the time that a read in every range takes", readAll(), read)
	})
}

func TestRowsAreReadAheadUnlessTheCoresAreFull(t *testing.T) {
	for pace, want := range map[time.Duration]bool{0: true, fullCoresPace / 2: true, fullCoresPace: false} {
		withRig(t, 1, 1, func(t *testing.T, r *rig) {
			keys := strings.Fields("k j i h g f e d c b")
			for _, key := range keys {
				r.check(propose(r.leader("k", 1), key+" "+strings.Repeat(rand.Text(), 1400))) // too long for the row cache
			}
			r.checkpoint(1)
			r.crash(1)
			var slow atomic.Bool
			r.startOn(1, errorfs.Wrap(r.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slow.Load() && op.Kind == errorfs.OpFileReadAt {
					time.Sleep(time.Millisecond)
				}
				return nil
			})))
			h, leader := r.host(1), r.leader("k", 1)
			h.raft.combiner.SetPace(pace)
			go h.raft.combiner.Beat(h.ctx, func(d time.Duration) { _ = wait.For(h.ctx, d) })
			slow.Store(true)
			for _, key := range keys {
				r.check(propose(leader, key+" +"))
			}
			slow.Store(false)
			must.Equal(t, fmt.Sprint("it reads ahead at a pace of ", pace), leader.Machine().(*notebook).listings.Load() > 0, want)
		})
	}
}
