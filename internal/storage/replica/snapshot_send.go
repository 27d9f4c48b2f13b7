package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// splitGrace is how long a missing member gets to create itself by applying a split.
	splitGrace = time.Second
	// noticeTime is how long a member counts as missing after its node has said so. It outlasts the pause between a candidate's tries.
	noticeTime    = (2*electionTicks + 1) * tick
	needCheckTime = 3 * time.Second
	snapshotRetry = 300 * time.Millisecond
)

// transfer tracks a member that needs a snapshot.
type transfer struct {
	sending      bool
	hurry        context.CancelFunc // see [group.hurrySnapshots]
	from         uint64             // once it has a slot, an index that the snapshot includes
	notBefore    time.Duration
	lastNoticeAt time.Duration // when its node last said that it has no such replica; zero if it has answered since
}

func (g *group) transferTo(to base.ReplicaID) *transfer {
	if g.snapshots[to] == nil {
		g.snapshots[to] = &transfer{}
	}
	return g.snapshots[to]
}

func (g *group) isMissing(id base.ReplicaID) bool {
	s := g.snapshots[id]
	return s != nil && s.lastNoticeAt != 0 && g.stepper.now-s.lastNoticeAt < noticeTime
}

func (g *group) isSendingSnapshot(id base.ReplicaID) bool {
	return g.snapshots[id] != nil && g.snapshots[id].sending
}

// found notes that a member has sent a message, which shows that its node has the replica.
func (g *group) found(id base.ReplicaID) {
	if s := g.snapshots[id]; s != nil {
		s.lastNoticeAt = 0
	}
}

// missing handles the news that a member's node does not have it. A candidate acts on that too:
// if most members have skipped the split that made the range, it can have no leader until they exist.
func (g *group) missing(id base.ReplicaID) {
	d := g.Descriptor()
	member, ok := d.On(id.Node())
	if !ok || member.ID != id || !g.leading && g.Leadership().Node != 0 {
		return
	}
	g.wake()
	s := g.transferTo(id)
	if justAdded := member.Learner && id.Generation() == d.Generation; !justAdded && !g.isMissing(id) {
		s.notBefore = g.stepper.now + splitGrace
	}
	s.lastNoticeAt = g.stepper.now
	if g.stepper.now >= s.notBefore {
		g.sendSnapshot(id)
	}
}

func (g *group) sendSnapshot(to base.ReplicaID) {
	s := g.transferTo(to)
	if s.sending {
		return
	}
	h := g.host
	patience, hurry := context.WithCancel(h.ctx)
	s.sending, s.hurry = true, hurry
	h.running.Go(func() {
		defer hurry()
		index, err := g.shipInTurn(patience, to)
		uncopyable := errors.Is(err, errHeld) || errors.Is(err, peerview.ErrUnreadable)
		g.uncopyable.Store(uncopyable)
		if err != nil {
			h.Logger.Debug("could not send a snapshot", "range", g.rangeID, "node", to.Node(), "error", err)
			time.Sleep(snapshotRetry)
		}
		if uncopyable && wait.For(h.ctx, snapshot.StallTime) == nil { // no sooner, since the next leader may hand it back
			h.steps.Push(g.passToAnyVoter)
		}
		h.steps.Push(func() {
			*s = transfer{notBefore: h.raft.now + snapshotRetry}
			g.shipped(to, index, err)
		})
	})
}

// shipped tells Raft how a snapshot ended. Raft never sees a snapshot arrive, so this acknowledges it for the member.
// Otherwise Raft would go on from where the member stood before, which the log may no longer reach, and ask for another.
func (g *group) shipped(to base.ReplicaID, index uint64, err error) {
	if g.halted() {
		return
	}
	status := raft.SnapshotFailure
	if err == nil && g.leading {
		status = raft.SnapshotFinish
		g.step(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(to), To: uint64(g.id), Term: g.raft.BasicStatus().Term, Index: index})
	}
	g.raft.ReportSnapshot(uint64(to), status)
	g.wake()
}

var (
	errNotNeeded = errors.New("the member no longer needs it")
	errHeld      = errors.New("a snapshot of this replica has stalled on a damaged store")
)

// shipInTurn has a follower send a snapshot, or else waits for a slot and sends it.
func (g *group) shipInTurn(patience context.Context, to base.ReplicaID) (index uint64, err error) {
	if g.rangeID != base.MetaRange && g.host.repairs(g.Descriptor(), to) {
		if index, err = g.confirmNeed(to); err != nil || g.delegate(to, index) {
			return index, err
		}
		defer g.host.sent.repairs.Begin(g.host.now())()
	}
	release, err := g.takeSlot(patience, to.Node())
	if err != nil {
		return 0, err
	}
	defer release()
	if _, err := g.confirmNeed(to); err != nil {
		return 0, err
	}
	return g.shipToMember(to)
}

// confirmNeed checks that a member still needs a snapshot, and returns an index that one taken from now on will include.
// The member may have created itself by a split, and a snapshot would replace a working replica.
func (g *group) confirmNeed(to base.ReplicaID) (uint64, error) {
	var index atomic.Uint64
	var missing atomic.Bool
	err := g.host.inRaft(func() {
		missing.Store(g.isMissing(to))
		if !g.halted() && (missing.Load() || g.raft.Status().Progress[uint64(to)].State == tracker.StateSnapshot) {
			index.Store(g.appliedIndex)
			g.transferTo(to).from = g.appliedIndex
		}
	})
	if index.Load() == 0 || missing.Load() && !g.needsSnapshot(to) {
		return 0, cmp.Or(err, errNotNeeded)
	}
	return index.Load(), nil
}

// needsSnapshot asks a missing member's node whether it needs a snapshot. One that is catching up may take minutes to come to the split that makes the member.
func (r *Replica) needsSnapshot(member base.ReplicaID) bool {
	question := &raftpb.Message{To: uint64(member), Context: statemachine.Encode(nil, new(r.Descriptor()))}
	answers, _ := r.host.ask(member.Node(), wire.Append(r.host.sender.NewFrame(nil), r.rangeID, wire.NeedsSnapshot, question), needCheckTime)
	return len(answers) == 1 && !answers[0].Reject
}

// ship sends the replica's present state, and returns the index that the addressee has then reached.
func (r *Replica) ship(to base.ReplicaID, pace func(ctx context.Context, bytes int) error) (uint64, error) {
	return r.read(0, pace, func(ctx context.Context, s snapshot.Snapshot, paced func(io.Writer) io.Writer) error {
		if member, _ := s.Descriptor.On(to.Node()); member.ID != to && !isObserver(to) {
			return errChanged
		}
		s.Record.ID = to
		body, sink := io.Pipe()
		posted := make(chan error, 1)
		go func() {
			posted <- r.host.Network.Post(ctx, to.Node(), body)
			body.Close()
		}()
		written := s.Encode(paced(sink))
		sink.CloseWithError(written)
		if err := <-posted; err != nil { // an addressee that has the state already does not read to the end
			return errors.Join(err, written)
		}
		return nil
	})
}

// TryCopy reads a whole snapshot of a range that this replica leads, without the help of one node, and drops it.
func (r *Replica) TryCopy(without base.NodeID) error {
	if !r.Leads() {
		return ErrNotLeader
	}
	_, err := r.read(without, r.host.Network.Pace, func(_ context.Context, s snapshot.Snapshot, paced func(io.Writer) io.Writer) error {
		return s.Encode(paced(io.Discard))
	})
	return err
}

// read gives use a snapshot, and returns its index. If that meets a bad block, it gives use one from the members' views.
//
// A damaged node holds a goroutine that meets a bad block where it cannot do without it. So another one does the work,
// and is left behind if it stalls. It may keep a view of the store, so the replica starts no further snapshot unless that one ends.
func (r *Replica) read(without base.NodeID, pace func(context.Context, int) error, use func(context.Context, snapshot.Snapshot, func(io.Writer) io.Writer) error) (uint64, error) {
	if r.heldSnapshots.Load() > 0 {
		return 0, errHeld
	}
	h := r.host
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	held := make(chan struct{})
	leaveBehind := sync.OnceFunc(func() { close(held) })
	watchdog := time.AfterFunc(snapshot.StallTime, func() {
		cancel()
		if h.Damaged {
			h.steps.Push(r.passToAnyVoter)
			leaveBehind()
		}
	})

	paced := func(w io.Writer) io.Writer {
		return base.WriterFunc(func(p []byte) (int, error) {
			watchdog.Stop()
			err := pace(ctx, len(p))
			watchdog.Reset(snapshot.StallTime)
			if err != nil {
				return 0, err
			}
			return w.Write(p)
		})
	}

	var index uint64
	var err error
	try := func(s snapshot.Snapshot) error {
		index = s.Record.Applied.Index
		return use(ctx, s, paced)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer watchdog.Stop()
		if without != h.Node {
			err = r.readOwn(try)
		}
		if without == h.Node || store.IsCorrupt(err) {
			err = r.readFromViews(ctx, without, try)
		}
	}()
	select {
	case <-ended:
		return index, err
	case <-held:
		r.heldSnapshots.Add(1)
		go func() { <-ended; r.heldSnapshots.Add(-1) }()
		return 0, errHeld
	}
}

func (r *Replica) readOwn(use func(snapshot.Snapshot) error) error {
	var s snapshot.Snapshot
	var view *store.View
	r.Inspect(func(statemachine.Machine) {
		r.host.Store.Lighten()
		s, view = r.capture()
	})
	if view == nil {
		return errChanged
	}
	defer view.Close()
	return use(s)
}

// capture returns the replica's state, and the view that it reads from. There is none unless the replica is whole. The caller holds r.mu.
func (r *Replica) capture() (snapshot.Snapshot, *store.View) {
	if !r.whole() {
		return snapshot.Snapshot{}, nil
	}
	r.save()
	m, view := r.machine, r.host.Store.View()
	return snapshot.Snapshot{Descriptor: m.Descriptor(), Record: record.Record{ID: r.id, Applied: r.applied, State: m.AppendState(nil)}, Intervals: m.Intervals(), Scan: view.ScanAsFarAsItCan}, view
}

// takeSlot waits for a snapshot's turn. Once patience has ended, it waits only for other snapshots that writes wait for.
func (g *group) takeSlot(patience context.Context, to base.NodeID) (release func(), err error) {
	h := g.host
	if g.rangeID == base.MetaRange {
		return h.metaSlots.Take(h.ctx, to)
	}
	if release, err = h.sendSlots.Take(patience, to); err != nil {
		return h.urgentSlots.Take(h.ctx, to)
	}
	return release, nil
}

// hurrySnapshots ends the patience of the snapshots that the range's writes have come to wait for.
func (g *group) hurrySnapshots() {
	for to, s := range g.snapshots {
		if s.hurry == nil {
			continue
		}
		if member, _ := g.Descriptor().On(to.Node()); member.ID == to && (g.survives() || !member.Learner && g.lacksMajorityWithout(to)) {
			s.hurry()
			s.hurry = nil
		}
	}
}
