package lanes

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type testLanes = Lanes[int, int64]

func mustBeEmpty(t *testing.T, ls *testLanes) {
	t.Helper()
	synctest.Wait()
	for i := range ls.shards {
		must.Equal(t, "lanes and keys left", len(ls.shards[i].lanes)+len(ls.shards[i].keys), 0)
	}
}

func TestReadsOfASlowRangeAreBoundedSharedAndFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := &testLanes{Limits: Limits{Fetches: 3, FetchesOfKey: 2, Waiting: 5000, Patience: time.Second}}
		var sent, answered atomic.Int64
		answer := make(chan struct{})
		fetch := func(ctx context.Context) (int64, error) { // each request sees a newer version than the last
			version := sent.Add(1)
			<-answer
			return version, ctx.Err()
		}
		read := func(lane uint64, key, count int) {
			before := sent.Load()
			for range count {
				go func() {
					if got, _, _ := ls.Read(t.Context(), lane, key, fetch); got <= before {
						t.Errorf("a read that began after version %d got %d", before, got)
					}
					answered.Add(1)
				}()
			}
			synctest.Wait()
		}

		read(1, 1, 1000)
		must.Equal(t, "requests for 1,000 reads", sent.Load(), 2)
		read(1, 2, 10)
		must.Equal(t, "with ten of another key", sent.Load(), 3)
		read(17, 1, 1)
		must.Equal(t, "with one for another range", sent.Load(), 4)
		answer <- struct{}{}
		synctest.Wait()
		read(1, 1, 1000)

		ended, end := context.WithCancel(t.Context())
		end()
		_, _, err := ls.Read(ended, 1, 3, fetch)
		must.Equal(t, "a read that gave up", err, context.Canceled)

		close(answer)
		mustBeEmpty(t, ls)
		must.Equal(t, "answers", answered.Load(), 2011)
		must.Equal(t, "requests in all", sent.Load(), 6)
	})
}

func TestOnlySoManyReadsWaitAndOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := &testLanes{Limits: Limits{Fetches: 1, FetchesOfKey: 1, Waiting: 1, Patience: time.Second}}
		began := time.Now()
		for key, want := range [][]any{{context.DeadlineExceeded, time.Minute}, {ErrLate, time.Second}, {ErrCrowded, time.Duration(0)}} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, _, err := ls.Read(ctx, 1, key, func(ctx context.Context) (int64, error) {
					<-ctx.Done()
					return 0, ctx.Err()
				})
				must.Equal(t, "the error, and the wait", []any{err, time.Since(began)}, want)
			}()
			synctest.Wait()
		}
		time.Sleep(time.Hour)
		mustBeEmpty(t, ls)
	})
}

func TestRandomReadsKeepTheLimitsAndFailOnlyByTheirOwnDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 5
		ls := &testLanes{Limits: Limits{Fetches: 4, FetchesOfKey: 2, Waiting: 5000, Patience: time.Hour}}
		var clock, inLane atomic.Int64
		var ofKey [keys]atomic.Int64
		var all sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		millis := func(most int) time.Duration { return time.Duration(random.IntN(most)) * time.Millisecond }
		for range 5000 {
			key, takes, waits := random.IntN(1+random.IntN(keys)), millis(20), millis(60)
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), waits)
				defer cancel()
				began := clock.Add(1)
				got, _, err := ls.Read(ctx, 1, key, func(ctx context.Context) (int64, error) {
					version := clock.Add(1)
					if a, b := inLane.Add(1), ofKey[key].Add(1); a > 4 || b > 2 {
						t.Errorf("%d fetches are under way, and %d of one key", a, b)
					}
					time.Sleep(takes)
					inLane.Add(-1)
					ofKey[key].Add(-1)
					return version*keys + int64(key), ctx.Err()
				})
				if err != nil && ctx.Err() == nil || err == nil && (got/keys < began || got%keys != int64(key)) {
					t.Errorf("a read of key %d at %d got key %d at %d, and %v", key, began, got%keys, got/keys, err)
				}
			})
			time.Sleep(millis(4))
		}
		all.Wait()
		time.Sleep(time.Second)
		mustBeEmpty(t, ls)
	})
}
