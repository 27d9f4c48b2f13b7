package export_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

var manyPieces = exporttest.Options{Nodes: 2, Replicas: 1, Rows: 120, RowsPerPiece: 4, CacheBytes: 1 << 30}

// rowEnds is the naive model of a file: every offset at which a row ends, after a zero.
func rowEnds(c *exporttest.Cluster, format base.Format) (ends []export.Position) {
	lines := c.Lines(format)
	ends = []export.Position{{}}
	for i, line := range lines {
		end := export.Position{Offset: ends[i].Offset + int64(len(line))}
		if row := i - (len(lines) - len(c.Rows)); row >= 0 {
			end.LastKey = c.Table.AppendKey(nil, c.Rows[row])
		}
		ends = append(ends, end)
	}
	return ends
}

func lastEnd(ends []export.Position, offset int64) int {
	if i := slices.IndexFunc(ends, func(p export.Position) bool { return p.Offset > offset }); i >= 0 {
		return i - 1
	}
	return len(ends) - 1
}

func TestPositionsAndPagesMatchTheModel(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, manyPieces)
	random := rand.New(rand.NewPCG(5, 6))
	for _, format := range formats {
		f, ends := open(t, c.Nodes[0], c.Export(format, 1)), rowEnds(c, format)
		for _, end := range ends {
			for offset := max(0, end.Offset-1); offset <= min(f.Size(), end.Offset+1); offset++ {
				i := lastEnd(ends, offset)
				want := export.Position{Offset: offset, LastKey: ends[i].LastKey, Past: offset - ends[i].Offset}
				if got, err := f.PositionOf(t.Context(), offset); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
					t.Fatalf("%v: the position is %v, %v; want %v", format, got, err, want)
				}

				limit := 1 + random.Int64N(1<<random.IntN(12))
				if next := i + random.IntN(6); next < len(ends) && ends[next].Offset > offset && random.IntN(2) == 0 {
					limit = ends[next].Offset - offset
				}
				want = ends[min(max(lastEnd(ends, offset+limit), i+1), len(ends)-1)]
				got, err := f.PageEnd(t.Context(), offset, limit)
				if err != nil || got.Offset != want.Offset || got.Offset < f.Size() && !bytes.Equal(got.LastKey, want.LastKey) {
					t.Fatalf("%v: %d bytes from %d end at %v, %v; want %v", format, limit, offset, got, err, want)
				}
			}
		}
	}
}

func TestPiecesTileTheFile(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, exporttest.Options{Nodes: 3, Replicas: 1, Rows: 300, RowsPerPiece: 2})
	for _, format := range formats {
		f, want := open(t, c.Nodes[0], c.Export(format, 1)), c.File(format)
		homes := map[base.NodeID]bool{}
		for offset := int64(0); offset < f.Size(); {
			pieces, err := f.Pieces(t.Context(), offset+1)
			if err != nil || len(pieces) == 0 {
				t.Fatalf("at %d: %d pieces, %v", offset, len(pieces), err)
			}
			for _, p := range pieces {
				if p.Offset != offset || p.Size.Bytes == 0 || p.Size.Checksum != schema.Checksum(want[offset:][:p.Size.Bytes]) {
					t.Fatalf("at %d: %+v", offset, p)
				}
				offset += p.Size.Bytes
				homes[p.Sender.ID] = true
			}
		}
		if len(homes) != 3 || scanned(c) > 0 {
			t.Errorf("the homes are %v, and %d rows were scanned", homes, scanned(c))
		}
	}
}

func TestReleasedBytes(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, manyPieces)
	e, want := c.Export(base.NDJSON, 1), c.File(base.NDJSON)
	f := open(t, c.Nodes[0], e)
	kept := c.Sections[0].Totals.In[base.NDJSON].Bytes
	confirmed := kept + c.Sections[1].Totals.In[base.NDJSON].Bytes
	c.ChangeExport(e.ID, func(e *meta.Export) { e.Confirmed = confirmed })
	c.Change(func(catalog *meta.Catalog) { catalog.Pins[0].Tables[0].From = c.Sections[1].Span.Start })
	released := func(err error) bool { return err != nil && base.AsError(err).Reason == base.EndReleased }

	if _, err := read(t, f, kept-1, kept, false); !released(err) {
		t.Errorf("below the mark: %v", err)
	}
	if err := open(t, c.Nodes[0], e).Readable(t.Context(), 0); !released(err) {
		t.Errorf("Readable below the mark: %v", err)
	}
	if got, err := read(t, f, kept, f.Size(), false); err != nil || !bytes.Equal(got, want[kept:]) {
		t.Errorf("from the mark: %d bytes, %v", len(got), err)
	}
	for past := range int64(2) {
		if at, err := f.PositionOf(t.Context(), kept+past); err != nil || at.LastKey != nil || at.Past != past {
			t.Errorf("the position %d past the mark: %v, %v", past, at, err)
		}
	}
	for _, n := range c.Nodes {
		n.Lagging.Store(true)
		n.DropCache()
	}
	if _, err := read(t, f, confirmed-1, confirmed, false); !released(err) {
		t.Errorf("confirmed, and on no replica: %v", err)
	}
}
