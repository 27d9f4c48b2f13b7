package export

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	paced      [workKinds]prometheus.Counter
	sent       prometheus.Counter
	cacheHits  prometheus.Counter
	assembled  prometheus.Counter
	patched    prometheus.Counter
	reused     prometheus.Counter
	retries    prometheus.Counter
	mismatches prometheus.Counter
	downloads  prometheus.Gauge
}

func newMetrics(r prometheus.Registerer, cacheBytes func() int64) *metrics {
	auto := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: "tidemark_export_" + name, Help: help})
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_export_cache_bytes", Help: "Size of this node's cached pieces."},
		func() float64 { return float64(cacheBytes()) })
	return &metrics{
		paced: [workKinds]prometheus.Counter{
			rendering:  counter("rendered_bytes_total", "Bytes scanned and rendered, before compression."),
			surveying:  counter("surveyed_bytes_total", "Bytes of rows scanned to find what differs between two instants."),
			unpacking:  counter("unpacked_bytes_total", "Bytes decompressed for clients that take them plain."),
			fromCache:  counter("cache_read_bytes_total", "Compressed bytes read from the cache."),
			toCache:    counter("cache_written_bytes_total", "Compressed bytes written to the cache."),
			toPeer:     counter("peer_bytes_total", "Compressed bytes sent to other nodes."),
			toClient:   counter("wire_bytes_total", "Bytes sent to clients, as encoded."),
			inspecting: counter("inspected_bytes_total", "Bytes read to find row ends for pages and tokens, and the like amount for listing pieces."),
		},
		sent:       counter("sent_bytes_total", "Bytes sent to clients, before compression."),
		cacheHits:  counter("cache_hits_total", "Pieces read from the cache."),
		assembled:  counter("cache_misses_total", "Pieces that had to be rendered."),
		patched:    counter("patched_pieces_total", "Pieces sent as another instant's rendering and patches."),
		reused:     counter("reused_bytes_total", "Bytes taken from another instant's rendering, before compression."),
		retries:    counter("retries_total", "Times that a download had to wait and try again."),
		mismatches: counter("mismatches_total", "Renderings that did not match their totals, and were not sent."),
		downloads:  auto.NewGauge(prometheus.GaugeOpts{Name: "tidemark_export_downloads", Help: "Downloads in progress."}),
	}
}
