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
		must.Do(merge(read, replicas, 0, "a", "z", func(a, than []byte) bool { return a[0] > than[0] }, func(key string, c choice) error {
			keys = append(keys, key)
			must.Equal(t, key, c.versions[0][0], want[key])
			return nil
		}))
		must.Equal(t, "the keys", keys, slices.Sorted(maps.Keys(want)))
	}
}

func TestAMergeServesOnlyWhatAReplicaThatHasComeFarEnoughDoesNotDoubt(t *testing.T) {
	key, all, log := []string{"k"}, []Interval{{"a", "z"}}, []Entry{{0, 2}, {0, 9}}
	has := func(version string) Page { return Page{Checked: true, Keys: key, Values: [][]byte{[]byte(version)}} }
	ofOldNode, shadowed := has("1"), has("1")
	ofOldNode.Checked, shadowed.Shadowed = false, key
	absent, hidden, deleted := Page{Checked: true}, Page{Checked: true, Hidden: all}, Page{Checked: true, Hidden: all, Deleted: key}
	guessed := Page{Checked: true, Unsure: []Unsure{{Key: "k", Versions: [][]byte{[]byte("2")}, Index: 5}}, Log: log}
	logged, ofOtherTerm := hidden, hidden
	logged.Log, ofOtherTerm.Log = log, []Entry{{0, 2}, {0, 2}, {1, 9}}
	const locking = 7 // a replica at this entry has a prepared write to the row
	for name, c := range map[string]struct {
		best, second  Page
		index         uint64 // of the second; the best is at 9
		served, aside string
	}{
		"absent outside a bad block":    {absent, has("1"), 1, "", ""},
		"deleted within its bounds":     {deleted, has("1"), 1, "", ""},
		"hidden, and sound elsewhere":   {hidden, has("1"), 9, "1", ""},
		"hidden, and unchanged since":   {logged, has("1"), 2, "1", ""},
		"hidden, and the log is cut":    {logged, has("1"), 1, "", "1"},
		"hidden, and the logs differ":   {ofOtherTerm, has("1"), 3, "", "1"},
		"hidden, and locked elsewhere":  {logged, has("1"), locking, "", "1"},
		"guessed, and locked elsewhere": {guessed, has("1"), locking, "", "12"},
		"absent at an old node":         {Page{}, has("1"), 1, "", "1"},
		"shadowed, and sound elsewhere": {shadowed, has("1"), 9, "1", ""},
		"shadowed, and gone elsewhere":  {shadowed, deleted, 9, "", ""},
		"shadowed, and the other lags":  {shadowed, has("1"), 1, "", "1"},
		"shadowed before an old node":   {shadowed, ofOldNode, 9, "", "1"},
		"shadowed after an old node":    {ofOldNode, shadowed, 9, "", "1"},
		"guessed, and known elsewhere":  {guessed, has("1"), 5, "1", ""},
		"guessed, and never written":    {guessed, absent, 5, "", ""},
		"guessed, and the other lags":   {guessed, has("1"), 4, "", "12"},
		"guessed by both":               {guessed, guessed, 9, "", "2"},
	} {
		read := func(r *Replica, _, end string) (Page, error) {
			page := []Page{c.best, c.second}[r.Node]
			page.Next = end
			return page, nil
		}
		got := map[bool]string{}
		second := &Replica{Node: 1, Index: c.index}
		if c.index == locking {
			second.locked = key
		}
		must.Do(merge(read, []*Replica{{Index: 9}, second}, 0, "a", "z", func(a, than []byte) bool { return a[0] > than[0] },
			func(_ string, c choice) error { got[c.unknown] += string(slices.Concat(c.versions...)); return nil }))
		if got[false] != c.served || got[true] != c.aside {
			t.Errorf("%s: it serves %q, and sets aside %q", name, got[false], got[true])
		}
	}
}
