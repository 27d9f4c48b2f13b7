package latency

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const failure = -1

// story is a night in whole seconds. Every second has 100 requests, which take 10 ms unless a change says otherwise.
type story struct {
	baseline, exports, cleanup int // lengths; the second baseline has 60 s
	changes                    []change
	writes                     bool
	night                      Night // all but the phases
}

// change gives some of each second's requests another latency. Its times count from dusk.
type change struct {
	from, to, percent int
	millis            float64
}

func (s story) judge() (Judgment, Figures) {
	at := func(second int) time.Duration { return time.Duration(s.baseline+second) * time.Second }
	n, clean := s.night, s.exports+s.cleanup
	n.Window, n.Baseline, n.Exports, n.After = StandardWindow, Span{0, at(0)}, Span{at(0), at(s.exports)}, Span{at(clean), at(clean + 60)}
	series := NewSeries(n.Window)
	for second := -s.baseline; second < clean+60; second++ {
		for i := range 100 {
			millis := 10.0
			for _, c := range s.changes {
				if second >= c.from && second < c.to && i < c.percent {
					millis = c.millis
				}
			}
			if millis == failure {
				series.At(at(second)).Fail()
			} else if millis > 0 {
				series.At(at(second)).Add(time.Duration(millis * float64(time.Millisecond)))
			}
		}
	}
	f := n.Measure(&series)
	return n.Judge(Stream{Name: "x", Writes: s.writes, Figures: f}), f
}

// minute is a story whose baseline and night last 60 s. Its second baseline lasts from 60 to 120.
func minute(changes ...change) story { return story{baseline: 60, exports: 60, changes: changes} }

func (s story) with(n Night) story { s.night = n; return s }
func (s story) ofWrites() story    { s.writes = true; return s }

func faultsAt(seconds ...float64) (n Night) {
	for _, s := range seconds {
		n.Faults = append(n.Faults, time.Duration((60+s)*float64(time.Second)))
	}
	return n
}

func TestVerdicts(t *testing.T) {
	// noisy is one window of the baseline at 1.4 times the others. It is too few requests to move the baseline's p99.
	noisy := change{-30, -25, 2, 14}
	slowerAfter := change{60, 120, 100, 14}
	const all = "whole sliding worst peak"
	for name, c := range map[string]struct {
		story
		want   Verdict
		missed string
	}{
		"nothing happens":             {minute(), Passed, ""},
		"reads just within 1.5":       {minute(change{0, 60, 100, 14.8}), Passed, ""},
		"reads just over 1.5":         {minute(change{0, 60, 100, 15.3}), Failed, all},
		"writes just within 2":        {minute(change{0, 60, 100, 19.7}).ofWrites(), Passed, ""},
		"writes just over 2":          {minute(change{0, 60, 100, 20.4}).ofWrites(), Failed, all},
		"1% fail":                     {minute(change{0, 60, 1, failure}), Passed, ""},
		"2% fail":                     {minute(change{0, 60, 2, failure}), Failed, all},
		"no requests in the night":    {minute(change{0, 60, 100, 0}), Failed, all},
		"a wild night is not void":    {minute(change{20, 25, 100, 900}), Failed, all},
		"one window, quiet baseline":  {minute(change{20, 25, 2, 18}), Failed, "worst peak"},
		"one window, noisy baseline":  {minute(noisy, change{20, 25, 2, 18}), Passed, ""},
		"a worse one, noisy baseline": {minute(noisy, change{20, 25, 2, 22}), Failed, "worst"},
		"only the peak ratio binds":   {minute(change{-30, -25, 2, 10.8}, change{20, 25, 2, 15.6}), Failed, "peak"},

		// Neither half of the night has over 1% of slow requests. Only the 30 s in its middle do.
		"30 s across two halves": {minute(noisy, change{22, 37, 3, 18}), Failed, "sliding"},
		"the last, short window": {story{baseline: 60, exports: 62, changes: []change{{60, 62, 4, 18}}}, Failed, "worst peak"},
		"a long cleanup dilutes nothing": {
			story{baseline: 60, exports: 10, cleanup: 50, changes: []change{{-60, -55, 2, 14}, {0, 10, 2, 16}}}, Failed, "whole",
		},
		"harm in the cleanup counts": {story{baseline: 60, exports: 10, cleanup: 20, changes: []change{{10, 30, 100, 20}}}, Failed, all},
		"a short night gets no credit for a long baseline's rare window": {
			story{baseline: 300, exports: 30, changes: []change{noisy, {20, 25, 2, 18}}}, Failed, "worst",
		},
		"every stretch of a long night counts": {story{baseline: 60, exports: 600, changes: []change{noisy, {400, 405, 2, 22}}}, Failed, "worst"},

		"5 s after a fault":         {minute(change{23, 28, 100, failure}).with(faultsAt(23.2)), Passed, ""},
		"6 s after a fault":         {minute(change{23, 29, 100, 900}).with(faultsAt(23.2)), Failed, all},
		"the second before a fault": {minute(change{22, 28, 100, 900}).with(faultsAt(23.2)), Failed, all},
		"two faults":                {minute(change{3, 8, 100, 900}, change{40, 45, 100, 900}).with(faultsAt(3, 40)), Passed, ""},
		"a night that is all fault": {story{baseline: 60, exports: 5, night: faultsAt(0)}, Failed, all},

		"a disturbed first baseline":     {minute(change{-60, 0, 100, 13.5}), Void, ""},
		"a disturbed baseline of writes": {minute(change{-60, 0, 100, 19}, change{0, 60, 100, 37}).ofWrites(), Void, ""},
		"baselines just within 1.3":      {minute(change{-60, 0, 100, 12.8}), Passed, ""},
		"void excuses a slow night":      {minute(change{-60, 0, 100, 14}, change{0, 60, 100, 90}), Void, all},
		"an unsteady first baseline":     {minute(change{-30, -25, 2, 15.5}), Void, ""},
		"an unsteady second baseline":    {minute(change{90, 95, 2, 15.5}), Void, ""},
		"unsteady writes void nothing":   {minute(change{-30, -25, 2, 50}).ofWrites(), Passed, ""},
		"a baseline of failures":         {minute(change{-60, 120, 2, failure}), Void, all + " lingering"},
		"a baseline without requests":    {minute(change{-60, 0, 100, 0}), Void, all + " lingering"},
		"a slow baseline":                {minute(change{-60, 120, 100, 52}), Void, ""},
		"a slow baseline, allowed":       {minute(change{-60, 120, 100, 52}).with(Night{SlowestBaseline: time.Second}), Passed, ""},
		"a slow baseline of writes":      {minute(change{-60, 120, 100, 52}).ofWrites(), Passed, ""},
		"no second baseline":             {minute(change{60, 120, 100, 0}), Void, "lingering"},
		"a little slower afterwards":     {minute(change{60, 120, 100, 12.8}), Passed, ""},
		"lingering harm":                 {minute(slowerAfter), Failed, "lingering"},
		"lingering harm that fades":      {minute(change{60, 70, 100, 40}), Failed, "lingering"},
		"lingering failures":             {minute(change{60, 120, 2, failure}), Failed, "lingering"},
		"writes a little slower after":   {minute(slowerAfter).ofWrites(), Passed, ""},
		"lingering harm to writes":       {minute(change{60, 120, 100, 21}).ofWrites(), Failed, "lingering"},
		"drift, by stolen CPU":           {minute(slowerAfter).with(Night{Machines: []Steal{{"a", 0, 0}, {"b", 0.01, 0.05}}}), Void, ""},
		"steady stealing is no drift":    {minute(slowerAfter).with(Night{Machines: []Steal{{"a", 0.2, 0.21}, {"b", Unknown, 0.5}}}), Failed, "lingering"},
		"stolen CPU alone is not void":   {minute().with(Night{Machines: []Steal{{"a", 0, 0.5}}}), Passed, ""},
		"drift, by a control night":      {minute(slowerAfter).with(Night{ControlDrift: 1.4}), Void, ""},
		"a steady control night":         {minute(slowerAfter).with(Night{ControlDrift: 1.2}), Failed, "lingering"},
		"a control night that drifts":    {minute(slowerAfter).with(Night{Control: true}), Void, ""},
		"a control night with a hog in":  {minute(change{0, 60, 100, 40}).with(Night{Control: true}), Failed, all},
	} {
		t.Run(name, func(t *testing.T) {
			j, figures := c.judge()
			var missed []string
			for i, g := range j.Gates {
				if !g.Passed {
					missed = append(missed, []string{"whole", "sliding", "worst", "peak", "lingering"}[i])
				}
			}
			if j.Verdict() != c.want || strings.Join(missed, " ") != c.missed {
				t.Errorf("%s, missing %q; want %s, missing %q\n%+v\n%+v", j.Verdict(), missed, c.want, c.missed, j, figures)
			}
		})
	}
}

func TestVoidExcusesOnlyLatency(t *testing.T) {
	j, _ := minute(change{-60, 0, 100, 20}).judge()
	must.Equal(t, "with a gate that passed", j.Verdict(Gate{Passed: true}), Void)
	must.Equal(t, "with one that failed", j.Verdict(Gate{}), Failed)
}

func TestOneStreamsBaselineVoidsTheOthersGates(t *testing.T) {
	_, reads := minute(change{-60, 0, 100, 20}).judge()
	_, writes := minute(change{0, 60, 100, 90}).judge()
	j := Night{Window: StandardWindow}.Judge(Stream{"write", true, writes}, Stream{"read", false, reads})
	must.Equal(t, "the verdict", j.Verdict(), Void)
}

func TestShortRunsAreMarked(t *testing.T) {
	for _, c := range []struct {
		baseline, night, after time.Duration
		want                   int
	}{{60, 12, 60, 0}, {55, 12, 60, 1}, {60, 150, 60, 1}, {120, 150, 60, 0}, {300, 1500, 60, 0}, {10, 10, 10, 2}} {
		n := Night{Window: StandardWindow, Baseline: Span{0, c.baseline * time.Second}, Exports: Span{0, c.night * time.Second}, After: Span{0, c.after * time.Second}}
		if got := n.Shortcuts(); len(got) != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
