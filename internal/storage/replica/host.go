// Package replica runs all of a node's Raft groups, on one log and one store.
//
// Three kinds of goroutine share the work, so that none waits for another's disk:
// one at a time steps every group, one appends to the log, and a pool applies commands.
//
// Each job that can stand alone has a package below this one, which knows nothing of a Raft group. This package gives each what it needs of the host.
//
// Invariants:
//   - A vote or an acknowledgement leaves only after the log has synced what it vouches for.
//   - A command is answered only by the leader that proposed it, after applying it. So a
//     leader that has applied the start of its term has applied all that was ever answered.
//   - An election, a commit or a read needs a quorum by the rule of package quorum, so one disk that has gone back loses nothing.
//   - No two replicas on a node overlap.
//   - The log is cut only below what the store has flushed.
//   - Nothing that a voter does waits for an observer, and an observer applies only committed entries.
package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/logwriter"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/retention"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/combiner"
	"github.com/quarrytide/tidemark/internal/system/delays"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

var (
	// ErrNotLeader means that nothing was done, and that another replica should be asked.
	ErrNotLeader = errors.New("this replica does not lead its range")
	// ErrBusy means that nothing was done, because the leader has its limit of entries that are yet to be committed. It may take the command later.
	ErrBusy = errors.New("the range's leader has too many entries that are not yet committed")
	// ErrUnknown means that a command may yet be applied.
	ErrUnknown = errors.New("the range lost its leader before the command was applied")
	// ErrTooLarge means that a command is over [MaxCommand]. Nothing was done, and no replica will take it.
	ErrTooLarge = errors.New("the command is too large to replicate")
)

// Network is how a host reaches its peers.
type Network interface {
	// Send delivers a frame to a peer's [Host.Receive], or loses it. It copies the frame.
	Send(to base.NodeID, lane transport.Lane, frame []byte) bool
	// Alive is a guess, used only to act sooner or to save work.
	Alive(base.NodeID) bool
	// Post streams a body to a peer's [Host.ServeSnapshot].
	Post(ctx context.Context, to base.NodeID, body io.Reader) error
	// Ask passes a frame to a peer's [Host.Answer], and returns what that does.
	Ask(ctx context.Context, to base.NodeID, frame []byte) ([]byte, error)
	// Pace waits until some more bytes of a snapshot may be sent or stored.
	Pace(ctx context.Context, bytes int) error
}

// Config is what a host is made of.
type Config struct {
	Node    base.NodeID
	Log     *raftlog.Log
	Store   *store.Store
	Network Network
	Logger  *slog.Logger
	// Combiner, if set, lets whoever releases it run the Raft round that it has brought work for.
	Combiner *combiner.Combiner
	// Clock times promises, pauses and retries. It must never go back. No answer depends on it.
	Clock func() time.Duration
	// LogBytes is how much log to keep for replicas that fall behind.
	LogBytes int64
	// Memory sizes the write buffers, and bounds the entries that are held in memory.
	Memory memory.Scale
	// Damaged says that a part of the store cannot be read. The replicas then vote and log, but give way to any other leader.
	Damaged bool
	// TrustDisks is [Host.Vouch] from the start.
	TrustDisks bool
	// MaybeRolledBack, if it is set, says whether a range's replica counts as [quorum.MaybeRolledBack] while it is unconfirmed. It must not block.
	MaybeRolledBack func(base.RangeID) bool
	// InheritedTrust is that of the host that this one replaces, if nothing can have happened to the disk in between.
	InheritedTrust DiskTrust
	// Peers are the other storage nodes. A damaged host asks them if it cannot read its replicas' state.
	Peers []base.NodeID
	// Down, if it is set, returns the nodes that the meta leader does not hear. It must not block.
	Down func() []base.NodeID
	// Open restores a state machine.
	Open func(id base.RangeID, state []byte, store statemachine.Store) (statemachine.Machine, error)
	// Version returns the cluster's.
	Version func() base.Version
	// Gate, if set, says why a command may not be proposed, if it may not.
	Gate func(base.RangeID, []byte) error
	// LooksUp, if set, returns the keys that a command of a table's range looks up although they seldom have a record.
	LooksUp func(command []byte) []string
	// Changed is told when a leader here may have something new to report. It must not block.
	Changed func()
	// Alone, if set, is called once [Host.VotesAlone] has become true, and before that replica commits anything alone. It may block.
	Alone func()
	// PaceCopy, if set, takes the place of [Network.Pace] for the snapshots of members.
	PaceCopy func(ctx context.Context, c Copy, bytes int) error
	// Delays, if set, is told of the slow steps of the commands that this node proposes.
	Delays *delays.Log
	// Synced, if set, is told how long each write to the log took.
	Synced func(time.Duration)
	// Forked, if set, is told when a leader has contradicted a committed entry here. That replica is then never replaced or removed. It must not block.
	Forked func()
	// Restart asks for the node to be started again, when only that can restore a lost state.
	Restart func()
	// Fail is called when the node must not go on. It must not return.
	Fail func(error)
	// Waiting, if set, is told when the answer to a [Replica.Preview] has to wait for other commands. It must not block.
	Waiting func(*Replica)
}

// Host holds a node's replicas.
type Host struct {
	Config
	sender  wire.Sender
	started time.Duration
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	steps            *workqueue.Queue[func()] // run by the Raft goroutine
	raft             stepper                  // owned by the Raft goroutine
	writer           *logwriter.Writer[*group]
	retention        *retention.Keeper
	leadersToApply   *workqueue.Shared[*Replica]
	followersToApply *workqueue.Shared[*Replica]
	proposals        atomic.Uint64                      // the last proposal id
	sendSlots        *snapshot.Slots                    // for snapshots of tables' ranges
	urgentSlots      *snapshot.Slots                    // for those that a range's writes are waiting for
	metaSlots        *snapshot.Slots                    // for those of the meta group, which the whole cluster may be waiting for
	resendTurn       chan struct{}                      // held while reading old entries for a follower
	resendRooms      map[resendLine]*semaphore.Weighted // owned by the Raft goroutine
	backlogTurns     chan struct{}                      // one is held while applying a follower's backlog
	hugeTurns        chan struct{}                      // likewise, while applying a huge command
	mendTurn         chan struct{}                      // held while a patch is in memory
	unmended         atomic.Pointer[[]base.RangeID]
	mendedAt         record.Indexes // the entry to which each range was last mended; guarded by mendTurn
	mendingSoon      sync.Map       // the ranges for which [Replica.mendSoon] is at work
	repairsUnderWay  atomic.Int32   // snapshots for those, at either end
	sent             sentSnapshots
	feed             atomic.Pointer[observer.Feed] // nil on a storage node
	effects          stretches.Keeper
	stateBytes       atomic.Uint64                    // saved since the start
	seeding          sync.Mutex                       // held while sending an observer its snapshot
	leaving          atomic.Bool                      // the node is shutting down or damaged, and wants no leadership
	full             atomic.Pointer[[]base.NodeID]    // see [Host.SetFull]
	stateless        atomic.Pointer[[]base.RangeID]   // see [Host.Stateless]
	lastExpulsions   atomic.Pointer[[]base.Expulsion] // the last that [Host.SetExpulsions] was given
	// droppedKeys says that the host may have given up some keys without a flush, so a crash could bring back their records or their replica.
	// Only damage leads to that: a split leaves every key with a replica, and a removal flushes.
	droppedKeys atomic.Bool

	yieldedAt   time.Duration // when the log last tried to give room to a full disk; owned by the log's writer
	yieldedFrom atomic.Int64  // its size before it did; zero once the disk has room again
	roomWanted  atomic.Bool   // though no write has failed

	lifecycle wait.Mutex // held to add or remove a replica, other than by a split
	arriving  sync.Map   // see [Host.isArriving]
	mu        sync.RWMutex
	byID      map[base.RangeID]*Replica
	byKey     []*Replica // in key order, without the meta group
}

// Start brings up the replicas that the store holds.
func Start(cfg Config) (*Host, error) {
	h := &Host{
		Config:           cfg,
		sender:           wire.Sender{Node: cfg.Node, Seq: cfg.Log.Seq},
		started:          cfg.Clock(),
		steps:            workqueue.New[func()](),
		leadersToApply:   workqueue.NewShared[*Replica](),
		followersToApply: workqueue.NewShared[*Replica](),
		sendSlots:        snapshot.NewSlots(),
		urgentSlots:      snapshot.NewSlots(),
		metaSlots:        snapshot.NewSlots(),
		resendTurn:       make(chan struct{}, 1),
		resendRooms:      map[resendLine]*semaphore.Weighted{},
		mendTurn:         make(chan struct{}, 1),
		effects:          stretches.Keeper{MostBytes: cfg.Memory.Count(keptEffectsBytes)},
		mendedAt:         record.Indexes{},
		backlogTurns:     make(chan struct{}, backlogWorkers()), hugeTurns: make(chan struct{}, cfg.Memory.Count(machinestore.HugeTurns)),
		byID: map[base.RangeID]*Replica{},
	}
	var err error
	if h.retention, err = retention.Open(retentionHost{services{h}}, h.disk(), cfg.LogBytes, cfg.Logger); err != nil {
		return nil, err
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.proposals.Store(rand.Uint64()) // so that commands from before a restart match nothing
	h.leaving.Store(cfg.Damaged)
	h.raft.init(h)
	h.writer = h.newLogWriter()

	h.running.Go(h.raft.run)
	h.running.Go(h.writer.Run)
	h.startWorkers()
	if err := h.load(); err != nil {
		h.Close()
		return nil, err
	}
	h.running.Go(func() { h.retention.Run(h.ctx, saveEvery/10) })
	return h, nil
}

// Close stops every replica. What they have not saved is in the log.
func (h *Host) Close() {
	h.stop()
	h.running.Wait()
	h.retention.Spill().Close()
}

func (h *Host) disk() record.Disk { return record.Disk{Log: h.Log, Store: h.Store} }

// now is the time since the host started.
func (h *Host) now() time.Duration { return h.Clock() - h.started }

// Replica returns this node's replica of a range, or nil.
func (h *Host) Replica(id base.RangeID) *Replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.byID[id]
}

// Holding returns the replica on this node that holds a key, or nil.
func (h *Host) Holding(key base.Key) *Replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if i := h.firstEndingAfter(key); i < len(h.byKey) && h.byKey[i].Descriptor().Span.Contains(key) {
		return h.byKey[i]
	}
	return nil
}

// Replicas returns all of this node's replicas.
func (h *Host) Replicas() []*Replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	all := slices.Clone(h.byKey)
	if m := h.byID[base.MetaRange]; m != nil {
		all = append(all, m)
	}
	return all
}

// Kept counts this node's replicas, but for those that only wait to be deleted.
func (h *Host) Kept() int {
	return len(slices.DeleteFunc(h.Replicas(), func(r *Replica) bool { return r.unwanted.Load() }))
}

func (h *Host) firstEndingAfter(key base.Key) int {
	return sort.Search(len(h.byKey), func(i int) bool { return h.byKey[i].Descriptor().Span.End > key })
}

// overlapsOther reports whether a replica of another range holds some of d's keys.
func (h *Host) overlapsOther(d base.Descriptor) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, r := range h.byKey[h.firstEndingAfter(d.Span.Start):] {
		if !r.Descriptor().Span.Overlaps(d.Span) {
			break
		}
		if r.rangeID != d.ID {
			return true
		}
	}
	return false
}

// register adds a replica to the indexes. The caller holds h.mu.
func (h *Host) register(r *Replica) {
	h.byID[r.rangeID] = r
	if r.rangeID != base.MetaRange {
		h.byKey = slices.Insert(h.byKey, h.firstEndingAfter(r.Descriptor().Span.Start), r)
	}
}

func (h *Host) unregister(r *Replica) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.byID, r.rangeID)
	h.byKey = slices.DeleteFunc(h.byKey, func(o *Replica) bool { return o == r })
}

// inRaft runs f on the Raft goroutine and waits for it.
func (h *Host) inRaft(f func()) error {
	done := make(chan struct{})
	h.steps.Push(func() { f(); close(done) })
	return h.wait(done)
}

func (h *Host) wait(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
}

// services is what a host gives to the packages that work for it. It is a type of its own, so that the host's users do not see these methods.
type services struct{ host *Host }

func (s services) Context() context.Context    { return s.host.ctx }
func (s services) Go(f func())                 { s.host.running.Go(f) }
func (s services) Now() time.Duration          { return s.host.now() }
func (s services) Alive(node base.NodeID) bool { return s.host.Network.Alive(node) }
