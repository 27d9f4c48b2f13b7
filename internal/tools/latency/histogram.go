package latency

import (
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// Latencies are counted in microseconds, to within 1%.
	significantDigits = 2
	longestMicros     = int64(10 * time.Minute / time.Microsecond)
	// A failure is counted as a latency far above any real one.
	failureMicros = 2 * longestMicros
)

// Histogram counts latencies. A failed request is slower than any other. The zero value is empty.
type Histogram struct {
	counts *hdrhistogram.Histogram // nil while it is empty
	failed int64
}

func (h *Histogram) writable() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, failureMicros, significantDigits)
	}
	return h.counts
}

// Add counts a request that was answered.
func (h *Histogram) Add(latency time.Duration) {
	_ = h.writable().RecordValue(min(max(latency.Microseconds(), 1), longestMicros)) // it is within the range
}

// Fail counts a request that was not.
func (h *Histogram) Fail() {
	_ = h.writable().RecordValue(failureMicros) // it is within the range
	h.failed++
}

// Merge adds all that another histogram has counted.
func (h *Histogram) Merge(other *Histogram) {
	if other.counts != nil {
		h.writable().Merge(other.counts)
		h.failed += other.failed
	}
}

// percentile is in milliseconds, and 0 if there were no requests.
func (h *Histogram) percentile(percent float64) Number {
	if h.counts == nil {
		return 0
	}
	if micros := h.counts.ValueAtPercentile(percent); micros < failureMicros {
		return Number(micros) / 1000
	}
	return Infinite
}

// Summary sums up some requests, in milliseconds.
type Summary struct {
	Requests int64  `json:"requests"`
	Failed   int64  `json:"failed"`
	P50      Number `json:"p50_ms"`
	P99      Number `json:"p99_ms"`
	Max      Number `json:"max_ms"`
}

// Summary sums up all that was counted.
func (h *Histogram) Summary() Summary {
	if h.counts == nil {
		return Summary{}
	}
	return Summary{h.counts.TotalCount(), h.failed, h.percentile(50), h.percentile(99), h.percentile(100)}
}

// MarshalBinary implements [encoding.BinaryMarshaler].
func (h Histogram) MarshalBinary() ([]byte, error) {
	if h.counts == nil {
		return nil, nil
	}
	counts, err := h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	return append(binary.AppendVarint(nil, h.failed), counts...), err
}

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (h *Histogram) UnmarshalBinary(data []byte) (err error) {
	*h = (Histogram{})
	if len(data) == 0 {
		return nil
	}
	var n int
	h.failed, n = binary.Varint(data)
	if n <= 0 {
		return errors.New("the histogram has no count of failures")
	}
	h.counts, err = hdrhistogram.Decode(data[n:])
	return err
}

// Number is a measurement that may be infinite or unknown, which JSON writes as null.
type Number float64

// Infinite is the latency of a failed request, and Unknown is a figure that could not be measured.
var (
	Infinite = Number(math.Inf(1))
	Unknown  = Number(math.NaN())
)

// Known reports whether n was measured.
func (n Number) Known() bool { return !math.IsNaN(float64(n)) }

// MarshalJSON implements [encoding/json.Marshaler].
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || !n.Known() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(n), 'f', 3, 64), nil
}
