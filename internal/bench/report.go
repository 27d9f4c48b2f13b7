package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/ledger"
)

// The limits within which a night counts.
const (
	maxReadRatio, maxWriteRatio = 1.5, 2
	minCommitPercent            = 99
)

// Report is the outcome of a night. Times count from the start of the load.
type Report struct {
	Correct bool   `json:"correct"` // every gate on answers passed
	Passed  bool   `json:"passed"`  // every gate passed, so the night counts
	Gates   []Gate `json:"gates"`

	LongestWait      Number `json:"longest_wait_s"` // from a scored partner's request to its verified copy
	MedianWait       Number `json:"median_wait_s"`
	LongestCreate    Number `json:"longest_create_s"`
	Instants         int    `json:"instants"`
	ExportRate       Number `json:"export_bytes_per_s"` // of the scored partners, uncompressed
	BaselineCores    Number `json:"baseline_cores"`     // that the nodes keep busy
	NightCores       Number `json:"night_cores"`
	CPUPerCopy       Number `json:"cpu_s_per_copy"` // of the nodes, beyond the baseline's; unknown if that is nothing
	BytesPerCopy     int64  `json:"bytes_per_copy"`
	WireBytesPerCopy int64  `json:"wire_bytes_per_copy"`
	PeakHeldBytes    int64  `json:"peak_held_bytes"`
	PeakHistoryBytes int64  `json:"peak_history_bytes"`
	PeakCacheBytes   int64  `json:"peak_cache_bytes"`
	Cleanup          Number `json:"cleanup_s"`
	LoadTime         Number `json:"load_s"` // 0 if the table was there
	CheckTime        Number `json:"check_s"`

	Traffic  map[string]Traffic `json:"traffic"` // by stream
	Lateness Latency            `json:"generator_lateness"`
	Errors   map[string]int64   `json:"errors,omitempty"`

	Config  Config   `json:"config"`
	Nodes   int      `json:"nodes"`
	Copies  []Copy   `json:"copies"`
	Final   Copy     `json:"final_export"`
	Windows []Window `json:"windows"`
	Samples []Sample `json:"samples"`
}

// Gate is one condition for a night to count.
type Gate struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

// Traffic compares one stream's latency with and without exports.
type Traffic struct {
	Baseline      Latency `json:"baseline"`
	Night         Latency `json:"night"`
	BaselineWorst Number  `json:"baseline_worst_window_p99_ms"` // shows how noisy windows are anyway
	NightWorst    Number  `json:"night_worst_window_p99_ms"`
	NightWorstAt  Number  `json:"night_worst_window_at_s"`
}

// Ratio is the p99 of the night's worst window, as a multiple of the baseline's.
func (t Traffic) Ratio() Number { return t.NightWorst / t.Baseline.P99 }

// Window is one step of the time series.
type Window struct {
	Start      Number             `json:"start_s"`
	Phase      string             `json:"phase"` // warmup, baseline or night
	Latency    map[string]Latency `json:"latency"`
	ExportRate Number             `json:"export_bytes_per_s"`
}

func (r *Report) gate(name string, passed bool, format string, args ...any) {
	r.Gates = append(r.Gates, Gate{name, passed, fmt.Sprintf(format, args...)})
}

// Gate returns the gate with a name. One that the night did not have has not passed.
func (r *Report) Gate(name string) Gate {
	if i := slices.IndexFunc(r.Gates, func(g Gate) bool { return g.Name == name }); i >= 0 {
		return r.Gates[i]
	}
	return Gate{Name: name}
}

func (r *Report) allPassed() bool {
	return !slices.ContainsFunc(r.Gates, func(g Gate) bool { return !g.Passed })
}

// check applies the gates on answers.
func (r *Report) check(l *ledger.Ledger, rec *record) {
	r.Copies = slices.SortedFunc(slices.Values(rec.Copies), func(a, b Copy) int { return a.Partner - b.Partner })
	wanted := map[instant]bool{r.Final.instant(): true}
	for i := range r.Copies {
		wanted[r.Copies[i].instant()] = true
	}
	t := replay(l, rec, wanted)
	verify := func(c *Copy) {
		if err := c.check(t); err != nil && c.Problem == "" {
			c.Problem = err.Error()
		}
	}

	var wrong findings
	for i := range r.Copies {
		c := &r.Copies[i]
		if verify(c); c.Problem != "" {
			wrong.addf("; partner %d: %s", c.Partner, c.Problem)
		}
	}
	what := "copies equal the replay"
	if p := r.Config.Partners; p.NoDownload {
		what = "exports have the replay's size"
	} else if p.Compare {
		what += " and an unbroken download"
	}
	r.gate("copies", wrong.count == 0, "%d of %d %s%s", int64(len(r.Copies))-wrong.count, len(r.Copies), what, wrong.example)

	r.Final.Floor = t.newest
	verify(&r.Final)
	if rec.Unsettled > 0 {
		r.gate("no write lost", false, "the outcome of %d transactions is unknown", rec.Unsettled)
	} else {
		r.gate("no write lost", r.Final.Problem == "", "the final export: %s", cmp.Or(r.Final.Problem, "it equals the replay"))
	}
	if t.wrong.count > 0 {
		r.gate("reads", false, "%s are wrong or stale: %s", grouped(t.wrong.count), t.wrong.example)
	} else {
		r.gate("reads", true, "all %s are right and fresh", grouped(t.reads))
	}
	r.gate("order", rec.Misordered == 0, "%d transactions have a timestamp below one acknowledged earlier", rec.Misordered)
	r.Correct = r.allPassed()
}

// measure works out the figures, and applies the gates on them.
func (r *Report) measure(rec *record, dawn time.Duration) {
	r.Lateness, r.Errors = rec.Lateness.summary(), rec.Errors
	r.measureTraffic(rec, dawn)
	r.measureCopies()
	r.measureServers()

	for _, s := range []stream{writeStream, hotStream, largeStream} {
		if t, ok := r.Traffic[s.String()]; ok {
			offered, failed := t.Baseline.Requests+t.Night.Requests, t.Baseline.Failed+t.Night.Failed
			r.gate("commits: "+s.String(), t.Baseline.committed() && t.Night.committed(),
				"%s of %s transactions", grouped(offered-failed), grouped(offered))
		}
	}
	r.gateLatency("read p99", readStream, maxReadRatio)
	r.gateLatency("write p99", writeStream, maxWriteRatio)
	r.gate("cleanup", r.Cleanup <= seconds(cleanupPromise), "%s (limit %.0f s)", inSeconds(r.Cleanup), cleanupPromise.Seconds())
	r.Passed = r.allPassed()
}

func (l Latency) committed() bool { return (l.Requests-l.Failed)*100 >= l.Requests*minCommitPercent }

func (r *Report) gateLatency(name string, s stream, limit Number) {
	if t, ok := r.Traffic[s.String()]; ok {
		// An infinite baseline would let anything pass.
		r.gate(name, t.Baseline.P99 < infinite && t.Ratio() <= limit,
			"%.2fx the baseline in the worst window, at %.0f s (limit %vx)", t.Ratio(), t.NightWorstAt, limit)
	}
}

func (r *Report) measureTraffic(rec *record, dawn time.Duration) {
	cfg := r.Config
	var baseline, night [streams]histogram
	var traffic [streams]Traffic
	for i := range int(dawn / cfg.Window) {
		start, w := time.Duration(i)*cfg.Window, rec.window(i)
		out := Window{Start: seconds(start), Phase: "warmup", Latency: map[string]Latency{}, ExportRate: Number(w.ExportBytes) / seconds(cfg.Window)}
		for s := range streams {
			latency, t := w.Latency[s].summary(), &traffic[s]
			if latency.Requests > 0 {
				out.Latency[s.String()] = latency
			}
			switch {
			case start >= cfg.dusk():
				out.Phase = "night"
				night[s].merge(&w.Latency[s])
				if latency.P99 > t.NightWorst {
					t.NightWorst, t.NightWorstAt = latency.P99, out.Start
				}
			case start >= cfg.Warmup:
				out.Phase = "baseline"
				baseline[s].merge(&w.Latency[s])
				t.BaselineWorst = max(t.BaselineWorst, latency.P99)
			}
		}
		r.Windows = append(r.Windows, out)
	}
	r.Traffic = map[string]Traffic{}
	for s := range streams {
		if t := traffic[s]; baseline[s].Total+night[s].Total > 0 {
			t.Baseline, t.Night = baseline[s].summary(), night[s].summary()
			r.Traffic[s.String()] = t
		}
	}
}

func (r *Report) measureCopies() {
	var waits []Number
	var bytes, wireBytes int64
	var lastDone Number
	instants := map[uint64]bool{}
	for _, c := range r.Copies {
		if c.SnapshotTS != 0 {
			instants[uint64(c.SnapshotTS)] = true
		}
		r.LongestCreate = max(r.LongestCreate, c.Created-c.Asked)
		if c.Slow || r.Config.Partners.NoDownload {
			continue
		}
		if c.Problem != "" {
			waits = append(waits, infinite)
			continue
		}
		waits = append(waits, c.Done-c.Asked)
		bytes, wireBytes, lastDone = bytes+c.Bytes, wireBytes+c.WireBytes, max(lastDone, c.Done)
	}
	if r.Instants = len(instants); len(waits) > 0 {
		slices.Sort(waits)
		r.LongestWait, r.MedianWait = waits[len(waits)-1], waits[len(waits)/2]
		r.BytesPerCopy, r.WireBytesPerCopy = bytes/int64(len(waits)), wireBytes/int64(len(waits))
		r.ExportRate = Number(bytes) / max(lastDone-seconds(r.Config.dusk()), 1e-3)
	}
}

func (r *Report) measureServers() {
	if len(r.Samples) == 0 {
		return
	}
	for _, s := range r.Samples {
		r.PeakHeldBytes = max(r.PeakHeldBytes, s.HeldBytes)
		r.PeakHistoryBytes = max(r.PeakHistoryBytes, s.HistoryBytes)
		r.PeakCacheBytes = max(r.PeakCacheBytes, s.CacheBytes)
	}
	warm, dusk, dawn := sampleAt(r.Samples, seconds(r.Config.Warmup)), sampleAt(r.Samples, seconds(r.Config.dusk())), r.Samples[len(r.Samples)-1]
	r.BaselineCores = (dusk.CPU - warm.CPU) / (dusk.At - warm.At)
	r.NightCores = (dawn.CPU - dusk.CPU) / (dawn.At - dusk.At)
	switch extraCores := r.NightCores - r.BaselineCores; {
	case len(r.Copies) == 0:
	case extraCores > 0:
		r.CPUPerCopy = extraCores * (dawn.At - dusk.At) / Number(len(r.Copies))
	default: // the live load cost less than in the baseline, as when a node is down or compactions have ended
		r.CPUPerCopy = unknown
	}
}
