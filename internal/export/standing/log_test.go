package standing

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// written is a file of the rows from 100 to 400, and every version that their keys have had.
type written struct {
	*Files
	plan     *Plan
	file     *File
	random   *rand.Rand
	versions map[int][]ranges.Version
	newest   base.Timestamp
}

func newWritten(t *testing.T, seed uint64) *written {
	w := &written{Files: open(t.TempDir()), plan: planOf(where("tenant")), random: rand.New(rand.NewPCG(seed, 1)), versions: map[int][]ranges.Version{}, newest: 400}
	must.Do(add(w.Files, w.plan, 100, 400))
	w.file = w.Overlapping(w.plan.Kind, base.TableSpan(1))[0]
	for id := 100; id < 400; id++ {
		w.versions[id] = []ranges.Version{{TS: base.Timestamp(id), Row: rowOf(id)}}
	}
	return w
}

// write makes some writes, whose timestamps are in order only for each row, and tells a log of them, unless that is nil.
func (w *written) write(count int, to *Log) {
	for range count {
		id := 100 + w.random.IntN(1+w.random.IntN(300))
		old := w.versions[id][len(w.versions[id])-1]
		next := ranges.Version{TS: max(old.TS+1, w.newest+2-base.Timestamp(w.random.IntN(5)))}
		if w.random.IntN(3) > 0 {
			next.Row = must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"memo":"%d","tenant":1,"region":7}`, id, next.TS)))
		}
		w.versions[id], w.newest = append(w.versions[id], next), max(w.newest, next.TS)
		if to != nil {
			to.Note(keyOf(id), ranges.Former{TS: old.TS, Bytes: len(old.Row)}, next.TS, next.Row)
		}
	}
}

func (w *written) at(ts base.Timestamp) (rows []ranges.Version) {
	for _, id := range slices.Sorted(maps.Keys(w.versions)) {
		var seen ranges.Version
		for _, v := range w.versions[id] {
			if v.TS <= ts {
				seen = v
			}
		}
		if seen.Row != nil {
			rows = append(rows, seen)
		}
	}
	return rows
}

// check folds an instant in three parts.
func (w *written) check(t *testing.T, ts base.Timestamp) {
	var room Room
	var got, want []schema.Row
	changes, ok := w.file.Log().Changes(ts, &room)
	must.Equal(t, "the log serves the instant", ok, true)
	ledger := must.Get(w.Ledger(w.file, &room))
	for from := 100; from < 400; from += 100 {
		must.Do(ledger.Merge(extentOf(from, from+100).Span, changes, func(some Inherited) {
			first := 100 + int(some.First)
			for id := range int(some.Rows) {
				got = append(got, rowOf(first+id))
			}
			must.Equal(t, "the inherited rows' size", some.CSV, extentOf(first, first+int(some.Rows)).Totals.In[base.CSV])
		}, func(row schema.Row) error {
			got = append(got, row)
			return nil
		}))
	}
	for _, v := range w.at(ts) {
		want = append(want, v.Row)
	}
	must.Equal(t, fmt.Sprint("the rows at ", ts), got, want)
}

func TestAFileAndItsLogGiveEveryLaterInstant(t *testing.T) {
	for seed := range uint64(20) {
		w := newWritten(t, seed)
		for range 12 {
			log := w.file.Log()
			switch w.random.IntN(4) {
			case 0:
				w.mostHeld = w.held.Load() - 1
				w.Spill(write)
				w.mostHeld = mostHeld
			case 1: // as after a restart, while more writes come
				w.write(10, nil)
				log = w.NextLog(w.plan, w.file)
				log.Begin(0, w.newest)
				comparison := log.Compare(must.Get(w.Ledger(w.file, new(Room))))
				for i, v := range w.at(w.newest) {
					comparison.Add(v.TS, v.Row)
					w.write(max(0, i%50-48), log)
				}
				comparison.Finish()
				w.SetLog(w.file, log)
			}
			w.write(w.random.IntN(40), log)
			w.check(t, log.From()+base.Timestamp(w.random.Uint64N(uint64(w.newest-log.From())+2)))
			_, ok := log.Changes(log.From()-1, new(Room))
			must.Equal(t, "the log serves an earlier instant", ok, false)
		}
		w.Remove(w.file)
		must.Equal(t, "what is left", [...]int64{w.Bytes(), w.held.Load(), int64(len(w.logs)), int64(len(must.Get(os.ReadDir(w.dir))))}, [4]int64{})
	}
}

func TestALogIsNeverTakenForAFileAfterARestart(t *testing.T) {
	dir := t.TempDir()
	_, data := build(planOf(where("tenant")), 0, 3)
	must.Do(os.WriteFile(dir+"/name"+logExtension, data, 0o600))
	must.Equal(t, "the bytes and the files", []int{int(open(dir).Bytes()), len(must.Get(os.ReadDir(dir)))}, []int{0, 0})
}

func TestALogEndsRatherThanGrowOrMislead(t *testing.T) {
	spill := func(w *written, with Writer) {
		w.mostHeld = w.held.Load() - 1
		w.Spill(with)
	}
	for name, harm := range map[string]func(*written, *Log){
		"it outgrows its file":        func(w *written, l *Log) { w.write(10_000, l) },
		"the disk is too slow":        func(w *written, l *Log) { w.mostHeld = 500; w.write(100, l) },
		"the disk fails":              func(w *written, _ *Log) { spill(w, func(*os.File, []byte, int64) error { return os.ErrClosed }) },
		"there is no room":            func(w *written, _ *Log) { w.SetLimit(w.Bytes()); spill(w, write) },
		"the range has other columns": func(_ *written, l *Log) { l.Begin(1, 0) },
		"its file is damaged": func(w *written, l *Log) {
			spill(w, write)
			data := must.Get(os.ReadFile(l.path))
			data[len(data)/2]++
			must.Do(os.WriteFile(l.path, data, 0o600))
		},
	} {
		w := newWritten(t, 1)
		w.write(10, w.file.Log())
		harm(w, w.file.Log())
		_, ok := w.file.Log().Changes(w.newest, new(Room))
		w.Spill(write)
		must.Equal(t, name, [...]any{ok, w.held.Load(), w.Bytes(), len(must.Get(os.ReadDir(w.dir)))}, [...]any{false, int64(0), w.file.bytes, 1})
	}
}
