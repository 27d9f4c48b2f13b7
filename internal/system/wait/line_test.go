package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestShortJobsGoFirstAndEqualOnesInTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := NewLine(1)
		leave := line.TryEnter()
		var served []int
		for i, bytes := range []int64{1 << 40, 5 << 20, 1000, 4 << 20, 1 << 30} {
			ctx, cancel := context.WithCancel(WithRank(t.Context(), RankOf(bytes)))
			defer cancel()
			go func() {
				if leave, err := line.Enter(ctx); err == nil {
					served = append(served, i)
					leave()
				}
			}()
			synctest.Wait()
			if i == 4 {
				cancel()
			}
		}
		synctest.Wait()
		must.Equal(t, "waiters", line.Waiting(), 4)
		leave()
		synctest.Wait()
		must.Equal(t, "the order", served, []int{2, 1, 3, 0})
		must.Equal(t, "the slot is free, and no other", []bool{line.TryEnter() != nil, line.TryEnter() != nil}, []bool{true, false})
	})
}

func TestALongJobKeepsItsPartOfTheTimeHoweverLongItsTurnsAre(t *testing.T) {
	for _, turn := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const slots, length = 4, 4 * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			line, turns := NewLine(slots), make(chan struct{}, slots*length/turn)
			var held []func() // or else the first to start would find slots free, whatever their rank
			for range slots {
				held = append(held, line.TryEnter())
			}
			var workers sync.WaitGroup
			for i := range 16 {
				workers.Go(func() {
					for ctx := WithRank(ctx, Rank(i%2)); ; {
						leave, err := line.Enter(ctx)
						if err != nil {
							return
						}
						time.Sleep([]time.Duration{time.Millisecond, turn}[i%2])
						if i%2 == 1 {
							turns <- struct{}{}
						}
						leave()
					}
				})
			}
			synctest.Wait()
			for _, leave := range held {
				leave()
			}
			workers.Wait()
			if got, want := time.Duration(len(turns))*turn, slots*length/eldestPart; got < want*9/10 || got > want*11/10 {
				t.Errorf("with turns of %v the long job had %v, want %v", turn, got, want)
			}
		})
	}
}

func TestAWidenedLineLendsWhicheverSlotIsFreeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewLine(1)
		wide := shared.Widened(1)
		for _, freed := range [][]int{{0}, {1}, {0, 1}, {}} {
			held := []func(){wide.TryEnter(), shared.TryEnter()}
			must.Equal(t, "both slots are free, and no other", []bool{held[0] != nil, held[1] != nil, wide.TryEnter() != nil}, []bool{true, true, false})
			ctx, cancel := context.WithCancel(t.Context())
			served := false
			go func() {
				if leave, err := wide.Enter(ctx); err == nil {
					served = true
					leave()
				}
			}()
			synctest.Wait()
			for _, i := range freed {
				held[i]()
				held[i] = func() {}
			}
			synctest.Wait()
			cancel()
			synctest.Wait()
			must.Equal(t, "it was served", served, len(freed) > 0)
			must.Equal(t, "waiters", wide.Waiting(), 0)
			held[0]()
			held[1]()
		}
	})
}

func TestAssuredWorkKeepsItsPartHoweverManyOthersAreStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, turn = 4 * time.Second, time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		line, had := NewLine(1), map[Rank]time.Duration{}
		var workers sync.WaitGroup
		for rank, count := range []int{2, 500, 2} {
			for range count {
				workers.Go(func() {
					for ctx := WithAssurance(WithRank(ctx, Rank(rank)), rank == 2); ; {
						leave, err := line.Enter(ctx)
						if err != nil {
							return
						}
						time.Sleep(turn)
						had[Rank(rank)] += turn
						leave()
					}
				})
			}
		}
		workers.Wait()
		if had[2] < length/10 || had[0] < length*8/10 {
			t.Errorf("the ranks had %v", had)
		}
	})
}
