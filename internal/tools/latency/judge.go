// Package latency decides whether a night of exports kept the latency promise. It has no I/O and no clock:
// the bench and cmd/versus record latencies in a [Series], and [Night.Judge] applies the gates of docs/benchmark.md.
//
//   - Every ratio is to the baseline taken before the night. The one after it only detects drift.
//   - Only the baselines can make a night void. The night's own figures never do.
//   - A figure that is unknown passes no gate.
package latency

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// These are the lengths that the method asks for. Shorter ones are for tests.
const (
	StandardWindow   = 5 * time.Second
	ShortestBaseline = time.Minute
	LongestBaseline  = 5 * time.Minute
	SecondBaseline   = time.Minute
)

// SlowestBaseline is the usual limit on the first baseline's read p99. A slow baseline makes every ratio to it easy.
const SlowestBaseline = 50 * time.Millisecond

const (
	readLimit, writeLimit = 1.5, 2
	slidingWindows        = 6 // 30 s

	// driftLimit is how far the p99 of the two baselines may differ. The one exception
	// is the second baseline's write p99, which may be higher by writeLimit.
	driftLimit = 1.3
	// unsteadyLimit is how far a baseline's worst window of reads may be above its median window.
	unsteadyLimit = 1.5
	// quietLimit is how close to its p99 the baseline's worst window must be for the peak ratio to bind.
	quietLimit = 1.1
	// stolenRise is how much more of its CPU time a machine must lose in the second baseline for that to show drift.
	stolenRise = 0.02
)

// Night says when each phase was, and what else is known of it.
type Night struct {
	Window   time.Duration
	Baseline Span
	Exports  Span // until the last export ends. The cleanup lasts from then until After starts
	After    Span // the second baseline

	SlowestBaseline time.Duration // the limit on its read p99; zero for [SlowestBaseline]

	Faults []time.Duration // when each planted fault struck. One window from then on is exempt

	Control      bool    // nothing was exported, so a slower second baseline is drift
	ControlDrift Number  // the read drift of a control night beside this one, or 0
	Machines     []Steal // of the nodes and of the load
}

// PhaseAt names the phase at a time: warmup, baseline, night (with its cleanup) or after.
func (n Night) PhaseAt(t time.Duration) string {
	switch {
	case t < n.Baseline.Start:
		return "warmup"
	case t < n.Exports.Start:
		return "baseline"
	case t < n.After.Start:
		return "night"
	}
	return "after"
}

// Steal is the share of one machine's CPU time that its host took in each baseline.
type Steal struct {
	Machine         string
	Baseline, After Number
}

// Stream is one kind of request that the promise covers.
type Stream struct {
	Name    string // in the singular, such as "read"
	Writes  bool
	Figures Figures
}

// Verdict is the outcome of a night.
type Verdict string

// A void night says nothing about latency, for or against.
const (
	Passed Verdict = "passed"
	Failed Verdict = "failed"
	Void   Verdict = "void"
)

// ErrVoid is the error of a void night.
var ErrVoid = errors.New("the night is void")

// VoidExitCode is the exit code after a void night. It differs from those for a failure, wrong usage and an expired snapshot.
const VoidExitCode = 4

// Err returns nil only for a night that passed.
func (v Verdict) Err() error {
	switch v {
	case Passed:
		return nil
	case Void:
		return ErrVoid
	}
	return errors.New("the night failed a gate")
}

// Gate is one condition for a night to count.
type Gate struct {
	Name    string `json:"name"`
	Passed  bool   `json:"passed"`
	Excused bool   `json:"excused,omitempty"` // it was missed, but the night is void
	Detail  string `json:"detail"`
}

// Fails reports whether the gate makes its night a failure.
func (g Gate) Fails() bool { return !g.Passed && !g.Excused }

// Mark is the gate's outcome in four letters, for reports.
func (g Gate) Mark() string {
	switch {
	case g.Passed:
		return "pass"
	case g.Excused:
		return "void"
	}
	return "FAIL"
}

// Judgment is what the latency gates made of a night.
type Judgment struct {
	Gates []Gate
	Void  []string // each reason why the baselines cannot be trusted
}

// Verdict returns the night's verdict. It takes the night's other gates too, which must pass even in a void night.
func (j Judgment) Verdict(others ...Gate) Verdict {
	switch {
	case slices.ContainsFunc(slices.Concat(j.Gates, others), Gate.Fails):
		return Failed
	case len(j.Void) > 0:
		return Void
	}
	return Passed
}

// Judge applies the latency gates.
func (n Night) Judge(streams ...Stream) (j Judgment) {
	for _, s := range streams {
		j.Void = append(j.Void, n.doubts(s)...)
	}
	for _, s := range streams {
		for _, g := range n.ratioGates(s) {
			g.Excused = !g.Passed && len(j.Void) > 0
			j.Gates = append(j.Gates, g)
		}
		j.Gates = append(j.Gates, n.lingeringGate(s))
	}
	return j
}

// limits returns the limit on the night's ratios, and the one on how much slower the second baseline may be.
func (s Stream) limits() (night, drift Number) {
	if s.Writes {
		return writeLimit, writeLimit
	}
	return readLimit, driftLimit
}

func (n Night) ratioGates(s Stream) []Gate {
	f := s.Figures
	limit, _ := s.limits()
	gate := func(suffix string, ratio Number, detail string, args ...any) Gate {
		return Gate{
			Name: s.Name + " p99" + suffix, Passed: ratio <= limit,
			Detail: fmt.Sprintf("%.2fx %s (limit %vx)", ratio, fmt.Sprintf(detail, args...), limit),
		}
	}
	gates := []Gate{
		gate("", f.WholeRatio, "the baseline's %.2f ms over the whole night", f.Baseline.P99),
		gate(", sliding", f.SlidingRatio, "the baseline in the worst %v, from %.0f s", slidingWindows*n.Window, f.SlidingWorstAt),
		gate(", worst window", f.WorstRatio, "the baseline's worst %v, at %.0f s", n.Window, f.NightWorstAt),
	}
	peak := gate(", peak", f.PeakRatio, "the baseline in the worst %v", n.Window)
	if noise := f.BaselineWorst / f.Baseline.P99; noise > quietLimit {
		peak.Passed = true
		peak.Detail = fmt.Sprintf("%.2fx the baseline in the worst %v (not binding: the baseline's own is %.2fx)", f.PeakRatio, n.Window, noise)
	}
	return append(gates, peak)
}

// lingeringGate compares the second baseline with the first. A void night does not excuse
// it, or harm that fades during the second baseline would void the night that caused it.
func (n Night) lingeringGate(s Stream) Gate {
	_, limit := s.limits()
	g := Gate{
		Name: s.Name + " p99, lingering", Passed: true,
		Detail: fmt.Sprintf("%.2fx the baseline after the cleanup (limit %vx)", s.Figures.Drift, limit),
	}
	if !s.Figures.Drift.Known() { // which makes the night void
		g.Passed, g.Excused, g.Detail = false, true, "the baselines cannot be compared"
	} else if s.Figures.Drift > limit {
		if cause := n.causeOfDrift(); cause != "" {
			g.Detail += ", which is drift: " + cause
		} else {
			g.Passed = false
		}
	}
	return g
}

// causeOfDrift returns the evidence that the second baseline would have been slower without the exports, if there is any.
func (n Night) causeOfDrift() string {
	if n.Control {
		return "nothing was exported"
	}
	if n.ControlDrift > driftLimit {
		return fmt.Sprintf("a control night drifted by %.2fx", n.ControlDrift)
	}
	for _, m := range n.Machines {
		if m.After-m.Baseline >= stolenRise {
			return fmt.Sprintf("stolen CPU rose from %.1f%% to %.1f%% on %s", 100*m.Baseline, 100*m.After, m.Machine)
		}
	}
	return ""
}

// doubts returns the reasons, from one stream's baselines, for which the night is void.
func (n Night) doubts(s Stream) (reasons []string) {
	f := s.Figures
	if !f.Drift.Known() {
		return []string{fmt.Sprintf("a baseline has no %ss, or over 1%% of the first one's failed", s.Name)}
	}
	if most := cmp.Or(n.SlowestBaseline, SlowestBaseline); !s.Writes && f.Baseline.P99 > Number(most)/Number(time.Millisecond) {
		reasons = append(reasons, fmt.Sprintf("%s p99 was %.2f ms in the first baseline (limit %v)", s.Name, f.Baseline.P99, most))
	}
	_, limit := s.limits()
	if f.Drift < 1 {
		limit = driftLimit // a slow first baseline flatters every ratio, of writes as much as of reads
	}
	if f.Drift < 1/limit || f.Drift > limit && n.causeOfDrift() != "" {
		reasons = append(reasons, fmt.Sprintf("%s p99 was %.2f ms in the first baseline and %.2f ms in the second (limit %vx)",
			s.Name, f.Baseline.P99, f.After.P99, limit))
	}
	steady := func(which string, worst, median Number) {
		if !s.Writes && worst > unsteadyLimit*median {
			reasons = append(reasons, fmt.Sprintf("the %s baseline's worst window of %ss is %.2fx its median (limit %vx)",
				which, s.Name, worst/median, unsteadyLimit))
		}
	}
	steady("first", f.BaselineWorst, f.BaselineMedian)
	steady("second", f.AfterWorst, f.AfterMedian)
	return reasons
}

// Shortcuts lists the ways in which the night's lengths fall short of the method, as they may in a test or a quick trial.
func (n Night) Shortcuts() (all []string) {
	if n.Window != StandardWindow {
		all = append(all, fmt.Sprintf("windows of %v, not %v", n.Window, StandardWindow))
	}
	// The baseline is to be about as long as the night, whose length is not known beforehand.
	wanted := min(max(n.Exports.Length()*3/4, ShortestBaseline), LongestBaseline)
	if n.Baseline.Length() < wanted {
		all = append(all, fmt.Sprintf("a baseline of %v, where this night needs at least %v", n.Baseline.Length(), wanted.Round(time.Second)))
	}
	if n.After.Length() < SecondBaseline {
		all = append(all, fmt.Sprintf("a second baseline of %v, not %v", n.After.Length(), SecondBaseline))
	}
	return all
}
