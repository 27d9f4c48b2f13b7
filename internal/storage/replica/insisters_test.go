package replica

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
		var is insisters
		var readers sync.WaitGroup
		origin, rounds := time.Now(), 0
		now := func() uint32 { return uint32(time.Since(origin).Microseconds()) }
		insist := func(context.Context) (Confirmation, error) {
			rounds++
			defer time.Sleep(300500 * time.Microsecond)
			return Confirmation{Generation: now()}, nil
		}
		for range 1000 {
			readers.Go(func() {
				came, round := now(), is.join(t.Context(), insist)
				defer is.leave(round)
				if <-round.done; round.confirmation.Generation < came {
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
		var is insisters
		rounds := 0
		inVain := func(ctx context.Context) (Confirmation, error) {
			rounds++
			<-ctx.Done()
			return Confirmation{}, ErrNotLeader
		}
		first := is.join(t.Context(), inVain)
		synctest.Wait()
		is.leave(is.join(t.Context(), inVain))
		is.leave(first)
		synctest.Wait()
		must.Equal(t, "the rounds, and whether one is running", []any{rounds, is.running}, []any{1, false})
	})
}
