package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// stepper is the goroutine that owns every Raft state machine on the node.
// It never waits for a disk, so heartbeats stay on time when the disk is slow.
type stepper struct {
	host    *Host
	groups  map[base.RangeID]*group
	touched []*group // may have work ready
	out     outbox
	appends []logJob
	now     time.Duration // when this round began
	ticks   int
	trust   trust
	rulings rulings

	// early holds vote requests for ranges that do not exist here yet.
	// The leader of a range that splits often gets there before its followers.
	early map[base.RangeID]message
}

func (s *stepper) init(h *Host) {
	*s = stepper{host: h, groups: map[base.RangeID]*group{}, out: newOutbox(h), early: map[base.RangeID]message{}}
	s.trust = trust{run: rand.Uint64() | 1, vouched: h.TrustDisks || h.Heritage.Vouched, meta: h.Heritage.Meta, spans: h.Heritage.Spans}
}

func (s *stepper) run() {
	// A timer, not a ticker: ticks that bunched up after a stall would start elections.
	timer := time.NewTimer(tick)
	defer timer.Stop()
	var steps []func()
	for {
		due := false
		select {
		case <-s.host.ctx.Done():
			return
		case <-s.host.steps.ready:
		case <-timer.C:
			due = true
		}
		steps = s.host.steps.take(steps)
		s.now = s.host.now()
		for _, step := range steps {
			step()
		}
		if due {
			s.tick()
			timer.Reset(tick)
		}
		for i := 0; i < len(s.touched); i++ { // a group may touch itself again
			s.touched[i].process()
		}
		s.touched = s.touched[:0]
		if len(s.appends) > 0 {
			s.host.writer.jobs.push(s.appends...)
			clear(s.appends)
			s.appends = s.appends[:0]
		}
		s.out.flush()
	}
}

func (s *stepper) tick() {
	if s.ticks++; s.ticks%electionTicks == 0 {
		clear(s.early)
	}
	stalled := s.host.writer.stalled(s.now)
	for _, g := range s.groups {
		g.tick(stalled || g.sitsOut())
	}
}

// deliver gives a message to its group. The caller reuses m afterwards.
func (s *stepper) deliver(m *message) {
	to := base.ReplicaID(m.To)
	if to.Node() != s.host.Node {
		return // meant for the store that had this address before
	}
	if g := s.groups[m.rangeID]; g != nil && g.id == to {
		g.receive(m)
		return
	}
	switch m.Type {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		s.early[m.rangeID] = *m
		fallthrough
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		s.out.add(m.rangeID, noReplica, &raftpb.Message{From: m.To, To: m.From, Term: m.Term})
	}
}
