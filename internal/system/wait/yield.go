package wait

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// After a yield, work keeps its core for this part of the time that the yield took.
	keptPart = 4
	// longestKept is about as long as Go lets a goroutine run. It bounds what a pause of the whole process can earn.
	longestKept = 10 * time.Millisecond
	// timeSliceLength is a fifth of what a read takes on a quiet machine.
	timeSliceLength = 50 * time.Microsecond
)

var (
	processStart = time.Now()
	threads, all yieldBudget
)

// YieldThread lets the kernel run a thread that it has queued behind this one, although other cores were idle.
// Long work can call it as often as it likes, and still has about a fifth of the time on cores that are never idle.
func YieldThread() { threads.offer(processStart, yieldThread) }

// Yield is [YieldThread], and lets the goroutines that are ready go first as well.
func Yield() {
	all.offer(processStart, func() {
		runtime.Gosched()
		yieldThread()
	})
}

// GiveWay lets requests run in the middle of long work. Idle cores are not enough for a request: the
// kernel may queue its thread behind this one, and Go may have no thread watching the network.
func GiveWay() {
	go func() {}() // wakes an idle thread, which takes any goroutine that waits and then polls the network
	YieldThread()
}

// TimeSlice is the time for which a loop has kept its core. The zero value is over.
type TimeSlice struct{ began time.Time }

// GiveWayIfOver calls [GiveWay] and begins another time slice, if this one has lasted long enough.
func (s *TimeSlice) GiveWayIfOver() {
	if time.Since(s.began) >= timeSliceLength {
		GiveWay()
		s.began = time.Now()
	}
}

// yieldBudget bounds the time that work loses by yielding. A request needs the core only briefly, but a busy thread keeps
// it for a whole time slice, so work that yielded to those after every 100 µs would have about a hundredth of a core.
type yieldBudget struct {
	keptUntil atomic.Int64 // a duration since the epoch
}

func (c *yieldBudget) offer(epoch time.Time, yield func()) {
	began := time.Since(epoch)
	if began < time.Duration(c.keptUntil.Load()) {
		return
	}
	yield()
	now := time.Since(epoch)
	c.keptUntil.Store(int64(now + min((now-began)/keptPart, longestKept)))
}
