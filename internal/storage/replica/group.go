package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// group is the Raft side of a replica. All of it belongs to the stepper.
type group struct {
	*Replica
	stepper *stepper
	raft    *raft.RawNode

	touched      bool
	leading      bool
	appliedIndex uint64
	hard         raftpb.HardState // the latest, of which the log may lack the commit index
	deposed      time.Duration    // when it stopped leading, while proposals may be left

	lastIndex uint64 // of the entries that Raft has handed out
	lastTerm  uint64 // likewise
	peers     []*peer
	ballot    ballot
	votedFor  run // that of the candidate which has this replica's vote

	ticksWithoutQuorum, ticksUnsettled int

	proposed proposalKind // the highest of this round
	probing  bool         // this round, an empty append may be what finds a follower's place

	readsForProbe bool // Raft is making an append that may be a probe
	readsToApply  bool // Raft is handing out committed entries
	moreToApply   bool // it last did not hand out all, and waits to hear that those were applied

	// invitation is the leader's request that this replica take over. It is held until all that is committed
	// has been applied, because Raft would drop it if a change of members were among those entries. It lapses
	// when the leader gives the handover up, since an election after that would only depose the leader.
	invitation *raftpb.Message
	invitedAt  time.Duration

	gathered    gathered
	held        held
	early       early
	readBarrier readBarrier
	promise     promise
	election    election
	sleep       sleep
	backlog     backlog
	resend      resend
	throttled   []throttled                           // oldest first
	limited     map[base.ReplicaID]store.Backpressure // the followers whose stores have no room for history
	// ready says which followers could lead at once. One that has just restarted
	// has the whole log well before it has applied it, and writes would wait for that.
	ready      map[base.ReplicaID]bool
	heavyUntil map[base.ReplicaID]uint64 // see [group.laneOf]
	snapshots  map[base.ReplicaID]*transfer
}

// touch has the group processed at the end of this round.
func (g *group) touch() {
	if !g.touched {
		g.touched = true
		g.stepper.touched = append(g.stepper.touched, g)
	}
}

// halted reports whether the replica has left the stepper. Its log may be gone, so Raft must not run.
func (g *group) halted() bool { return g.group != g }

func (g *group) step(m raftpb.Message) {
	if g.halted() {
		return
	}
	if isAgreement(&m) {
		g.count(m)
	} else {
		_ = g.raft.Step(m) // it refuses only messages from replicas that have left the group
	}
	g.touch()
}

func (g *group) receive(m *wire.Message) {
	if partner := g.ignoredPartner(); g.forked.Load() || partner != nil && uint64(partner.id) == m.From {
		return
	}
	switch m.Kind {
	case wire.NoReplica:
		g.missing(base.ReplicaID(m.From))
		return
	case wire.WakeUp:
		g.hear(m)
		g.noteSaving(m)
		g.wake()
		return
	case wire.LongerLog:
		g.hearOfLongerLog(m)
		return
	case wire.Confirmation:
		g.takeConfirmation(m)
		return
	case wire.Hints:
		g.store.Receive(m.Entries, int(g.stepper.applyShare()/2))
		g.store.Passed(g.Progress()) // a heartbeat may have brought the commit first
		return
	}
	if !g.hasRoomFor(&m.Message) {
		return
	}
	g.found(base.ReplicaID(m.From))
	g.hear(m)
	g.held.streaming = m.Type == raftpb.MsgApp && len(m.Entries) > 0
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.Term >= g.raft.BasicStatus().Term {
			g.promise = promise{leader: base.ReplicaID(m.From).Node(), since: g.stepper.now}
			if m.Type == raftpb.MsgHeartbeat {
				g.takeHeartbeat(m)
			} else if g.contradicts(m) {
				g.forked.Store(true)
				if g.host.Forked != nil {
					g.host.Forked()
				}
				return
			}
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !g.mayVote(m) {
			g.wakeForRequest()
			return
		}
	case raftpb.MsgTimeoutNow:
		if !g.host.leaving.Load() || g.host.Damaged { // a damaged one is invited only by a leader that is worse off
			g.invitation, g.invitedAt = new(m.Message), g.stepper.now
			g.wake()
		}
		return
	case raftpb.MsgHeartbeatResp:
		g.probing = true
		g.noteCondition(base.ReplicaID(m.From), m.Kind)
	case raftpb.MsgAppResp:
		if m.Reject {
			g.probing = true
			g.noticeLoss(m)
		}
	}
	switch m.Type {
	case raftpb.MsgHeartbeatResp:
		g.stepHeartbeatAnswer(m.Message)
	case raftpb.MsgVote:
		g.stepVoteRequest(m)
	default:
		g.step(m.Message)
	}
	if m.Type == raftpb.MsgHeartbeatResp || m.Type == raftpb.MsgAppResp {
		g.resendTo(base.ReplicaID(m.From), m.Commit != 0)
	}
	switch {
	case m.Kind == wire.SleepNotice:
		g.followToSleep(m)
	case m.Type != raftpb.MsgHeartbeatResp:
		g.wake()
	}
}

// takeHeartbeat keeps a heartbeat's commit index only if the log has that leader's own entry there. Raft takes it on trust,
// since it never exceeds what the follower has acknowledged, but a disk that has gone back may have another entry, or none.
func (g *group) takeHeartbeat(m *wire.Message) {
	g.needed.Store(m.Kind == wire.Needed)
	if m.Commit > g.hard.Commit {
		if term, err := g.log.Term(m.Commit); err != nil || term != m.Term {
			m.Commit = 0
		}
	}
}

// contradicts reports whether an append has another entry in the place of a committed one, which Raft would answer as if the two logs matched.
// It takes several disks that went back, or a false word for one. The replica then ignores its group, and so keeps what the others have lost.
func (g *group) contradicts(m *wire.Message) bool {
	if m.Index >= g.hard.Commit {
		return false
	}
	committed := max(g.appliedIndex, g.log.HardState().Commit) // the log may still have stale entries beyond that
	index, theirs := m.Index, m.LogTerm
	for i := 0; i < len(m.Entries) && m.Entries[i].Index <= committed; i++ {
		index, theirs = m.Entries[i].Index, m.Entries[i].Term
	}
	mine, err := g.log.Term(index)
	if err != nil || index > committed || mine == theirs || mine == 0 || theirs == 0 {
		return false
	}
	g.host.Logger.Error("a range has gone on without writes that it had acknowledged, and only this node may still have them",
		"range", g.rangeID, "leader", base.ReplicaID(m.From).Node(), "entry", index)
	return true
}

func (g *group) tick(diskStalled bool) {
	g.unthrottle()
	g.tickGathered()
	if g.forked.Load() {
		return
	}
	g.seekConfirmation()
	if g.sleep.asleep {
		g.wakeIfNeeded()
		return
	}
	if g.leading && g.fallAsleep() || g.waitsForElection() || g.skipsTick(diskStalled) {
		return
	}
	g.touch()
	g.hurrySnapshots()
	g.raft.Tick()
	if g.leading {
		g.checkQuorum()
		g.settleMembers()
	}
	switch {
	case g.leading && (diskStalled || g.host.leaving.Load()):
		g.handOver(0)
	case !g.leading:
		g.replaceDeadLeader()
		g.askForLongerLog()
		if g.deposed != 0 && g.stepper.now-g.deposed > g.outcomeTime(diskStalled) {
			g.deposed = 0
			g.failPending(math.MaxUint64, ErrUnknown)
			g.schedule(nil) // which fails the waiters
		}
	}
}

// followTime is under the time for which a coordinator waits for a command.
const followTime = 3 * time.Second

// outcomeTime returns how long a deposed leader keeps its proposals open. While it follows its successor,
// it will learn what became of them, though logging and applying large ones may take longer than an election.
func (g *group) outcomeTime(diskStalled bool) time.Duration {
	if !diskStalled && g.stepper.now-g.promise.since < electionTicks*tick {
		return followTime
	}
	return electionTicks * tick
}

// process hands out the work that Raft has ready.
func (g *group) process() {
	g.touched = false
	if g.gathered.due || !g.leading {
		g.proposeGathered()
	}
	if g.halted() {
		return
	}
	g.release()
	if g.leading {
		g.proposeForConfirmation()
	}
	if g.invitation != nil && g.appliedIndex >= g.raft.BasicStatus().Commit {
		if g.stepper.now-g.invitedAt < electionTicks*tick {
			_ = g.raft.Step(*g.invitation) // ignored if its term has passed
		}
		g.invitation = nil
	}
	if g.raft.HasReady() {
		g.readsToApply = true
		rd := g.raft.Ready()
		g.readsToApply = false
		if len(rd.Entries) > 0 {
			last := &rd.Entries[len(rd.Entries)-1]
			g.lastIndex, g.lastTerm = last.Index, last.Term
		}
		if rd.SoftState != nil || !raft.IsEmptyHardState(rd.HardState) && rd.Term != g.hard.Term {
			g.noteLeader()
		}
		if len(rd.Entries) > 0 {
			g.readBarrier.note(g.proposed, g.lastIndex)
		}
		if !raft.IsEmptyHardState(rd.HardState) {
			g.hard = rd.HardState
		}
		g.publishReadState()
		if g.rangeID == base.MetaRange {
			g.publishMetaChange(rd.Entries)
		}
		for i := range rd.Messages {
			g.dispatch(&rd.Messages[i], rd.MustSync)
		}
	}
	g.handOutEarly()
	g.scheduleHeld()
	g.proposed, g.probing = plainCommand, false
	g.readBarrier.grant(g.appliedIndex)
	confirming := g.leading && g.confirmMembers()
	if awaits := confirming || g.invitation != nil || g.moreToApply || g.leading && g.appliedIndex < g.readBarrier.structural; g.awaitsApply.Swap(awaits) != awaits && awaits {
		g.host.steps.Wake() // the news may be in the queue already
	}
}

func (g *group) dispatch(m *raftpb.Message, mustSync bool) {
	switch m.Type {
	case raftpb.MsgStorageAppend:
		for i := range m.Responses {
			if isAgreement(&m.Responses[i]) || m.Responses[i].Reject {
				g.stamp(g.markBacklogged(&m.Responses[i]))
			}
		}
		m.Responses = g.answerPreVotes(m.Responses)
		g.noteAppended(m.Entries)
		// A commit index alone is not worth a write: it goes with the next entries.
		if mustSync || len(m.Responses) > 0 {
			job := logJob{Group: g, Write: mustSync, HardState: g.hard, Entries: m.Entries, Responses: m.Responses}
			g.host.writer.Expect(wire.DataBytes(m.Entries))
			g.stepper.appends = append(g.stepper.appends, job)
		}
	case raftpb.MsgStorageApply:
		g.handOut(m.Entries)
	case raftpb.MsgSnap:
		g.sendSnapshot(base.ReplicaID(m.To))
	case raftpb.MsgApp:
		if len(m.Entries) > 0 || g.probing || g.appliedIndex < g.readBarrier.structural {
			g.trimProbe(m)
			g.withholdCommit(m)
			g.stepper.out.AddOn(g.laneOf(m), g.rangeID, wire.Plain, g.stamp(m))
		}
	case raftpb.MsgHeartbeatResp:
		behind := g.backlog.long(g.hard.Commit, g.appliedIndex, g.stepper.now)
		lags := behind || g.hard.Commit > g.appliedIndex+closeEnough || g.stepper.diskStalled() || g.host.leaving.Load()
		g.stepper.out.Add(g.rangeID, answerKind(lags, g.backpressure()), g.stamp(g.markBacklogged(m)))
	case raftpb.MsgHeartbeat:
		k := wire.Plain
		if g.needs(base.ReplicaID(m.To)) {
			k = wire.Needed
		}
		g.withholdCommit(m)
		g.stepper.out.Add(g.rangeID, k, g.stamp(m))
	case raftpb.MsgPreVote:
		g.openBallot(ballotOf(g.raft.BasicStatus())) // Raft forgets the answers to its last try, which was for the same term
		fallthrough
	default:
		g.stepper.out.Add(g.rangeID, wire.Plain, g.stamp(m))
	}
}

func (g *group) noteLeader() {
	status := g.raft.BasicStatus()
	if g.leading {
		g.deposed = g.stepper.now
	}
	g.leading, g.early.own = status.RaftState == raft.StateLeader, nil
	if g.leading {
		// A new leader's first act is to append an empty entry.
		first := g.lastIndex
		g.led.Store(&raftlog.Position{Index: first, Term: status.Term})
		g.readBarrier = readBarrier{termStart: first, structural: first}
		g.openBallot(ballotOf(status))
		g.deposed, g.ticksWithoutQuorum = 0, 0
		clear(g.ready)
		g.limited = nil
		clear(g.heavyUntil)
		g.host.Changed()
	}
	for _, p := range g.peers {
		p.due = 0
		if g.leading && p.run != 0 {
			p.due = g.readBarrier.termStart // its run began before this term did
		}
	}
	g.leadership.Store(&Leadership{Node: base.ReplicaID(status.Lead).Node(), Term: status.Term})
}
