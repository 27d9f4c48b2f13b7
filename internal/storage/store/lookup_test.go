package store

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func smallRowCache(t *testing.T) *rowCache {
	c := must.Get(newRowCache(1))
	t.Cleanup(func() { must.Do(c.release()) })
	return c
}

// evict drops a row as if newer ones had pushed it out.
func (c *rowCache) evict(key string) {
	hash, i := c.locate(key)
	c.shards[i].Lock()
	defer c.shards[i].Unlock()
	c.shards[i].ring.delete(hash, key)
}

func TestASlowReadDoesNotCacheWhatWasReplacedMeanwhile(t *testing.T) {
	for name, change := range map[string]func(*rowCache){
		"set":         func(c *rowCache) { c.set("c1", []byte("new")) },
		"deleted":     func(c *rowCache) { c.set("c1", nil) },
		"invalidated": func(c *rowCache) { c.invalidate(statemachine.Interval{Start: "c0", End: "c2"}) },
		"invalidated among many": func(c *rowCache) {
			c.invalidate(statemachine.Interval{Start: "c0", End: "c2"})
			for range maxVoids {
				c.invalidate(statemachine.Interval{Start: "c8", End: "c9"})
			}
		},
	} {
		c := smallRowCache(t)
		c.fill("c1", func(string) []byte {
			change(c)
			return []byte("old")
		})
		if got := c.get("c1"); string(got) == "old" {
			t.Errorf("%s: got %q", name, got)
		}

		c = smallRowCache(t)
		keep := c.filler()
		change(c)
		keep("c1", []byte("old"))
		if string(c.get("c1")) == "old" {
			t.Errorf("%s: a scan brought back the old row", name)
		}
	}
}

func TestACachedRowOutlivesTheVoidingOfOthers(t *testing.T) {
	c := smallRowCache(t)
	c.set("c1", []byte("cached"))
	c.invalidate(statemachine.Interval{Start: "c2", End: "c3"})
	if got := c.get("c1"); string(got) != "cached" {
		t.Errorf("got %q", got)
	}
}

func TestRowsOfEverySizeReplaceACachedOne(t *testing.T) {
	b := open(t, vfs.NewMem()).NewBuffer()
	for _, size := range []int{1, 600, maxCachedBytes - 2, maxCachedBytes - 1, 5, 64<<10 - 1, 5, 1 << 20} {
		want := bytes.Repeat([]byte{byte(size)}, size)
		b.Set("c1", want)
		b.Commit()
		for range 2 {
			if got := b.Get("c1"); !bytes.Equal(got, want) {
				t.Fatalf("got %d bytes, want %d", len(got), size)
			}
		}
	}
}

func TestImportedRecordsAreFound(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	b.Set("c1", []byte("old"))
	b.Set("c2", []byte("old"))
	b.Commit()
	awaitFilter(t, s)

	files := s.NewImport()
	defer files.Discard()
	keys := []string{"c1", "c2", "i1"}
	for _, key := range keys {
		s.check(files.Set([]byte(key), []byte("imported")))
	}
	s.check(files.Finish())
	files.Commit()
	for _, key := range keys {
		if got := b.Get(key); string(got) != "imported" {
			t.Errorf("%s is %q", key, got)
		}
	}
}

// slowFlushFS makes a flush take long enough for a crash to come first.
type slowFlushFS struct{ vfs.FS }

func (fs slowFlushFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" {
		time.Sleep(100 * time.Millisecond)
	}
	return fs.FS.Create(name, category)
}

func TestAnImportAmongUnflushedRecordsSurvivesACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, slowFlushFS{fs})
	b := s.NewBuffer()
	b.Set("h2", []byte("live"))
	b.Commit()

	files := s.NewImport()
	defer files.Discard()
	must.Do(files.Set([]byte("h1"), []byte("imported")), files.Set([]byte("h3"), []byte("imported")), files.Finish())
	files.Commit()
	restarted := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	must.Equal(t, "the records", scanStore(restarted), []string{"h1=imported", "h2=live", "h3=imported"})
}

// awaitFilter returns once the filter rules out some key.
func awaitFilter(t *testing.T, s *Store) {
	for began := time.Now(); s.repeats.mayHave(fmt.Sprint("i", time.Now())); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the filter rules nothing out")
		}
	}
}

func TestNoOutcomeIsMissedWhileTheFilterGrowsOrAfterARestart(t *testing.T) {
	const outcomes = 3 * minFilterWords * keysPerWord
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	b := s.NewBuffer()
	for i := range outcomes {
		b.Set(fmt.Sprint("i", i), []byte("done"))
		if i%100 == 0 {
			b.Commit()
		}
	}
	b.Commit()
	s.Flush()
	restarted := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	awaitFilter(t, restarted)

	passed := 0
	for i := range outcomes {
		if key := fmt.Sprint("i", i); !s.repeats.mayHave(key) || !restarted.repeats.mayHave(key) {
			t.Fatalf("%s was ruled out", key)
		}
		if restarted.repeats.mayHave(fmt.Sprint("i-", i)) {
			passed++
		}
	}
	if passed > outcomes/100 {
		t.Errorf("%d of %d absent keys passed", passed, outcomes)
	}
}

func TestReadersNeverSeeARowGoBack(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	var written atomic.Int64
	var readers sync.WaitGroup
	const last = 5000
	for range 3 {
		readers.Go(func() {
			for floor := int64(0); floor < last; floor = written.Load() {
				if got, _ := strconv.ParseInt(string(b.Get("c1")), 10, 64); got < floor {
					t.Errorf("read %d after %d was written", got, floor)
					return
				}
				s.rows.evict("c1") // so that reads race to fill it in
			}
		})
	}
	for n := int64(1); n <= last; n++ {
		b.Set("c1", strconv.AppendInt(nil, n, 10))
		written.Store(n)
		b.Commit()
	}
	readers.Wait()
}
