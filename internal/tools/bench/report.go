package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const minCommitPercent = 99

// The report shares these types with the latency gates.
type (
	// Number is a measurement that may be infinite or unknown.
	Number = latency.Number
	// Gate is one condition for a night to count.
	Gate = latency.Gate
)

func seconds(d time.Duration) Number { return latency.Seconds(d) }

// Report is the outcome of a night. Times count from the start of the load.
type Report struct {
	Correct     bool            `json:"correct"` // every gate on answers passed
	Passed      bool            `json:"passed"`  // the verdict is "passed", so the night counts
	Verdict     latency.Verdict `json:"verdict"`
	Gates       []Gate          `json:"gates"`
	VoidBecause []string        `json:"void_because,omitempty"` // why the baselines cannot be trusted
	Shortcuts   []string        `json:"shortcuts,omitempty"`    // how the run was shorter than the method asks
	Faults      []Number        `json:"faults_at_s,omitempty"`  // the planted ones

	LongestWait      Number `json:"longest_wait_s"` // from a scored partner's request to its verified copy
	MedianWait       Number `json:"median_wait_s"`
	LongestCreate    Number `json:"longest_create_s"`
	Outage           Number `json:"outage_s,omitempty"` // from a fault until every range served again
	Instants         int    `json:"instants"`
	ExportRate       Number `json:"export_bytes_per_s"` // of the scored partners, uncompressed
	BaselineCores    Number `json:"baseline_cores"`     // that the nodes keep busy
	NightCores       Number `json:"night_cores"`
	CPUPerCopy       Number `json:"cpu_s_per_copy"` // of the nodes, beyond the baseline's; unknown if that is not positive
	BytesPerCopy     int64  `json:"bytes_per_copy"`
	WireBytesPerCopy int64  `json:"wire_bytes_per_copy"`
	PeakHeldBytes    int64  `json:"peak_held_bytes"`
	PeakHistoryBytes int64  `json:"peak_history_bytes"`
	PeakCacheBytes   int64  `json:"peak_cache_bytes"`
	Cleanup          Number `json:"cleanup_s"`
	Disk             *Disk  `json:"disk"`                 // by the sizes of files; nil if a node did not give them
	PartnerCPUPerGB  Number `json:"partner_cpu_s_per_gb"` // uncompressed; unknown unless partners have workers of their own
	PartnerLoad      Number `json:"partner_load"`         // the part of its cores that the busiest partners' worker used until the last export ended
	LoadTime         Number `json:"load_s"`               // 0 if the table was there
	CheckTime        Number `json:"check_s"`

	Traffic   map[string]latency.Figures `json:"traffic"` // by stream
	Lateness  latency.Summary            `json:"generator_lateness"`
	Queued    map[string]latency.Summary `json:"queued"` // by stream: the part of the latency that was spent in the bench
	Errors    map[string]int64           `json:"errors,omitempty"`
	Cores     map[string]RoleCores       `json:"cores"` // by role
	Deadlines []Deadlines                `json:"deadlines,omitempty"`
	Machines  []Machine                  `json:"machines"`

	Config       Config   `json:"config"`
	Model        Model    `json:"model"`
	Nodes        int      `json:"nodes"`
	StorageNodes int      `json:"storage_nodes"`
	ExportNodes  int      `json:"export_nodes"`
	TLS          bool     `json:"tls"`
	Copies       []Copy   `json:"copies"`
	Final        Copy     `json:"final_export"`
	OtherFinals  []Copy   `json:"other_final_exports,omitempty"` // of the tables after the first
	Windows      []Window `json:"windows"`
	Samples      []Sample `json:"samples"`
}

// Window is one step of the time series.
type Window struct {
	Start      Number                     `json:"start_s"`
	Phase      string                     `json:"phase"` // warmup, baseline, night or after
	Latency    map[string]latency.Summary `json:"latency"`
	ExportRate Number                     `json:"export_bytes_per_s"`
	WireRate   Number                     `json:"wire_bytes_per_s"`
}

func (r *Report) gate(name string, passed bool, format string, args ...any) {
	r.Gates = append(r.Gates, Gate{Name: name, Passed: passed, Detail: fmt.Sprintf(format, args...)})
}

// Gate returns the gate with a name. One that the night did not have has not passed.
func (r *Report) Gate(name string) Gate {
	if i := slices.IndexFunc(r.Gates, func(g Gate) bool { return g.Name == name }); i >= 0 {
		return r.Gates[i]
	}
	return Gate{Name: name}
}

// check applies the gates on answers.
func (r *Report) check(tables []*table, rec *record) {
	r.Copies = slices.SortedFunc(slices.Values(rec.Copies), func(a, b Copy) int { return a.Partner - b.Partner })
	finals := []*Copy{&r.Final}
	for i := range r.OtherFinals {
		finals = append(finals, &r.OtherFinals[i])
	}
	var lost string
	var reads int64
	var wrongReads findings
	for i, l := range tables {
		t := r.checkTable(l, finals[i], rec)
		lost, reads = cmp.Or(lost, finals[i].Problem), reads+t.reads
		wrongReads.merge(t.wrong)
	}

	var wrong findings
	for _, c := range r.Copies {
		if c.Problem != "" {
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

	if rec.Unsettled > 0 {
		r.gate("no write lost", false, "the outcome of %d transactions is unknown", rec.Unsettled)
	} else {
		r.gate("no write lost", lost == "", "the final export: %s", cmp.Or(lost, "it equals the replay"))
	}
	if wrongReads.count > 0 {
		r.gate("reads", false, "%s are wrong or stale: %s", grouped(wrongReads.count), wrongReads.example)
	} else {
		r.gate("reads", true, "all %s are right and fresh", grouped(reads))
	}
	r.gate("order", rec.Misordered == 0, "%d transactions have a timestamp below one acknowledged earlier", rec.Misordered)
	r.Correct = !slices.ContainsFunc(r.Gates, Gate.Fails)
}

// checkTable replays one table, and notes in each of its copies what is wrong with it.
func (r *Report) checkTable(l *table, final *Copy, rec *record) truth {
	copies, wanted := []*Copy{final}, map[instant]bool{final.instant(): true}
	for i := range r.Copies {
		if c := &r.Copies[i]; c.Table == l.index {
			copies, wanted[c.instant()] = append(copies, c), true
		}
	}
	t := replay(l, rec, wanted)
	final.Floor = t.newest
	for _, c := range copies {
		if err := c.check(t); err != nil && c.Problem == "" {
			c.Problem = err.Error()
		}
	}
	return t
}

// measure works out the figures, and applies the gates on them.
func (r *Report) measure(rec *record, seen *observed) {
	r.Lateness, r.Errors, r.Disk = rec.Lateness.Summary(), rec.Errors, measureDisk(r.Config, seen)
	r.measureCopies()
	r.measureServers(seen.night)
	r.measureMachines(seen, rec.Readings)
	night := seen.night
	night.Machines = r.steals()
	r.measureTraffic(rec, night)

	for s := range streams {
		if t, ok := r.Traffic[s.String()]; ok && !s.reads() {
			offered, failed := t.Baseline.Requests+t.Night.Requests+t.After.Requests, t.Baseline.Failed+t.Night.Failed+t.After.Failed
			r.gate("commits: "+s.String(), committed(t.Baseline) && committed(t.Night) && committed(t.After),
				"%s of %s transactions", grouped(offered-failed), grouped(offered))
		}
	}
	r.gate("cleanup", r.Cleanup <= seconds(cleanupPromise), "%s (limit %.0f s)", inSeconds(r.Cleanup), cleanupPromise.Seconds())
	r.gateDisk()
	for _, at := range night.Faults {
		r.Faults = append(r.Faults, seconds(at))
	}
	if announced := len(r.Config.Faults.At) + r.Config.Faults.Losses; announced > 0 {
		r.gate("faults", seen.missingFaults == 0, "%d of the %d announced came in the night", announced-seen.missingFaults, announced)
	}
	r.gateDisturbance(seen)
	r.gateWaits()

	judgment := night.Judge(r.promisedStreams()...)
	r.Verdict, r.VoidBecause, r.Shortcuts = judgment.Verdict(r.Gates...), judgment.Void, night.Shortcuts()
	r.Gates, r.Passed = append(r.Gates, judgment.Gates...), r.Verdict == latency.Passed
}

func committed(s latency.Summary) bool {
	return (s.Requests-s.Failed)*100 >= s.Requests*minCommitPercent
}

// promisedStreams returns those of the night's streams that the latency gates cover.
func (r *Report) promisedStreams() (all []latency.Stream) {
	for _, s := range []stream{readStream, plainReadStream, writeStream, plainWriteStream, jointStream} {
		if figures, ok := r.Traffic[s.String()]; ok {
			all = append(all, latency.Stream{Name: strings.TrimSuffix(s.String(), "s"), Writes: !s.reads(), Figures: figures})
		}
	}
	return all
}

func (r *Report) measureTraffic(rec *record, night latency.Night) {
	for start := time.Duration(0); start < night.After.End; start += night.Window {
		span, delivered := latency.Span{Start: start, End: min(start+night.Window, night.After.End)}, rec.deliver(int(start/night.Window), delivery{})
		w := Window{
			Start: seconds(start), Phase: night.PhaseAt(start), Latency: map[string]latency.Summary{},
			ExportRate: Number(delivered.ExportBytes) / seconds(span.Length()), WireRate: Number(delivered.WireBytes) / seconds(span.Length()),
		}
		for s := range streams {
			if summary := rec.Latency[s].Over(span); summary.Requests > 0 {
				w.Latency[s.String()] = summary
			}
		}
		r.Windows = append(r.Windows, w)
	}
	r.Traffic, r.Queued = map[string]latency.Figures{}, map[string]latency.Summary{}
	for s := range streams {
		if f := night.Measure(&rec.Latency[s]); f.Baseline.Requests+f.Night.Requests+f.After.Requests > 0 {
			r.Traffic[s.String()], r.Queued[s.String()] = f, rec.Queued[s].Summary()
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
		waits = append(waits, c.wait())
		if c.Problem != "" {
			continue
		}
		bytes, wireBytes, lastDone = bytes+c.Bytes, wireBytes+c.WireBytes, max(lastDone, c.Done)
	}
	r.Instants = len(instants)
	if len(waits) > 0 {
		slices.Sort(waits)
		r.LongestWait, r.MedianWait = waits[len(waits)-1], waits[len(waits)/2]
		r.BytesPerCopy, r.WireBytesPerCopy = bytes/int64(len(waits)), wireBytes/int64(len(waits))
		r.ExportRate = Number(bytes) / max(lastDone-seconds(r.Config.nightStart()), 1e-3)
	}
}
