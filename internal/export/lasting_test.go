package export_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// giveUp begins a download, and hangs up once a node is in the middle of a scan for it. That node's governor stays shut.
func giveUp(t *testing.T, f *export.File, scanner *exporttest.Node) {
	t.Helper()
	scanner.Governor.Shut.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- f.Send(ctx, new(eagerClient), 0, f.Size(), false) }()
	eventually(t, "the scan began", func() bool { return scanner.Governor.Waiting.Load() > 0 })
	cancel()
	if err := <-ended; err == nil {
		t.Fatal("the download ended without an error")
	}
}

func TestARenderingOutlastsTheRequestThatBeganIt(t *testing.T) {
	for name, o := range map[string]exporttest.Options{
		"on one node":        {Nodes: 1, CacheBytes: 1 << 30},
		"for an export node": {Nodes: 1, ExportNodes: 1, CacheBytes: 1 << 30},
		"without a cache":    {Nodes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Simulate(t, func(t *testing.T) {
				o.Replicas, o.Rows, o.RowsPerPiece = 1, 2000, 3000
				c := exporttest.Start(t, o)
				e, scanner, home := c.Export(base.NDJSON, 1), c.Nodes[0], c.Nodes[len(c.Nodes)-1]
				giveUp(t, open(t, home, e), scanner)
				again := make(chan struct{})
				go func() {
					defer close(again)
					wantWholeFile(t, c, home, e)
				}()
				eventually(t, "the next request waits for the piece", func() bool { return home.Fillers() == 2 })
				scanner.Governor.Shut.Store(false)
				<-again
				must.Equal(t, "the rows that were scanned", scanned(c), o.Rows)
			})
		})
	}
}

func TestARenderingEndsWithTheLastExportThatNeedsIt(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 3000, CacheBytes: 1 << 30})
	e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
	giveUp(t, open(t, n, e), n)
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndReleased })
	eventually(t, "the scan ended", func() bool { return n.Governor.Waiting.Load() == 0 })
}

func TestAPeerBehindASlowLinkHoldsUpNoDownload(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	const forGood = 1 << 40
	for name, k := range map[string]struct {
		replicas, reader int
		trickles         []int64 // by node; the last is the export node
	}{
		"the home":         {1, 0, []int64{0, forGood}},
		"a replica":        {2, 2, []int64{forGood, 0, 0}},
		"the other one":    {2, 2, []int64{0, forGood, 0}},
		"the only replica": {1, 1, []int64{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := exporttest.Start(t, exporttest.Options{Nodes: k.replicas, Replicas: k.replicas, ExportNodes: 1, Rows: 2000, RowsPerPiece: 3000, CacheBytes: 1 << 30})
			for i, answers := range k.trickles {
				c.Nodes[i].Trickles.Store(answers)
			}
			wantWholeFile(t, c, c.Nodes[k.reader], c.Export(base.NDJSON, 1))
		})
	}
}

func TestAPanicInAScanCostsOnlyThatAttempt(t *testing.T) {
	t.Parallel()
	o := standard
	o.ExportNodes = 2 // so that pieces are rendered ahead, borrowed and asked of peers
	c := exporttest.Start(t, o)
	e := c.Export(base.CSV, 1)
	c.Nodes[1].Panics.Store(true)
	for _, n := range []*exporttest.Node{c.Nodes[1], c.Nodes[o.Nodes]} {
		wantWholeFile(t, c, n, e)
	}

	e = c.Export(base.NDJSON, 1)
	for _, n := range c.Nodes {
		n.Panics.Store(true)
	}
	c.Nodes[0].SetMaxWait(time.Second)
	if got, err := read(t, open(t, c.Nodes[0], e), 0, e.Size.Bytes, false); base.CodeOf(err) != base.Unavailable || len(got) > 0 {
		t.Errorf("got %d bytes and the error %v; want none and unavailable", len(got), err)
	}
	for _, n := range c.Nodes {
		n.Panics.Store(false)
	}
	wantWholeFile(t, c, c.Nodes[2], e)
}

// The live table's pins are armed as in an older log, so its scans read whatever was inserted.
func TestRowsThatAreAppendedAreNotReadAndThoseInsertedArePaced(t *testing.T) {
	t.Parallel()
	const inserted = 4000
	l := newLiveTable(t, narrowRows(100))
	last := l.ledger.ID(99) + inserted + 1
	l.put(l.ledger.Row(last, 0))
	at, p, governor := l.pin(nil), l.newPartner(), &l.nodes[0].governor
	costAfter := func(first int64) time.Duration {
		for id := range int64(inserted) {
			l.put(l.ledger.Row(first+id, 0))
		}
		l.buffer.Commit()
		for _, n := range l.nodes {
			n.service.DropCache()
		}
		before := governor.Charged.Load()
		p.check(at, base.NDJSON)
		return time.Duration(governor.Charged.Load() - before)
	}
	const least = inserted * 200 * time.Nanosecond
	l.splitAt(l.key(last + inserted))
	l.nodes[0].lost.Store(new(l.key(last + inserted)))
	if appended := costAfter(last + 1); appended >= least {
		t.Errorf("after rows were appended, the piece cost %v", appended)
	}
	if between := costAfter(last - inserted); between < least {
		t.Errorf("after rows were inserted, the governor was asked for only %v", between)
	}
}

func TestAPieceThatAnOlderPinLeftTooLongIsDivided(t *testing.T) {
	t.Parallel()
	o := narrowRows(1200)
	o.Width, o.segmentBytes = 16<<10, 1<<30
	l := newLiveTable(t, o)
	at, p := l.pin(nil), l.newPartner()
	must.Equal(t, "the pieces of the pin", len(l.pieces(at.ts)), 1)
	for id := int64(0); id < 1200; id += 7 {
		l.delete(l.ledger.ID(id))
	}
	l.buffer.Commit()

	e := l.newExport(p.key.ID, at.ts, base.NDJSON)
	var lists [2][]export.Piece
	for i, n := range l.nodes {
		lists[i] = must.Get(must.Get(n.service.Open(e.ID)).Pieces(t.Context(), 0))
		l.splitAt(l.key(l.ledger.ID(333))) // the second node lists them after a split
	}
	must.Equal(t, "both nodes' lists", fmt.Sprint(lists[1]), fmt.Sprint(lists[0]))
	if len(lists[0]) < 4 || slices.ContainsFunc(lists[0], func(p export.Piece) bool { return p.Size.Bytes > piece.MaxBytes }) {
		t.Errorf("the pieces are %v", lists[0])
	}
	for _, format := range formats {
		p.check(at, format)
	}
}

func TestTheDownloadThatHasStalledLongestIsBrokenOff(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
	stalled := func() (count int) {
		n.BreakOffStalled(func(*meta.Export, time.Duration) bool { count++; return false })
		return count
	}
	_, first := stall(t, open(t, n, e))
	eventually(t, "one has stalled", func() bool { return stalled() == 1 })
	paused, second := stall(t, open(t, n, e))
	eventually(t, "both have stalled", func() bool { return stalled() == 2 })
	if !n.BreakOffStalled(func(*meta.Export, time.Duration) bool { return true }) || <-first == nil {
		t.Error("the first download was not broken off")
	}
	close(paused.resume)
	if err := <-second; err != nil || !bytes.Equal(paused.Bytes(), c.File(e.Format)) {
		t.Errorf("the second got %d bytes and the error %v", paused.Len(), err)
	}
}
