package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// steadyNight has phases of 10 s, and 100 reads and writes in each second. Those in the night take nightLatency, and the others 1 ms.
func steadyNight(nightLatency time.Duration) (*Report, *record, *observed) {
	rec := newRecorder(5 * time.Second)
	seen := &observed{night: latency.Night{Window: rec.window, Baseline: span(0, 10), Exports: span(10, 20), After: span(20, 30)}}
	for due := time.Duration(0); due < 30*time.Second; due += 10 * time.Millisecond {
		took := time.Millisecond
		if seen.night.PhaseAt(due) == "night" {
			took = nightLatency
		}
		rec.Latency[readStream].At(due).Add(took)
		rec.Latency[writeStream].At(due).Add(took)
	}
	return &Report{Config: Config{Window: rec.window}, StorageNodes: 5, ExportNodes: 2}, &rec.record, seen
}

func span(start, end time.Duration) latency.Span {
	return latency.Span{Start: start * time.Second, End: end * time.Second}
}

func TestVerdictIsInTheTextAndTheJSON(t *testing.T) {
	disturb := func(rec *record) {
		for range 50 {
			rec.Latency[readStream].At(time.Second).Add(time.Second)
		}
	}
	for name, c := range map[string]struct {
		night  time.Duration
		change func(*Report, *record, *observed)
		want   latency.Verdict
	}{
		"a quiet night":        {time.Millisecond, func(*Report, *record, *observed) {}, latency.Passed},
		"a slow night":         {2 * time.Millisecond, func(*Report, *record, *observed) {}, latency.Failed},
		"a disturbed baseline": {2 * time.Second, func(_ *Report, rec *record, _ *observed) { disturb(rec) }, latency.Void},
		"void, and a wrong copy": {time.Millisecond, func(r *Report, rec *record, _ *observed) {
			disturb(rec)
			r.gate("copies", false, "")
		}, latency.Failed},
		"void, and a late cleanup": {time.Millisecond, func(r *Report, rec *record, _ *observed) {
			disturb(rec)
			r.Cleanup = 61
		}, latency.Failed},
		"an announced fault that never came": {time.Millisecond, func(r *Report, _ *record, seen *observed) {
			r.Config.Faults.Losses, seen.missingFaults = 1, 1
		}, latency.Failed},
	} {
		r, rec, seen := steadyNight(c.night)
		c.change(r, rec, seen)
		r.measure(rec, seen)
		var text strings.Builder
		must.Do(r.Print(&text))
		if r.Passed != (c.want == latency.Passed) || !strings.Contains(text.String(), "Verdict: "+string(c.want)+", with 5 storage and 2 export nodes") ||
			!strings.Contains(string(must.Get(json.Marshal(r))), `"verdict":"`+string(c.want)) {
			t.Errorf("%s should be %s:\n%s", name, c.want, &text)
		}
	}
}

func TestSeriesHasEachWindow(t *testing.T) {
	r, rec, seen := steadyNight(2 * time.Millisecond)
	rec.deliver(2, delivery{WireBytes: 35e6})
	r.measure(rec, seen)
	var text strings.Builder
	must.Do(r.PrintSeries(&text))
	if want := "night      10 s  2.01/2.0/7  2.01/2.0/0\n"; !strings.Contains(text.String(), want) {
		t.Errorf("the series lacks %q:\n%s", want, &text)
	}
}

func TestOnlyAnnouncedFaultsAreExempt(t *testing.T) {
	f := faultLog{struck: []time.Duration{11}, losses: []time.Duration{17, 5, 13, 25}}
	for _, c := range []struct {
		announced Faults
		want      []time.Duration
		missing   int
	}{
		{Faults{}, []time.Duration{11}, 0},
		{Faults{Losses: 1}, []time.Duration{11, 13}, 0},
		{Faults{Losses: 3}, []time.Duration{11, 13, 17}, 1},
		{Faults{At: []time.Duration{2, 10}}, []time.Duration{11, 12}, 1},
	} {
		if got, missing := f.planted(c.announced, 10, 20); !slices.Equal(got, c.want) || missing != c.missing {
			t.Errorf("%+v: faults at %d, and %d missing", c.announced, got, missing)
		}
	}
}

func TestDiskIsJudgedByFiles(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		left    files // from 10 s after the exports on
		cleanup Number
	}{
		"all is freed":                 {files{Store: 1000 * mb}, 10},
		"the table and the log grew":   {files{Store: 1100 * mb, Log: 900 * mb}, 10},
		"cached pieces stay":           {files{Store: 1000 * mb, Other: 5 * mb}, latency.Infinite},
		"old versions stay in a store": {files{Store: 1500 * mb}, latency.Infinite},
	} {
		seen := &observed{
			nodes: []client.Node{{}}, readings: make([]readings, 1), exportsEnded: 20 * time.Second,
			night: latency.Night{Baseline: span(0, 10), Exports: span(10, 20), After: span(25, 85)},
		}
		for at, f := range []files{{Store: 950 * mb}, {Store: 1000 * mb}, {Store: 1600 * mb, Other: 400 * mb}, c.left} {
			seen.readings[0] = append(seen.readings[0], reading{At: time.Duration(at) * 10 * time.Second, Files: &f})
		}
		r := Report{Disk: measureDisk(Config{Window: 5 * time.Second}, seen)}
		r.gateDisk()
		if d := r.Disk; d.Before != 1000*mb || d.Peak != 1000*mb || d.PeakOther != 400*mb || d.Cleanup != c.cleanup ||
			len(r.Gates) != 1 || r.Gates[0].Passed != (c.cleanup < 60) {
			t.Errorf("%s: %+v, %+v", name, d, r.Gates)
		}
	}
}

func TestCPUIsSummedByRoleAndStealIsFoundByMachine(t *testing.T) {
	r, rec, seen := steadyNight(time.Millisecond)
	r.Config.Workers, r.Config.LoadWorkers, r.Copies = 2, 1, []Copy{{Received: &Digest{Bytes: 4e9}}}
	seen.nodes, seen.readings = []client.Node{{ID: 1}, {ID: 2, Role: "storage"}, {ID: 3, Role: "export"}}, make([]readings, 3)
	for i, used := range []Number{0, 10, 30, 40} {
		at := time.Duration(i) * 10 * time.Second
		r.Samples = append(r.Samples, Sample{At: seconds(at), nodeCPU: map[uint32]Number{1: used, 2: used, 3: used / 2}})
		stolen := float64(max(0, i-2)) * 10
		seen.readings[1] = append(seen.readings[1], reading{At: at, Machine: host.CPU{Idle: 40*float64(i) - stolen, Stolen: stolen}})
		rec.Readings[1] = append(rec.Readings[1], reading{At: at, Process: time.Duration(used) * time.Second, Allowed: 8})
	}
	r.measureMachines(seen, rec.Readings)
	must.Equal(t, "storage", r.Cores[storageRole], RoleCores{2, 2, 4, 2})
	must.Equal(t, "export", r.Cores[exportRole], RoleCores{1, 0.5, 1, 0.5})
	must.Equal(t, "the partners' CPU", r.PartnerCPUPerGB, 5)
	must.Equal(t, "the partners' load", r.PartnerLoad, 0.25)
	must.Equal(t, "steal", r.steals()[1], latency.Steal{Machine: "node 2", After: 0.25})
	must.Equal(t, "steal is known without metrics", r.steals()[0].After.Known(), false)
	var text strings.Builder
	must.Do(r.Print(&text))
	if !strings.Contains(text.String(), " 0.0/0.0/25.0\n") || !strings.Contains(text.String(), "node 2 0/0/25") {
		t.Errorf("the report lacks the stolen CPU of node 2:\n%s", &text)
	}
}

func TestLiveLoadAvoidsExportNodes(t *testing.T) {
	nodes := []client.Node{{URL: "https://a"}, {URL: "http://b"}, {URL: "https://x", Role: "export"}}
	for given, want := range map[string]string{
		"https://x/,https://proxy": "[https://proxy] [https://a]",
		"https://x":                "[https://a] [https://a]",
		"http://b":                 "[http://b] [https://a http://b]",
	} {
		live, storage, err := liveURLs(strings.Split(given, ","), nodes)
		must.Do(err)
		must.Equal(t, given, fmt.Sprint(live, storage), want)
	}
}

func TestCPUIsCountedOnceThroughRestartsAndOldReports(t *testing.T) {
	var m cpuMeter
	for _, step := range []struct {
		what    string
		started int64
		cpu     float64
		want    Number
	}{
		{"no report yet", 0, 0, 0},
		{"the first", 1, 100, 0},
		{"the next", 1, 102, 2},
		{"an older one", 1, 101, 2},
		{"a newer one again", 1, 103, 3},
		{"down", 0, 0, 3},
		{"restarted", 2, 1, 4},
		{"a late report from before that", 1, 103, 4},
		{"the new process again", 2, 3, 6},
		{"an older one of under half as much", 2, 1, 6},
		{"restarted, with nearly as much", 3, 2, 8},
		{"restarted, with more", 4, 5, 13},
	} {
		must.Equal(t, step.what, m.add([]client.Node{{ID: 1, StartedAt: time.Unix(step.started, 0), CPUSeconds: step.cpu}}), step.want)
	}
}

func TestCPUPerCopyIsWhatTheNightAddedOrUnknown(t *testing.T) {
	for _, c := range []struct {
		night      Number // CPU seconds in 20 s, after a baseline of two cores
		text, json string
	}{
		{50, "2.50 s of server CPU", "2.500"},
		{30, "server CPU unknown", "null"},
	} {
		r := Report{
			Copies: make([]Copy, 4), LongestWait: 1,
			Samples: []Sample{{At: 0}, {At: 5, CPU: 40}, {At: 15, CPU: 60}, {At: 35, CPU: 60 + c.night}},
		}
		r.measureServers(latency.Night{Baseline: span(5, 15), Exports: span(15, 30), After: span(35, 45)})
		var text strings.Builder
		must.Do(r.Print(&text))
		if !strings.Contains(text.String(), c.text) {
			t.Errorf("the report lacks %q:\n%s", c.text, &text)
		}
		must.Equal(t, "in JSON", string(must.Get(json.Marshal(r.CPUPerCopy))), c.json)
	}
}

func TestZipfHasTheRightWeights(t *testing.T) {
	const n, draws = 1000, 300_000
	for _, s := range []float64{0, 0.5, 0.99} {
		z, rng := newZipf(n, s), rand.New(rand.NewPCG(5, 6))
		var counts [n]float64
		for range draws {
			counts[z.next(rng)]++
		}
		var total float64
		for k := range n {
			total += math.Pow(float64(k+1), -s)
		}
		for k, got := range counts {
			if want := draws * math.Pow(float64(k+1), -s) / total; math.Abs(got-want) > 5*math.Sqrt(want) {
				t.Errorf("skew %v: rank %d was drawn %v times, not about %.0f", s, k, got, want)
			}
		}
	}
}
