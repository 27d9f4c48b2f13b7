//go:build linux

package main

import (
	"fmt"
	"strings"

	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const resultHeader = "night    system         copies  seconds  longest  Mrows/s  CPU/copy  " +
	"read p99: ms, night, 30 s, 5 s, peak, after  write p99: ms, night, 30 s, 5 s, peak, after  stolen %  verdict"

// result is the outcome of one night on one system.
type result struct {
	Night       string          `json:"night"`
	System      string          `json:"system"` // for Tidemark, with its counts of storage and export nodes
	Verdict     latency.Verdict `json:"verdict"`
	Gates       []latency.Gate  `json:"gates"`
	VoidBecause []string        `json:"void_because,omitempty"`
	Shortcuts   []string        `json:"shortcuts,omitempty"`

	Copies      int            `json:"copies"`
	Seconds     latency.Number `json:"seconds"`        // scaled up if the system made only some of the night's copies
	LongestWait latency.Number `json:"longest_wait_s"` // unknown in that case
	RowRate     latency.Number `json:"rows_per_s"`
	CPUPerCopy  latency.Number `json:"cpu_s_per_copy"`

	Reads  latency.Figures   `json:"reads"`
	Writes latency.Figures   `json:"writes"`
	Stolen [3]latency.Number `json:"stolen_share"` // of the machine's time, in the baseline, the night and the second baseline
}

// String is a line under resultHeader, and a further line for each gate that failed or reason to void the night.
func (r *result) String() string {
	var text strings.Builder
	ratios := func(f latency.Figures) string {
		return fmt.Sprintf("%14.2f %5.2f %5.2f %5.2f %5.2f %5.2f", f.Baseline.P99, f.WholeRatio, f.SlidingRatio, f.WorstRatio, f.PeakRatio, f.Drift)
	}
	known := func(format string, n latency.Number) string {
		if !n.Known() {
			return "-"
		}
		return fmt.Sprintf(format, n)
	}
	fmt.Fprintf(&text, "%-8s %-14s %6d %8.1f %8s %8.2f %9s %s  %s  %2.0f/%2.0f/%2.0f  %s\n",
		r.Night, r.System, r.Copies, r.Seconds, known("%.1f", r.LongestWait), r.RowRate/1e6, known("%.2f", r.CPUPerCopy),
		ratios(r.Reads), ratios(r.Writes), 100*r.Stolen[0], 100*r.Stolen[1], 100*r.Stolen[2], r.Verdict)
	for _, g := range r.Gates {
		if g.Fails() {
			fmt.Fprintf(&text, "    failed %s: %s\n", g.Name, g.Detail)
		}
	}
	for _, reason := range r.VoidBecause {
		fmt.Fprintf(&text, "    latency cannot be judged: %s\n", reason)
	}
	if len(r.Shortcuts) > 0 {
		fmt.Fprintf(&text, "    shorter than the method asks: %s\n", strings.Join(r.Shortcuts, "; "))
	}
	return text.String()
}

// firstBytes is the outcome of the night that times resumes. Its figures are the median and the worst.
type firstBytes struct {
	Night   string            `json:"night"`
	System  string            `json:"system"`
	Fresh   [2]latency.Number `json:"request_to_first_byte_ms"`
	Resumed [2]latency.Number `json:"first_byte_at_random_offset_ms"`
}

func (f *firstBytes) String() string {
	return fmt.Sprintf("%-8s %-14s median and worst ms: request to first byte %.0f, %.0f; at a random offset %.0f, %.0f\n",
		f.Night, f.System, f.Fresh[0], f.Fresh[1], f.Resumed[0], f.Resumed[1])
}
