package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/must"
)

func TestLatencyGates(t *testing.T) {
	// Each case gives the two slowest of the 100 reads in one of three windows. All others take 1 ms.
	const failure = -1
	for name, tc := range map[string]struct {
		window  int
		slowest [2]time.Duration
		passes  bool
	}{
		"within the limit":       {2, [2]time.Duration{1450 * time.Microsecond, time.Second}, true},
		"one window over":        {2, [2]time.Duration{1550 * time.Microsecond, time.Second}, false},
		"one failure":            {1, [2]time.Duration{time.Millisecond, failure}, true},
		"two failures":           {1, [2]time.Duration{failure, failure}, false},
		"a baseline of failures": {0, [2]time.Duration{failure, failure}, false},
	} {
		var rec record
		for i := range 3 {
			h := &rec.window(i).Latency[readStream]
			for n := range 100 {
				switch {
				case i != tc.window || n >= 2:
					h.add(time.Millisecond)
				case tc.slowest[n] == failure:
					h.fail()
				default:
					h.add(tc.slowest[n])
				}
			}
		}
		r := Report{Config: Config{Baseline: time.Second, Window: time.Second}}
		if r.measure(&rec, 3*time.Second); r.Passed != tc.passes {
			t.Errorf("%s: %+v", name, r.Gates)
		}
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
			Config: Config{Warmup: 5 * time.Second, Baseline: 10 * time.Second}, Copies: make([]Copy, 4), LongestWait: 1,
			Samples: []Sample{{At: 0}, {At: 5, CPU: 40}, {At: 15, CPU: 60}, {At: 35, CPU: 60 + c.night}},
		}
		r.measureServers()
		var text strings.Builder
		if must.Do(r.Print(&text)); !strings.Contains(text.String(), c.text) {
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
