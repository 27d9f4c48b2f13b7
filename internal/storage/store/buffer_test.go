package store

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func open(t *testing.T, fs vfs.FS) *Store {
	s, err := Open(Config{
		FS: fs, Dir: "store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.check(s.Close()) })
	return s
}

type model map[string]string

func (m model) scan(start, end string, limit int) (records []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if start <= key && key < end && len(records) < limit {
			records = append(records, key+"="+m[key])
		}
	}
	return records
}

func scan(s statemachine.Scanner, start, end string, limit int) (records []string) {
	s.Scan(start, end, func(key, value []byte) bool {
		records = append(records, fmt.Sprintf("%s=%s", key, value))
		return len(records) < limit
	})
	return records
}

func scanStore(s *Store) []string {
	view := s.View()
	defer view.Close()
	return scan(view, "a", "z", 1000)
}

func TestBufferAgreesWithAModel(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		someKey := func() string { return fmt.Sprintf("%c%d", "chi"[random.IntN(3)], random.IntN(15)) }
		s := open(t, vfs.NewMem())
		b, want, committed := s.NewBuffer(), model{}, model{}
		for step := range 2000 {
			key, other := someKey(), someKey()
			start, end := min(key, other), max(key, other)+"\x00"
			switch n := random.IntN(100); {
			case n < 60:
				want[key] = fmt.Sprint(step)
				b.Set(key, []byte(want[key]))
			case n < 80:
				delete(want, key)
				b.Delete(key)
			case n < 88:
				maps.DeleteFunc(want, func(key, _ string) bool { return start <= key && key < end })
				b.DeleteRange(start, end)
			case n < 99:
				committed = maps.Clone(want)
				b.Commit()
			default:
				s.Flush()
			}

			if got := b.Get(other); string(got) != want[other] || (got == nil) != (want[other] == "") {
				t.Fatalf("seed %d, step %d: %s is %q, want %q", seed, step, other, got, want[other])
			}
			limit := 1 + random.IntN(20)
			if got, want := scan(b, start, end, limit), want.scan(start, end, limit); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: scanned %v, want %v", seed, step, got, want)
			}
			if got, want := scanStore(s), committed.scan("a", "z", 1000); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: the store has %v, want %v", seed, step, got, want)
			}
		}
	}
}

func TestBufferCountsTheValuesThatItHolds(t *testing.T) {
	b := open(t, vfs.NewMem()).NewBuffer()
	b.Delete("c1")
	b.Set("c1", make([]byte, 1000))
	b.Set("c1", make([]byte, 1000))
	if b.Bytes() != 1002 {
		t.Errorf("counted %d bytes, want 1002", b.Bytes())
	}
}

func TestAViewDoesNotChange(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	b.Set("c1", []byte("old"))
	b.Commit()
	view := s.View()
	defer view.Close()

	b.DeleteRange("c", "d")
	b.Set("h1", []byte("moved"))
	b.Commit()
	s.Flush()
	if got := append(scan(view, "h", "i", 9), scan(view, "c", "d", 9)...); !slices.Equal(got, []string{"c1=old"}) {
		t.Errorf("the view has %v", got)
	}
}

func TestPowerLossKeepsDataAndPositionTogether(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	b := s.NewBuffer()
	save := func(position string) {
		b.Set("c1", []byte(position))
		b.Set("s1", []byte(position))
		b.Commit()
	}
	save("1")
	s.Flush()
	save("2")
	if got := scanStore(open(t, fs.CrashClone(vfs.CrashCloneCfg{}))); !slices.Equal(got, []string{"c1=1", "s1=1"}) {
		t.Errorf("after the crash the store has %v", got)
	}
}
