package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASkimmedFileLoadsAsACheckedOneDoes(t *testing.T) {
	const rows, odd = 6000, 3000
	var lines []string
	for n := range rows {
		lines = append(lines, memoLine(2*n, n))
	}
	for line, wantLoads := range map[string]int{
		"":                   1,
		memoLine(2*odd-1, 0): 1,
		"\n":                 1,
		memoLine(2, 0):       2,
		strings.Replace(memoLine(2*odd-1, 0), "memo", "Memo", 1): 2,
		`{"id":7}` + "\n": 1,
	} {
		text := strings.Join(slices.Insert(slices.Clone(lines), odd, line), "")
		checked, skimmed := newCluster("*id string", "memo string"), newCluster("*id string", "memo string")
		want, wantErr := loadOne(t.Context(), checked, pipe(t, text), replacing)
		got, err := loadOne(t.Context(), skimmed, file(t, text), replacing)
		must.Equal(t, "the outcome with "+line, []any{got, fmt.Sprint(err), skimmed.loads, skimmed.load == nil}, []any{want, fmt.Sprint(wantErr), wantLoads, true})
		must.Equal(t, "the tables are alike", skimmed.export(base.NDJSON) == checked.export(base.NDJSON), true)
	}
}
