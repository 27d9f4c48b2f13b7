package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// busyPartners is the PartnerLoad above which the partners' own CPU may have caused the longest wait.
const busyPartners = 0.7

// Print writes the report for people.
func (r *Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	cfg, p := r.Config, r.Config.Partners

	partners := fmt.Sprintf("%d partners (%s, %s)", p.Count, p.Start, p.Format)
	if p.Slices > 0 {
		partners += fmt.Sprintf(", of which %d take slices", p.Slices)
	}
	if p.Parquet > 0 {
		partners += fmt.Sprintf("; %d take Parquet, %d of them over S3", p.Parquet, p.S3)
	}
	if cfg.isControl() {
		partners = fmt.Sprintf("a control night of %v", cfg.Duration)
	}
	line("%s, %s rows of %d bytes (%s), %s reads/s, %s row writes/s, skew %v, %s", r.topology(),
		grouped(cfg.Ledger.Rows), cfg.Ledger.Width, cfg.Ledger.Shape, grouped(int64(cfg.Load.Reads)), grouped(int64(cfg.Load.Writes)), cfg.Load.Skew, partners)

	line("\nLatency, ms\tbaseline p50\tp99\tworst window\tnight p50\tp99\tworst window\tafter p99\tworst window\tin the bench's queue, p50\tp99")
	for s := range streams {
		if t, ok := r.Traffic[s.String()]; ok {
			queued := r.Queued[s.String()]
			line("  %v\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f", s,
				t.Baseline.P50, t.Baseline.P99, t.BaselineWorst, t.Night.P50, t.NightP99, t.NightWorst, t.After.P99, t.AfterWorst, queued.P50, queued.P99)
		}
	}
	r.printMachines(line)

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
	if d := r.Disk; d != nil {
		line("  Files\t%s before; at the peak %s more (stores %s, cache and checkpoints %s; on export nodes %s)",
			inBytes(d.Before), inBytes(d.Peak), inBytes(d.PeakStore), inBytes(d.PeakOther), inBytes(d.PeakByRole[exportRole]))
		line("  Files left\tstores %s more, where the table's own churn can explain %s; cache and checkpoints %s more",
			inBytes(max(d.LeftStore, 0)), inBytes(d.StoreChurn), inBytes(max(d.LeftOther, 0)))
	}
	if r.PartnerCPUPerGB.Known() {
		line("  The partners\t%.2f s of CPU for each GB delivered; their busiest worker used %.0f%% of its cores", r.PartnerCPUPerGB, 100*r.PartnerLoad)
		if r.PartnerLoad > busyPartners {
			line("  \tThe partners may have been the bottleneck. Give them more cores or machines.")
		}
	}
	if len(r.Faults) > 0 {
		line("  Planted faults\tat %.1f s; %v after each are exempt", r.Faults, cfg.Window)
	}
	if r.LoadTime > 0 {
		line("  Loading\t%s, %s rows/s", inSeconds(r.LoadTime), grouped(int64(Number(cfg.Ledger.Rows)/r.LoadTime)))
	}
	r.Model.print(line)
	line("  The bench itself\tp99 %.2f ms behind its schedule; replay in %s", r.Lateness.P99, inSeconds(r.CheckTime))
	for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
		line("  Failed %s\t%s", cause, grouped(r.Errors[cause]))
	}

	line("\nGates")
	var failed []string
	for _, g := range r.Gates {
		if g.Fails() {
			failed = append(failed, g.Name)
		}
		line("  %s\t%s\t%s", g.Mark(), g.Name, g.Detail)
	}
	line("")
	if len(r.Shortcuts) > 0 {
		line("This run is shorter than the method asks. It has %s.", strings.Join(r.Shortcuts, "; and "))
	}
	if len(r.VoidBecause) > 0 {
		line("Latency cannot be judged: %s.", strings.Join(r.VoidBecause, "; "))
	}
	verdict := fmt.Sprintf("Verdict: %s, with %s.", r.Verdict, r.topology())
	switch {
	case len(failed) > 0:
		line("%s It failed: %s.", verdict, strings.Join(failed, "; "))
	case r.LongestWait > 0:
		line("%s The longest wait for a verified copy was %s.", verdict, inSeconds(r.LongestWait))
	default:
		line("%s", verdict)
	}
	return w.Flush()
}

func (r *Report) topology() string {
	nodes := fmt.Sprintf("%d storage and %d export nodes", r.StorageNodes, r.ExportNodes)
	if r.TLS {
		nodes += " over TLS"
	}
	return nodes
}

// printMachines gives each role one line, so that the report of a large cluster stays short. The JSON has every machine.
func (r *Report) printMachines(line func(string, ...any)) {
	line("\nCPU in baseline/night/after\tcores busy\tbusiest machine, %%\tmost stolen, %%")
	var robbed []string
	for _, role := range []string{storageRole, exportRole, loadRole, partnerRole, bothRole} {
		busy := [3]Number{latency.Unknown, latency.Unknown, latency.Unknown}
		stolen := busy
		for _, m := range r.Machines {
			if m.Role != role {
				continue
			}
			var own [3]Number
			for phase, use := range []Use{m.Baseline, m.Night, m.After} {
				own[phase] = 100 * use.Stolen
				busy[phase], stolen[phase] = maxKnown(busy[phase], 100*use.Busy), maxKnown(stolen[phase], own[phase])
			}
			if slices.ContainsFunc(own[:], func(percent Number) bool { return percent >= 1 }) {
				robbed = append(robbed, m.Name+" "+byPhase("%.0f", own))
			}
		}
		if sum, ok := r.Cores[role]; ok {
			line("  %s (%d)\t%s\t%s\t%s", role, sum.Count,
				byPhase("%.2f", [3]Number{sum.Baseline, sum.Night, sum.After}), byPhase("%.0f", busy), byPhase("%.1f", stolen))
		}
	}
	if len(robbed) > 0 {
		line("  Stolen, %%, where 1 or more: %s", strings.Join(robbed, ", "))
	}
}

// maxKnown returns the highest figure that is known, so that a node that was down does not hide the others' figures.
func maxKnown(a, b Number) Number {
	if !a.Known() || b > a {
		return b
	}
	return a
}

func byPhase(format string, values [3]Number) string {
	texts := []string{"?", "?", "?"}
	for i, v := range values {
		if v.Known() {
			texts[i] = fmt.Sprintf(format, v)
		}
	}
	return strings.Join(texts, "/")
}

// PrintSeries writes each window's figures after the warm-up, several to a line.
func (r *Report) PrintSeries(out io.Writer) error {
	const perLine = 6
	var text strings.Builder
	// Of each kind, it shows the first stream that the night has.
	first := map[bool]stream{}
	for s := streams - 1; s >= 0; s-- {
		if _, ok := r.Traffic[s.String()]; ok {
			first[s.reads()] = s
		}
	}
	p99 := func(w Window, reads bool) Number {
		if s, ok := first[reads]; ok {
			return w.Latency[s.String()].P99
		}
		return 0
	}
	fmt.Fprintf(&text, "Each %v: read p99 in ms/write p99 in ms/MB a second on the wire", r.Config.Window)
	phase, onLine := "warmup", 0
	for _, w := range r.Windows {
		if w.Phase == "warmup" {
			continue
		}
		if w.Phase != phase || onLine == perLine {
			fmt.Fprintf(&text, "\n  %-8s %4.0f s", w.Phase, w.Start)
			phase, onLine = w.Phase, 0
		}
		onLine++
		fmt.Fprintf(&text, "  %.2f/%.1f/%.0f", p99(w, true), p99(w, false), w.WireRate/1e6)
	}
	_, err := io.WriteString(out, text.String()+"\n\n")
	return err
}

func grouped(n int64) string { return humanize.Comma(n) }
func inBytes(n int64) string { return humanize.Bytes(uint64(n)) }

func inSeconds(s Number) string {
	if s == latency.Infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f s", s)
}
