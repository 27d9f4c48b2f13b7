package export_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

var (
	standard = exporttest.Options{Nodes: 4, Replicas: 2, Rows: 8000, RowsPerPiece: 800, CacheBytes: 1 << 30}
	formats  = []base.Format{base.NDJSON, base.CSV}
)

func TestAnyPartFromAnyNode(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	random := rand.New(rand.NewPCG(3, 4))
	for _, format := range formats {
		e, want := c.Export(format, 1), c.File(format)
		size := e.Size.Bytes
		parts := [][2]int64{{0, size}, {0, 0}, {size, size}, {0, 1}, {size - 1, size}}
		for range 30 {
			start := random.Int64N(size)
			parts = append(parts, [2]int64{start, min(size, start+random.Int64N(1<<random.IntN(20)))})
		}
		for _, p := range parts {
			for _, compress := range []bool{false, true} {
				got, err := read(t, open(t, c.Nodes[random.IntN(len(c.Nodes))], e), p[0], p[1], compress)
				if err != nil || !bytes.Equal(got, want[p[0]:p[1]]) {
					t.Fatalf("%v, bytes %v, compress %v: got %d bytes and the error %v", format, p, compress, len(got), err)
				}
			}
		}
	}
}

func TestEmptyTable(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, RowsPerPiece: 10})
	for _, format := range formats {
		wantWholeFile(t, c, c.Nodes[0], c.Export(format, 1))
	}
}

func TestPartnersShareOneScan(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, standard)
		var partners sync.WaitGroup
		for i := range 12 {
			e := c.Export(base.NDJSON, meta.KeyID(i))
			partners.Go(func() { wantWholeFile(t, c, c.Nodes[i%len(c.Nodes)], e) })
		}
		partners.Wait()
		if got := scanned(c); got != standard.Rows {
			t.Errorf("scanned %d rows, want %d", got, standard.Rows)
		}
	})
}

func TestPartnersOnOneNodeShareEachTransfer(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := standard
		o.Replicas = o.Nodes // so that nodes ask each other only for whole pieces
		c := exporttest.Start(t, o)
		var partners sync.WaitGroup
		for i := range 6 {
			e := c.Export(base.NDJSON, meta.KeyID(i))
			partners.Go(func() { wantWholeFile(t, c, c.Nodes[0], e) })
		}
		partners.Wait()
		var asked int64
		for _, n := range c.Nodes {
			asked += n.Asked.Load()
		}
		if pieces := int64(o.Rows / o.RowsPerPiece); asked == 0 || asked > pieces {
			t.Errorf("the homes of %d pieces were asked %d times", pieces, asked)
		}
	})
}

func TestOneBadNodeIsRoutedAround(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for name, fault := range map[string]func(*exporttest.Node){
		"dead":    (*exporttest.Node).Kill,
		"paused":  func(n *exporttest.Node) { n.Paused.Store(true) },
		"lagging": func(n *exporttest.Node) { n.Lagging.Store(true) },
		"corrupt": func(n *exporttest.Node) { n.Corrupt.Store(true) },
		"cut off": func(n *exporttest.Node) { n.CutOff.Store(true) },
		"no disk": func(n *exporttest.Node) { os.RemoveAll(n.CacheDir) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := exporttest.Start(t, standard)
			fault(c.Nodes[1])
			wantWholeFile(t, c, c.Nodes[0], c.Export(base.CSV, 1))
		})
		t.Run(name+", by an export node", func(t *testing.T) {
			t.Parallel()
			o := standard
			o.ExportNodes = 1
			c := exporttest.Start(t, o)
			fault(c.Nodes[1])
			wantWholeFile(t, c, c.Nodes[o.Nodes], c.Export(base.CSV, 1))
		})
	}
}

// A piece that spans two ranges must be had even if each range has only one sound replica.
func TestCorruptReplicasAtEveryPosition(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		for bad := range 4 {
			c := exporttest.Start(t, exporttest.Options{Nodes: 4, Replicas: 2, Rows: 400, RowsPerPiece: 10})
			c.Nodes[bad].Corrupt.Store(true)
			c.Nodes[0].SetMaxWait(5 * time.Second)
			wantWholeFile(t, c, c.Nodes[0], c.Export(base.NDJSON, 1))
		}
	})
}

func TestBusyPeerIsNotTakenForDead(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 2, Replicas: 1, Rows: 9, RowsPerPiece: 10, CacheBytes: 1 << 20})
		c.Nodes[0].ScanDelay.Store(int64(1500 * time.Millisecond))
		wantWholeFile(t, c, c.Nodes[1], c.Export(base.NDJSON, 1))
		if got := scanned(c); got != 9 {
			t.Errorf("scanned %d rows, want 9", got)
		}
	})
}

func TestUnreadableRangeIsNeverSkipped(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for name, fault := range map[string]func(*exporttest.Node) *atomic.Bool{
		"lagging": func(n *exporttest.Node) *atomic.Bool { return &n.Lagging },
		"corrupt": func(n *exporttest.Node) *atomic.Bool { return &n.Corrupt },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := exporttest.Start(t, standard)
			e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
			set := func(on bool) {
				fault(c.Nodes[2]).Store(on)
				fault(c.Nodes[3]).Store(on)
			}
			set(true) // both replicas of the third range, which begins with the sixth piece
			want := bytes.Join(c.Lines(base.NDJSON)[:5*standard.RowsPerPiece], nil)
			// The node's patience is cut only once the sound pieces are through, however long a busy machine takes over them.
			client := &milestoneClient{at: len(want), reached: func() { n.SetMaxWait(time.Second) }}
			err := open(t, n, e).Send(t.Context(), client, 0, e.Size.Bytes, false)
			if got := client.Bytes(); base.CodeOf(err) != base.Unavailable || !bytes.Equal(got, want) {
				t.Fatalf("got %d bytes and the error %v; want %d and unavailable", len(got), err, len(want))
			}
			time.AfterFunc(200*time.Millisecond, func() { set(false) })
			wantWholeFile(t, c, c.Nodes[1], e)
		})
	}
}

func TestShortListOfPiecesIsRefused(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	c.Pieces = append(c.Pieces[:1], c.Pieces[2:]...)
	c.Nodes[0].SetMaxWait(200 * time.Millisecond)
	e := c.Export(base.NDJSON, 1)
	if got, err := read(t, open(t, c.Nodes[0], e), 0, e.Size.Bytes, false); base.CodeOf(err) != base.Unavailable || len(got) > 0 {
		t.Errorf("got %d bytes and the error %v; want none and unavailable", len(got), err)
	}
}

func TestCacheIsBoundedAndDisposable(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	small := exporttest.Options{Nodes: 1, Replicas: 1, Rows: 8000, RowsPerPiece: 800, CacheBytes: 100_000}
	c := exporttest.Start(t, small)
	e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
	files := func() []string {
		names, _ := filepath.Glob(filepath.Join(n.CacheDir, "*"))
		return names
	}
	wantWholeFile(t, c, n, e)
	var onDisk int64
	for _, name := range files() {
		content, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		onDisk += int64(len(content))
		content[len(content)/2] ^= 1
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if onDisk == 0 || onDisk > small.CacheBytes || onDisk != n.CacheBytes() {
		t.Errorf("%d bytes on disk, %d reported, and the limit is %d", onDisk, n.CacheBytes(), small.CacheBytes)
	}
	n.CoolCache()
	// The file's end is what the cache holds, and compressed frames are passed on unopened.
	start := e.Size.Bytes * 85 / 100
	if got, err := read(t, open(t, n, e), start, e.Size.Bytes, true); err != nil || !bytes.Equal(got, c.File(e.Format)[start:]) {
		t.Errorf("from a damaged cache, got %d bytes and the error %v", len(got), err)
	}
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndReleased })
	eventually(t, "the cache was emptied", func() bool { return n.CacheBytes() == 0 && len(files()) == 0 })
}

func TestRenderingsOfANamedSnapshotLastAsLongAsItDoes(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 80, RowsPerPiece: 20, CacheBytes: 1 << 30})
	n, e := c.Nodes[0], c.Export(base.NDJSON, 1)
	c.Change(func(c *meta.Catalog) { c.Snapshots = []meta.Snapshot{{Name: "nightly", TS: e.TS}} })
	wantWholeFile(t, c, n, e)
	cached := n.CacheBytes()
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndReleased })
	n.PruneAfter(6 * time.Hour)
	must.Equal(t, "the cache is whole between two partners", cached > 0 && n.CacheBytes() == cached, true)
	c.Change(func(c *meta.Catalog) { c.Snapshots = nil })
	n.PruneAfter(6 * time.Hour)
	must.Equal(t, "the cache after the snapshot", n.CacheBytes(), 0)
}

func TestRenderingsOutliveTheirExportForAWhile(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		otherExport bool
		after       time.Duration
		kept        bool
	}{{false, 0, true}, {false, 4 * time.Second, false}, {true, 4 * time.Second, true}, {true, time.Minute, false}} {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 80, RowsPerPiece: 20, CacheBytes: 1 << 30})
		n, e := c.Nodes[0], c.Export(base.NDJSON, 1)
		if tc.otherExport {
			c.Export(base.CSV, 2)
		}
		wantWholeFile(t, c, n, e)
		c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndReleased })
		n.PruneAfter(tc.after)
		if (n.CacheBytes() > 0) != tc.kept {
			t.Errorf("%+v: the cache has %d bytes", tc, n.CacheBytes())
		}
	}
}

func TestStalledDownloadIsBrokenOff(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e := c.Export(base.NDJSON, 1)
	_, onStaleNode := stall(t, open(t, c.Nodes[0], e))
	_, onSoundNode := stall(t, open(t, c.Nodes[1], e))
	c.Nodes[0].CutOff.Store(true)
	if err := <-onStaleNode; !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("on a node that is cut off: %v", err)
	}
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndLease })
	if err := <-onSoundNode; !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("after the export's end: %v", err)
	}
}

func TestNothingIsSentAfterTheEnd(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e := c.Export(base.NDJSON, 1)
	f := open(t, c.Nodes[0], e)
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Ended = base.EndBudget })
	if got, err := read(t, f, 0, 10, false); len(got) > 0 || err == nil || base.AsError(err).Reason != base.EndBudget {
		t.Errorf("got %d bytes and the error %v", len(got), err)
	}
}

func TestStalledClientsStarveNobody(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
	n.SetReadingPieces(1)
	stalled, result := stall(t, open(t, n, e))
	wantWholeFile(t, c, n, e)
	close(stalled.resume)
	if err := <-result; err != nil || !bytes.Equal(stalled.Bytes(), c.File(e.Format)) {
		t.Errorf("after its stall, a client got %d bytes and the error %v", stalled.Len(), err)
	}
}

func TestStalledClientsGiveUpWhatTheyReadAhead(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
	n.SetAheadPieces(1)
	stalled, result := stall(t, open(t, n, e))
	if n.CanReadAhead() {
		t.Fatal("the stalled client has not read ahead")
	}
	eventually(t, "others can read ahead", n.CanReadAhead)
	close(stalled.resume)
	if err := <-result; err != nil || !bytes.Equal(stalled.Bytes(), c.File(e.Format)) {
		t.Errorf("after its stall, a client got %d bytes and the error %v", stalled.Len(), err)
	}
}

func TestActivity(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, standard)
		e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
		f := open(t, n, e)
		active := func() bool { return len(n.TakeActivity()) > 0 }

		if _, err := read(t, f, 0, 100_000, true); err != nil {
			t.Fatal(err)
		}
		if got := n.TakeActivity(); len(got) != 1 || got[0].Export != e.ID || got[0].SentBytes != 100_000 {
			t.Errorf("after a download: %v", got)
		}
		if _, err := f.PositionOf(t.Context(), 1000); err != nil || active() {
			t.Errorf("asking for a token counts, or failed: %v", err)
		}
		if _, err := f.Pieces(t.Context(), f.Size()); err != nil || !active() {
			t.Errorf("asking for pieces does not count, or failed: %v", err)
		}

		client, _ := stall(t, f)
		time.Sleep(300 * time.Millisecond)
		active()
		time.Sleep(500 * time.Millisecond)
		if active() {
			t.Error("a client that has stopped reading counts")
		}
		client.delivered.Add(1)
		eventually(t, "taking one byte counts", active)

		for _, n := range c.Nodes {
			n.Lagging.Store(true)
		}
		waiting := c.Export(base.CSV, 1)
		go func() { _, _ = read(t, open(t, n, waiting), 1000, 2000, false) }()
		for range 3 {
			eventually(t, "waiting for the server counts", active)
		}
	})
}

func BenchmarkSend(b *testing.B) {
	for name, mode := range map[string]struct {
		cacheBytes int64
		compress   bool
	}{"render": {0, true}, "cached": {1 << 30, false}, "cached-zstd": {1 << 30, true}} {
		b.Run(name, func(b *testing.B) {
			c := exporttest.Start(b, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 200_000, RowsPerPiece: 20_000, CacheBytes: mode.cacheBytes})
			f := open(b, c.Nodes[0], c.Export(base.NDJSON, 1))
			var client eagerClient
			b.SetBytes(f.Size())
			for b.Loop() {
				client.Reset()
				if err := f.Send(b.Context(), &client, 0, f.Size(), mode.compress); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
