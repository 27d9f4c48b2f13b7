package bench

import (
	"context"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func TestSlicesAreCheckedAgainstTheReplay(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, tc := range map[string]struct {
		bugs
		wrong []slice
	}{
		"right":                 {},
		"another tenant's rows": {bugs{grant: func(g *client.Grant) { g.Where = nil }}, []slice{1, 2, 3, 4, 5}},
		"a hidden column":       {bugs{grant: func(g *client.Grant) { g.Columns = nil }}, []slice{2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := shortNight()
			cfg.Tables, cfg.Load.JointWrites = 2, 0.5
			cfg.Partners = Partners{Count: 6, Slices: 5, Start: staggered, Spread: time.Millisecond, Format: mixed}
			r := runNight(t, cfg, startFake(t, tc.bugs))
			var wrong []slice
			for _, c := range r.Copies {
				if strings.Contains(c.Problem, "the replay at") {
					wrong = append(wrong, c.Slice)
				}
			}
			if len(r.Copies) != 12 || len(wrong) != 2*len(tc.wrong) || !slices.Equal(slices.Compact(wrong), tc.wrong) || r.Correct != (tc.wrong == nil) {
				t.Errorf("of %d copies, those of the slices %v were found wrong: %+v", len(r.Copies), wrong, r.Gates)
			}
		})
	}
}

func TestLinkTakesItsRoundTripsAndItsRate(t *testing.T) {
	const bytes = 2_000_000
	for _, tc := range []struct {
		class       linkClass
		connections int
		want        float64 // two round trips, and the bytes at the lower of the link's and the connections' rates
	}{
		{nearLink, 1, 0.04 + bytes/(83*megabit)},
		{nearLink, 16, 0.04 + 16*bytes/(500*megabit)},
		{midLink, 2, 0.18 + bytes/(4.1*megabit)},
		{farLink, 1, 0.48 + bytes/(0.69*megabit)},
		{farLink, 32, 0.48 + 32*bytes/(10*megabit)},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					must.Get(far.Read(make([]byte, 1)))
					must.Get(far.Write(make([]byte, bytes)))
				}()
				return near, nil
			}, tc.class, func(int) {})
			began := time.Now()
			var wg sync.WaitGroup
			for range tc.connections {
				wg.Go(func() {
					conn := must.Get(l.dial(t.Context(), "tcp", "node"))
					defer conn.Close()
					must.Get(conn.Write([]byte{1}))
					must.Get(io.CopyN(io.Discard, conn, bytes))
				})
			}
			wg.Wait()
			if took := time.Since(began).Seconds(); math.Abs(took/tc.want-1) > 0.05 {
				t.Errorf("%d connections on a %s link took %.2f s, not %.2f", tc.connections, tc.class.name, took, tc.want)
			}
		})
	}
}

func TestEachPartnerHasItsOwnDeadline(t *testing.T) {
	// A far partner with two tables of 18.75 MB needs 10 s at 3 to 1, so it has 23 s, or 33 s across a fault.
	for name, tc := range map[string]struct {
		took    Number
		faults  []Number
		problem string
		passes  bool
	}{
		"just in time":            {took: 22.9, passes: true},
		"just late":               {took: 23.1},
		"across a fault":          {took: 32.9, faults: []Number{105}, passes: true},
		"late across two faults":  {took: 33.1, faults: []Number{105, 106}},
		"between two faults":      {took: 23.1, faults: []Number{99, 124}},
		"quick, but a wrong copy": {took: 1, problem: "wrong"},
	} {
		r := Report{Config: DefaultConfig(), Faults: tc.faults, Copies: []Copy{
			{Partner: 0, Slice: whole, Bytes: 8e9, Asked: 100, Done: 160},
			{Partner: 1, Slice: 188, Bytes: 18_750_000, Asked: 100, Done: 100 + tc.took, Problem: tc.problem},
			{Partner: 1, Slice: 188, Bytes: 18_750_000, Asked: 100, Done: 101, Table: 1},
		}}
		r.Config.Partners.WAN, r.Config.Partners.Slices = true, 188
		r.gateWaits()
		if len(r.Gates) != 2 || !r.Gate("deadlines: near").Passed || r.Gate("deadlines: far").Passed != tc.passes {
			t.Errorf("%s: %+v", name, r.Gates)
		}
	}
}

func TestDisturbedNightHasItsOwnGates(t *testing.T) {
	struck := func(outages ...time.Duration) func(*Report, *record, *observed) {
		return func(_ *Report, _ *record, seen *observed) {
			seen.night.Faults, seen.faults.outages = []time.Duration{12 * time.Second}, outages
		}
	}
	waited := func(took Number) func(*Report, *record, *observed) {
		return func(r *Report, _ *record, _ *observed) {
			r.Config.UndisturbedWait, r.Copies = 10*time.Second, []Copy{{Done: took}}
		}
	}
	for name, tc := range map[string]struct {
		change func(*Report, *record, *observed)
		fails  string
	}{
		"a short outage":     {struck(4900 * time.Millisecond), ""},
		"a long outage":      {struck(5100*time.Millisecond, time.Second), "serving again"},
		"a longer night":     {waited(15.9), ""},
		"too long a night":   {waited(16.1), "disturbed wait"},
		"one failed request": {func(_ *Report, rec *record, _ *observed) { rec.Latency[readStream].At(12 * time.Second).Fail() }, "no request failed"},
	} {
		r, rec, seen := steadyNight(time.Millisecond)
		seen.disturbed = true
		tc.change(r, rec, seen)
		r.measure(rec, seen)
		var failed string
		for _, g := range r.Gates {
			if g.Fails() {
				failed += g.Name
			}
		}
		must.Equal(t, "the gate that fails for "+name, failed, tc.fails)
	}
}
