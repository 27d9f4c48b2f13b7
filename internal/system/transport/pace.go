package transport

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/combiner"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Pace says how soon a method's messages, calls and replies leave. All that is queued on a link goes with any that leaves.
type Pace uint8

const (
	// Shared frames wait for a gap after their link's last write, if another frame is likely to come within that gap.
	Shared Pace = iota
	// AtOnce frames are written by the goroutine that sends them, and do not count against the node's budget of writes.
	AtOnce
	// Unhurried frames wait for any other, or for the next tick.
	Unhurried
)

const (
	// Above writesPerCore a second, or leastWrites on a small machine, writes are spaced.
	writesPerCore = 1000
	leastWrites   = 4000
	minWriteGap   = 50 * time.Microsecond
	firstWriteGap = 250 * time.Microsecond
	maxWriteGap   = 5 * time.Millisecond
	// messageHaste divides the gap on links that carry one-way messages. Those are Raft's messages, which go
	// to few peers but make up most of a commit's hops. So an extra packet saves most time on those links.
	messageHaste = 3

	// Whoever releases the combiner writes the links whose gaps are over. A ticker does so too, in case nobody comes.
	// It goes on for spareLooks after it was last needed, since setting a timer wakes a thread, and would cost more than the wait saves.
	lookEvery  = time.Millisecond
	spareLooks = 8

	never = time.Duration(math.MaxInt64)
)

// SetPace sets the pace of a method. Both ends should set the same.
func (t *Transport) SetPace(m Method, p Pace) { t.paces[m].Store(uint32(p)) }

func (t *Transport) paceOf(m Method) Pace { return Pace(t.paces[m].Load()) }

// Combiner returns the node's combiner. The frames that its holder queues leave together, and handlers run with it held.
func (t *Transport) Combiner() *combiner.Combiner { return &t.combiner }

// nextWriteGap adjusts the gap between two writes to one peer so that
// load tends to 1. load is the node's writes as a share of its budget.
func nextWriteGap(gap time.Duration, load float64) time.Duration {
	if gap == 0 && load > 1 {
		gap = firstWriteGap
	}
	gap = min(time.Duration(float64(gap)*load), maxWriteGap)
	if gap < minWriteGap {
		return 0
	}
	return gap
}

// spacing decides when a link's shared frames leave.
type spacing struct {
	lastWrite   time.Duration
	hasMessages bool    // some queued frames are one-way
	pressing    bool    // the last write had messages, so the next probably will
	frames      int     // shared ones, since the last tick
	perSecond   float64 // the same, smoothed
}

func (s *spacing) tick() {
	s.perSecond, s.frames = (s.perSecond+float64(s.frames)/tickInterval.Seconds())/2, 0
}

func (s *spacing) wrote(now time.Duration) {
	s.lastWrite, s.pressing, s.hasMessages = now, s.hasMessages, false
}

// admit counts a shared frame, and returns when it should leave, given the node's gap. A wait that nothing joins would save no packet.
func (s *spacing) admit(kind frameKind, gap time.Duration) time.Duration {
	s.frames++
	s.hasMessages = s.hasMessages || kind == kindMessage
	if s.pressing {
		gap /= messageHaste
	}
	if s.perSecond*gap.Seconds() < 1 {
		return 0
	}
	return s.lastWrite + gap
}

// departures has the links whose frames have yet to be written.
type departures struct {
	task    *combiner.Task
	atBeat  *combiner.Task // takes the ticker's place while there is a pace
	wake    chan struct{}
	ticking atomic.Bool
	first   atomic.Int64 // the earliest time in the list; set under mu

	mu   sync.Mutex // taken after any link's
	list []departure
}

type departure struct {
	link *link
	at   time.Duration
}

func (t *Transport) startDepartures() {
	d := &t.departures
	d.first.Store(int64(never))
	d.wake = make(chan struct{}, 1)
	d.task = t.combiner.Add(t.writeDue, func() { wait.Signal(d.wake) })
	d.atBeat = t.combiner.AddForBeats(func() {
		t.writeDue()
		if !d.isEmpty() {
			d.lookLater()
		}
	})
	t.workers.Go(t.watchDepartures)
}

// add has a link written at some time.
func (d *departures) add(l *link, at, now time.Duration) {
	d.mu.Lock()
	if i := slices.IndexFunc(d.list, func(o departure) bool { return o.link == l }); i >= 0 {
		d.list[i].at = at
	} else {
		d.list = append(d.list, departure{l, at})
	}
	d.first.Store(min(d.first.Load(), int64(at)))
	d.mu.Unlock()
	if at <= now {
		d.task.Ask()
	} else {
		d.lookLater()
	}
}

// lookLater has somebody come for the links whose time has yet to come.
func (d *departures) lookLater() {
	if !d.atBeat.Postpone() && !d.ticking.Load() {
		wait.Signal(d.wake)
	}
}

func (d *departures) isEmpty() bool { return d.first.Load() == int64(never) }

// takeDue appends the links whose time has come.
func (d *departures) takeDue(due []*link, now time.Duration) []*link {
	if int64(now) < d.first.Load() {
		return due
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	first, later := never, d.list[:0]
	for _, next := range d.list {
		if next.at <= now {
			due = append(due, next.link)
		} else {
			first, later = min(first, next.at), append(later, next)
		}
	}
	clear(d.list[len(later):])
	d.list = later
	d.first.Store(int64(first))
	return due
}

func (t *Transport) writeDue() {
	if t.departures.isEmpty() {
		return
	}
	for _, l := range t.departures.takeDue(make([]*link, 0, 16), t.now()) {
		if l.flush() {
			t.counters.sharedWrites.Add(1)
		}
	}
}

// watchDepartures writes the links that no holder of the combiner has.
func (t *Transport) watchDepartures() {
	d, looks, spare := &t.departures, time.NewTicker(lookEvery), 0
	defer looks.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-d.wake:
		case <-looks.C:
			spare--
			if spare <= 0 {
				looks.Stop()
				d.ticking.Store(false)
			}
		}
		if d.atBeat.Postpone() {
			continue
		}
		needed := !d.isEmpty()
		t.writeDue()
		if !d.isEmpty() && !d.ticking.Swap(true) {
			looks.Reset(lookEvery)
		}
		if needed {
			spare = spareLooks
		}
	}
}
