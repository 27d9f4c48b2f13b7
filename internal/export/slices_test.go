package export_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

func between(column string, from, to int64) schema.Slice {
	return schema.Slice{Where: []schema.Condition{
		{Column: column, Op: schema.GreaterOrEqual, Value: fmt.Append(nil, from)}, {Column: column, Op: schema.Less, Value: fmt.Append(nil, to)},
	}}
}

// share returns one of some slices that each have rows all over the table.
func share(i, of int64) schema.Slice {
	return between("balance", i*(math.MaxInt64/of), (i+1)*(math.MaxInt64/of))
}

// prepare exports a slice as NDJSON, and waits until it is active.
func prepare(t *testing.T, c *exporttest.Cluster, slice schema.Slice) meta.Export {
	t.Helper()
	id := c.Slice(base.NDJSON, slice)
	eventually(t, "the slice has been measured", func() bool { return c.Prepared(id) })
	return meta.Export{ID: id}
}

func wantSlice(t *testing.T, c *exporttest.Cluster, f *export.File, slice schema.Slice) []byte {
	t.Helper()
	got, err := read(t, f, 0, f.Size(), false)
	if want := slicetest.Filter(exporttest.Ledger, slice, c.File(base.NDJSON)); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes and the error %v; want the slice's %d", len(got), err, len(want))
	}
	return got
}

func TestSlicesThatComeInTurnShareOneScan(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := standard
		o.Rows, o.RowsPerPiece, o.ExportNodes = 2000, 200, 2
		c := exporttest.Start(t, o)
		for i := range int64(20) {
			f := open(t, c.Nodes[i%6], prepare(t, c, share(i, 20)))
			wantSlice(t, c, f, share(i, 20))
			must.Equal(t, "pieces of a small slice", len(must.Get(f.Pieces(t.Context(), 0))), 1)
		}
		must.Equal(t, "rows scanned", scanned(c), o.Rows)
	})
}

// Each scan's rows are in memory at once, with a cell for every added column.
func TestRowsThatHaveGainedManyColumnsAreFetchedAFewAtATime(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := standard
		o.Rows, o.RowsPerPiece = 2400, 600 // so a section ends with an empty piece
		o.Added = manyColumns(400)
		c := exporttest.Start(t, o)
		c.Nodes[0].Corrupt.Store(true)
		slice := share(0, 2)
		slice.Columns = []string{"id", "balance"}
		wantSlice(t, c, open(t, c.Nodes[1], prepare(t, c, slice)), slice)
		var short int64
		for _, n := range c.Nodes {
			short += n.InShortScans.Load()
		}
		if short < int64(o.Rows) {
			t.Errorf("only %d of %d rows were fetched in short scans", short, o.Rows)
		}
	})
}

func manyColumns(count int) (columns []schema.Column) {
	for i := range count {
		columns = append(columns, schema.Column{Name: fmt.Sprintf("added_%050d", i), Type: schema.String})
	}
	return columns
}

func TestRowsThatWereDeletedBeforeManyColumnsWereAddedAreFetchedAFewAtATime(t *testing.T) {
	quick.SkipUnlessLong(t)
	memnet.Simulate(t, func(t *testing.T) {
		o := standard
		o.Rows, o.RowsPerPiece = 30_000, 40_000
		c := exporttest.Start(t, o)
		id := c.Deletions(manyColumns(1500))
		eventually(t, "the changes have been measured", func() bool { return c.Prepared(id) })
		var want []byte
		for i := range o.Rows {
			want = fmt.Appendf(want, `{"_op":"delete","id":%d}`+"\n", i)
		}
		f := open(t, c.Nodes[0], meta.Export{ID: id})
		must.Equal(t, "the changes are right", bytes.Equal(must.Get(read(t, f, 0, f.Size(), false)), want), true)
		if most := c.MostReplaced.Load(); most*1500 > 20<<20 {
			t.Errorf("%d deleted rows were widened at once", most)
		}
	})
}

func TestRowsThatVotersSentForSlicesAreNotFetchedAgainForAWholeCopy(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := standard
		o.Rows, o.RowsPerPiece, o.ExportNodes = 2000, 200, 2
		c := exporttest.Start(t, o)
		prepare(t, c, share(0, 20))
		for scans, format := range []base.Format{base.NDJSON, base.CSV} {
			f := open(t, c.Nodes[o.Nodes], c.Export(format, 0))
			must.Equal(t, "the whole copy is right", bytes.Equal(must.Get(read(t, f, 0, f.Size(), false)), c.File(format)), true)
			must.Equal(t, "rows scanned", scanned(c), (1+scans)*o.Rows)
			for _, n := range c.Nodes {
				n.DropCache()
			}
		}
	})
}

func TestASmallSliceAsksEachHomeOnceForAllOfItsSections(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 3, Rows: 3000, RowsPerPiece: 25, CacheBytes: 1 << 30})
	asked := func() (requests int64) {
		for _, n := range c.Nodes[1:] {
			requests += n.Asked.Swap(0)
		}
		return requests
	}
	prepare(t, c, share(0, 20))
	requests := asked()
	for i := range int64(3) { // one of which is not the first that its node measures
		wantSlice(t, c, open(t, c.Nodes[0], prepare(t, c, share(1+i, 20))), share(1+i, 20))
		requests = min(requests, asked())
	}
	if requests >= int64(len(c.Sections))/2 { // it takes five, unless a node seems silent for a moment
		t.Errorf("measuring and gathering %d sections took %d requests", len(c.Sections), requests)
	}
}

func TestAConditionOnTheKeyScansOnlyItsPieces(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, standard)
		slice := between("id", 2500, 3300) // in the fourth and fifth pieces
		wantSlice(t, c, open(t, c.Nodes[0], prepare(t, c, slice)), slice)
		must.Equal(t, "rows scanned", scanned(c), 2*standard.RowsPerPiece)

		none := between("id", 5, 5)
		wantSlice(t, c, open(t, c.Nodes[0], prepare(t, c, none)), none)
		must.Equal(t, "rows scanned, after a slice that can have none", scanned(c), 2*standard.RowsPerPiece)
	})
}

func TestASliceIsNeverMeasuredFromWrongRows(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	c.Nodes[1].Corrupt.Store(true)
	slice := schema.Slice{Columns: []string{"id", "balance"}}
	wantSlice(t, c, open(t, c.Nodes[1], prepare(t, c, slice)), slice)
	if scanned(c) == standard.Rows {
		t.Error("no piece was scanned again, so the wrong replica was never read")
	}
}

func TestASliceHasTheSameBytesWhateverTheCachesHaveLost(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for _, cacheBytes := range []int64{0, 1 << 30} {
		c := exporttest.Start(t, exporttest.Options{Nodes: 3, Replicas: 2, Rows: 40_000, RowsPerPiece: 5000, CacheBytes: cacheBytes})
		slice, random := share(0, 1), rand.New(rand.NewPCG(5, 6))
		e := prepare(t, c, slice)
		want := wantSlice(t, c, open(t, c.Nodes[0], e), slice)
		for i := range 6 {
			for _, n := range c.Nodes {
				if i%2 == 0 {
					n.DropCache()
					continue
				}
				n.CoolCache()
				for _, path := range must.Get(filepath.Glob(n.CacheDir + "/*")) {
					if data, err := os.ReadFile(path); err == nil && len(data) > 0 {
						data[[]int{len(data) / 2, len(data) - 1}[i/2%2]] ^= 1
						_ = os.WriteFile(path, data, 0o600) // the cache may have removed it
					}
				}
			}
			from := random.Int64N(int64(len(want)))
			if got, err := read(t, open(t, c.Nodes[i%3], e), from, int64(len(want)), true); err != nil || !bytes.Equal(got, want[from:]) {
				t.Fatalf("round %d, from %d: got %d bytes and the error %v", i, from, len(got), err)
			}
		}
	}
}

func TestASlicesPiecesShowNothingOfTheRestOfTheTable(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		var lists []string
		for _, o := range []exporttest.Options{{Rows: 50_000, RowsPerPiece: 700}, {Rows: 60_000, RowsPerPiece: 9000}} {
			o.Nodes, o.Replicas, o.CacheBytes = 2, 1, 1<<30
			c := exporttest.Start(t, o)
			f, list := open(t, c.Nodes[0], prepare(t, c, between("id", 1000, 50_000))), ""
			pieces := must.Get(f.Pieces(t.Context(), 0))
			for _, p := range pieces {
				list += fmt.Sprintln(p.Offset, p.Size, p.Sender.ID)
			}
			lists = append(lists, list)
			if len(pieces) < 2 {
				t.Fatalf("there are only %d pieces", len(pieces))
			}
		}
		must.Equal(t, "the pieces in a table with other rows and ranges", lists[1], lists[0])
	})
}

func TestASectionOfManyPiecesIsListedByMeasuringItAgain(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 2, Replicas: 1, Rows: 80_000, RowsPerPiece: 5000, CacheBytes: 1 << 30})
	slice := between("id", 10, 79_000)
	e := prepare(t, c, slice)
	c.JoinMeasuredSections()
	f := open(t, c.Nodes[1], e)
	if pieces := must.Get(f.Pieces(t.Context(), 0)); len(pieces) < 3 {
		t.Fatalf("%d bytes have only %d pieces", f.Size(), len(pieces))
	}
	wantSlice(t, c, f, slice)
}

func TestASmallSliceDoesNotWaitForTheRoomOfLargeExports(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 200, CacheBytes: 1 << 30})
	c.Nodes[0].TakeSharedPieces()
	wantSlice(t, c, open(t, c.Nodes[0], prepare(t, c, share(3, 20))), share(3, 20))
}

func TestASmallSliceIsPreparedWhileManyOthersWaitForScans(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 200, CacheBytes: 1 << 30})
	prepare(t, c, share(0, 20))
	c.Nodes[0].ScanDelay.Store(int64(time.Hour))
	for i := range 64 { // these need batches in another order
		c.Slice(base.NDJSON, schema.Slice{Where: []schema.Condition{{Column: "memo", Op: schema.Greater, Value: fmt.Appendf(nil, `"%d"`, i)}}})
	}
	eventually(t, "they wait for the scan", func() bool { return c.Nodes[0].Fillers() >= 16 })
	prepare(t, c, share(1, 20))
}

func TestRowsThatCompressToLittleStillWaitForACore(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 50, RowsPerPiece: 20, CacheBytes: 1 << 30, LongMemos: true})
	prepare(t, c, share(0, 2))
	release := c.Nodes[0].HoldCores(t.Context())
	large := c.Slice(base.NDJSON, share(0, 1))
	prepare(t, c, between("balance", 0, 1))
	prepare(t, c, between("balance", 1, 2))
	must.Equal(t, "5 MB of rows were unpacked without a core", c.Prepared(large), false)
	release()
	eventually(t, "the large slice has been measured", func() bool { return c.Prepared(large) })
}

func TestAHomeSortsItsNextSectionsUnasked(t *testing.T) {
	t.Parallel()
	o := exporttest.Options{Nodes: 1, Replicas: 1, Rows: 60_000, RowsPerPiece: 4000, CacheBytes: 1 << 30}
	c := exporttest.Start(t, o)
	f := open(t, c.Nodes[0], prepare(t, c, share(0, 1)))
	eventually(t, "the sorting has ended", func() bool { return c.Nodes[0].Fillers() == 0 })
	c.Nodes[0].DropCache()
	must.Get(read(t, f, 0, 1, false))
	eventually(t, "the whole table has been sorted again", func() bool { return scanned(c) >= 2*o.Rows })
}
