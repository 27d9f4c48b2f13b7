package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// stillStore has so many files side by side. It is opened as damaged, so that Pebble does nothing in the background.
func stillStore(t testing.TB, files int) *Store {
	cfg := quietConfig(vfs.NewMem())
	cfg.Damaged = true
	s := must.Get(Open(cfg))
	t.Cleanup(func() { must.Do(s.Close()) })
	s.stop()
	s.background.Wait()
	for i := range 20 * files {
		must.Do(s.db.Set([]byte(recordKey(i)), make([]byte, recordBytes), pebble.NoSync))
		if i%20 == 19 {
			must.Do(s.db.Flush())
		}
	}
	return s
}

// cachedSums counts the annotations in Pebble's tree of files, from one node down.
func cachedSums(node reflect.Value) (sums int) {
	if node.IsNil() {
		return 0
	}
	if !node.Elem().FieldByName("leaf").Bool() {
		for _, child := range node.Elem().FieldByName("children").Seq2() {
			sums += cachedSums(child)
		}
	}
	return sums + node.Elem().FieldByName("annot").Len()
}

// Adding a sum to a node of that tree copies the others, which the compaction picker may be filling in.
func TestAnEstimateDoesNotRaceWithCompactions(t *testing.T) {
	t.Parallel()
	s := stillStore(t, 100)
	root := reflect.ValueOf(s.db.DebugCurrentVersion().L0SublevelFiles[0]).FieldByName("iter").FieldByName("r")
	before := cachedSums(root)
	s.HistoryFileBytes()
	must.Equal(t, "the sums that an estimate adds", cachedSums(root)-before, 0)
	must.Get(s.db.EstimateDiskUsage([]byte("h"), []byte("i")))
	must.Equal(t, "Pebble's own adds some", cachedSums(root) > before, true)
}

func TestAnEstimateAgreesWithPebbles(t *testing.T) {
	t.Parallel()
	s, random := stillStore(t, 10), rand.New(rand.NewPCG(1, 1))
	for range 500 {
		first := random.IntN(220)
		in := statemachine.Interval{Start: recordKey(first), End: recordKey(first+random.IntN(1<<random.IntN(8))) + "+"} // between records, since Pebble includes the end
		must.Equal(t, fmt.Sprint(in), s.estimate(in), int64(must.Get(s.db.EstimateDiskUsage([]byte(in.Start), []byte(in.End)))))
	}
}

func BenchmarkEstimate(b *testing.B) {
	for _, files := range []int{100, 2500} {
		s := stillStore(b, files)
		b.Run(fmt.Sprint(files, " files"), func(b *testing.B) {
			for b.Loop() {
				clear(s.estimates.bytes)
				s.estimate(statemachine.Interval{Start: recordKey(30), End: recordKey(1010)})
			}
		})
	}
}
