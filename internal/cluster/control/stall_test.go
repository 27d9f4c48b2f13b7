package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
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
			must.Equal(t, "what ended the attempt on the stuck table", context.Cause(first), errGaveWay)
			close(mended)
			asking.Wait()
			must.Equal(t, "the stuck table's export, once it answers", late.Export != nil, true)
		})
	}
}

func TestTablesThatAreStuckTogetherStillGiveWay(t *testing.T) {
	t.Parallel()
	r, tried := rigWithStuckTables(t, 2, func(r *leaderRig) { r.pinner.noteStall([]base.TableID{1, 2}, pinTime) })
	wantOnlyWaitFor(<-tried, t, r, tried)
}

func TestATableThatGetsStuckBesideOthersGivesWay(t *testing.T) {
	t.Parallel()
	const stuck = 4 // enough for them to allow each other all of pinTime
	r, tried := rigWithStuckTables(t, stuck, func(*leaderRig) {})
	for range stuck - 1 {
		<-tried
	}
	wantOnlyWaitFor(<-tried, t, r, tried)
}

// rigWithStuckTables has a table named live, and a request for each of some others that never answer.
// The channel gets the context of each attempt on those, and nil for each command to the live table.
func rigWithStuckTables(t *testing.T, stuck int, prepare func(*leaderRig)) (*leaderRig, chan context.Context) {
	r, tried := newLeaderRig(t), make(chan context.Context, 64)
	var seen sync.Map
	r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
		if int(c.Key.Table()) > stuck {
			tried <- nil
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

// wantOnlyWaitFor checks that an attempt gives way to an export of the live table, and that no other comes between them.
func wantOnlyWaitFor(attempt context.Context, t *testing.T, r *leaderRig, tried chan context.Context) {
	t.Helper()
	must.Equal(t, "the live table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
	must.Equal(t, "what ended the attempt on the stuck table", context.Cause(attempt), errGaveWay)
	must.Equal(t, "the live table came next", <-tried == nil, true)
}

func TestATableThatHasRecoveredWaitsNoLongerThanOthers(t *testing.T) {
	var p pinner
	p.noteStall([]base.TableID{1}, pinTime)
	p.waiting = []*pinRequest{{tables: []base.TableID{1}}}
	stuck := &attempt{tables: []base.TableID{2}, moved: time.Now().Add(-leastStall - outageEvery)}
	must.Equal(t, "an attempt gives way while the cluster may be slow", p.mustGiveWay(stuck), false)
	p.noteSuccess([]base.TableID{3}, time.Millisecond)
	must.Equal(t, "it does once a pin has been quick", p.mustGiveWay(stuck), true)
}

func TestInASlowClusterPinsDoNotGiveWayToEachOtherForEver(t *testing.T) {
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
	r := newLeaderRig(t)
	r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
		if c.Key.Table() != 1 || c.Arm == 0 {
			return nil
		}
		return wait.For(ctx, 2*leastStall)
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
		for ctx.Err() == nil {
			_, _ = r.claim(ctx, count)
		}
	})
	known.Sometimes(t, "slow-table-always-gives-way", func() error {
		if code := codeOf(r.ask(exportOf("a", "slow", ""))); code != "" {
			return known.Broken("an export of a table whose ranges all answer got %s", code)
		}
		return nil
	})
}
