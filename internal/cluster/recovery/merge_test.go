package recovery

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAMergeHasTheLatestVersionOfEachRecordWhereverThePagesEnd(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		replicas, held, want := []*Replica{{Node: 0}, {Node: 1}, {Node: 2}}, [3]map[string]byte{{}, {}, {}}, map[string]byte{}
		for range 30 {
			key, node := string(rune('a'+rng.IntN(25))), base.NodeID(rng.IntN(3))
			held[node][key] = max(held[node][key], byte(rng.IntN(9)))
			want[key] = max(want[key], held[node][key])
		}
		read := func(c *Replica, start, end string) (Page, error) {
			page := Page{Next: min(end, string(start[0]+1+byte(rng.IntN(5))))}
			for _, key := range slices.Sorted(maps.Keys(held[c.Node])) {
				if start <= key && key < page.Next {
					page.Keys, page.Values = append(page.Keys, key), append(page.Values, []byte{held[c.Node][key]})
				}
			}
			return page, nil
		}
		var keys []string
		must.Do(Merge(read, replicas, "a", "z", func(a, than []byte) bool { return a[0] > than[0] }, func(key string, value []byte, _ bool) error {
			keys = append(keys, key)
			must.Equal(t, key, value[0], want[key])
			return nil
		}))
		must.Equal(t, "the keys", keys, slices.Sorted(maps.Keys(want)))
	}
}
