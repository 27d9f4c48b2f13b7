package route

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestReadsOfASlowRangeAreBoundedSharedAndFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := forwarder{lanes: map[base.RangeID]*lane{}}
		var sent, answered atomic.Uint64
		answer := make(chan struct{})
		fetch := func(base.Key) found { // each request sees a newer version than the last
			version := ranges.Version{TS: base.Timestamp(sent.Add(1))}
			<-answer
			return found{Reading: Reading{Version: version}}
		}
		read := func(id base.RangeID, count int) {
			before := base.Timestamp(sent.Load())
			for range count {
				go func() {
					if got := f.read(t.Context(), id, "hot", fetch); got.TS <= before {
						t.Errorf("a read that began after version %d got %d", before, got.TS)
					}
					answered.Add(1)
				}()
			}
			synctest.Wait()
		}

		read(1, 1000)
		must.Equal(t, "requests for 1,000 reads", sent.Load(), readsPerRange)
		read(2, 1)
		must.Equal(t, "with one for another range", sent.Load(), readsPerRange+1)
		answer <- struct{}{}
		synctest.Wait()
		read(1, 1000)

		ended, end := context.WithCancel(t.Context())
		end()
		must.Equal(t, "a read that gave up", f.read(ended, 1, "abandoned", fetch).err, context.Canceled)

		close(answer)
		synctest.Wait()
		must.Equal(t, "answers", answered.Load(), 2001)
		must.Equal(t, "requests in all", sent.Load(), readsPerRange+3)
		must.Equal(t, "lanes left", len(f.lanes), 0)
	})
}

func TestAReadWaitsForRoomOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := forwarder{lanes: map[base.RangeID]*lane{}}
		for range readsPerRange {
			f.enter(1, "stuck")
		}
		began := time.Now()
		must.Equal(t, "its error", f.read(t.Context(), 1, "late", nil).err, context.DeadlineExceeded)
		must.Equal(t, "its wait", time.Since(began), readPatience)
	})
}
