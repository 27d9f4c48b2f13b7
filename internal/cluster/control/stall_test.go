package control

import (
	"context"
	"errors"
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
			must.Equal(t, "the attempt on the stuck table ran to its deadline", first.Err() == context.DeadlineExceeded, false) //nolint:errorlint // it is never wrapped
			close(mended)
			asking.Wait()
			must.Equal(t, "the stuck table's export, once it answers", late.Export != nil, true)
		})
	}
}

func TestTablesThatAreStuckTogetherStillGiveWay(t *testing.T) {
	t.Parallel()
	must.Equal(t, "what ended the attempt on the stuck table", endOfStuckAttempt(t, true), errGaveWay)
}

func TestATableThatGetsStuckBesideOthersGivesWay(t *testing.T) {
	t.Parallel()
	known.Bug(t, "two-stuck-tables-hold-pins", func() error {
		if cause := endOfStuckAttempt(t, false); !errors.Is(cause, errGaveWay) {
			return known.Broken("the attempt held up a healthy table until: %v", cause)
		}
		return nil
	})
}

// endOfStuckAttempt returns what ends a pin that holds up a healthy table, once other stuck tables have given way to each other for a while.
func endOfStuckAttempt(t *testing.T, failedBefore bool) error {
	r := newLeaderRig(t)
	tried := make(chan context.Context, 64)
	r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
		if c.Key.Table() != 1 {
			return nil
		}
		select {
		case tried <- ctx:
		default:
		}
		<-ctx.Done()
		return ctx.Err()
	}}
	r.addTable("stuck", 1)
	r.addTable("live", 1)
	r.pinner.stall = pinTime
	r.pinner.note([]base.TableID{1}, failedBefore)
	r.startPinning()
	var asking sync.WaitGroup
	asking.Go(func() { _, _ = r.claim(r.ctx, exportOf("a", "stuck", "")) })
	t.Cleanup(asking.Wait)
	first := <-tried
	must.Equal(t, "the other table's export", codeOf(r.ask(exportOf("b", "live", ""))), "")
	return context.Cause(first)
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
