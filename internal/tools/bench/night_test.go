package bench

import (
	"encoding/json"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

func shortNight() Config {
	cfg := DefaultConfig()
	cfg.Ledger.Rows = 1000
	cfg.Load.Reads, cfg.Load.Writes = 200, 600
	cfg.Load.Mix = Mix{Transfer: 6, Update: 1, Insert: 1, Delete: 1, Append: 1}
	cfg.Partners.Count, cfg.Partners.Drops = 1, 3
	cfg.Warmup, cfg.Baseline, cfg.Window = 0, 400*time.Millisecond, 100*time.Millisecond
	return cfg
}

func runNight(t *testing.T, cfg Config, cluster client.Config) *Report {
	t.Helper()
	r, err := Run(t.Context(), cfg, Env{Cluster: cluster})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func requireCorrect(t *testing.T, r *Report) {
	t.Helper()
	var text strings.Builder
	if err := r.Print(&text); err != nil || !r.Correct {
		t.Fatalf("%s%v", &text, err)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Fatal(err)
	}
}

func TestEveryKindOfPartnerGetsARightCopy(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, shape := range []ledger.KeyShape{ledger.IntKey, ledger.StringKey, ledger.CompositeKey} {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			cfg := shortNight()
			cfg.Ledger.Key, cfg.Load.PlainReads = shape, 0.5
			cfg.Tables, cfg.Ledger.Rows, cfg.Load.Clients, cfg.Load.PlainWrites, cfg.Load.JointWrites = 2, 2000, 2, 0.3, 0.3
			cfg.Load.Hot, cfg.Load.LargeEvery, cfg.Load.LargeRows = 20, 300*time.Millisecond, 200
			cfg.Partners = Partners{
				Count: 4, Start: staggered, Spread: 200 * time.Millisecond, Format: mixed, Plain: 1,
				Slow: 300 * time.Millisecond, Drops: 3, Compare: true,
			}
			r := runNight(t, cfg, startFake(t, bugs{}))
			requireCorrect(t, r)
			if len(r.Copies) != 5*cfg.Tables || len(r.Traffic) != int(streams) {
				t.Fatalf("%d copies and %d streams", len(r.Copies), len(r.Traffic))
			}
			for _, c := range r.Copies {
				if c.Drops != 3 || c.Received == nil || c.Unbroken == nil || c.WireBytes < c.Bytes {
					t.Errorf("%+v", c)
				}
			}
		})
	}
}

func TestPlantedBugsFailTheirGate(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, tc := range map[string]struct {
		bugs
		gate string
	}{
		"missing row":       {bugs{lines: func(l [][]byte) [][]byte { return slices.Delete(l, 500, 501) }}, "copies"},
		"missing last row":  {bugs{lines: func(l [][]byte) [][]byte { return l[:len(l)-1] }}, "copies"},
		"swapped pieces":    {bugs{lines: func(l [][]byte) [][]byte { return slices.Concat(l[:100], l[200:300], l[100:200], l[300:]) }}, "copies"},
		"torn transfer":     {bugs{torn: true}, "copies"},
		"torn, asked twice": {bugs{torn: true, lostExport: true}, "copies"},
		"lost write":        {bugs{lostWrite: true}, "no write lost"},
		"stale reads":       {bugs{staleReads: true}, "reads"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := shortNight()
			cfg.Load.Mix = Mix{Transfer: 1}
			r := runNight(t, cfg, startFake(t, tc.bugs))
			if r.Correct || r.Passed || r.Gate(tc.gate).Passed {
				t.Fatalf("not caught: %+v", r.Gates)
			}
			if tc.gate == "copies" && (!strings.Contains(r.Copies[0].Problem, "the replay at") || !r.Gate("no write lost").Passed) {
				t.Fatalf("caught for the wrong reason: %+v", r.Gates)
			}
		})
	}
}

func TestUnknownOutcomeIsSettledAndCountsAsFailed(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, plainShare := range map[string]float64{"writes": 0, "plain writes": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := shortNight()
			cfg.Load.Timeout, cfg.Load.PlainWrites = time.Second, plainShare
			r := runNight(t, cfg, startFake(t, bugs{slowAnswer: true}))
			requireCorrect(t, r)
			if r.Errors[name+": outcome_unknown"] == 0 || r.Traffic[name].Baseline.Max != latency.Infinite {
				t.Fatalf("errors %v, latency %+v", r.Errors, r.Traffic[name])
			}
		})
	}
}

func TestSecondRunTakesOverTheTable(t *testing.T) {
	t.Parallel()
	cfg, cluster := shortNight(), startFake(t, bugs{})
	requireCorrect(t, runNight(t, cfg, cluster))
	r := runNight(t, cfg, cluster)
	requireCorrect(t, r)
	if r.LoadTime != 0 {
		t.Error("the table was loaded again")
	}
	for _, change := range []func(*ledger.Spec){
		func(s *ledger.Spec) { s.Seed++ },
		func(s *ledger.Spec) { s.Rows /= 2 },
		func(s *ledger.Spec) { s.Rows *= 2 },
	} {
		other := cfg
		change(&other.Ledger)
		if _, err := Run(t.Context(), other, Env{Cluster: cluster}); err == nil || !strings.Contains(err.Error(), "--reload") {
			t.Errorf("with %+v: %v", other.Ledger, err)
		}
	}
}

func TestWorkersShareANight(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	cfg, cluster := shortNight(), startFake(t, bugs{})
	cfg.Workers, cfg.Partners.Count = 4, 3
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	env := func(i int) Env { return Env{Cluster: cluster, Worker: i, Listener: l, Coordinator: l.Addr().String()} }

	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		other := cfg
		other.Load.Reads++
		if _, err := Run(t.Context(), other, env(1)); err == nil || !strings.Contains(err.Error(), "differ") {
			t.Errorf("a worker with other flags got: %v", err)
		}
		for i := 1; i < cfg.Workers; i++ {
			wg.Go(func() {
				if r, err := Run(t.Context(), cfg, env(i)); r != nil || err != nil {
					t.Errorf("worker %d: %v, %v", i, r, err)
				}
			})
		}
	})
	r, err := Run(t.Context(), cfg, env(0))
	if err != nil {
		t.Fatal(err)
	}
	requireCorrect(t, r)
	if len(r.Copies) != 3 {
		t.Errorf("%d copies", len(r.Copies))
	}
	// Each of the two load workers sends half of the requests, so these figures need both workers' histograms.
	var timed int64
	for _, f := range r.Traffic {
		timed += f.Baseline.Requests + f.Night.Requests + f.After.Requests
	}
	if timed != r.Lateness.Requests || r.Traffic["reads"].After.Requests == 0 {
		t.Errorf("%d requests were sent, but the report has %+v", r.Lateness.Requests, r.Traffic)
	}
	if r.Cores[loadRole].Count != 2 || r.Cores[partnerRole].Count != 2 {
		t.Errorf("the workers are %+v", r.Cores)
	}
}

func TestEveryShapeIsCheckedInBothFormats(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, shape := range []ledger.Shape{ledger.Tickets, ledger.Events, ledger.Orders, ledger.Features, ledger.Articles} {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			cfg := shortNight()
			cfg.Ledger.Shape, cfg.Ledger.Key, cfg.Ledger.Rows = shape, ledger.UUIDKey, 200
			cfg.Partners = Partners{Count: 3, Start: staggered, Spread: time.Millisecond, Format: mixed}
			r := runNight(t, cfg, startFake(t, bugs{}))
			requireCorrect(t, r)
			must.Equal(t, "the last copy's format", r.Copies[2].Format, "csv")
		})
	}
}

func TestPartnerThatGivesUpFailsTheNight(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	cfg := shortNight()
	cfg.Partners.Hold, cfg.Partners.GiveUp = time.Hour, 200*time.Millisecond
	r := runNight(t, cfg, startFake(t, bugs{}))
	if r.Gate("copies").Passed || r.LongestWait != latency.Infinite || !strings.Contains(r.Copies[0].Problem, "gave up after 200ms") {
		t.Errorf("the wait was %v, and the gates are %+v", r.LongestWait, r.Gates)
	}
}
