package control

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func pinRequestFor(tables ...base.TableID) *pinRequest {
	return &pinRequest{tables: tables, came: time.Now()}
}

func TestRequestsGatherForABoundedTime(t *testing.T) {
	const ms = time.Millisecond
	for gap, want := range map[time.Duration]time.Duration{gatherQuiet + ms: gatherQuiet, gatherQuiet - ms: gatherMost} {
		synctest.Test(t, func(t *testing.T) {
			var p pinner
			began := time.Now()
			for {
				p.add(pinRequestFor(1))
				if _, wait := p.due(); wait < gap {
					if got := time.Since(began) + wait; got != want {
						t.Errorf("with requests %v apart, the first waits for %v, want %v", gap, got, want)
					}
					return
				}
				time.Sleep(gap)
			}
		})
	}
}

func TestAPinAnswersOnlyTheRequestsThatItCovers(t *testing.T) {
	var p pinner
	pinRequests := []*pinRequest{pinRequestFor(1, 2), pinRequestFor(2, 3), pinRequestFor(2), pinRequestFor(3)}
	for _, w := range pinRequests {
		p.add(w)
	}
	for _, want := range [][]*pinRequest{{pinRequests[0], pinRequests[2]}, {pinRequests[1], pinRequests[3]}, nil} {
		tables, _ := p.due()
		if got := p.take(tables); !slices.Equal(got, want) {
			t.Fatalf("a pin of %v takes %v, want %v", tables, got, want)
		}
	}
}

func TestAPinThatFailsForOneTableFailsNoExportOfAnother(t *testing.T) {
	r := newLeaderRig(t)
	r.addTable("ledger", 1)
	r.addTable("old", 1)
	queue := func(c meta.Claim, tables ...base.TableID) *pinRequest {
		c.MaxExports = r.MaxExports
		w := &pinRequest{claim: c, tables: tables, answer: make(chan meta.Result, 1)}
		r.pinner.add(w)
		return w
	}
	both := queue(meta.Claim{Snapshot: &meta.SnapshotSpec{Name: "s", Tables: []string{"ledger", "old"}, Lease: time.Hour}}, 1, 2)
	live, gone := queue(exportOf("a", "ledger", ""), 1), queue(exportOf("b", "old", ""), 2)
	r.apply(meta.Command{DeleteTable: "old"})
	r.startPinning()
	must.Equal(t, "the answers", []base.Code{codeOf(<-both.answer), codeOf(<-live.answer), codeOf(<-gone.answer)},
		[]base.Code{base.TableNotFound, "", base.TableNotFound})
}

func TestATableWithADeadRangeStaysOutOfTheQueue(t *testing.T) {
	r := newLeaderRig(t)
	for _, addr := range []string{"b", "c"} {
		r.nodes[r.apply(meta.Command{Join: &meta.Node{Addr: addr, Token: addr}}).Node] = &nodeReport{}
	}
	r.addTable("dead", 1, 2, 3)
	r.addTable("live", 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	result, err := r.claim(ctx, exportOf("a", "dead", "")) // nothing is taking requests from the queue
	if err != nil || codeOf(result) != base.Unavailable || !strings.Contains(result.Err.Error(), `table "dead"`) {
		t.Fatalf("got %+v, %v", result, err)
	}
	must.Equal(t, "requests in the queue", len(r.pinner.waiting), 0)
	r.startPinning()
	must.Equal(t, "an export of the other table", codeOf(r.ask(exportOf("b", "live", ""))), "")
}

func TestADuplicateOfAGrantedRequestGetsItsExportEvenIfItsOwnPinFails(t *testing.T) {
	t.Parallel()
	r := newLeaderRig(t)
	var purged atomic.Bool
	r.Cluster = slowRanges{r.tables, func(context.Context, ranges.Command) error {
		if purged.Load() {
			return new(txn.PurgedError)
		}
		return nil
	}}
	r.addTable("t", 1)
	r.startPinning()
	claim := exportOf("a", "t", "")
	granted := r.ask(claim).Export

	purged.Store(true)
	second := must.Get(r.awaitPin(r.ctx, &pinRequest{claim: claim, tables: []base.TableID{1}, came: time.Now(), answer: make(chan meta.Result, 1)}))
	must.Equal(t, "the refusal", codeOf(second), "")
	must.Equal(t, "the export", second.Export.ID, granted.ID)
}

func TestARequestDoesNotGatherWithThoseOfOtherTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pinner
		p.add(pinRequestFor(1))
		time.Sleep(gatherQuiet)
		p.add(pinRequestFor(2))
		_, left := p.due()
		must.Equal(t, "how much longer the first waits", left, 0)
	})
}

func TestRequestsShareThePinOfALaterOneThatCoversThem(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*pinner)
		want    []base.TableID
	}{
		"all is well":             {func(*pinner) {}, []base.TableID{1, 2}},
		"the other table is slow": {func(p *pinner) { p.slow = []base.TableID{2} }, []base.TableID{1}},
		"such a pin has failed":   {func(p *pinner) { p.putBack(p.take([]base.TableID{1})) }, []base.TableID{1}},
	} {
		var p pinner
		for _, w := range []*pinRequest{pinRequestFor(1), pinRequestFor(2), pinRequestFor(2, 3), pinRequestFor(1, 2)} {
			p.add(w)
		}
		c.prepare(&p)
		tables, _ := p.due()
		must.Equal(t, "the next pin's tables, if "+name, tables, c.want)
	}
}

func TestARepeatThatMissesItsFirstTrysPinWaitsForNoOther(t *testing.T) {
	const step = time.Second
	for _, claim := range []meta.Claim{exportOf("a", "t", ""), {Snapshot: &meta.SnapshotSpec{Name: "s", Tables: []string{"t"}, Lease: time.Hour}}} {
		synctest.Test(t, func(t *testing.T) {
			r := newLeaderRig(t)
			var steps atomic.Int32
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, _ ranges.Command) error {
				steps.Add(1)
				return wait.For(ctx, step)
			}}
			r.addTable("t", 1)
			r.startPinning()
			untilSealing, cancel := context.WithTimeout(r.ctx, 3*step/2)
			defer cancel()
			if _, err := r.claim(untilSealing, claim); err == nil {
				t.Fatal("the first try was answered before its table was sealed")
			}
			result := r.ask(claim)
			must.Equal(t, "the repeat is granted", result.Export != nil || result.Snapshot != nil, true)
			must.Equal(t, "the arms and seals", steps.Load(), 2)
		})
	}
}

func TestOnlyPinsOfOtherTablesBeginWhileOneIsSealed(t *testing.T) {
	const sealTime = time.Second
	for second, want := range map[string]time.Duration{"other": gatherQuiet + sealTime, "t": 3*sealTime/2 + gatherQuiet} {
		synctest.Test(t, func(t *testing.T) {
			r := newLeaderRig(t)
			r.Cluster = slowRanges{r.tables, func(ctx context.Context, c ranges.Command) error {
				if c.Seal == 0 {
					return nil
				}
				return wait.For(ctx, sealTime)
			}}
			r.addTable("t", 1)
			r.addTable("other", 1)
			r.startPinning()
			first := make(chan meta.Result)
			go func() { first <- r.ask(exportOf("a", "t", "")) }()
			time.Sleep(sealTime / 2)
			began := time.Now()
			later := r.ask(exportOf("b", second, "")).Export
			must.Equal(t, "the wait for "+second, time.Since(began), want)
			must.Equal(t, "its instant is the later", later.TS > (<-first).Export.TS, true)
		})
	}
}
