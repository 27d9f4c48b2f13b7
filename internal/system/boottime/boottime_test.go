package boottime

import (
	"testing"
	"time"
)

func TestItCountsAtLeastWhatTheMonotonicClockDoes(t *testing.T) {
	const pause = 20 * time.Millisecond
	before := Now()
	time.Sleep(pause)
	if counted := Now() - before; before <= 0 || counted < pause-pause/100 {
		t.Fatalf("from %v, it counted %v of a pause of %v", before, counted, pause)
	}
}

func BenchmarkNow(b *testing.B) {
	b.Run("boottime", func(b *testing.B) {
		for b.Loop() {
			Now()
		}
	})
	b.Run("monotonic", func(b *testing.B) {
		for began := time.Now(); b.Loop(); {
			_ = time.Since(began)
		}
	})
}
