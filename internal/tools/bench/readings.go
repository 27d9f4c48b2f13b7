package bench

import (
	"bytes"
	"context"
	"net/http"
	"runtime"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// reading is what the operating system said of one node or worker at one moment. Its fields are exported for encoding/gob.
type reading struct {
	At      time.Duration
	Machine host.CPU      // zero if the system does not tell
	Process time.Duration // the CPU time of a worker
	Allowed int           // how many cores the worker may use
	Files   *files        // of a node, if its metrics have them
}

// files are the sizes of the files in a node's folder, or in all nodes' folders.
type files struct{ Store, Log, Other int64 }

func (f files) total() int64 { return f.Store + f.Log + f.Other }

// readings are in order of time.
type readings []reading

// nearest returns the reading that is closest to a time, or a zero one.
func (all readings) nearest(t time.Duration) (found reading) {
	for i, r := range all {
		if i == 0 || (r.At-t).Abs() < (found.At-t).Abs() {
			found = r
		}
	}
	return found
}

// use works out what a machine and a worker's process used in a period.
func (all readings) use(span latency.Span) Use {
	from, to := all.nearest(span.Start), all.nearest(span.End)
	busy, stolen := to.Machine.SharesSince(from.Machine)
	return Use{Cores: seconds(to.Process-from.Process) / seconds(to.At-from.At), Busy: Number(busy), Stolen: Number(stolen)}
}

// readSelf takes a reading of this worker at every step until ctx ends, and one more then.
func (w *worker) readSelf(ctx context.Context) (all readings) {
	for more := true; ; more = wait.For(ctx, w.rec.step()) == nil {
		machine, _ := host.ReadCPU() // without it, the machine's figures are unknown
		all = append(all, reading{At: w.rec.now(), Machine: machine, Process: host.ProcessCPU(), Allowed: runtime.GOMAXPROCS(0)})
		if !more {
			return all
		}
	}
}

// readNode scrapes a node's metrics until ctx ends. A scrape costs the node a walk over its folder, so there is
// one for every two steps, at the same rate in all phases. A node that does not answer leaves a gap.
func (w *worker) readNode(ctx context.Context, url string) (all readings) {
	for ; ctx.Err() == nil; _ = wait.For(ctx, 2*w.rec.step()) {
		limited, cancel := context.WithTimeout(ctx, sampleTimeout)
		status, body, err := w.direct.get(limited, url+"/metrics")
		cancel()
		if err != nil || status != http.StatusOK {
			continue
		}
		if r, err := parseReading(body); err == nil {
			r.At = w.rec.now()
			all = append(all, r)
		}
	}
	return all
}

func parseReading(metrics []byte) (r reading, err error) {
	// Parsing the whole page, with its histograms, would make garbage beside the load generator.
	var wanted bytes.Buffer
	const cpuMetric, filesMetric = "tidemark_machine_cpu_seconds_total", "tidemark_file_bytes"
	for line := range bytes.Lines(metrics) {
		if bytes.HasPrefix(line, []byte(cpuMetric)) || bytes.HasPrefix(line, []byte(filesMetric)) {
			wanted.Write(line)
		}
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&wanted)
	cpu := byLabel(families[cpuMetric])
	r.Machine = host.CPU{Busy: cpu["busy"], Idle: cpu["idle"], Stolen: cpu["stolen"]}
	if sizes := byLabel(families[filesMetric]); len(sizes) > 0 {
		r.Files = &files{int64(sizes["store"]), int64(sizes["log"]), int64(sizes["other"])}
	}
	return r, err
}

// byLabel returns the values of a metric that has one label. The family may be nil.
func byLabel(family *dto.MetricFamily) map[string]float64 {
	values := map[string]float64{}
	for _, m := range family.GetMetric() {
		for _, label := range m.GetLabel() {
			values[label.GetValue()] = m.GetUntyped().GetValue()
		}
	}
	return values
}
