package render

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// copies is a table whose columns all hold the same noise, as rows of a replica.
type copies struct {
	Rows
	rows []schema.Row
}

func (c copies) Scan(_ base.Span, _ func(int) error, yield func(base.Timestamp, schema.Row) error) (err error) {
	for i := 0; i < len(c.rows) && err == nil; i++ {
		err = yield(1, c.rows[i])
	}
	return err
}

func (copies) Span() base.Span { return base.TableSpan(1) }

func newRenderer(t testing.TB) *Renderer {
	counts := metrics.New(nil, nil, nil)
	pacer := pace.New(governor.Start(t.Context(), governor.Config{Dedicated: true}), counts)
	return &Renderer{codec: must.Get(piece.NewCodec()), pacer: pacer, metrics: counts, log: slog.New(slog.DiscardHandler)}
}

func TestAPieceIsNeverLongerAsColumnsThanAsText(t *testing.T) {
	for _, tc := range []struct {
		columns, rows int
		asColumns     bool
	}{{1, 20_000, true}, {8, 2000, false}, {500, 1, false}, {1, 200_000, true}} {
		def := schema.Definition{Name: "t", PrimaryKey: []string{"c0"}}
		for i := range tc.columns {
			def.Columns = append(def.Columns, schema.Column{Name: fmt.Sprint("c", i), Type: schema.String})
		}
		table, random := must.Get(schema.Compile(def)), rand.New(rand.NewPCG(1, 2))
		var replica copies
		var want []byte
		for range tc.rows {
			b, noise := table.NewBuilder(), fmt.Appendf(nil, "%016x%016x", random.Uint64(), random.Uint64())
			for i := range tc.columns {
				must.Do(b.Set(i, noise))
			}
			replica.rows = append(replica.rows, must.Get(b.AppendRow(nil)))
			want = table.AppendLine(want, base.CSV, replica.rows[len(replica.rows)-1])
		}
		n := newRenderer(t)
		render := func(asColumns bool) piece.Frames {
			all := piece.Tally{Rows: int64(tc.rows), Size: base.Size{Bytes: int64(len(want))}}
			r := n.newJob(table, piece.Request{Format: base.CSV, Span: replica.Span(), Columns: asColumns, Want: all}, new(piece.Buffer))
			must.Get(r.run(t.Context(), replica))
			must.Do(r.out.Frames.Check(int64(len(want))))
			return r.out.Frames
		}
		text, packed := render(false), render(true)
		if first, _, _ := packed.Cut(); len(packed) > len(text) || (first[0] == columns.Mark) != tc.asColumns {
			t.Errorf("%+v: %d bytes that begin with %q, where text takes %d", tc, len(packed), first[0], len(text))
		}
		got := must.Get(n.codec.AppendText(nil, packed, int64(len(want)), columns.NewDecoder(table, base.CSV)))
		must.Equal(t, "right bytes", bytes.Equal(got, want), true)
	}
}
