package latency

import "time"

// Figures compare one kind of request's latency in a night with that in the baselines around it.
// Latencies are in milliseconds, and times are in seconds from the start of the load.
type Figures struct {
	// These three count every request, exempt or not. Night includes the cleanup.
	Baseline Summary `json:"baseline"`
	Night    Summary `json:"night"`
	After    Summary `json:"after"`

	// NightP99 is the higher of the night's p99 with its cleanup and without, so a long, quiet cleanup cannot dilute it.
	NightP99       Number `json:"night_p99_ms"`
	SlidingWorst   Number `json:"night_worst_sliding_p99_ms"`
	SlidingWorstAt Number `json:"night_worst_sliding_at_s"`
	NightWorst     Number `json:"night_worst_window_p99_ms"`
	NightWorstAt   Number `json:"night_worst_window_at_s"`

	BaselineWorst  Number `json:"baseline_worst_window_p99_ms"`
	BaselineMedian Number `json:"baseline_median_window_p99_ms"`
	// StretchWorst is the baseline's worst window in a stretch that is no longer than the night.
	StretchWorst Number `json:"baseline_stretch_worst_window_p99_ms"`
	AfterWorst   Number `json:"after_worst_window_p99_ms"`
	AfterMedian  Number `json:"after_median_window_p99_ms"`

	WholeRatio   Number `json:"whole_night_ratio"`  // NightP99 over the baseline's p99
	SlidingRatio Number `json:"sliding_ratio"`      // SlidingWorst over the baseline's p99
	WorstRatio   Number `json:"worst_window_ratio"` // NightWorst over StretchWorst
	PeakRatio    Number `json:"peak_ratio"`         // NightWorst over the baseline's p99
	Drift        Number `json:"drift"`              // the second baseline's p99 over the first's
}

// Measure works out the figures of one series.
func (n Night) Measure(s *Series) Figures {
	var exempt []Span
	for _, at := range n.Faults {
		start := at.Truncate(s.Step)
		exempt = append(exempt, Span{start, start + n.Window})
	}
	whole := Span{n.Exports.Start, n.After.Start}
	night := s.during(whole).without(exempt)
	baselineWindows, nightWindows, afterWindows := s.during(n.Baseline).windows(), night.windows(), s.during(n.After).windows()
	sliding, peak := worst(night.periods(slidingWindows*StepsPerWindow, 1)), worst(nightWindows)

	f := Figures{
		Baseline: s.Over(n.Baseline), Night: s.Over(whole), After: s.Over(n.After),
		NightP99:     max(night.merged().percentile(99), s.during(n.Exports).without(exempt).merged().percentile(99)),
		SlidingWorst: sliding.p99, SlidingWorstAt: Seconds(sliding.start),
		NightWorst: peak.p99, NightWorstAt: Seconds(peak.start),
		BaselineWorst: worst(baselineWindows).p99, BaselineMedian: median(baselineWindows),
		StretchWorst: usualWorst(baselineWindows, len(nightWindows)),
		AfterWorst:   worst(afterWindows).p99, AfterMedian: median(afterWindows),
	}
	f.WholeRatio, f.SlidingRatio = ratio(f.NightP99, f.Baseline.P99), ratio(f.SlidingWorst, f.Baseline.P99)
	f.WorstRatio, f.PeakRatio = ratio(f.NightWorst, f.StretchWorst), ratio(f.NightWorst, f.Baseline.P99)
	f.Drift = ratio(f.After.P99, f.Baseline.P99)
	return f
}

// ratio is unknown if either side had no requests, or if the baseline is infinite, which would let anything pass.
func ratio(p99, baseline Number) Number {
	if p99 == 0 || baseline == 0 || baseline == Infinite {
		return Unknown
	}
	return p99 / baseline
}

// Seconds converts a duration.
func Seconds(d time.Duration) Number { return Number(d.Seconds()) }
