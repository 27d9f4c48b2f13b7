package sorted

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func unpaced(int) error { return nil }

// read returns the rows that some bins yield.
func read(r *Reader, own, standing Bins, fold Fold) (rows []string) {
	own.Yield = func(row schema.Row) error {
		rows = append(rows, string(row))
		return nil
	}
	standing.Yield = own.Yield
	must.Get(r.Load(own, standing, fold, unpaced))
	must.Do(r.Merge(own, standing, fold))
	return rows
}

// build returns the sorted batch of rows that are their own sort keys, and then a space and their numbers.
func build(t *testing.T, keys []string) *piece.Buffer {
	var b Builder
	for i, key := range keys {
		if i%1000 == 7 { // as after a scan that did not match its totals
			b.Add([]byte(key+"wrong"), []byte(key+"wrong 0"))
			b.Truncate(i)
		}
		b.Add([]byte(key), fmt.Appendf(nil, "%s %d", key, i))
	}
	out := new(piece.Buffer)
	must.Equal(t, "error", b.Finish(out, func(int) error { return nil }), nil)
	return out
}

// lookUp returns the rows in a span, and how many were read for them.
func lookUp(from *piece.Buffer, span base.Span, first, end int) (rows []string, seen int) {
	var frames piece.Frames
	for _, s := range ReadDirectory(from.Index).Find([]base.Span{span}, int64(first), int64(end)) {
		frames = append(frames, from.Frames[s.Start:s.End]...)
	}
	passes := func(row schema.Row) bool {
		seen++
		key, text, _ := strings.Cut(string(row), " ")
		number := must.Get(strconv.Atoi(text))
		return span.Contains(base.Key(key)) && first <= number && number < end
	}
	rows = read(new(Reader), Bins{Frames: frames, Passes: passes}, Bins{}, Fold{})
	return rows, seen
}

func TestASpanGivesItsRowsInKeyOrder(t *testing.T) {
	for _, bits := range []int{8, 40} { // fewer keys than mostBins, and more
		testSpans(t, bits)
	}
}

func testSpans(t *testing.T, bits int) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string {
		return strings.Repeat("k", []int{1, maxKeyBytes - 2, maxKeyBytes}[random.IntN(3)]) + fmt.Sprint(random.IntN(1<<random.IntN(bits)))
	}
	keys := make([]string, 10_000)
	for i := range keys {
		keys[i] = key()
	}
	from := build(t, keys)
	for i := range 100 {
		a, b := key(), key()
		if i%2 == 0 {
			b = a + "\x00"
		}
		span := base.Span{Start: base.Key(min(a, b)), End: base.Key(max(a, b))}
		first := random.IntN(len(keys))
		end := first + random.IntN(len(keys))
		var want []string
		for i, key := range keys {
			if span.Contains(base.Key(key)) && first <= i && i < end {
				want = append(want, fmt.Sprint(key, " ", i))
			}
		}
		got, _ := lookUp(from, span, first, end)
		must.Equal(t, fmt.Sprint("rows in ", span), got, want)

		bins := Bins{Frames: from.Frames, BySortKey: true, Passes: func(row schema.Row) bool {
			key, _, _ := strings.Cut(string(row), " ")
			return span.Contains(base.Key(key))
		}}
		bins.Compare = func(row schema.Row) int {
			_, text, _ := strings.Cut(string(row), " ")
			number := must.Get(strconv.Atoi(text))
			if number < first {
				return -1
			}
			return max(number-end+1, 0)
		}
		must.Equal(t, fmt.Sprint("rows that are tested by the bin in ", span), read(new(Reader), bins, Bins{}, Fold{}), want)
	}
}

func TestFewOtherRowsAreReadForACommonValueOrARareOne(t *testing.T) {
	keys := make([]string, 100_000)
	for i := range keys {
		keys[i] = []string{"a", "c"}[i%2]
	}
	keys[77] = "b"
	from := build(t, keys)
	if _, read := lookUp(from, base.Span{Start: "c", End: "c\x00"}, 50_000, 60_000); read > 10_000 {
		t.Errorf("%d rows were read for 5,000 that have a common value", read)
	}
	rows, read := lookUp(from, base.Span{Start: "b", End: "b\x00"}, 0, len(keys))
	must.Equal(t, "rows", rows, []string{"b 77"})
	must.Equal(t, "rows read", read, 1)
}
