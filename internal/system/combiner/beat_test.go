package combiner

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPacedTasksShareABeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Combiner
		began, events := time.Now(), make(chan string, 100)
		note := func(event string) func() { return func() { events <- fmt.Sprint(event, " at ", time.Since(began)) } }
		lower := c.Add(note("lower"), note("woke lower"))
		middle := c.AddForBeats(note("middle"))
		upper := c.Add(func() { note("upper")(); lower.Ask() }, note("woke upper"))
		must.Equal(t, "whether work is postponed without a pace", middle.Postpone(), false)
		c.SetPace(3 * time.Millisecond)
		go c.Beat(t.Context(), time.Sleep)

		upper.Ask()
		for range 2 {
			time.Sleep(time.Millisecond)
			c.Hold()
			upper.Ask()
			middle.Postpone()
			c.Release()
		}
		time.Sleep(8 * time.Millisecond)
		lower.Ask()
		time.Sleep(time.Second)

		var all []string
		for len(events) > 0 {
			all = append(all, <-events)
		}
		must.Equal(t, "the events", strings.Join(all, ", "), "upper at 0s, lower at 0s, upper at 3ms, middle at 3ms, lower at 3ms, lower at 10ms")
	})
}

func TestNoWorkIsLeftBehindAsThePaceChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Combiner
		var queued atomic.Bool
		take := func() { queued.Store(false) }
		task := c.Add(take, take)
		go c.Beat(t.Context(), time.Sleep)
		for i := range 20_000 {
			var all sync.WaitGroup
			all.Go(func() { c.Hold(); c.Release() })
			all.Go(func() { c.SetPace(time.Duration(i%2) * time.Millisecond) })
			all.Go(func() { queued.Store(true); task.Ask() })
			all.Wait()
			time.Sleep(3 * time.Millisecond)
			must.Equal(t, "whether work is left", queued.Load(), false)
		}
	})
}
