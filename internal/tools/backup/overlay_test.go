package backup

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var notes = client.Table{Name: "notes", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "note", Type: "string"}}}

// storeParts stores some lines in key order, cut at random.
func storeParts(t *testing.T, s store, rng *rand.Rand, lines map[int]string) (parts []TablePart) {
	encoder := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)))
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(lines)), 100+rng.IntN(300)) {
		var text []byte
		for _, id := range ids {
			text = append(text, lines[id]...)
		}
		file := must.Get(writeFileOf(t.Context(), s, "data/"+newTag(), encoder.EncodeAll(text, nil)))
		parts = append(parts, TablePart{Rows: int64(len(ids)), Bytes: int64(len(text)), File: file, FirstKey: fmt.Appendf(nil, `{"id":%d}`, ids[0])})
	}
	return parts
}

func TestSpansTileATableAndHaveItsLatestRows(t *testing.T) {
	table, cuts := must.Get(schema.Compile(notes)), 0
	for seed := range uint64(12) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), diskAt(t.TempDir())
		must.Do(s.Prepare(t.Context(), draftsFolder))
		rows := map[int]string{}
		for range rng.IntN(3) * 400 {
			id := rng.IntN(1000)
			rows[id] = fmt.Sprintf(`{"id":%d,"note":"first"}`+"\n", id)
		}
		backedUp := Table{Definition: notes, Parts: append(storeParts(t, s, rng, rows), TablePart{})}
		for round := range rng.IntN(6) {
			changes, from, width := map[int]string{}, rng.IntN(1500)-250, 1+rng.IntN(1000)
			for range rng.IntN(600) {
				id := from + rng.IntN(width)
				cells := fmt.Sprintf(`"id":%d,"note":"%0*d"}`+"\n", id, rng.IntN(200), round)
				changes[id], rows[id] = string(upsertPrefix)+cells, "{"+cells
				if rng.IntN(3) == 0 {
					changes[id] = fmt.Sprintf(`%s"id":%d,"note":null}`+"\n", deletePrefix, id)
					delete(rows, id)
				}
			}
			backedUp.changes = append(backedUp.changes, storeParts(t, s, rng, changes))
		}

		var changes spill
		whole := backedUp.spans(0)
		spans := must.Get(must.Get(changes.gather(t.Context(), s, nil, []Table{backedUp}))[0].divide(whole, 10<<10))
		cuts += len(spans) - len(whole)
		var got, want, end []byte
		for _, span := range spans {
			must.Equal(t, "where a span begins", string(span.from), string(end))
			end = span.to
			must.Do(span.part.unpack(t.Context(), s, nil, func(text io.Reader) error {
				return span.changes.apply(text, func(row []byte) error {
					key := must.Get(table.RoutingKey(row))
					if span.from != nil && bytes.Compare(key, must.Get(table.RoutingKey(span.from))) < 0 || span.to != nil && bytes.Compare(key, must.Get(table.RoutingKey(span.to))) >= 0 {
						t.Fatalf("seed %d: %s is not from %s to %s", seed, row, span.from, span.to)
					}
					got = append(got, row...)
					return nil
				})
			}))
		}
		changes.close()
		for _, id := range slices.Sorted(maps.Keys(rows)) {
			want = append(want, rows[id]...)
		}
		if end != nil || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: the spans end at %s, and have %d bytes in place of %d", seed, end, len(got), len(want))
		}
	}
	must.Equal(t, "some parts were cut", cuts > 0, true)
}

func FuzzChanges(f *testing.F) {
	f.Add([]byte(`{"_op":"upsert","id":1,"note":"a"}` + "\n" + `{"_op":"delete","id":2,"note":null}` + "\n"))
	table := must.Get(schema.Compile(notes))
	f.Fuzz(func(t *testing.T, text []byte) {
		s := spill{blockBytes: 20}
		must.Do(s.open())
		defer s.close()
		blocks, err := s.take(table, bytes.NewReader(text))
		if err != nil {
			return
		}
		rows := 0
		must.Do((&overlay{spill: &s, table: table, rounds: [][]block{blocks}}).apply(io.MultiReader(), func([]byte) error { rows++; return nil }))
		must.Equal(t, "the rows", rows, bytes.Count(append([]byte("\n"), text...), append([]byte("\n"), upsertPrefix...)))
	})
}
