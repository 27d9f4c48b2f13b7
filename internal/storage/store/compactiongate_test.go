package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestOnlyTheCompactionsThatFreeWhatIsWantedGoFirstAndHurry(t *testing.T) {
	var l compactionGate
	begin := func(id int, first, last string) {
		table := pebble.TableInfo{Smallest: pebble.InternalKey{UserKey: []byte(first)}, Largest: pebble.InternalKey{UserKey: []byte(last)}}
		l.begin(pebble.CompactionInfo{JobID: id, Input: []pebble.LevelInfo{{Tables: []pebble.TableInfo{table}}}})
		l.noteFile(pebble.TableCreateInfo{JobID: id, Path: fmt.Sprint(id, ".sst")})
	}
	expect := func(when string, id, ahead int, awaited bool) {
		t.Helper()
		gotAhead, gotAwaited := l.place(fmt.Sprint(id, ".sst"))
		must.Equal(t, fmt.Sprint(when, ", file ", id), []any{gotAhead, gotAwaited}, []any{ahead, awaited})
	}
	begin(1, "c1", "c5")
	begin(2, "c6", "c9")
	expect("at first", 1, 0, false)
	expect("at first", 2, 1, false)
	expect("a flush", 99, 0, true)

	l.favor([]statemachine.Interval{{Start: "h2", End: "h4"}})
	expect("while the wanted one has not begun", 1, 0, true)
	begin(3, "h3", "h7")
	expect("once it has", 3, 0, true)
	expect("once it has", 1, 1, false)

	l.end(pebble.CompactionInfo{JobID: 3})
	l.favor(nil)
	expect("afterwards", 1, 0, false)
}
