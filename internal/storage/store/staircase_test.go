package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// stopSublevels is the depth at one key at which commits wait.
const stopSublevels = stopFill * dueSublevels

// A shape returns the keys that a load writes between two flushes.
type shape func(random *rand.Rand, flush int) []string

// Real loads are regular, and keys that are drawn evenly never give level 0 these forms.
var regularShapes = map[string]shape{
	"rising keys, and rewrites of recent rows": func(random *rand.Rand, flush int) []string {
		return ledgerKeys(random, flush, func(row int) int { return row })
	},
	"falling keys, and rewrites of recent rows": func(random *rand.Rand, flush int) []string {
		return ledgerKeys(random, flush, func(row int) int { return 9999 - row })
	},
	"staggered instants": func(random *rand.Rand, flush int) (keys []string) {
		for range 40 { // an instant is pinned between any two flushes, and history goes to the bucket of the newest
			keys = append(keys, oldKey(flush, random.IntN(modelRows)), oldKey(flush+1, random.IntN(modelRows)))
		}
		return keys
	},
}

// ledgerKeys appends some rows, and rewrites one of those that came just before.
func ledgerKeys(random *rand.Rand, flush int, id func(row int) int) (keys []string) {
	const rows = 20
	first := (flush + 1) * rows
	for row := range rows {
		keys = append(keys, rowKey(id(first+row)))
	}
	return append(keys, rowKey(id(first-1-random.IntN(rows/2))))
}

// writeShape commits and flushes some of a shape's rounds. It must run in a bubble.
func writeShape(t *testing.T, s *Store, keysOf shape, first, end int, want model) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(first), 7))
	for flush := first; flush < end; flush++ {
		b := s.NewBuffer()
		for _, key := range keysOf(random, flush) {
			want[key] = string(wideRow{version: uint64(flush + 1)}.record())
			b.Set(key, []byte(want[key]))
		}
		b.Set(positionKey, fmt.Append(nil, flush))
		want[positionKey] = fmt.Sprint(flush)
		rescue := time.AfterFunc(time.Minute, func() {
			t.Errorf("commit %d waits at %d sublevels, with %d compactions under way", flush, s.Metrics().Levels[0].Sublevels, s.Metrics().Compact.NumInProgress)
			s.stop() // the pacer, which lets the commit through
		})
		b.Commit()
		rescue.Stop()
		s.Flush()
		time.Sleep(2 * paceEvery)
	}
}

func TestRegularLoadsNeverStopWrites(t *testing.T) {
	for name, keysOf := range regularShapes {
		// A short disk is left with its staircase.
		for disk, fs := range map[string]vfs.FS{"roomy": roomyFS{vfs.NewMem()}, "short": shortFS{vfs.NewMem()}} {
			t.Run(name+", on a "+disk+" disk", func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s, want := open(t, fs), model{}
					writeShape(t, s, keysOf, 0, 2*stopSublevels, want)
					view := s.View()
					defer view.Close()
					must.Equal(t, "the records are right", maps.Equal(contents(view), want), true)
					if sublevels := s.Metrics().Levels[0].Sublevels; disk == "roomy" && sublevels > busySublevels {
						t.Errorf("reads look in %d sublevels", sublevels)
					}
				})
			})
		}
	}
}

func TestAStoreThatWasLeftWithAStaircaseTakesWritesAndFlattensIt(t *testing.T) {
	const flushes = stopSublevels + 2*dueSublevels
	for name, keysOf := range regularShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				fs, want := vfs.NewMem(), model{}
				short := must.Get(Open(quietConfig(shortFS{fs})))
				writeShape(t, short, keysOf, 0, flushes, want)
				must.Do(short.Close())

				s := open(t, roomyFS{fs})
				must.Equal(t, "there is a staircase", s.Metrics().Levels[0].Sublevels >= stopSublevels, true)
				writeShape(t, s, keysOf, flushes, flushes+3, want)
				view := s.View()
				defer view.Close()
				must.Equal(t, "the records are right", maps.Equal(contents(view), want), true)
				must.Equal(t, "it is flat", s.Metrics().Levels[0].Sublevels < busySublevels, true)
			})
		})
	}
}

func TestCommitsWaitWhileCompactionsAreFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := slowToCompact{roomyFS{vfs.NewMem()}, make(chan struct{})}
		s, rounds := open(t, disk), make(chan int, 4*stopSublevels)
		go func() {
			defer close(rounds)
			for round := range cap(rounds) {
				flushRound(s, round)
				rounds <- round
				time.Sleep(paceEvery)
			}
		}()
		time.Sleep(5 * time.Minute)
		must.Equal(t, "commits wait", len(rounds) >= stopSublevels && len(rounds) < cap(rounds), true)
		close(disk.resume)
		time.Sleep(5 * time.Minute)
		must.Equal(t, "commits once compactions go on", len(rounds), cap(rounds))
	})
}

// slowToCompact holds up every compaction until resume is closed.
type slowToCompact struct {
	vfs.FS
	resume chan struct{}
}

func (fs slowToCompact) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites {
		<-fs.resume
	}
	return fs.FS.Create(name, category)
}
