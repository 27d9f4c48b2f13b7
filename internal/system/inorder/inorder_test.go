package inorder

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestJobsOverlapAndFinishInOrderUntilOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := New[int](4), time.Now()
		var finished []int
		for i := range 8 {
			room := q.Reserve()
			*room = i
			_ = q.Start(room, func() error {
				time.Sleep(time.Duration(4-i%4) * time.Second) // so that later jobs are ready first
				return map[int]error{5: errors.New("five"), 6: errors.New("six")}[i]
			}, func() error {
				finished = append(finished, *room)
				return nil
			})
		}
		must.Equal(t, "the failure", fmt.Sprint(q.Wait()), "five")
		must.Equal(t, "the jobs that finished", finished, []int{0, 1, 2, 3, 4})
		must.Equal(t, "the time for two rounds of four", time.Since(began), 8*time.Second)
	})
}
