// Package metrics holds the figures that the packages of exports keep for their node.
package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Set is a node's figures for exports. [New] says what each means.
type Set struct {
	Rendered, Scanned, Compared, Unpacked, Inspected prometheus.Counter
	Sorted, Filtered, Measured, Encoded, Parts       prometheus.Counter
	CacheRead, CacheWritten, ToPeers, ToClients      prometheus.Counter

	Standing, Inherited prometheus.Counter
	StandingPending     prometheus.Gauge

	Sent       prometheus.Counter
	CacheHits  prometheus.Counter
	Assembled  prometheus.Counter
	Patched    prometheus.Counter
	Reused     prometheus.Counter
	Retries    prometheus.Counter
	Mismatches *Dated
	Overtaken  prometheus.Counter
	Downloads  prometheus.Gauge
}

// Dated is a counter that knows when it last rose.
type Dated struct {
	prometheus.Counter
	last atomic.Pointer[time.Time]
}

// Inc adds one.
func (d *Dated) Inc() {
	d.last.Store(new(time.Now()))
	d.Counter.Inc()
}

// RoseWithin reports whether [Dated.Inc] was called less than some time ago.
func (d *Dated) RoseWithin(limit time.Duration) bool {
	last := d.last.Load()
	return last != nil && time.Since(*last) < limit
}

// New registers the figures with r, unless that is nil.
func New(r prometheus.Registerer, cacheBytes, standingBytes func() int64) *Set {
	auto := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: "tidemark_export_" + name, Help: help})
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_export_cache_bytes", Help: "Size of this node's cached pieces."},
		func() float64 { return float64(cacheBytes()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_export_standing_bytes", Help: "Size of this node's standing copies."},
		func() float64 { return float64(standingBytes()) })
	return &Set{
		Standing:        counter("standing_built_bytes_total", "Bytes of stored rows put into standing copies."),
		StandingPending: auto.NewGauge(prometheus.GaugeOpts{Name: "tidemark_export_standing_pending", Help: "Files of standing copies that wait to be built, or for a log."}),
		Inherited:       counter("inherited_bytes_total", "Bytes of rows, as CSV, that an instant found unchanged in a standing copy."),
		Rendered:        counter("rendered_bytes_total", "Bytes scanned and rendered, before compression."),
		Scanned:         counter("scanned_bytes_total", "Bytes of stored rows scanned for an export node to render."),
		Compared:        counter("surveyed_bytes_total", "Bytes of rows scanned to find what differs between two instants."),
		Sorted:          counter("sorted_bytes_total", "Bytes of stored rows checked and put into sorted batches, for slices."),
		Filtered:        counter("filtered_bytes_total", "Bytes of stored rows read from sorted batches."),
		Measured:        counter("measured_bytes_total", "Bytes of slices measured while their exports were preparing, as NDJSON."),
		Encoded:         counter("encoded_bytes_total", "Bytes of stored rows made into parts."),
		Parts:           counter("parts_made_total", "Parts made, or made again."),
		Unpacked:        counter("unpacked_bytes_total", "Bytes decompressed for clients that take them plain."),
		CacheRead:       counter("cache_read_bytes_total", "Compressed bytes read from the cache."),
		CacheWritten:    counter("cache_written_bytes_total", "Compressed bytes written to the cache."),
		ToPeers:         counter("peer_bytes_total", "Compressed bytes sent to other nodes."),
		ToClients:       counter("wire_bytes_total", "Bytes sent to clients, as encoded."),
		Inspected:       counter("inspected_bytes_total", "Bytes read to find row ends for pages and tokens, and the like amount for listing pieces."),

		Sent:       counter("sent_bytes_total", "Bytes sent to clients, before compression."),
		CacheHits:  counter("cache_hits_total", "Pieces read from the cache."),
		Assembled:  counter("cache_misses_total", "Pieces that had to be rendered."),
		Patched:    counter("patched_pieces_total", "Pieces sent as another instant's rendering and patches."),
		Reused:     counter("reused_bytes_total", "Bytes taken from the rendering of another instant or format, before compression."),
		Retries:    counter("retries_total", "Times that a download had to wait and try again."),
		Mismatches: &Dated{Counter: counter("mismatches_total", "Renderings that did not match their totals, and were not sent.")},
		Overtaken:  counter("overtaken_total", "Requests that turned to a range's other observer, since the one that was asked was slow."),
		Downloads:  auto.NewGauge(prometheus.GaugeOpts{Name: "tidemark_export_downloads", Help: "Downloads in progress."}),
	}
}
