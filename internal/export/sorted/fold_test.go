package sorted

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFoldGivesTheInstantsRowsInKeyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var standing, own Builder
		var want []string
		row := func(b *Builder, text string) string {
			b.Add([]byte{byte(random.IntN(4))}, []byte(text))
			return text
		}
		dead, fresh := random.IntN(11), random.IntN(11)
		for i := range random.IntN(700) {
			if random.IntN(10) < fresh {
				want = append(want, row(&own, fmt.Sprint("new ", i)))
			}
			if random.IntN(50) == 0 { // as after a scan that has failed
				if random.IntN(2) == 0 {
					row(&own, "wrong")
				}
				own.Inherit(int32(i), 3)
				own.Truncate(len(want))
			}
			old := row(&standing, fmt.Sprint("old ", i))
			if random.IntN(10) >= dead {
				own.Inherit(int32(i), 1)
				want = append(want, old)
			}
		}
		var batches [2]piece.Buffer
		must.Do(own.Finish(&batches[0], func(int) error { return nil }))
		must.Do(standing.Finish(&batches[1], func(int) error { return nil }))
		fold := ReadDirectory(batches[0].Index).Fold

		bins := func(of *piece.Buffer) Bins {
			return Bins{Frames: of.Frames, Passes: func(schema.Row) bool { return true }}
		}
		got := read(new(Reader), bins(&batches[0]), bins(&batches[1]), fold)
		must.Equal(t, fmt.Sprint("rows of seed ", seed), got, want)

		from := random.Int64N(int64(len(want) + 1))
		to := from + random.Int64N(300)
		first, end := fold.Bounds(from, to)
		for old := range int64(standing.Len()) {
			number := int64(slices.Index(want, fmt.Sprint("old ", old)))
			if number >= 0 && (from <= number && number < to) != (first <= old && old < end) {
				t.Fatalf("seed %d: row %d becomes %d, but %d to %d gives %d to %d", seed, old, number, from, to, first, end)
			}
		}
	}
}
