// Package observer keeps an export node's observers up to date. It decides which voter to ask for a range's first snapshot,
// its seed, and for the committed entries after that, and when. It sees neither a store nor a Raft group.
package observer

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

const (
	// FetchEvery is how often an observer's node asks each source for news.
	FetchEvery = 100 * time.Millisecond
	// IdleFetchEvery takes its place if the source had none the last time.
	IdleFetchEvery = 400 * time.Millisecond
	fetchTime      = 5 * time.Second
	// fallbackTime is how long an observer uses another voter after the leader has failed it.
	fallbackTime = 2 * time.Second
)

// Host is the node that holds the observers.
type Host interface {
	// Context ends when the host closes, which then waits for whatever Go has started.
	Context() context.Context
	Go(func())
	// Now never goes back.
	Now() time.Duration
	// Alive is a guess, used only to choose whom to ask.
	Alive(base.NodeID) bool
	// Ask sends a node some questions, in a frame that NewFrame has begun, and returns its answers.
	Ask(to base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error)
	NewFrame() []byte
	// Replicas returns all the observers, and Holding the one that has a key, or nil.
	Replicas() []Replica
	Holding(base.Key) Replica
	// Lacks reports whether a range needs a seed.
	Lacks(base.Descriptor) bool
}

// Replica is one observer. Values that stand for the same one are equal.
type Replica interface {
	Descriptor() base.Descriptor
	// Applied returns its last entry. Progress returns that entry's index, and waits for no command.
	Applied() raftlog.Position
	Progress() uint64
	// Follow applies committed entries, if they are its next ones.
	Follow([]raftpb.Entry)
	// Adopt takes a stretch's effects in place of its entries, and reports whether it could.
	Adopt(stretches.Stretch) bool
	// Remove deletes it.
	Remove()
}

// Directory tells a [Feed] where ranges are. It may be out of date.
type Directory interface {
	// Voters returns the nodes that vote for the range that holds a key, its leader first.
	Voters(base.Key) []base.NodeID
	// Assigned returns the ranges that this node should observe.
	Assigned() []base.Descriptor
	// Room says what the node's disk can take.
	Room() Room
	// PartnersWait reports whether the node's cores are full of work for exports.
	PartnersWait() bool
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
	host      Host
	directory Directory
	logger    *slog.Logger
	allTurns  int64
	turns     *semaphore.Weighted      // for applying
	steps     *workqueue.Queue[func()] // run by that goroutine, which owns the next six fields

	room      Room
	yielding  bool // to partners
	observers map[Replica]*tracked
	sources   map[base.NodeID]*source
	seeder    seeder
	queued    int // the bytes of the backlogs that are being applied, or wait for a turn

	lag    atomic.Int64
	counts counts
}

// tracked is what a feed knows of one observer.
type tracked struct {
	Replica
	backlog   backlog     // while it is busy, only the fetch or the applying may use this, and [Feed.ApplyAll]
	using     sync.Mutex  // held by those three
	source    base.NodeID // zero if no voter is alive, or there is no room
	busy      bool
	hurry     func()        // unless it is nil, lets it apply without a turn
	behind    bool          // its source had more entries than it gave
	currentAt time.Duration // it has applied all that its source had by then, but for an open stretch
	misses    int           // answers that were of no use; each moves it on to the next voter, for fallbackTime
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

// StartFeed starts a feed, which runs until its host closes.
func StartFeed(host Host, directory Directory, logger *slog.Logger) *Feed {
	f := &Feed{host: host, directory: directory, logger: logger, allTurns: allTurns(), steps: workqueue.New[func()](), sources: map[base.NodeID]*source{}}
	f.turns = semaphore.NewWeighted(f.allTurns)
	f.seeder.init(f)
	host.Go(f.run)
	return f
}

// Lag returns how far the observer that is furthest behind may be behind its source.
func (f *Feed) Lag() time.Duration { return time.Duration(f.lag.Load()) }

// CatchUp has the observer that holds a key fetch now, and waits until it has all that its source had applied at the call,
// or every voter has failed it. It reports false if there is no such observer, or ctx has ended.
func (f *Feed) CatchUp(ctx context.Context, key base.Key) bool {
	for {
		r := f.host.Holding(key)
		if r == nil {
			return false
		}
		c := catchUp{f.host.Now(), make(chan struct{})}
		f.steps.Push(func() {
			if f.observers[r] == nil {
				f.syncObservers()
			}
			if o := f.observers[r]; o != nil && o.source != 0 {
				o.await(c)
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
	ticker := time.NewTicker(FetchEvery)
	defer ticker.Stop()
	var steps []func()
	for {
		select {
		case <-f.host.Context().Done():
			return
		case <-ticker.C:
			f.room = f.directory.Room()
			f.syncObservers()
			f.seeder.look()
			f.yielding = f.directory.PartnersWait()
		case <-f.steps.Ready():
		}
		steps = f.steps.Take(steps)
		for _, step := range steps {
			step()
		}
		f.fetchWhatIsDue()
	}
}

// syncObservers tracks the observers that the host has now, and chooses their sources.
func (f *Feed) syncObservers() {
	now, lag := f.host.Now(), time.Duration(0)
	observers := make(map[Replica]*tracked, len(f.observers))
	for _, r := range f.host.Replicas() {
		observers[r] = f.observers[r]
		if observers[r] == nil {
			observers[r] = &tracked{Replica: r, backlog: backlog{replica: r, counts: &f.counts}, currentAt: now}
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

func (o *tracked) await(c catchUp) {
	o.waiters = append(o.waiters, c)
	if o.hurry != nil {
		o.hurry()
	}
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
	return slices.DeleteFunc(f.directory.Voters(key), func(id base.NodeID) bool { return !f.host.Alive(id) })
}

func (f *Feed) chooseSource(o *tracked, now time.Duration) {
	if now-o.missedAt > fallbackTime {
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
	now := f.host.Now()
	bySource := map[base.NodeID][]*tracked{}
	for _, o := range f.observers {
		switch {
		case o.busy:
		case o.source != 0 && f.queued >= mostQueuedBytes && len(o.waiters) == 0:
		case o.source != 0:
			bySource[o.source] = append(bySource[o.source], o)
		case !o.backlog.isEmpty() && f.room != NoRoom: // it may be all that is left of its range
			f.apply(o, allowance{}, func() {}, false)
		}
	}
	for node, observers := range bySource {
		if f.sources[node] == nil {
			f.sources[node] = &source{}
		}
		awaited := slices.ContainsFunc(observers, func(o *tracked) bool { return o.behind || len(o.waiters) > 0 })
		// The ticks are not exactly FetchEvery apart, so whatever is due before the middle of the next wait goes now.
		if s := f.sources[node]; !s.fetching && (awaited || s.dueAt < now+FetchEvery/2) {
			f.startFetch(node, s, observers)
		}
	}
}

// byClaim orders a fetch's questions, which the source answers in order until its answer is full. Scans come first, and then the
// observers that were current last. So one that has caught up stays within the effects that voters keep, where following is cheap,
// and the rest catch up a few at a time. See journal/bugs/export-node-never-catches-up.md.
func byClaim(a, b *tracked) int {
	return cmp.Or(
		cmp.Compare(a.awaitedSince(), b.awaitedSince()),
		cmp.Compare(b.currentAt, a.currentAt),
		cmp.Compare(a.Descriptor().ID, b.Descriptor().ID),
	)
}

// awaitedSince returns when the first scan that is waiting for the observer began to, or the end of time.
func (o *tracked) awaitedSince() time.Duration {
	if len(o.waiters) == 0 {
		return math.MaxInt64
	}
	return o.waiters[0].since
}

func (f *Feed) startFetch(node base.NodeID, s *source, observers []*tracked) {
	slices.SortFunc(observers, byClaim)
	s.fetching = true
	began := f.host.Now()
	awaited := make([]bool, len(observers))
	for i, o := range observers {
		o.busy, o.behind, awaited[i] = true, false, len(o.waiters) > 0
	}
	f.host.Go(func() {
		answers, err := f.fetch(node, observers, awaited, began)
		f.steps.Push(func() {
			s.fetching, s.dueAt = false, began+FetchEvery
			if err == nil && len(answers) == 0 {
				s.dueAt = began + IdleFetchEvery
			}
			gained := false
			for _, answer := range answers {
				gained = gained || len(answer.Entries)+len(answer.Responses) > 0
			}
			for _, o := range observers {
				f.takeAnswer(o, answers[o.Descriptor().ID], err != nil, gained, began)
			}
		})
	})
}

// takeAnswer applies what is due, and then decides whom the observer asks next. gained says that some observer got entries from the same fetch.
func (f *Feed) takeAnswer(o *tracked, answer *wire.Message, failed, gained bool, began time.Duration) {
	fetched := o.backlog.lastIndex()
	lacks := func() bool { return answer != nil && answer.Commit > o.backlog.lastIndex() }
	allowed := allowance{holds: len(o.waiters) == 0 && !failed, after: began - HoldTime}
	f.apply(o, allowed, func() {
		switch {
		case failed || answer != nil && answer.Kind != wire.Tail:
			f.miss(o, answer != nil && answer.Kind == wire.TooOld)
		case lacks() && (!gained || o.backlog.lastIndex() < fetched): // it is being removed, and asking again would bring the same answer
			f.miss(o, false)
		case lacks():
			o.behind, o.tooOld = true, 0
		default:
			o.hasAll(began, answer != nil && len(answer.Entries) > 0)
		}
	}, lacks())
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
	if o.backlog.isEmpty() {
		o.release(at)
	}
}

// fetch asks one node for all of some observers' new entries, and adds them to their backlogs. The answers leave out ranges with no news.
func (f *Feed) fetch(node base.NodeID, observers []*tracked, awaited []bool, now time.Duration) (map[base.RangeID]*wire.Message, error) {
	frame := f.host.NewFrame()
	for i, o := range observers {
		o.using.Lock()
		frame = wire.Append(frame, o.Descriptor().ID, wire.Tail, o.backlog.question(awaited[i]))
		o.using.Unlock()
	}
	list, err := f.host.Ask(node, frame, fetchTime)
	answers := make(map[base.RangeID]*wire.Message, len(list))
	for i := range list {
		answers[list[i].Range] = &list[i]
	}
	for _, o := range observers {
		if answer := answers[o.Descriptor().ID]; answer != nil {
			o.using.Lock()
			o.backlog.add(&answer.Message, now)
			o.using.Unlock()
		}
	}
	return answers, err
}

// miss moves an observer on to the next voter. Once it has been told that it is
// too old as many times as there are voters, it is deleted, to be seeded again.
func (f *Feed) miss(o *tracked, tooOld bool) {
	o.misses, o.missedAt = o.misses+1, f.host.Now()
	if tooOld || o.misses >= len(f.liveVoters(o.Descriptor().Span.Start)) {
		o.release(o.missedAt) // scans that are waiting should ask another replica instead
	}
	f.chooseSource(o, o.missedAt)
	if !tooOld {
		return
	}
	o.tooOld++
	if o.tooOld >= len(f.liveVoters(o.Descriptor().Span.Start)) {
		f.logger.Info("an observer has fallen too far behind, and will be seeded again", "range", o.Descriptor().ID)
		o.busy = true // for good
		f.host.Go(o.Remove)
	}
}
