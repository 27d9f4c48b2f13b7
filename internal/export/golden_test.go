package export_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const goldenColumns = `[{"name":"id","type":"int64"},{"name":"count","type":"int64","nullable":true},{"name":"amount","type":"decimal","scale":2},
	{"name":"rate","type":"float64"},{"name":"open","type":"bool","nullable":true},{"name":"at","type":"timestamp"},{"name":"day","type":"date"},
	{"name":"ref","type":"uuid"},{"name":"kind","type":"string"},{"name":"memo","type":"string"},{"name":"doc","type":"json"},{"name":"blob","type":"bytes"}]`

// goldenRow has runs and noise, and values that repeat in the first rows only, so that a long part takes every path of an encoder.
func goldenRow(id int, r *rand.Rand) []byte {
	count := []string{"null", fmt.Sprint(r.IntN(1 + id/20_000*id))}[min(1, r.IntN(5))]
	return fmt.Appendf(nil, `{"id":%d,"count":%s,"amount":"%d.%02d","rate":%d.5,"open":%s,"at":"2027-01-08T10:%02d:00.%06dZ","day":"2027-01-%02d",`+
		`"ref":"%08x-0000-4000-8000-%012x","kind":"kind %d","memo":"%x","doc":{"the same words":%d},"blob":"%04d"}`,
		id, count, r.IntN(2e6)-1e6, r.IntN(100), r.IntN(300), []string{"null", "true", "false"}[id/50%3], r.IntN(60), r.IntN(1e6), 1+id/700%28,
		r.Uint32(), r.Uint32(), r.IntN(2), r.Uint64(), r.IntN(1e6), r.IntN(1e4))
}

// There is no flag to rewrite the golden files. If a change, or a newer library, makes other bytes, the encoder needs a new
// number, and a cluster version that turns it on. Otherwise an upgrade would break the exports that are active during it.
func TestEncodersMakeTheBytesThatTheirNumbersStandFor(t *testing.T) {
	t.Parallel()
	def := schema.Definition{Name: "golden", PrimaryKey: []string{"id"}}
	must.Do(json.Unmarshal([]byte(goldenColumns), &def.Columns))
	table, counts := must.Get(schema.Compile(def)), metrics.New(nil, nil, nil)
	var scale memory.Scale
	renderer := render.New(nil, nil, pace.New(new(exporttest.Governor), counts), counts, scale, nil)
	got := map[string][]byte{}
	for _, count := range []int{0, 20, 60_000} {
		rows, random := make([]schema.Row, count), rand.New(rand.NewPCG(1, 2))
		var totals base.Totals
		for id := range rows {
			rows[id] = must.Get(table.ParseRow(nil, goldenRow(id, random)))
			totals.Add(table.Measure(rows[id]))
		}
		for _, name := range []string{"parquet", "ndjson.zst", "csv.zst"} {
			format, encoder, _ := base.ParseExportFormat(name)
			req := piece.Request{TS: 7, Format: format, Span: base.TableSpan(1), Want: piece.Tally{Rows: totals.Rows}, Part: piece.PartRequest{Encoder: encoder, Totals: totals, IsFirst: true}}
			b := new(piece.Buffer)
			made := must.Get(renderer.Encode(t.Context(), table, req, func(yield func(schema.Row) error) error {
				for _, row := range rows {
					must.Do(yield(row))
				}
				return nil
			}, b))
			got["sums.txt"] = fmt.Appendf(got["sums.txt"], "%s, %d rows as %s: %d bytes, %x\n", encoder, count, name, made.Bytes, made.SHA256)
			if count == 20 {
				got[string(encoder)+"."+name], _, _ = b.Frames.Cut()
			}
		}
	}
	for name, got := range got {
		if want := must.Get(os.ReadFile("testdata/" + name)); !bytes.Equal(got, want) {
			t.Errorf("%s:\n got %q\nwant %q", name, got, want)
		}
	}
}
