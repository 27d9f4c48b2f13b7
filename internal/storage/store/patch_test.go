package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// counted returns a wide row whose versions differ in one cell.
func counted(version uint64) wideRow {
	return wideRow{version, []string{cellOf("id"), cellOf(fmt.Sprint(version)), cellOf(strings.Repeat("memo", 100))}}
}

func openRowWriter(t *testing.T, damaged bool) *rowWriter {
	s := must.Get(Open(latestConfig(vfs.NewMem(), damaged)))
	t.Cleanup(func() { must.Do(s.Close()) })
	return newRowWriter(s, 1, 3)
}

// count commits the versions of a row from one to another. The first of all is whole.
func (w *rowWriter) count(key string, first, last uint64) {
	for version := first; version <= last; version++ {
		if version == 1 {
			w.buffer.Set(key, counted(1).record())
		} else {
			w.write(key, counted(version-1), counted(version))
		}
		w.buffer.Commit()
	}
}

// patchesOver returns how many patches a read of a row meets.
func patchesOver(t *testing.T, s *Store, key string) (patches int) {
	iter := must.Get(s.db.NewIter(nil))
	defer iter.Close()
	must.Equal(t, "whether the row is there", iter.SeekPrefixGE([]byte(key)), true)
	return iter.Stats().ForwardStepCount[pebble.InternalIterCall]
}

const goldenPatch = "ff0997030000000000000995f710a0400000000000000a6d0c090e083130"

func TestTheBytesOfAPatch(t *testing.T) {
	w := openRowWriter(t, false)
	w.write("c", counted(9), counted(10))
	must.Equal(t, "the patch", hex.EncodeToString(w.buffer.writes["c"].patch), goldenPatch)
	_, made := chain{must.Get(hex.DecodeString(goldenPatch)), counted(9).record()}.appendMerged(nil, true)
	must.Equal(t, "what it makes", made, counted(10).record())
}

func TestAWriteCostsTheStoreOnlyTheCellsThatItChanged(t *testing.T) {
	w := openRowWriter(t, false)
	w.count("c", 1, 1)
	before := w.store.Written()
	w.count("c", 2, 2)
	must.Equal(t, "the bytes written", w.store.Written()-before, 31)
}

func TestOnlyASoundStoreOfALateVersionGetsPatches(t *testing.T) {
	for _, c := range []struct {
		version base.Version
		damaged bool
		patches int
	}{{patchesSince - 1, false, 0}, {patchesSince, true, 0}, {patchesSince, false, 2}} {
		w := openRowWriter(t, c.damaged)
		w.store.cfg.Version = func() base.Version { return c.version }
		w.count("c", 1, 3)
		must.Equal(t, fmt.Sprintf("the patches at %+v", c), patchesOver(t, w.store, "c"), c.patches)
	}
}

func TestAReadMeetsFewPatchesHoweverOftenItsRowIsWritten(t *testing.T) {
	w, most := openRowWriter(t, false), 0
	for version := range uint64(100) {
		w.count("c", version+1, version+1)
		most = max(most, patchesOver(t, w.store, "c"))
	}
	must.Equal(t, "the most patches in a memtable", most, mostUnflushedPatches)
	w.store.Flush()
	w.count("c", 101, 100+mostUnflushedPatches)
	w.store.Flush()
	must.Equal(t, "the patches in a file", patchesOver(t, w.store, "c"), 1)
	must.Equal(t, "the row", w.store.load("c"), counted(100+mostUnflushedPatches).record())
}

// misfits leave version 5 of a row without its base.
var misfits = map[string]func(w *rowWriter, key string){
	"no base":          func(*rowWriter, string) {},
	"a deleted base":   func(w *rowWriter, key string) { w.count(key, 1, 4); w.buffer.Delete(key) },
	"an earlier base":  func(w *rowWriter, key string) { w.count(key, 1, 1) },
	"an earlier patch": func(w *rowWriter, key string) { w.count(key, 1, 3) },
	"other bytes": func(w *rowWriter, key string) {
		w.buffer.Set(key, bytes.Replace(counted(4).record(), []byte("memo"), []byte("MEMO"), 1))
	},
}

// breakRow leaves three rows, of which the second has a patch that does not fit.
func (w *rowWriter) breakRow(misfit func(*rowWriter, string)) (key string) {
	w.count(rowKey(0), 1, 2)
	w.count(rowKey(2), 1, 2)
	misfit(w, rowKey(1))
	w.buffer.Commit()
	w.store.Flush()
	w.count(rowKey(1), 5, 5)
	return rowKey(1)
}

func TestAPatchOnAnyOtherBaseFailsEveryReader(t *testing.T) {
	for name, misfit := range misfits {
		w := openRowWriter(t, false)
		s, key := w.store, w.breakRow(misfit)
		excerpt := func(of statemachine.Selection) func() { return func() { collect(s.NewBuffer().Excerpt(of)) } }
		onView := func(read func(*View)) func() {
			return func() {
				view := s.view(nil)
				defer view.iter.Close()
				read(view)
			}
		}
		readers := map[string]func(){
			"Get":                  func() { s.NewBuffer().Get(key) },
			"Page":                 func() { s.NewBuffer().Page(allRows, math.MaxInt) },
			"Scan":                 onView(func(v *View) { scan(v, allRows.Start, allRows.End, 9) }),
			"Peek":                 onView(func(v *View) { v.Peek(key, func([]byte) {}) }),
			"an excerpt":           excerpt(statemachine.Selection{Interval: allRows}),
			"a descending excerpt": excerpt(statemachine.Selection{Interval: allRows, Descending: true}),
			"an excerpt of keys":   excerpt(statemachine.Selection{Keys: []string{key}}),
		}
		flushForCursors := func() { // which wait for a later write to be flushed too
			w.count(rowKey(3), 1, 1)
			s.Flush()
		}
		for _, settle := range []func(){func() {}, flushForCursors, func() { compactAll(t, s) }} {
			settle()
			s.rows.invalidate(allRows)
			for reader, read := range readers {
				must.Equal(t, fmt.Sprintf("whether %s finds corruption with %s", reader, name), IsCorrupt(failureOf(read)), true)
			}
			must.Equal(t, "the broken rows", must.Get(s.BrokenRows(everything, unpaced)), []statemachine.Interval{statemachine.Only(key)})
		}
	}
}

func failureOf(f func()) (err error) {
	defer func() { err, _ = recover().(error) }()
	f()
	return nil
}

func TestADamagedStoreTakesABrokenRowForOneInABadBlock(t *testing.T) {
	for name, misfit := range misfits {
		for _, compacted := range []bool{false, true} {
			fs := vfs.NewMem()
			w := newRowWriter(must.Get(Open(latestConfig(fs, false))), 1, 3)
			key := w.breakRow(misfit)
			w.store.Flush()
			if compacted {
				compactAll(t, w.store)
			}
			must.Do(w.store.Close())

			s := must.Get(Open(latestConfig(fs, true)))
			b, frozen := s.NewBuffer(), s.FreezeFiles()
			_, err := b.TryGet(key)
			must.Equal(t, "whether a lookup fails with "+name, IsCorrupt(err), true)
			page := b.Page(allRows, math.MaxInt)
			must.Equal(t, "the doubts", page.Tainted, []statemachine.Interval{statemachine.Only(key)})
			hasEarlier := name != "no base" && name != "a deleted base"
			must.Equal(t, "whether there is an earlier version, and it is shadowed",
				[]bool{slices.Contains(page.Keys, key), slices.Contains(b.Shadowed(page), key)}, []bool{hasEarlier, hasEarlier})
			certain, _ := frozen.Page(allRows, math.MaxInt)
			must.Equal(t, "the certain rows, and the deleted", [][]string{certain.Keys, certain.Deleted}, [][]string{{rowKey(0), rowKey(2)}, nil})

			b.Set(key, counted(5).record())
			b.Commit()
			must.Equal(t, "the rows once it is written whole", len(collect(b.Excerpt(statemachine.Selection{Interval: allRows, Descending: true}))), 3)
			frozen.Close()
			must.Do(s.Close())
		}
	}
}

// Pebble leaves these behind when it drops a file under a range deletion.
func TestPatchesThatHaveLostTheirBasesFailNothingOnceTheyAreDeleted(t *testing.T) {
	for _, misfit := range misfits {
		w := openRowWriter(t, false)
		key := w.breakRow(misfit)
		compactAll(t, w.store)
		w.buffer.DeleteRange(key, rowKey(2))
		w.buffer.Commit()
		must.Do(w.store.db.Compact(t.Context(), []byte(allRows.Start), []byte(allRows.End), false))
		mustAllSee(t, "in the end", model{rowKey(0): string(counted(2).record()), rowKey(2): string(counted(2).record())}, w.throughStore(w.store, w.buffer))
	}
}

func FuzzMerge(f *testing.F) {
	golden := must.Get(hex.DecodeString(goldenPatch))
	f.Add(counted(9).record(), golden, golden)
	f.Add([]byte(brokenMark+"earlier version"), []byte(brokenMark), golden)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		for _, values := range []chain{{second, first}, {third, second, first}} {
			latest, ok := decodePatch(values[0])
			if !ok {
				continue
			}
			if _, made := values.appendMerged(nil, true); !isBroken(made) && checksumOf(made) != latest.checksum {
				t.Fatalf("%x is neither broken nor what the last patch was made from", made)
			}
		}
	})
}

func TestShreddingLeavesNoValueThatAPatchHasReplaced(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	w, key := openRowWriter(t, false), rowKey(0)
	w.count(key, 1, 1)
	w.store.Flush()
	for version := uint64(2); version < 4; version++ {
		w.count(key, version, version)
		w.store.Flush()
	}
	w.buffer.Shred(allRows)
	w.buffer.Commit()
	for deadline := time.Now().Add(40 * time.Second); len(w.store.markedShreds()) > 0 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	stored := w.store.mergeFiles(allRows, math.MaxInt).versions[key]
	must.Equal(t, "all that the files have", stored, []version{{value: counted(3).record()}})
}
