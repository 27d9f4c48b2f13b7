package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// Print writes the report for people.
func (r *Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	cfg, p := r.Config, r.Config.Partners

	line("%d nodes, %s rows of %d bytes, %s reads/s, %s row writes/s, skew %v, %d partners (%s, %s)", r.Nodes,
		grouped(cfg.Ledger.Rows), cfg.Ledger.Width, grouped(int64(cfg.Load.Reads)), grouped(int64(cfg.Load.Writes)),
		cfg.Load.Skew, p.Count, p.Start, p.Format)

	line("\nLatency, ms\tbaseline p50\tp99\tworst window\tnight p50\tp99\tworst window")
	for s := range streams {
		if t, ok := r.Traffic[s.String()]; ok {
			line("  %v\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f", s,
				t.Baseline.P50, t.Baseline.P99, t.BaselineWorst, t.Night.P50, t.Night.P99, t.NightWorst)
		}
	}

	line("\nFigures")
	if r.LongestWait > 0 {
		drops := 0
		for _, c := range r.Copies {
			drops += c.Drops
		}
		line("  Wait for a copy\tlongest %s, median %s", inSeconds(r.LongestWait), inSeconds(r.MedianWait))
		line("  Delivered\t%s/s, through %d link drops", inBytes(int64(r.ExportRate)), drops)
		cpu := "server CPU unknown: the night was no busier than the baseline"
		if r.CPUPerCopy > 0 {
			cpu = fmt.Sprintf("%.2f s of server CPU", r.CPUPerCopy)
		}
		line("  Per copy\t%s, %s on the wire, %s", inBytes(r.BytesPerCopy), inBytes(r.WireBytesPerCopy), cpu)
	}
	if len(r.Copies) > 0 {
		line("  Instants\t%d; the slowest export took %s to create", r.Instants, inSeconds(r.LongestCreate))
		line("  Peak held\t%s by one export; in all nodes %s of history and %s of cache",
			inBytes(r.PeakHeldBytes), inBytes(r.PeakHistoryBytes), inBytes(r.PeakCacheBytes))
	}
	line("  Server cores busy\t%.2f in the baseline, %.2f in the night", r.BaselineCores, r.NightCores)
	if r.LoadTime > 0 {
		line("  Loading\t%s, %s rows/s", inSeconds(r.LoadTime), grouped(int64(Number(cfg.Ledger.Rows)/r.LoadTime)))
	}
	line("  The bench itself\tp99 %.2f ms behind its schedule; replay in %s", r.Lateness.P99, inSeconds(r.CheckTime))
	for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
		line("  Failed %s\t%s", cause, grouped(r.Errors[cause]))
	}

	line("\nGates")
	var failed []string
	for _, g := range r.Gates {
		verdict := "pass"
		if !g.Passed {
			verdict, failed = "FAIL", append(failed, g.Name)
		}
		line("  %s\t%s\t%s", verdict, g.Name, g.Detail)
	}
	switch {
	case !r.Passed:
		line("\nThe night does not count. It failed: %s.", strings.Join(failed, ", "))
	case r.LongestWait > 0:
		line("\nThe night counts. The longest wait for a verified copy was %s.", inSeconds(r.LongestWait))
	default:
		line("\nEvery gate passed.")
	}
	return w.Flush()
}

func grouped(n int64) string { return humanize.Comma(n) }
func inBytes(n int64) string { return humanize.Bytes(uint64(n)) }

func inSeconds(s Number) string {
	if s == infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f s", s)
}
