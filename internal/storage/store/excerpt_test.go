package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestAnExcerptKeepsTheRowsOfItsMoment(t *testing.T) {
	random, b, model := rand.New(rand.NewPCG(1, 0)), machinetest.NewStore(t).NewBuffer(), map[string]string{}
	key := func(n int) string { return fmt.Sprintf("%s%03d", statemachine.RowSpace, n) }
	for round := range 2000 {
		first := random.IntN(50)
		of := statemachine.Selection{Interval: statemachine.Interval{Start: key(first), End: key(first + 20)}, Most: 1 + random.IntN(20), Descending: round%3 == 0}
		if round%3 == 1 {
			of.Keys = []string{key(first), key(first + 1), key(first + 9)}
		}
		var want, got []string
		for _, k := range slices.Sorted(maps.Keys(model)) {
			if of.Start <= k && k < of.End && (of.Keys == nil || slices.Contains(of.Keys, k)) {
				want = append(want, k+model[k])
			}
		}
		if of.Descending {
			slices.Reverse(want)
		}
		excerpt := b.Excerpt(of)
		for range random.IntN(10) {
			switch n, kind := random.IntN(60), random.IntN(40); {
			case kind == 0:
				b.DeleteRange(key(n), key(n+5))
				maps.DeleteFunc(model, func(k, _ string) bool { return key(n) <= k && k < key(n+5) })
			case kind == 1:
				b.Commit()
			case kind < 12:
				b.Delete(key(n))
				delete(model, key(n))
			default:
				model[key(n)] = fmt.Sprint("=", round)
				b.Set(key(n), []byte(model[key(n)]))
			}
		}
		must.Do(excerpt(func(key, value []byte) bool {
			got = append(got, string(key)+string(value))
			return len(got) < of.Most
		}))
		must.Equal(t, fmt.Sprintf("%+v", of), got, want[:min(len(want), of.Most)])
	}
}
