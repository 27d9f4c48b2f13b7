package readindex

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestReadsInTroubleShareOnlyARoundThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rs Retries
		var readers sync.WaitGroup
		origin, rounds := time.Now(), 0
		now := func() uint32 { return uint32(time.Since(origin).Microseconds()) }
		retry := func(context.Context) (Confirmation, error) {
			rounds++
			defer time.Sleep(300500 * time.Microsecond)
			return Confirmation{Generation: now()}, nil
		}
		for range 1000 {
			readers.Go(func() {
				came, round := now(), rs.Join(t.Context(), retry)
				defer rs.Leave(round)
				<-round.done
				if round.confirmation.Generation < came {
					t.Errorf("a read at %d was confirmed by a round from %d", came, round.confirmation.Generation)
				}
			})
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		must.Equal(t, "the rounds", rounds, 5)
	})
}

func TestARoundEndsWithItsLastRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rs Retries
		rounds := 0
		inVain := func(ctx context.Context) (Confirmation, error) {
			rounds++
			<-ctx.Done()
			return Confirmation{}, ctx.Err()
		}
		first := rs.Join(t.Context(), inVain)
		synctest.Wait()
		rs.Leave(rs.Join(t.Context(), inVain))
		rs.Leave(first)
		synctest.Wait()
		must.Equal(t, "the rounds, and whether one is running", []any{rounds, rs.running}, []any{1, false})
	})
}
