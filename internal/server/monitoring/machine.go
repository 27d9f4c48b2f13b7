package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/system/host"
)

var (
	hostCPUDesc = prometheus.NewDesc("tidemark_machine_cpu_seconds_total",
		"Time of all of the machine's cores: busy, idle, or stolen by the host of a virtual machine.", []string{"mode"}, nil)
	fileBytesDesc = prometheus.NewDesc("tidemark_file_bytes",
		"Sizes of the files in the node's folder: the store with any standing copies, the Raft log, and the other files, which are mostly cached pieces.",
		[]string{"part"}, nil)
)

// hostCollector asks the operating system at each scrape, so its figures do not depend on the node's own accounts.
type hostCollector struct {
	folder   *folder.Folder
	standing string
}

// Machine returns the collector of the machine's CPU time, and of the sizes of the files in a node's folder. The standing copies, which last as the rows do, count with the store.
func Machine(f *folder.Folder, standing string) prometheus.Collector {
	return hostCollector{f, standing}
}

func (hostCollector) Describe(descs chan<- *prometheus.Desc) {
	descs <- hostCPUDesc
	descs <- fileBytesDesc
}

func (c hostCollector) Collect(out chan<- prometheus.Metric) {
	if cpu, err := host.ReadCPU(); err == nil {
		for mode, seconds := range map[string]float64{"busy": cpu.Busy, "idle": cpu.Idle, "stolen": cpu.Stolen} {
			out <- prometheus.MustNewConstMetric(hostCPUDesc, prometheus.CounterValue, seconds, mode)
		}
	}
	sizes := host.FileBytes(c.standing, c.folder.Data("store"), c.folder.Data("log"), c.folder.Dir())
	sizes[1] += sizes[0]
	for i, part := range []string{"store", "log", "other"} {
		out <- prometheus.MustNewConstMetric(fileBytesDesc, prometheus.GaugeValue, float64(sizes[1+i]), part)
	}
}
