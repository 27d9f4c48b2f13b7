package bench

import (
	"math"
	"strconv"
	"time"
)

// Buckets are 1% wide, from a microsecond to over a minute.
const (
	bucketGrowth = 1.01
	buckets      = 1850
)

// histogram counts latencies. A failed request is slower than any other.
type histogram struct {
	Counts [buckets]uint32
	Total  int64 // failures included
	Failed int64
}

func (h *histogram) add(latency time.Duration) {
	micros := max(1, float64(latency)/float64(time.Microsecond))
	h.Counts[min(buckets-1, int(math.Round(math.Log(micros)/math.Log(bucketGrowth))))]++
	h.Total++
}

func (h *histogram) fail() {
	h.Total++
	h.Failed++
}

func (h *histogram) merge(o *histogram) {
	for i, n := range o.Counts {
		h.Counts[i] += n
	}
	h.Total += o.Total
	h.Failed += o.Failed
}

// percentile returns the least latency that so many percent of the requests did not exceed.
func (h *histogram) percentile(percent int64) Number {
	rank := (h.Total*percent + 99) / 100
	if rank == 0 {
		return 0
	}
	for i, n := range h.Counts {
		if rank -= int64(n); rank <= 0 {
			return Number(math.Pow(bucketGrowth, float64(i)) / 1000)
		}
	}
	return infinite
}

// Latency sums up some requests, in milliseconds.
type Latency struct {
	Requests int64  `json:"requests"`
	Failed   int64  `json:"failed"`
	P50      Number `json:"p50_ms"`
	P99      Number `json:"p99_ms"`
	Max      Number `json:"max_ms"`
}

func (h *histogram) summary() Latency {
	return Latency{h.Total, h.Failed, h.percentile(50), h.percentile(99), h.percentile(100)}
}

// Number is a measurement that may be infinite or unknown, which JSON writes as null.
type Number float64

var infinite, unknown = Number(math.Inf(1)), Number(math.NaN())

// MarshalJSON implements [encoding/json.Marshaler].
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(n), 'f', 3, 64), nil
}

func seconds(d time.Duration) Number { return Number(d.Seconds()) }
