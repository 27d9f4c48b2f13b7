package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func openStill(fs vfs.FS) *Store {
	cfg := quietConfig(fs)
	cfg.Damaged = true
	s := must.Get(Open(cfg))
	s.stop() // so that no file is replaced
	s.background.Wait()
	return s
}

func readPages(b *Buffer, bytes int) (records model, tainted []statemachine.Interval) {
	records = model{}
	for in := spaceOf('c'); in.Start < in.End; {
		page := b.Page(in, bytes)
		for i, key := range page.Keys {
			records[key] = string(page.Values[i])
		}
		in.Start, tainted = page.Next, append(tainted, page.Tainted...)
	}
	return records, tainted
}

// churn writes, deletes and replaces random rows, in some files and then in the buffer that it returns.
func churn(s *Store, rng *rand.Rand, want model) *Buffer {
	key := func() string { return fmt.Sprintf("c%04d", rng.IntN(2000)) }
	value := func() string { return fmt.Sprint(rng.Uint64(), rng.Uint64(), rng.Uint64()) }
	b := s.NewBuffer()
	for round := range 6 {
		b.Commit()
		s.Flush()
		start := key()
		in := statemachine.Interval{Start: start, End: start[:4] + "~"}
		maps.DeleteFunc(want, func(key string, _ string) bool { return in.Start <= key && key < in.End })
		if round == 3 {
			im := s.NewReplacement([]statemachine.Interval{in, {Start: "a", End: "aa"}, {Start: "s1", End: "s2"}})
			want[start] = value()
			must.Do(errors.Join(im.Set([]byte(start), []byte(want[start])), im.Finish()))
			im.Commit()
		} else {
			b.DeleteRange(in.Start, in.End)
		}
		for range 1000 >> round {
			if k := key(); rng.IntN(5) == 0 {
				b.Delete(k)
				delete(want, k)
			} else {
				want[k] = value()
				b.Set(k, []byte(want[k]))
			}
		}
	}
	return b
}

func TestPagesHaveEveryRecordOfASoundStore(t *testing.T) {
	for seed := range uint64(6) {
		s, want := must.Get(Open(quietConfig(vfs.NewMem()))), model{}
		if seed%2 == 0 {
			must.Do(s.Close())
			s = openStill(vfs.NewMem())
		}
		got, tainted := readPages(churn(s, rand.New(rand.NewPCG(seed, 0)), want), 5000)
		must.Equal(t, "the same records, and doubts", []any{maps.Equal(got, want), len(tainted)}, []any{true, 0})
		must.Do(s.Close())
	}
}

func TestPagesOfADamagedStoreAreRightOutsideWhatTheyDoubt(t *testing.T) {
	t.Parallel()
	wrong := 0
	for seed := range uint64(20) {
		fs, rng, want := vfs.NewMem(), rand.New(rand.NewPCG(seed, 1)), model{}
		s := openStill(fs)
		b := churn(s, rng, want)
		for range 2 {
			path := s.pathOf(s.TableFiles()[rng.IntN(len(s.TableFiles()))])
			file := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
			must.Get(file.WriteAt([]byte("\xaa\x55"), rng.Int64N(must.Get(file.Stat()).Size()-1)))
			must.Do(file.Close())
		}
		got, tainted := readPages(b, 1<<20>>rng.IntN(5))
		for _, key := range slices.Concat(slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got))) {
			if got[key] == want[key] {
				continue
			}
			wrong++
			if !covers(tainted, key) {
				t.Fatalf("seed %d: %s is %q, and not %q, outside %v", seed, key, got[key], want[key], tainted)
			}
		}
		must.Do(s.Close())
	}
	must.Equal(t, "some damage showed", wrong > 0, true)
}

func TestABadBlockCostsOnlyItsOwnRecords(t *testing.T) {
	fs := vfs.NewMem()
	s, rng := openStill(fs), rand.NewChaCha8([32]byte{})
	defer s.Close()
	b, values := s.NewBuffer(), make([][]byte, 1000)
	for odd := range 2 { // so that two files interleave
		for i := odd; i < len(values); i += 2 {
			values[i] = make([]byte, blockBytes/8)
			must.Get(rng.Read(values[i]))
			b.Set(fmt.Sprintf("c%04d", i), values[i])
		}
		b.Commit()
		s.Flush()
	}
	path := s.pathOf(s.TableFiles()[0])
	file := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	for _, i := range []int{0, 300, 330} {
		must.Get(file.WriteAt([]byte("flip"), int64(bytes.Index(must.Get(readFile(fs, path)), values[i][:32]))))
	}
	must.Do(file.Close())
	got, tainted := readPages(b, 1<<20)
	if lost := len(values) - len(got); lost < 3 || lost > 3*8 || len(statemachine.Union(tainted)) != 3 {
		t.Fatalf("three blocks of 8 records cost %d, and the doubts are %q", lost, tainted)
	}
}

func TestAReplacementIsWholeOrAbsentAfterAPowerCut(t *testing.T) {
	fs, rng := disktest.NewCrashable(vfs.NewCrashableMem()), rand.New(rand.NewPCG(5, 6))
	var cuts []*vfs.MemFS
	var cutting atomic.Bool
	var mu sync.Mutex
	s := open(t, vfs.WithLogging(fs, func(string, ...any) {
		mu.Lock()
		defer mu.Unlock()
		if cutting.Load() {
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * rng.IntN(2), RNG: rng}))
		}
	}))
	b := s.NewBuffer()
	for _, key := range []string{"ca", "cb", "cz", "ha", "sa"} {
		b.Set(key, []byte("old"))
	}
	b.Commit()
	s.Flush()
	before, after := fmt.Sprint(scanStore(s)), "[cb=new cz=old sb=new]"
	cutting.Store(true)
	im := s.NewReplacement([]statemachine.Interval{{Start: "sa", End: "sb"}, {Start: "c", End: "cy"}, {Start: "h", End: "hz"}})
	must.Do(errors.Join(im.Set([]byte("cb"), []byte("new")), im.Set([]byte("sb"), []byte("new")), im.Finish()))
	im.Commit()
	mu.Lock()
	cutting.Store(false)
	mu.Unlock()
	for _, cut := range cuts {
		if found := fmt.Sprint(scanStore(open(t, cut))); found != before && found != after {
			t.Fatalf("a power cut left %s", found)
		}
	}
	must.Equal(t, "in the end", fmt.Sprint(scanStore(open(t, fs.CrashClone(vfs.CrashCloneCfg{})))), after)
}

func TestAReplacementOfSeveralFilesDeletesAllBetweenItsRecords(t *testing.T) {
	t.Parallel()
	const count, size = 40, importFileBytes / 32
	s, rng := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
	b := s.NewBuffer()
	for i := range 2*count + 1 {
		b.Set(fmt.Sprintf("c%03d", i), []byte("old"))
	}
	b.Commit()
	im, value := s.NewReplacement([]statemachine.Interval{spaceOf('c')}), make([]byte, size)
	for i := range count {
		must.Get(rng.Read(value))
		must.Do(im.Set(fmt.Appendf(nil, "c%03d", 2*i+1), value))
	}
	must.Do(im.Finish())
	must.Equal(t, "files", len(im.paths), 2)
	im.Commit()
	got, _ := readPages(b, 1<<20)
	maps.DeleteFunc(got, func(_, value string) bool { return len(value) == size })
	must.Equal(t, "old records, and the last new one's size", []int{len(got), len(s.load(fmt.Sprintf("c%03d", 2*count-1)))}, []int{0, size})
}
