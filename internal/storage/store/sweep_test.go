package store

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// partOf returns one owner's part of a bucket on the common shelf.
func partOf(bucket, owner int) statemachine.Interval {
	start := fmt.Sprintf("%s%016d%05d", statemachine.CommonShelf, bucket, owner)
	return statemachine.Interval{Start: start, End: start + "~"}
}

// savedParts stands in for the replicas' states: a part is owned while there is a state record that is named for it.
func savedParts(s *Store) iter.Seq[statemachine.Interval] {
	return func(yield func(statemachine.Interval) bool) {
		view, states := s.View(), spaceOf(statemachine.StateSpace[0])
		defer view.Close()
		view.Scan(states.Start, states.End, func(key, _ []byte) bool {
			return yield(statemachine.Interval{Start: string(key[1:]), End: string(key[1:]) + "~"})
		})
	}
}

func own(b *Buffer, part statemachine.Interval) { b.Set(statemachine.StateSpace+part.Start, []byte{1}) }

func disown(b *Buffer, part statemachine.Interval) {
	b.Delete(statemachine.StateSpace + part.Start)
	b.Release(part)
}

// sweepRig is a store that leaves every release to its sweep.
type sweepRig struct {
	*Store
	random *rand.ChaCha8
	close  func()
}

func newSweepRig(t *testing.T, fs vfs.FS, afterReadingStates func(*sweepRig)) *sweepRig {
	s := must.Get(Open(Config{FS: scaledFS{fs}, Dir: "store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}))
	s.sweeper.direct = rate.NewLimiter(0, 0)
	ctx, stop := context.WithCancel(t.Context())
	var sweeping sync.WaitGroup
	r := &sweepRig{s, rand.NewChaCha8([32]byte{}), sync.OnceFunc(func() { stop(); sweeping.Wait(); must.Do(s.Close()) })}
	sweeping.Go(func() {
		s.Sweep(ctx, func(yield func(statemachine.Interval) bool) {
			savedParts(s)(yield)
			if afterReadingStates != nil {
				afterReadingStates(r)
			}
		})
	})
	t.Cleanup(r.close)
	synctest.Wait()
	return r
}

const partRecords = 10

func (r *sweepRig) fill(bucket int, owners ...int) {
	b := r.NewBuffer()
	for _, owner := range owners {
		own(b, partOf(bucket, owner))
		for i := range partRecords {
			value := make([]byte, recordBytes)
			must.Get(r.random.Read(value))
			b.Set(fmt.Sprint(partOf(bucket, owner).Start, i), value)
		}
	}
	b.Commit()
}

func (r *sweepRig) release(bucket int, owners ...int) {
	b := r.NewBuffer()
	for _, owner := range owners {
		disown(b, partOf(bucket, owner))
		b.Commit()
	}
}

func (r *sweepRig) count(in statemachine.Interval) (records int) {
	view := r.View()
	defer view.Close()
	view.Scan(in.Start, in.End, func(_, _ []byte) bool { records++; return true })
	return records
}

// wantOnly waits for as long as cleanup may take, and checks that just some parts are left, whole.
func (r *sweepRig) wantOnly(t *testing.T, parts ...statemachine.Interval) {
	t.Helper()
	time.Sleep(time.Minute)
	for _, part := range parts {
		must.Equal(t, "the records of a part that is owned", r.count(part), partRecords)
	}
	must.Equal(t, "all records of history", r.count(spaceOf(statemachine.HistorySpace[0])), len(parts)*partRecords)
}

func TestBucketsThatEndOutOfOrderAreUnlinkedUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buckets = 100
		r, owners := newSweepRig(t, vfs.NewMem(), nil), []int{0, 3, 6, 9, 12, 15, 18, 21, 24, 27}
		for bucket := range buckets {
			r.fill(bucket, owners...)
		}
		compactAll(t, r.Store)
		held, before := r.HistoryFileBytes(), r.Metrics().Total().TableBytesCompacted
		var left []statemachine.Interval
		for bucket := range buckets {
			for _, owner := range owners {
				if bucket%2 == 0 {
					r.release(bucket, owner)
				} else {
					left = append(left, partOf(bucket, owner))
				}
			}
		}
		r.wantOnly(t, left...)
		if files, rewritten := r.HistoryFileBytes(), int64(r.Metrics().Total().TableBytesCompacted-before); files > held*11/20 || rewritten > held/20 {
			t.Errorf("half of %d bytes were released: %d are left, and %d were rewritten", held, files, rewritten)
		}
	})
}

func TestAReplicaThatLagsKeepsOnlyItsOwnPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSweepRig(t, vfs.NewMem(), nil)
		r.fill(1, 1, 2, 3)
		r.release(1, 1, 3)
		r.wantOnly(t, partOf(1, 2))
		r.release(1, 2)
		r.wantOnly(t)
	})
}

func TestAPartThatIsBegunDuringASweepStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late sync.Once
		r := newSweepRig(t, vfs.NewMem(), func(r *sweepRig) { late.Do(func() { r.fill(1, 2) }) })
		r.fill(1, 1, 3)
		r.release(1, 1, 3)
		r.wantOnly(t, partOf(1, 2))
	})
}

func TestASweepIsTakenUpAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		r := newSweepRig(t, fs, nil)
		for bucket := range 3 {
			r.fill(bucket, 1, 2)
		}
		r.release(0, 2)
		r.release(2, 1, 2)
		r.Flush()
		must.Equal(t, "the buckets that are marked", len(r.savedMarks()), 2)
		r.close()
		newSweepRig(t, fs, nil).wantOnly(t, partOf(0, 1), partOf(1, 1), partOf(1, 2))
	})
}

func TestOnlyLargeBucketsEndFiles(t *testing.T) {
	b := bucketSizes{least: 100, written: map[string]int64{}}
	prefix := func(bucket int) string { p, _ := statemachine.BucketOf(partOf(bucket, 0).Start); return p }
	b.add(prefix(1), 99)
	b.add(prefix(2), 100)
	starts := []string{"c1", partOf(1, 0).Start, partOf(2, 0).Start, partOf(3, 0).Start}
	for i, want := range []string{"d", prefix(2), statemachine.WholeBucket(prefix(2)).End, "i"} {
		must.Equal(t, "the end of a file", b.fileEnd(starts[i]), want)
	}
}
