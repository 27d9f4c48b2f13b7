package export_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// inParts has about ten parts, of three pieces each.
var inParts = exporttest.Options{Nodes: 3, Replicas: 3, ExportNodes: 2, Rows: 6000, RowsPerPiece: 200, CacheBytes: 1 << 30, SegmentBytes: 8 << 10}

// asParquet exports the rows of an active export as Parquet, and waits until all parts are made.
func asParquet(t *testing.T, c *exporttest.Cluster, like meta.Export) meta.Export {
	t.Helper()
	e := c.Encode(like.ID, base.Parquet)
	eventually(t, "the parts have been made", func() bool { return c.Prepared(e.ID) })
	return e
}

// wantParts reads all parts, checks that they have the table's rows, and returns their bytes.
func wantParts(t *testing.T, c *exporttest.Cluster, f *export.File) (all []byte) {
	t.Helper()
	var text []byte
	for _, p := range must.Get(f.Parts(t.Context(), 0, 1000)) {
		got, err := read(t, f, p.Offset, p.End(), false)
		if err != nil || sha256.Sum256(got) != p.SHA256 {
			t.Fatalf("part %d has other bytes than are listed: %v", p.Number, err)
		}
		all, text = append(all, got...), must.Get(parquetfile.AppendPartText(t.Context(), text, got))
	}
	must.Equal(t, "whether the parts have the table's rows", bytes.Equal(text, c.File(base.NDJSON)), true)
	return all
}

func TestPartsAreMadeFromOneScanForAllNodes(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := inParts
		o.RowsPerPiece, o.SegmentBytes = 20, 1 // for several pages of the list
		c := exporttest.Start(t, o)
		e := asParquet(t, c, c.Export(base.NDJSON, 0))
		for _, n := range c.Nodes[2:] {
			wantParts(t, c, open(t, n, e))
		}
		must.Equal(t, "parts", len(must.Get(open(t, c.Nodes[0], e).Parts(t.Context(), 0, 1000))), 300)
		must.Equal(t, "rows scanned", scanned(c), o.Rows)
	})
}

func TestAPartResumesAtAnyByteWhateverTheCacheHolds(t *testing.T) {
	t.Parallel()
	var want []byte
	for _, cacheBytes := range []int64{1 << 30, 0, 3 * piece.ChunkBytes / 2} {
		c := exporttest.Start(t, exporttest.Options{Nodes: 2, Replicas: 2, Rows: 75_000, RowsPerPiece: 5000, CacheBytes: cacheBytes, SegmentBytes: 4 << 20})
		e, random := asParquet(t, c, c.Export(base.NDJSON, 0)), rand.New(rand.NewPCG(uint64(cacheBytes), 6))
		if want == nil {
			want = wantParts(t, c, open(t, c.Nodes[0], e))
		}
		for i, from := range []int64{piece.ChunkBytes - 1, piece.ChunkBytes, random.Int64N(int64(len(want)))} {
			for _, n := range c.Nodes {
				n.DropCache()
			}
			if got, err := read(t, open(t, c.Nodes[i%2], e), from, int64(len(want)), false); err != nil || !bytes.Equal(got, want[from:]) {
				t.Fatalf("with a cache of %d, from %d: got %d bytes and the error %v", cacheBytes, from, len(got), err)
			}
		}
	}
}

func TestAPartThatComesOutDifferentlyIsNeverSent(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, inParts)
	e := asParquet(t, c, c.Export(base.NDJSON, 0))
	c.ChangeParts(e, func(parts meta.Parts) { parts[1].SHA256[0]++ }) // as if another release had made it
	for _, n := range c.Nodes {
		f := open(t, n, e)
		p := must.Get(f.Parts(t.Context(), 1, 1))[0]
		got, err := read(t, f, p.Offset+5, p.End(), false)
		if len(got) > 0 || base.CodeOf(err) != base.PreconditionFailed || !strings.Contains(err.Error(), "the same bytes as the encoder parquet-1") {
			t.Fatalf("got %d bytes and the error %v", len(got), err)
		}
	}
}

func TestAPartIsNeverMadeFromWrongRows(t *testing.T) {
	t.Parallel()
	o := inParts
	o.SegmentBytes = 1 << 20 // so that one part has thirty pieces
	c := exporttest.Start(t, o)
	c.Nodes[1].Corrupt.Store(true)
	wantParts(t, c, open(t, c.Nodes[1], asParquet(t, c, c.Export(base.NDJSON, 0))))
	if scanned(c) == o.Rows {
		t.Error("no piece was scanned again, so the wrong replica was never read")
	}
}

func TestPartsAreServedWhileLaterOnesAreBeingMade(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 2, Replicas: 1, Rows: 1000, RowsPerPiece: 200, CacheBytes: 1 << 30, SegmentBytes: 1})
	c.Nodes[1].Lagging.Store(true) // it has the second half of the rows
	e := c.Encode(c.Export(base.NDJSON, 0).ID, base.Parquet)
	f := open(t, c.Nodes[1], e)
	p := must.Get(f.Parts(t.Context(), 1, 9))
	if got, err := read(t, f, p[0].Offset, p[0].End(), false); len(p) != 1 || err != nil || sha256.Sum256(got) != p[0].SHA256 || c.Prepared(e.ID) {
		t.Fatalf("%d parts follow the first, and reading one gave %d bytes and the error %v", len(p), len(got), err)
	}
	c.Nodes[1].Lagging.Store(false)
	eventually(t, "the parts have been made", func() bool { return c.Prepared(e.ID) })
	wantParts(t, c, f) // which still takes the export to be preparing
}

func TestLostPartsAreMadeAheadOfTheirReader(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, inParts)
		f := open(t, c.Nodes[3], asParquet(t, c, c.Export(base.NDJSON, 0)))
		for _, n := range c.Nodes {
			n.DropCache()
		}
		want := inParts.Rows
		for _, p := range must.Get(f.Parts(t.Context(), 0, 5)) {
			want += int(p.Totals.Rows)
		}
		must.Get(read(t, f, 0, 1, false))
		eventually(t, "five parts have been made again", func() bool { return scanned(c) == want })
	})
}

func TestASlicesPartsShowNothingOfTheRestOfTheTable(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		var lists []string
		for _, o := range []exporttest.Options{{Rows: 50_000, RowsPerPiece: 700}, {Rows: 60_000, RowsPerPiece: 9000}} {
			o.Nodes, o.Replicas, o.CacheBytes, o.SegmentBytes = 2, 1, 1<<30, 1<<10
			c := exporttest.Start(t, o)
			parts := must.Get(open(t, c.Nodes[0], asParquet(t, c, prepare(t, c, between("id", 1000, 50_000)))).Parts(t.Context(), 0, 1000))
			must.Equal(t, "whether there are several parts", len(parts) > 1, true)
			for i := range parts {
				parts[i].Home = meta.Node{ID: parts[i].Home.ID}
			}
			lists = append(lists, fmt.Sprint(parts))
		}
		must.Equal(t, "the parts in a table with other rows and ranges", lists[1], lists[0])
	})
}

// A report has no effect if it comes between the end of one export and the creation of another that waits for the same. The leader may see neither of those.
func TestAnExportIsPreparedAlthoughTheFirstReportFoundNoExport(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 200, RowsPerPiece: 200, CacheBytes: 1 << 30, SegmentBytes: 1 << 20})
	c.FutileReports.Store(1)
	slice := prepare(t, c, share(0, 2))
	c.FutileReports.Store(1)
	asParquet(t, c, slice)
}

func TestAListOfPartsWaitsWhileTheMetaGroupHasTooMany(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, inParts)
		huge := asParquet(t, c, c.Export(base.NDJSON, 0))
		c.ChangeExport(huge.ID, func(e *meta.Export) { e.TextBytes = 1 << 50 })
		e := c.Encode(c.Export(base.CSV, 0).ID, base.Zstd)
		time.Sleep(300 * time.Millisecond)
		must.Equal(t, "rows scanned", scanned(c), inParts.Rows)
		c.ChangeExport(huge.ID, func(e *meta.Export) { e.Ended = base.EndReleased })
		eventually(t, "the parts have been made", func() bool { return c.Prepared(e.ID) })
	})
}
