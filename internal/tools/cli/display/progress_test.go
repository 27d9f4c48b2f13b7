package display

import (
	"testing"
	"time"
)

func TestProgressLine(t *testing.T) {
	start := time.Unix(0, 0)
	bar := &Bar{total: 400e6, samples: []progressSample{{start, 50e6}, {start.Add(5 * time.Second), 100e6}}}
	const want = " 25% [======                  ] 100 MB of 400 MB  10 MB/s  30s left"
	if got := bar.line(start.Add(5 * time.Second)); got != want {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}
