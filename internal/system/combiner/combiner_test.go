package combiner

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAHolderDoesTheWorkThatItCauses(t *testing.T) {
	var c Combiner
	var events []string
	note := func(event string) func() { return func() { events = append(events, event) } }
	lower := c.Add(note("lower"), note("woke lower"))
	upper := c.Add(func() { note("upper")(); lower.Ask() }, note("woke upper"))

	c.Hold()
	upper.Ask()
	c.Release()
	upper.Ask()
	must.Equal(t, "the events", strings.Join(events, ", "), "upper, lower, woke upper")
}

func TestEndlessWorkIsHandedOn(t *testing.T) {
	var c Combiner
	var task *Task
	runs, wakes := 0, 0
	task = c.Add(func() { runs++; task.Ask() }, func() { wakes++ })
	c.Hold()
	c.Release()
	must.Equal(t, "the runs and wakes", [2]int{runs, wakes}, [2]int{mostPasses, 1})
}

func TestNoWorkIsLeftBehind(t *testing.T) {
	var c Combiner
	var queued atomic.Bool
	take := func() { queued.Store(false) }
	task := c.Add(take, take)
	for range 20_000 {
		var all sync.WaitGroup
		all.Go(func() { c.Hold(); c.Release() })
		all.Go(func() { c.Hold(); c.Release() })
		all.Go(func() { queued.Store(true); task.Ask() })
		all.Wait()
		must.Equal(t, "whether work is left", queued.Load(), false)
	}
}
