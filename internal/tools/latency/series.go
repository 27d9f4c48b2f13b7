package latency

import (
	"slices"
	"time"
)

// StepsPerWindow is how finely a window is divided. Sliding periods and exemptions move by whole steps.
const StepsPerWindow = 5

// Span is a period, from Start up to End, counted from the start of the load.
type Span struct{ Start, End time.Duration }

// Length returns how long the period lasts.
func (s Span) Length() time.Duration { return s.End - s.Start }

// Series holds the latencies of one kind of request, by the time at which each was due.
// Its fields are exported for encoding/gob.
type Series struct {
	Step  time.Duration
	Steps []Histogram
}

// NewSeries returns an empty series for windows of a given length.
func NewSeries(window time.Duration) Series { return Series{Step: window / StepsPerWindow} }

// At returns the histogram for requests that were due at t. It is valid until the next call.
func (s *Series) At(t time.Duration) *Histogram {
	i := int(t / s.Step)
	for len(s.Steps) <= i {
		s.Steps = append(s.Steps, Histogram{})
	}
	return &s.Steps[i]
}

// Merge adds another series with the same step.
func (s *Series) Merge(other *Series) {
	for i := range other.Steps {
		s.At(time.Duration(i) * s.Step).Merge(&other.Steps[i])
	}
}

// Over sums up the requests that were due in a period.
func (s *Series) Over(span Span) Summary { return s.during(span).merged().Summary() }

// during returns every step that overlaps a period.
func (s *Series) during(span Span) (steps stretch) {
	for i := int(span.Start / s.Step); time.Duration(i)*s.Step < span.End; i++ {
		next := step{start: time.Duration(i) * s.Step}
		if i < len(s.Steps) {
			next.latency = s.Steps[i]
		}
		steps = append(steps, next)
	}
	return steps
}

type step struct {
	start   time.Duration
	latency Histogram
}

// stretch is a run of steps in order. Exempt steps are cut out of it, so that no window is left short.
type stretch []step

func (s stretch) merged() *Histogram {
	var all Histogram
	for i := range s {
		all.Merge(&s[i].latency)
	}
	return &all
}

// without cuts out the steps that start in any of some periods.
func (s stretch) without(exempt []Span) stretch {
	return slices.DeleteFunc(slices.Clone(s), func(st step) bool {
		return slices.ContainsFunc(exempt, func(e Span) bool { return st.start >= e.Start && st.start < e.End })
	})
}

// period is the p99 of a part of a stretch, which is 0 if no request was due in it.
type period struct {
	start time.Duration
	p99   Number
}

// periods returns a period of so many steps at every stride. The last one is moved back so that it is whole.
// A stretch that is shorter than that is one period.
func (s stretch) periods(length, stride int) (all []period) {
	for next, end := 0, 0; end < len(s); next += stride {
		end = min(next+length, len(s))
		part := s[max(0, end-length):end]
		all = append(all, period{part[0].start, part.merged().percentile(99)})
	}
	return all
}

func (s stretch) windows() []period { return s.periods(StepsPerWindow, StepsPerWindow) }

func worst(periods []period) (found period) {
	for _, p := range periods {
		if p.p99 > found.p99 {
			found = p
		}
	}
	return found
}

// median leaves out periods without requests. Of two in the middle it takes the lower.
func median(periods []period) Number {
	var values []Number
	for _, p := range periods {
		if p.p99 > 0 {
			values = append(values, p.p99)
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// usualWorst is the worst window that a run of n windows typically has: the median over all such runs.
func usualWorst(windows []period, n int) Number {
	n = min(n, len(windows))
	var worsts []period
	for i := 0; i+n <= len(windows); i++ {
		worsts = append(worsts, worst(windows[i:i+n]))
	}
	return median(worsts)
}

// RoundUp returns the least multiple of a unit that is not below d.
func RoundUp(d, unit time.Duration) time.Duration { return (d + unit - 1) / unit * unit }
