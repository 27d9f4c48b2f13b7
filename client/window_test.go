package client

import (
	"strconv"
	"testing"
	"time"
)

func TestWindowAdapts(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	const rendering = 35 * ms
	for name, tc := range map[string]struct {
		parallel, nodes  int
		pieceBytes, rate int64
		then             time.Duration // after a start in which rendering is what takes time
		slowWriter       bool
		want             int
	}{
		"one URL":      {nodes: 1, pieceBytes: 1 << 20, then: rendering, want: 32},
		"five nodes":   {nodes: 5, pieceBytes: 1 << 20, then: rendering, want: 40},
		"many nodes":   {nodes: 100, pieceBytes: 1 << 20, then: rendering, want: 256},
		"large pieces": {nodes: 16, pieceBytes: 64 << 20, then: rendering, want: 8},
		"full link":    {nodes: 16, pieceBytes: 1 << 20, then: 5000 * ms, want: 4},
		"limited rate": {nodes: 16, pieceBytes: 1 << 20, rate: 1e6, then: 5000 * ms, want: 1},
		"paced nodes":  {nodes: 16, pieceBytes: 1 << 20, then: 1500 * ms, want: 128},
		"held steady":  {nodes: 16, pieceBytes: 1 << 20, then: 3000 * ms, want: 128},
		"slow writer":  {nodes: 16, pieceBytes: 1 << 20, then: rendering, slowWriter: true, want: 4},
		"fixed":        {parallel: 7, nodes: 16, pieceBytes: 64 << 20, then: rendering, want: 7},
	} {
		w, entered := newWindow(DownloadOptions{Parallel: tc.parallel, BytesPerSecond: tc.rate}), 0
		piece := func(i int) Piece { return Piece{Bytes: tc.pieceBytes, Node: strconv.Itoa(i % tc.nodes)} }
		fill := func() {
			for w.tryEnter(piece(entered)) {
				entered++
			}
		}
		const written = 600
		for i := range written {
			took := rendering
			if fill(); i > written/2 {
				took = tc.then
			}
			w.leave(piece(i), took, !tc.slowWriter)
		}
		if fill(); entered-written != tc.want {
			t.Errorf("%s: the window holds %d pieces, want %d", name, entered-written, tc.want)
		}
	}
}
