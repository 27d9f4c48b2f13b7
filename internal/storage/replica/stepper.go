package replica

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/combiner"
)

// stepper owns every Raft state machine on the node. It never waits for a disk, so heartbeats stay on time when the disk is slow.
//
// It works in rounds. Whoever releases the node's combiner runs one if there are steps to take, and is "the Raft goroutine" meanwhile.
// The stepper's own goroutine runs the rest, and the ticks.
type stepper struct {
	host       *Host
	combiner   *combiner.Combiner
	roundLock  chan struct{} // has a token between rounds
	steps      []func()
	groups     map[base.RangeID]*group
	touched    []*group // may have work ready
	out        wire.Outbox
	appends    []logJob
	holders    holders
	now        time.Duration // when this round began
	ticks      int
	storeHangs bool // at the last tick
	trust      trust
	expulsions expulsions

	neighbours []neighbour

	// metaChange is no less than the index of the last change of members in the meta group's log, or else zero. Any goroutine may read it.
	metaChange atomic.Uint64

	// early holds vote requests for ranges that do not exist here yet.
	// The leader of a range that splits often gets there before its followers.
	early map[base.RangeID]wire.Message
}

func (s *stepper) init(h *Host) {
	*s = stepper{host: h, groups: map[base.RangeID]*group{}, out: wire.NewOutbox(h.sender, h.Network), early: map[base.RangeID]wire.Message{}}
	s.trust = trust{run: rand.Uint64() | 1, vouched: h.TrustDisks || h.InheritedTrust.Vouched, meta: h.InheritedTrust.Meta, spans: h.InheritedTrust.Spans}
	s.combiner, s.roundLock = cmp.Or(h.Combiner, new(combiner.Combiner)), make(chan struct{}, 1)
	h.steps.Intercept(func(signal func()) func() { return s.combiner.Add(s.runInPassing, signal).Ask })
}

func (s *stepper) run() {
	// A timer, not a ticker: ticks that bunched up after a stall would start elections.
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		s.unlockRounds()
		due := false
		select {
		case <-s.host.ctx.Done():
		case <-s.host.steps.Ready():
		case <-timer.C:
			due = true
		}
		if _, intact := <-s.roundLock; !intact || s.host.ctx.Err() != nil {
			return
		}
		s.combiner.Hold()
		s.round(due)
		if due {
			timer.Reset(tick)
		}
		s.combiner.Release()
	}
}

// unlockRounds also has somebody come for the steps of those who found a round running.
func (s *stepper) unlockRounds() {
	s.roundLock <- struct{}{}
	s.host.steps.WakeAgain()
}

// runInPassing runs a round on the caller's goroutine, unless one is running or none is needed.
func (s *stepper) runInPassing() {
	if !s.host.steps.Woken() {
		return
	}
	select {
	case _, intact := <-s.roundLock:
		if !intact {
			return
		}
	default:
		return
	}
	finished := false
	defer func() {
		if finished {
			s.unlockRounds()
			return
		}
		close(s.roundLock)
		if cause := recover(); cause != nil { // the caller may survive a panic, but Raft must not go on from half of a round
			s.host.Fail(fmt.Errorf("panic in Raft: %v\n%s", cause, debug.Stack()))
		}
	}()
	s.round(false)
	finished = true
}

func (s *stepper) round(withTick bool) {
	s.steps = s.host.steps.Take(s.steps)
	s.now = s.host.now()
	for _, step := range s.steps {
		step()
	}
	if withTick {
		s.tick()
	}
	for i := 0; i < len(s.touched); i++ { // a group may touch itself again
		s.touched[i].process()
	}
	s.touched = s.touched[:0]
	s.holders.endRound(s.now)
	s.host.leadersToApply.Check()
	s.host.followersToApply.Check()
	if len(s.appends) > 0 {
		s.host.writer.Submit(s.appends...)
		clear(s.appends)
		s.appends = s.appends[:0]
	}
	s.out.Flush()
}

func (s *stepper) tick() {
	s.ticks++
	if s.ticks%electionTicks == 0 {
		maps.DeleteFunc(s.early, func(id base.RangeID, _ wire.Message) bool { return !s.host.isArriving(id) })
	}
	s.storeHangs = s.host.Store.Hangs(s.now)
	stalled := s.diskStalled()
	for _, g := range s.groups {
		g.tick(stalled || g.sitsOut())
	}
	s.sendNodeHeartbeats(stalled)
}

// diskStalled reports whether the disk is too slow for the node to lead.
func (s *stepper) diskStalled() bool { return s.storeHangs || s.host.writer.Stalled(s.now) }

// deliver gives a message to its group. The caller reuses m afterwards.
func (s *stepper) deliver(m *wire.Message) {
	to := base.ReplicaID(m.To)
	if to.Node() != s.host.Node {
		return // meant for the store that had this address before
	}
	if m.Kind == wire.NodeHeartbeat {
		s.neighbour(base.ReplicaID(m.From).Node()).healthyUntil = s.now + healthyTime
		return
	}
	if g := s.groups[m.Range]; g != nil && g.id == to {
		g.receive(m)
		return
	}
	switch m.Type {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		s.early[m.Range] = *m
		fallthrough
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		s.out.Add(m.Range, wire.NoReplica, &raftpb.Message{From: m.To, To: m.From, Term: m.Term})
	}
}

// spareMessages has slices to decode into. A Raft message is large, and these were a ninth of all allocation.
var spareMessages = sync.Pool{New: func() any { return new([]wire.Message) }}

// Receive takes a frame from a peer. It does not block.
func (h *Host) Receive(frame []byte) {
	spare := spareMessages.Get().(*[]wire.Message)
	from, seq, messages, err := wire.Decode(*spare, frame)
	if err != nil {
		h.Logger.Warn("dropped a malformed frame", "error", err)
		return
	}
	h.Log.Witness(from, seq)
	h.steps.Push(func() {
		for i := range messages {
			h.raft.deliver(&messages[i])
		}
		clear(messages)
		*spare = messages[:0]
		spareMessages.Put(spare)
	})
}
