package store

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openOnDisk(t *testing.T) (s *Store, checkpointDir string) {
	dir := t.TempDir()
	s, err := Open(Config{
		FS: vfs.Default, Dir: filepath.Join(dir, "store"), CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.check(s.Close()) })
	return s, filepath.Join(dir, "checkpoint")
}

// scribble commits a batch of random writes, and makes them in m too.
func scribble(s *Store, m model, random *rand.Rand) {
	b := s.NewBuffer()
	key := func() string { return fmt.Sprintf("c%03d", random.IntN(300)) }
	for range 20 {
		switch k, op := key(), random.IntN(40); {
		case op == 0:
			end := k + "~"
			b.DeleteRange(k[:3], end)
			maps.DeleteFunc(m, func(other, _ string) bool { return k[:3] <= other && other < end })
		case op < 8:
			b.Delete(k)
			delete(m, k)
		default:
			m[k] = fmt.Sprint(random.Uint32())
			b.Set(k, []byte(m[k]))
		}
	}
	b.Commit()
}

func openCheckpoint(t *testing.T, dir string) *Checkpoint {
	c, err := OpenCheckpoint(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.store.check(c.Close()) })
	return c
}

// wantRecords catches up, and reads from several goroutines at once.
func wantRecords(t *testing.T, c *Checkpoint, m model) {
	t.Helper()
	c.store.check(c.CatchUp())
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			c.store.check(c.Read(func(v *View) error {
				if got, want := scan(v, "c", "d", 1000), m.scan("c", "d", 1000); !slices.Equal(got, want) {
					t.Errorf("the checkpoint has\n%v, want\n%v", got, want)
				}
				return nil
			}))
		})
	}
	readers.Wait()
}

func TestACheckpointFollowsTheStore(t *testing.T) {
	s, dir := openOnDisk(t)
	m, random := model{}, rand.New(rand.NewPCG(1, 0))
	scribble(s, m, random)
	// These race with the flush and the links, so some are in both them and the tail.
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := range 300 {
			if scribble(s, m, random); i%100 == 0 {
				s.Flush()
			}
		}
	})
	stop, err := s.Follow(dir)
	s.check(err)
	writer.Wait()

	c := openCheckpoint(t, dir)
	for range 30 {
		wantRecords(t, c, m)
		scribble(s, m, random)
	}
	stop()
	scribble(s, maps.Clone(m), random)
	wantRecords(t, c, m)
}

func TestABatchIsTakenInOnlyWhenItIsWhole(t *testing.T) {
	s, dir := openOnDisk(t)
	stop, err := s.Follow(dir)
	s.check(err)
	m := model{}
	scribble(s, m, rand.New(rand.NewPCG(5, 0)))
	stop()
	path := filepath.Join(dir, tailName)
	whole, err := os.ReadFile(path)
	s.check(err)
	s.check(os.WriteFile(path, nil, 0o600))

	c := openCheckpoint(t, dir)
	for _, written := range []int{tailHeaderLen - 1, tailHeaderLen, len(whole) - 1} {
		s.check(os.WriteFile(path, whole[:written], 0o600))
		wantRecords(t, c, model{})
	}
	s.check(os.WriteFile(path, whole, 0o600))
	wantRecords(t, c, m)
}

func TestALinkHasOnlyWhatWasFlushed(t *testing.T) {
	s, dir := openOnDisk(t)
	m, random := model{}, rand.New(rand.NewPCG(2, 0))
	scribble(s, m, random)
	s.Flush()
	scribble(s, maps.Clone(m), random)
	s.check(s.Link(dir))
	wantRecords(t, openCheckpoint(t, dir), m)
}

func TestAnImportEndsTheTail(t *testing.T) {
	s, dir := openOnDisk(t)
	m, random := model{}, rand.New(rand.NewPCG(3, 0))
	_, err := s.Follow(dir)
	s.check(err)
	scribble(s, m, random)
	files := s.NewImport()
	s.check(files.Set([]byte("c999"), []byte("imported")))
	s.check(files.Finish())
	files.Commit()
	scribble(s, maps.Clone(m), random)
	wantRecords(t, openCheckpoint(t, dir), m)
}

func TestADamagedCheckpointFailsTheReadAndNotTheProcess(t *testing.T) {
	s, dir := openOnDisk(t)
	scribble(s, model{}, rand.New(rand.NewPCG(4, 0)))
	s.Flush()
	s.check(s.Link(dir))
	tables, _ := filepath.Glob(filepath.Join(dir, linksName, "*.sst"))
	content, err := os.ReadFile(tables[0])
	s.check(err)
	content[10] ^= 1
	s.check(os.Remove(tables[0])) // the store has the same file
	s.check(os.WriteFile(tables[0], content, 0o600))

	err = openCheckpoint(t, dir).Read(func(v *View) error {
		t.Errorf("a scan of a damaged file gave %v", scan(v, "c", "d", 1000))
		return nil
	})
	if !IsCorrupt(err) {
		t.Errorf("the read ended with %v", err)
	}
}
