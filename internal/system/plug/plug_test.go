package plug

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAHolderDoesTheWorkThatItCauses(t *testing.T) {
	var p Plug
	var events []string
	note := func(event string) func() { return func() { events = append(events, event) } }
	lower := p.Add(note("lower"), note("woke lower"))
	upper := p.Add(func() { note("upper")(); lower.Ask() }, note("woke upper"))

	p.Hold()
	upper.Ask()
	p.Release()
	upper.Ask()
	must.Equal(t, "the events", strings.Join(events, ", "), "upper, lower, woke upper")
}

func TestEndlessWorkIsHandedOn(t *testing.T) {
	var p Plug
	var task *Task
	runs, wakes := 0, 0
	task = p.Add(func() { runs++; task.Ask() }, func() { wakes++ })
	p.Hold()
	p.Release()
	must.Equal(t, "the runs and wakes", [2]int{runs, wakes}, [2]int{mostPasses, 1})
}

func TestNoWorkIsLeftBehind(t *testing.T) {
	var p Plug
	var queued atomic.Bool
	take := func() { queued.Store(false) }
	task := p.Add(take, take)
	for range 20_000 {
		var all sync.WaitGroup
		all.Go(func() { p.Hold(); p.Release() })
		all.Go(func() { p.Hold(); p.Release() })
		all.Go(func() { queued.Store(true); task.Ask() })
		all.Wait()
		must.Equal(t, "whether work is left", queued.Load(), false)
	}
}
