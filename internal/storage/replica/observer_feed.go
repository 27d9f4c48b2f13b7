package replica

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

const (
	// An observer's node asks each source for news every feedEvery, or every idleFeedEvery if it had none the last time.
	feedEvery     = 100 * time.Millisecond
	idleFeedEvery = 400 * time.Millisecond
	fetchTime     = 5 * time.Second
	// detourTime is how long an observer uses another voter after the leader has failed it.
	detourTime = 2 * time.Second
)

// Directory tells a [Feed] where ranges are. It may be out of date.
type Directory interface {
	// Voters returns the nodes that vote for the range that holds a key, its leader first.
	Voters(base.Key) []base.NodeID
	// Assigned returns the ranges that this node should observe.
	Assigned() []base.Descriptor
	// Room says what the node's disk can take.
	Room() Room
}

// Room is what a disk can take.
type Room int

// The kinds of room.
const (
	// NoRoom stops the observers where they are. If they wrote on, the store would block them, and the scans that wait for them.
	NoRoom Room = iota
	RoomForEntries
	RoomForSeeds
)

// Feed seeds a node's observers and keeps them up to date. Removing those that are not wanted is up to the node.
// One goroutine makes its decisions, and others ask the sources, so that a slow source delays only its own ranges.
type Feed struct {
	host      *Host
	directory Directory
	steps     *workqueue.Queue[func()] // run by that goroutine, which owns the next four fields

	room      Room
	observers map[*Replica]*tracked
	sources   map[base.NodeID]*source
	seeder    seeder

	lag atomic.Int64
}

// tracked is what a feed knows of one observer.
type tracked struct {
	*Replica
	source    base.NodeID // zero if no voter is alive, or there is no room
	fetching  bool
	currentAt time.Duration // it has all that its source had applied by then
	misses    int           // answers that were of no use; each moves it on to the next voter, for detourTime
	missedAt  time.Duration
	tooOld    int // answers that the log no longer reaches it, since the last that was of use
	waiters   []catchUp
}

// catchUp is a call of [Feed.CatchUp].
type catchUp struct {
	since time.Duration
	done  chan struct{}
}

// source is a node that observers fetch from.
type source struct {
	fetching bool
	dueAt    time.Duration
}

// StartFeed starts a feed, which runs until the host closes.
func (h *Host) StartFeed(directory Directory) *Feed {
	f := &Feed{host: h, directory: directory, steps: workqueue.New[func()](), sources: map[base.NodeID]*source{}}
	f.seeder.init(f)
	h.running.Go(f.run)
	return f
}

// Lag returns how far the observer that is furthest behind may be behind its source.
func (f *Feed) Lag() time.Duration { return time.Duration(f.lag.Load()) }

// CatchUp has the observer that holds a key fetch now, and waits until it has all that its source had applied at the call,
// or the source has failed it. It reports false if there is no such observer, or ctx has ended.
func (f *Feed) CatchUp(ctx context.Context, key base.Key) bool {
	for {
		r := f.host.Holding(key)
		if r == nil {
			return false
		}
		c := catchUp{f.host.now(), make(chan struct{})}
		f.steps.Push(func() {
			if f.observers[r] == nil {
				f.syncObservers()
			}
			if o := f.observers[r]; o != nil && o.source != 0 {
				o.waiters = append(o.waiters, c)
			} else {
				close(c.done)
			}
		})
		select {
		case <-ctx.Done():
			return false
		case <-c.done:
		}
		if f.host.Holding(key) == r { // otherwise it has split, or gone
			return true
		}
	}
}

func (f *Feed) run() {
	ticker := time.NewTicker(feedEvery)
	defer ticker.Stop()
	var steps []func()
	for {
		select {
		case <-f.host.ctx.Done():
			return
		case <-ticker.C:
			f.room = f.directory.Room()
			f.syncObservers()
			f.seeder.look()
		case <-f.steps.Ready():
			steps = f.steps.Take(steps)
			for _, step := range steps {
				step()
			}
		}
		f.fetchWhatIsDue()
	}
}

// syncObservers tracks the observers that the host has now, and chooses their sources.
func (f *Feed) syncObservers() {
	now, lag := f.host.now(), time.Duration(0)
	observers := make(map[*Replica]*tracked, len(f.observers))
	for _, r := range f.host.Replicas() {
		if observers[r] = f.observers[r]; observers[r] == nil {
			observers[r] = &tracked{Replica: r, currentAt: now}
		}
		f.chooseSource(observers[r], now)
		lag = max(lag, now-observers[r].currentAt)
	}
	for r, o := range f.observers {
		if observers[r] == nil {
			o.release(now)
		}
	}
	f.observers = observers
	f.lag.Store(int64(lag))
}

// release ends the calls of CatchUp that were made by some time.
func (o *tracked) release(upTo time.Duration) {
	o.waiters = slices.DeleteFunc(o.waiters, func(c catchUp) bool {
		if c.since <= upTo {
			close(c.done)
		}
		return c.since <= upTo
	})
}

// liveVoters returns the voters for a key that seem to be alive, the leader first.
func (f *Feed) liveVoters(key base.Key) []base.NodeID {
	return slices.DeleteFunc(f.directory.Voters(key), func(id base.NodeID) bool { return !f.host.Network.Alive(id) })
}

func (f *Feed) chooseSource(o *tracked, now time.Duration) {
	if now-o.missedAt > detourTime {
		o.misses = 0
	}
	if voters := f.liveVoters(o.Descriptor().Span.Start); len(voters) > 0 && f.room != NoRoom {
		o.source = voters[o.misses%len(voters)]
	} else {
		o.source = 0
		o.release(now)
	}
}

func (f *Feed) fetchWhatIsDue() {
	now := f.host.now()
	bySource := map[base.NodeID][]*tracked{}
	for _, o := range f.observers { // in no order, so that each gets its turn when an answer has no room for all
		if !o.fetching && o.source != 0 {
			bySource[o.source] = append(bySource[o.source], o)
		}
	}
	for node, observers := range bySource {
		if f.sources[node] == nil {
			f.sources[node] = &source{}
		}
		awaited := slices.ContainsFunc(observers, func(o *tracked) bool { return len(o.waiters) > 0 })
		// The ticks are not exactly feedEvery apart, so whatever is due before the middle of the next wait goes now.
		if s := f.sources[node]; !s.fetching && (awaited || s.dueAt < now+feedEvery/2) {
			f.startFetch(node, s, observers)
		}
	}
}

func (f *Feed) startFetch(node base.NodeID, s *source, observers []*tracked) {
	s.fetching = true
	for _, o := range observers {
		o.fetching = true
	}
	began := f.host.now()
	f.host.running.Go(func() {
		answers, err := f.fetch(node, observers)
		f.steps.Push(func() {
			s.fetching, s.dueAt = false, began+feedEvery
			if err == nil && len(answers) == 0 {
				s.dueAt = began + idleFeedEvery
			}
			for _, o := range observers {
				o.fetching = false
				switch answer := answers[o.rangeID]; {
				case err != nil || answer != nil && answer.Kind != wire.Tail:
					f.miss(o, answer != nil && answer.Kind == wire.TooOld)
				case answer != nil && answer.Commit > o.Progress():
					s.dueAt, o.tooOld = began, 0
				default:
					o.hasAll(began, answer != nil && len(answer.Entries) > 0)
				}
			}
		})
	})
}

// hasAll notes that the source had no further entries at some time. Unless the source gave entries, that
// does not cancel another voter's answer that the observer is too old, because this source may be stuck too.
func (o *tracked) hasAll(at time.Duration, gaveEntries bool) {
	if gaveEntries || o.misses == 0 {
		o.tooOld = 0
	}
	if o.tooOld == 0 {
		o.currentAt = at
	}
	o.release(at)
}

// fetch asks one node for all of some observers' new entries, and applies them. The answers leave out ranges with no news.
func (f *Feed) fetch(node base.NodeID, observers []*tracked) (map[base.RangeID]*wire.Message, error) {
	frame := f.host.sender.NewFrame(nil)
	for _, o := range observers {
		frame = wire.Append(frame, o.rangeID, wire.Tail, new(o.question()))
	}
	list, err := f.host.ask(node, frame, fetchTime)
	answers := make(map[base.RangeID]*wire.Message, len(list))
	for i := range list {
		answers[list[i].Range] = &list[i]
	}
	var workers errgroup.Group
	workers.SetLimit(2 * runtime.GOMAXPROCS(0)) // some may be waiting for the disk
	for _, o := range observers {
		if answer := answers[o.rangeID]; answer != nil {
			workers.Go(func() error { o.follow(answer.Entries); return nil })
		}
	}
	_ = workers.Wait()
	return answers, err
}

// miss moves an observer on to the next voter. Once it has been told that it is
// too old as many times as there are voters, it is deleted, to be seeded again.
func (f *Feed) miss(o *tracked, tooOld bool) {
	o.misses, o.missedAt = o.misses+1, f.host.now()
	o.release(o.missedAt) // scans that are waiting should ask a voter instead
	if f.chooseSource(o, o.missedAt); !tooOld {
		return
	}
	if o.tooOld++; o.tooOld >= len(f.liveVoters(o.Descriptor().Span.Start)) {
		f.host.Logger.Info("an observer has fallen too far behind, and will be seeded again", "range", o.rangeID)
		o.fetching = true // for good
		f.host.running.Go(func() { f.host.Remove(o.Replica) })
	}
}
