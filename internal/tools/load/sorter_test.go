package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// shrinkSorting makes a few megabytes take many runs, merges and parts.
func shrinkSorting(t *testing.T) {
	memory, width, marks, parts := sortBytes, mergeWidth, markBytes, partBytes
	t.Cleanup(func() { sortBytes, mergeWidth, markBytes, partBytes = memory, width, marks, parts })
	sortBytes, mergeWidth, markBytes, partBytes = chunkBytes, 3, 10<<10, func(int64) int64 { return 200 << 10 }
}

const sortedRows = 20_000

// longKey has more in common with the next than a [rank] holds.
func longKey(n int) string { return fmt.Sprintf("%020d", n) }

func memoLine(key, n int) string {
	return fmt.Sprintf(`{"id":%q,"memo":"%0250d"}`+"\n", longKey(key), n)
}

func TestRowsInAnyOrderGiveEachKeysLastRow(t *testing.T) {
	shrinkSorting(t)
	rng := rand.New(rand.NewPCG(1, 2))
	for order, keyOf := range map[string]func(n int) int{
		"rising":         func(n int) int { return n },
		"falling":        func(n int) int { return sortedRows - n },
		"each key twice": func(n int) int { return n / 2 },
		"one key":        func(int) int { return 7 },
		"one late row":   func(n int) int { return n % (sortedRows - 1) },
		"random":         func(int) int { return rng.IntN(sortedRows / 2) },
	} {
		var lines []string
		last := map[int]string{}
		for n := range sortedRows {
			key := keyOf(n)
			lines, last[key] = append(lines, memoLine(key, n)), memoLine(key, n)
		}
		want := strings.Join(slices.Sorted(maps.Values(last)), "")
		first, second := strings.Join(lines[:sortedRows/3], ""), strings.Join(lines[sortedRows/3:], "")
		for source, files := range map[string][]File{
			"a pipe":    {{Content: pipe(t, first+second)}},
			"two files": {{Content: file(t, strings.TrimSpace(first))}, {Content: file(t, strings.ReplaceAll(second, "\n", "\r\n"))}},
		} {
			c := newCluster("*id string", "memo string")
			report := must.Get(Load(t.Context(), c, "t", replacing, files...))
			if c.export(base.NDJSON) != want || report.Rows != sortedRows || len(last) > 1 && c.parts < 10 {
				t.Errorf("%s, from %s: %d rows in %d parts have left %d, which should be %d", order, source, report.Rows, c.parts, len(c.rows), len(last))
			}
		}
	}
}

func TestOnlyManyRowsThatNeedSortingNeedTemporaryFiles(t *testing.T) {
	var text strings.Builder
	for n := range sortedRows / 4 {
		text.WriteString(memoLine(n, n))
	}
	sorted, unsorted := file(t, text.String()), text.String()+memoLine(0, 0)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	c := newCluster("*id string", "memo string")
	must.Get(loadOne(t.Context(), c, pipe(t, unsorted), replacing))
	shrinkSorting(t)
	must.Get(loadOne(t.Context(), c, sorted, replacing))
	_, err := loadOne(t.Context(), c, pipe(t, unsorted), replacing)
	wantError(t, err, "set TMPDIR", "Nothing was loaded.")
}
