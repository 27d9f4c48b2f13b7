package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// slowRanges answer a command once hold returns nil.
type slowRanges struct {
	*willingRanges
	hold func(context.Context, ranges.Command) error
}

func (c slowRanges) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	if err := c.hold(ctx, commands[0]); err != nil {
		return slices.Repeat([]txn.Reply{{Err: err}}, len(commands))
	}
	return c.willingRanges.Send(ctx, patience, commands...)
}

func TestAStuckRangeHoldsUpNoExportOfAnotherTable(t *testing.T) {
	t.Parallel()
	for step, sticks := range map[string]func(ranges.Command) bool{
		"arm":  func(c ranges.Command) bool { return c.Arm != 0 },
		"seal": func(c ranges.Command) bool { return c.Seal != 0 },
	} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			r := newLeaderRig(t)
			tried, mended := make(chan context.Context, 64), make(chan struct{})
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
				if c.Key.Table() != 1 || !sticks(c) {
					return nil
				}
				select {
				case tried <- ctx:
				default:
				}
				select {
				case <-mended:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			}}
			r.addTable("stuck", 1)
			r.addTable("live", 1)
			r.startPinning()
			var asking sync.WaitGroup
			var late meta.Result
			asking.Go(func() { late, _ = r.claim(r.ctx, exportOf("a", "stuck", "")) })
			t.Cleanup(asking.Wait)
			first := <-tried
			must.Equal(t, "the other table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
			must.Equal(t, "what ended the step on the stuck table", context.Cause(first), map[string]error{"arm": errGaveWay, "seal": nil}[step])
			close(mended)
			asking.Wait()
			must.Equal(t, "the stuck table's export, once it answers", late.Export != nil, true)
		})
	}
}

func TestTablesThatAreStuckTogetherStillGiveWay(t *testing.T) {
	t.Parallel()
	r, tried := rigWithStuckTables(t, 2, func(r *leaderRig) { r.pinner.slow = []base.TableID{1, 2} })
	first, second := <-tried, <-tried
	must.Equal(t, "the live table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
	must.Equal(t, "what ended the attempts on the stuck tables meanwhile", errors.Join(first.Err(), second.Err()), nil)
}

func TestATableThatGetsStuckBesideOthersGivesWay(t *testing.T) {
	t.Parallel()
	const stuck = 4
	for _, later := range []time.Duration{0, leastStall, pinTime / 2, pinTime} {
		synctest.Test(t, func(t *testing.T) {
			r, tried := rigWithStuckTables(t, stuck, func(*leaderRig) {})
			for range 2*stuck - 1 { // all but the last have gone aside
				<-tried
			}
			time.Sleep(later)
			began := time.Now()
			must.Equal(t, "the live table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
			if waited := time.Since(began); waited > leastStall+outageEvery {
				t.Errorf("it waited for %v, which is more than one table's stall", waited)
			}
		})
	}
}

// rigWithStuckTables has a table named live, and a request for each of some others that never answer.
// The channel gets the context of each attempt on those.
func rigWithStuckTables(t *testing.T, stuck int, prepare func(*leaderRig)) (*leaderRig, chan context.Context) {
	r, tried := newLeaderRig(t), make(chan context.Context, 64)
	var seen sync.Map
	r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
		if int(c.Key.Table()) > stuck {
			return nil
		}
		if _, again := seen.LoadOrStore(ctx, true); !again {
			tried <- ctx
		}
		<-ctx.Done()
		return ctx.Err()
	}}
	for i := range stuck {
		r.addTable(fmt.Sprint("stuck", i), 1)
	}
	r.addTable("live", 1)
	prepare(r)
	r.startPinning()
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	for i := range stuck {
		name := fmt.Sprint("stuck", i)
		asking.Go(func() { _, _ = r.claim(r.ctx, exportOf(meta.ExportID(name), name, "")) })
	}
	return r, tried
}

func TestATableThatHasRecoveredWaitsNoLongerThanOthers(t *testing.T) {
	r := newLeaderRig(t)
	r.addTable("t", 1)
	r.pinner.slow = []base.TableID{1}
	r.startPinning()
	var instants []base.Timestamp
	for _, id := range []meta.ExportID{"a", "b"} {
		instants = append(instants, r.ask(exportOf(id, "t", "")).Export.TS)
	}
	window := r.machine.Window()
	must.Equal(t, "how far the second instant is from the first, if it took its turn", instants[1]-instants[0], window.Ceiling-window.Floor)
}

func TestInASlowClusterPinsDoNotGiveWayToEachOtherForEver(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	r := newLeaderRig(t)
	r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
		if c.Arm == 0 {
			return nil
		}
		return wait.For(ctx, leastStall+2*outageEvery)
	}}
	r.addTable("a", 1)
	r.addTable("b", 1)
	r.startPinning()
	var asking sync.WaitGroup
	var codes [2]base.Code
	for i, table := range []string{"a", "b"} {
		asking.Go(func() { codes[i] = codeOf(r.ask(exportOf(meta.ExportID(table), table, ""))) })
	}
	asking.Wait()
	must.Equal(t, "the answers", codes, [2]base.Code{})
}

func TestAPinIsGivenUpOnlyWhenItsRangesStopAnswering(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for step, want := range map[time.Duration]base.Code{pinTime * 2 / 3: "", 2 * pinTime: base.Unavailable} {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			r := newLeaderRig(t)
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, _ ranges.Command) error { return wait.For(ctx, step) }}
			r.addTable("large", 1)
			r.startPinning()
			must.Equal(t, "the answer, if arming and sealing each take that long", codeOf(r.ask(exportOf("a", "large", ""))), want)
		})
	}
}

func TestASlowTableIsPinnedBesideOneThatIsAlwaysWanted(t *testing.T) {
	t.Parallel()
	both := meta.Claim{Snapshot: &meta.SnapshotSpec{Name: "s", Tables: []string{"slow", "live"}, Lease: time.Hour}}
	for name, c := range map[string]struct {
		claim     meta.Claim
		arm, seal time.Duration
	}{
		"slow to arm":                 {exportOf("a", "slow", ""), 2 * leastStall, 0},
		"slow to seal":                {exportOf("a", "slow", ""), 0, 2 * leastStall},
		"slower than its first lead":  {exportOf("a", "slow", ""), pinTime * 3 / 4, 0},
		"together with the other one": {both, 2 * leastStall, 2 * leastStall},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newLeaderRig(t)
				var lastArmed [3]atomic.Uint64
				r.Cluster = slowRanges{r.tables, func(ctx context.Context, command ranges.Command) error {
					table, takes := command.Key.Table(), c.seal
					if ts := uint64(command.Arm); ts != 0 {
						takes = c.arm
						if lastArmed[table].Swap(ts) > ts {
							t.Errorf("table %d was armed out of order, which a range would refuse", table)
						}
					}
					if table != 1 {
						return nil
					}
					return wait.For(ctx, takes)
				}}
				r.addTable("slow", 1)
				r.addTable("live", 1)
				r.startPinning()
				ctx, stop := context.WithCancel(r.ctx)
				var asking sync.WaitGroup
				defer asking.Wait()
				defer stop()
				asking.Go(func() {
					count := exportOf("count", "live", "")
					count.Export.CountOnly = true
					for began := time.Now(); ctx.Err() == nil; began = time.Now() {
						if result, err := r.claim(ctx, count); err == nil && (result.Err != nil || time.Since(began) > leastStall+time.Second/2) {
							t.Errorf("the other table got %q after %v", codeOf(result), time.Since(began))
						}
					}
				})
				must.Equal(t, "the answer", codeOf(r.ask(c.claim)), "")
			})
		})
	}
}

func TestASlowTablesExportDoesNotWaitForAStuckOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, tried := rigWithStuckTables(t, 1, func(r *leaderRig) {
			must.Do(r.Book.Transport.Raise(base.LatestVersion))
			r.pinner.slow = []base.TableID{1, 2}
		})
		<-tried
		began := time.Now()
		must.Equal(t, "the answer", codeOf(r.ask(exportOf("b", "live", ""))), "")
		if waited := time.Since(began); waited > 2*gatherQuiet {
			t.Errorf("it waited for %v", waited)
		}
	})
}

// Every table is always wanted. Until a slow one has been pinned once, it looks like a stuck one, and others pass its instants.
func TestSlowTablesArePinnedBesideEachOtherAndBesideStuckOnes(t *testing.T) {
	t.Parallel()
	const stuck, s = time.Hour, time.Second
	for _, armTimes := range [][]time.Duration{
		{stuck, 2 * s}, {stuck, 5 * s}, {stuck, stuck, 3 * s}, {2 * s, 7 * s}, {7 * s, 2 * s}, {2 * s, 4 * s, 6 * s}, {stuck, 0, 2 * s, 5 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newLeaderRig(t)
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
				if c.Arm == 0 {
					return nil
				}
				return wait.For(ctx, armTimes[c.Key.Table()-1]+time.Duration(c.Key.Table())*time.Microsecond)
			}}
			must.Do(r.Book.Transport.Raise(base.LatestVersion))
			for i := range armTimes {
				r.addTable(fmt.Sprint("t", i), 1)
				r.pinner.slow = append(r.pinner.slow, base.TableID(i+1))
			}
			r.startPinning()
			var asking sync.WaitGroup
			defer asking.Wait()
			end := time.Now().Add(time.Minute)
			slowest := slices.Max(slices.DeleteFunc(slices.Clone(armTimes), func(d time.Duration) bool { return d == stuck }))
			for i, needs := range armTimes {
				asking.Go(func() {
					time.Sleep(time.Duration(i) * 1300 * time.Microsecond) // the order of what happens at one moment is left to chance
					count := exportOf(meta.ExportID(fmt.Sprint(i)), fmt.Sprint("t", i), "")
					count.Export.CountOnly = true
					for began, limit := time.Now(), 3*pinTime+s; began.Before(end); began = time.Now() {
						if code := codeOf(r.ask(count)); (code != "") != (needs == stuck) || time.Since(began) > limit {
							t.Errorf("of tables that need %v, number %d got %q after %v", armTimes, i, code, time.Since(began))
						}
						if needs != stuck {
							limit = 2*needs + slowest + s
						}
					}
				})
			}
		})
	}
}

func TestATableThatWasSlowAndThenSticksHoldsUpOthersOnlyBriefly(t *testing.T) {
	t.Parallel()
	const s = time.Second
	for _, c := range []struct{ needed, otherNeeds time.Duration }{{2 * s, 0}, {7 * s, 0}, {2 * s, 2 * s}, {7 * s, 2 * s}, {3 * s, 5 * s}} {
		synctest.Test(t, func(t *testing.T) {
			r := newLeaderRig(t)
			var stuck atomic.Bool
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, command ranges.Command) error {
				switch {
				case command.Arm == 0:
					return nil
				case command.Key.Table() == 2:
					return wait.For(ctx, c.otherNeeds)
				case stuck.Load():
					return wait.For(ctx, time.Hour)
				}
				return wait.For(ctx, c.needed)
			}}
			must.Do(r.Book.Transport.Raise(base.LatestVersion))
			r.addTable("sticks", 1)
			r.addTable("other", 1)
			r.pinner.slow = []base.TableID{1, 2}
			r.startPinning()
			must.Equal(t, "the answer while the table is only slow", codeOf(r.ask(exportOf("a", "sticks", ""))), "")
			stuck.Store(true)
			var asking sync.WaitGroup
			defer asking.Wait()
			asking.Go(func() {
				must.Equal(t, "the answer once it is stuck", codeOf(r.ask(exportOf("b", "sticks", ""))), base.Unavailable)
			})
			time.Sleep(2*gatherQuiet + 3*time.Millisecond) // so that they also begin again in this order
			count := exportOf("count", "other", "")
			count.Export.CountOnly = true
			for began, end := time.Now(), time.Now().Add(3*pinTime); began.Before(end); began = time.Now() {
				if code := codeOf(r.ask(count)); code != "" || time.Since(began) > c.otherNeeds+leastStall+2*gatherQuiet {
					t.Errorf("beside a table that needed %v, one that needs %v got %q after %v", c.needed, c.otherNeeds, code, time.Since(began))
				}
			}
		})
	}
}

// pinAsOneSticks asks for three slow tables, and returns how long each took. The third's pin passes the other two, which begin again. The first has stuck by then.
func pinAsOneSticks(t *testing.T, needs [3]time.Duration) (took [3]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := newLeaderRig(t)
		var stuck atomic.Bool
		r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
			switch {
			case c.Arm == 0:
				return nil
			case c.Key.Table() == 1 && stuck.Load():
				return wait.For(ctx, time.Hour)
			}
			return wait.For(ctx, needs[c.Key.Table()-1])
		}}
		must.Do(r.Book.Transport.Raise(base.LatestVersion))
		for i := range needs {
			r.addTable(fmt.Sprint("t", i), 1)
		}
		r.pinner.slow = []base.TableID{1, 2, 3}
		r.startPinning()
		must.Equal(t, "the answer while the first table is only slow", r.count(0), "")
		var asking sync.WaitGroup
		codes := make([]base.Code, len(needs))
		for i := range needs {
			asking.Go(func() {
				began := time.Now()
				codes[i], took[i] = r.count(i), time.Since(began)
			})
			time.Sleep(2 * gatherQuiet)
		}
		stuck.Store(true)
		asking.Wait()
		must.Equal(t, "the answers", codes, []base.Code{base.Unavailable, "", ""})
	})
	return took
}

func TestATableThatSticksAfterItWasPassedHoldsUpOthersOnlyBriefly(t *testing.T) {
	t.Parallel()
	needs := [3]time.Duration{7 * time.Second, 3 * time.Second, 0}
	for range 50 { // the two begin again in either order
		if took := pinAsOneSticks(t, needs)[1]; took > needs[1]+2*leastStall+time.Second { // one wait until it is passed, and one for the stuck table
			t.Fatalf("a table that needs %v was pinned after %v", needs[1], took)
		}
	}
}

func TestOneOfManySlowTablesThatSticksHoldsUpNoOtherForLong(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, needs := rand.New(rand.NewPCG(seed, 1)), make([]time.Duration, 8)
			r, stuck := newLeaderRig(t), new(atomic.Bool)
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
				switch {
				case c.Arm == 0:
					return nil
				case c.Key.Table() == 1 && stuck.Load():
					return wait.For(ctx, time.Hour)
				}
				return wait.For(ctx, needs[c.Key.Table()-1])
			}}
			must.Do(r.Book.Transport.Raise(base.LatestVersion))
			for i := range needs {
				needs[i] = 1700*time.Millisecond + time.Duration(random.Int64N(int64(5800*time.Millisecond)))
				r.addTable(fmt.Sprint("t", i), 1)
				r.pinner.slow = append(r.pinner.slow, base.TableID(i+1))
			}
			r.startPinning()
			for i := range needs {
				must.Equal(t, "the answer for one table alone", r.count(i), "")
			}
			time.AfterFunc(20*time.Second+time.Duration(random.Int64N(int64(10*time.Second))), func() { stuck.Store(true) })
			var asking sync.WaitGroup
			defer asking.Wait()
			end := time.Now().Add(time.Minute)
			for i := range needs {
				asking.Go(func() {
					time.Sleep(time.Duration(i) * 1300 * time.Microsecond)
					for began := time.Now(); began.Before(end); began = time.Now() {
						if code := r.count(i); i > 0 && (code != "" || time.Since(began) > needs[i]+leastStall+2*gatherQuiet) {
							t.Errorf("seed %d: a table that needs %v got %q after %v", seed, needs[i], code, time.Since(began))
						}
					}
				})
			}
		})
	}
}

// count asks for an instant of the table with some number in its name, and keeps nothing.
func (r *leaderRig) count(table int) base.Code {
	claim := exportOf(meta.ExportID(fmt.Sprint(table)), fmt.Sprint("t", table), "")
	claim.Export.CountOnly = true
	return codeOf(r.ask(claim))
}

func TestManySlowTablesOfUnlikeSpeedsAreAllPinned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tables = 8
		r := newLeaderRig(t)
		r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
			if c.Arm == 0 {
				return nil
			}
			return wait.For(ctx, time.Second+time.Duration(c.Key.Table())*801*time.Millisecond)
		}}
		must.Do(r.Book.Transport.Raise(base.LatestVersion))
		for i := range tables {
			r.addTable(fmt.Sprint("t", i), 1)
			r.pinner.slow = append(r.pinner.slow, base.TableID(i+1))
		}
		r.startPinning()
		for i := range tables {
			must.Equal(t, "the answer for one table alone", r.count(i), "")
		}
		var asking sync.WaitGroup
		defer asking.Wait()
		end := time.Now().Add(2 * time.Minute)
		for i := range tables {
			asking.Go(func() {
				for time.Sleep(time.Duration(i) * 1300 * time.Microsecond); time.Now().Before(end); {
					if code := r.count(i); code != "" {
						t.Errorf("table %d got %q", i, code)
					}
				}
			})
		}
	})
}
