package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// windowTest drives a window on a clock of its own. Its pieces take a sixth of their length while they are packed.
type windowTest struct {
	*window
	nodes, entered int
	pieceBytes     int64
	now            time.Time
}

func (w *windowTest) fill() {
	for room, _ := w.room(w.now); room > 0; room, _ = w.room(w.now) {
		for range room {
			w.enter(Piece{Bytes: w.pieceBytes, Node: strconv.Itoa(w.entered % w.nodes)})
			w.entered++
		}
	}
}

func (w *windowTest) land(i int, took time.Duration) {
	if !w.places[i].arrived {
		w.arrive(w.places[i], Piece{Bytes: w.pieceBytes}, w.pieceBytes/6, took)
	}
}

// landFrom lets every piece arrive, from an index on, until no more may enter.
func (w *windowTest) landFrom(first int) {
	for w.fill(); first < len(w.places); first++ {
		w.land(first, time.Millisecond)
		w.fill()
	}
}

func TestWindowAdapts(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	const rendering = 35 * ms
	for name, tc := range map[string]struct {
		parallel, nodes, connections int
		pieceBytes, rate             int64
		then                         time.Duration // after a start in which rendering is what takes time
		want                         int
	}{
		"one URL":             {nodes: 1, pieceBytes: 1 << 20, then: rendering, want: 36},
		"five nodes":          {nodes: 5, pieceBytes: 1 << 20, then: rendering, want: 60},
		"many nodes":          {nodes: 100, pieceBytes: 1 << 20, then: rendering, want: 256},
		"large pieces":        {nodes: 16, pieceBytes: 60 << 20, then: rendering, want: 51},
		"full link":           {nodes: 16, pieceBytes: 1 << 20, then: 5000 * ms, want: 4},
		"long link":           {nodes: 16, connections: 25, pieceBytes: 1 << 20, then: 5000 * ms, want: 25},
		"long link, one node": {nodes: 1, connections: 900, pieceBytes: 1 << 20, then: 5000 * ms, want: 96},
		"limited rate":        {nodes: 16, pieceBytes: 1 << 20, rate: 1e6, then: 5000 * ms, want: 1},
		"paced nodes":         {nodes: 16, pieceBytes: 1 << 20, then: 1500 * ms, want: 192},
		"held steady":         {nodes: 16, pieceBytes: 1 << 20, then: 3000 * ms, want: 192},
		"fixed":               {parallel: 7, nodes: 16, connections: 25, pieceBytes: 60 << 20, then: rendering, want: 7},
	} {
		w := &windowTest{window: newWindow(DownloadOptions{Parallel: tc.parallel, BytesPerSecond: tc.rate}), nodes: tc.nodes, pieceBytes: tc.pieceBytes}
		most := 0
		for i := range 1500 {
			took := rendering
			w.fill()
			if i > 500 {
				took = tc.then
			}
			if i > 1000 {
				most = max(most, w.asked)
			}
			w.need(tc.connections)
			w.land(0, took)
			w.leave(w.now)
		}
		must.Equal(t, name+": the most pieces that are asked for", most, tc.want)
	}
}

func TestWindowKeepsInStoreWhatTheWriterWillSoonTake(t *testing.T) {
	t.Parallel()
	for perPiece, want := range map[time.Duration]int{time.Minute: 4, 10 * time.Millisecond: 151, time.Millisecond: 256} {
		w, most := &windowTest{window: newWindow(DownloadOptions{}), nodes: 4, pieceBytes: 3 << 20}, 0
		for range 1000 {
			w.landFrom(0)
			most, w.now = max(most, len(w.places)), w.now.Add(perPiece)
			w.leave(w.now)
		}
		must.Equal(t, "the most pieces for a writer that takes "+perPiece.String(), most, want)
	}
}

func TestOneLatePieceHoldsUpNoOtherUntilMemoryIsFull(t *testing.T) {
	w := &windowTest{window: newWindow(DownloadOptions{}), nodes: 4, pieceBytes: 3 << 20}
	w.landFrom(1)
	if w.bytes > maxWindowBytes || w.bytes < maxWindowBytes*9/10 {
		t.Errorf("%d pieces entered, which take %d bytes", w.entered, w.bytes)
	}
	for i, at := range w.places {
		must.Equal(t, "whether piece "+strconv.Itoa(i)+" may be unpacked", isClosed(at.near), i < coresPerDownload())
	}
}
