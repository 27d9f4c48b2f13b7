package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A follower that has been away needs entries that are only on the leader's disk, scattered among those of other ranges.
// Raft would read megabytes of them at once on the Raft goroutine, and every range on the node would wait.
// So Raft is told that there are none. Another goroutine reads them a slice at a time, and Raft then sends each slice.
// journal/returning-node.md has the measurements.
const (
	// recentEntries is how far behind the applied index Raft may read the log by itself.
	recentEntries = 64
	// A read costs about a system call for each entry, so a slice takes about a millisecond.
	sliceEntries, sliceBytes = 512, 1 << 20
	// After a slice, the node rests restFactor times as long as the read took, which leaves the reading a fifth of a core.
	// longestRest keeps a slow disk from being slowed further, since the follower has to gain on the live writes.
	restFactor  = 4
	longestRest = 5 * time.Millisecond

	// Raft lets each range have an entry of any size on its way. So an oversized one is old as soon as it is applied, and those in one
	// [resendLine] share mostResentBytes, which shrinks with the node's memory. One counts until its follower has it, or for resentTime.
	mostResentBytes = 128 << 20
	resentTime      = 2 * time.Second
	// A range leaves its line after lineTime, and joins again at its follower's next answer, since its writes may have come to need that follower.
	lineTime = 200 * time.Millisecond
)

// resendLine names the oversized entries that wait for one another. A slow follower holds up no other, and a range whose writes are waiting goes past the rest.
type resendLine struct {
	to     base.NodeID
	urgent bool
}

// resendRoom returns the room of a line. It runs on the Raft goroutine.
func (h *Host) resendRoom(line resendLine) *semaphore.Weighted {
	if h.resendRooms[line] == nil {
		h.resendRooms[line] = semaphore.NewWeighted(h.Memory.Bytes(mostResentBytes))
	}
	return h.resendRooms[line]
}

// resend is a leader's work for the followers that need old entries.
type resend struct {
	reading []base.ReplicaID // those for which a slice is being read
	// These two are set only while Raft is being made to send.
	slice      []raftpb.Entry
	finishesUp bool // Raft may read what has been applied since the last slice was read
}

// isOld reports whether an entry is too old for Raft to read. Raft reads applied entries as a leader only to send them.
func (g *group) isOld(index uint64) bool {
	old := index+recentEntries <= g.appliedIndex && !g.resend.finishesUp || index <= g.appliedIndex && g.oversized(index) || g.longLog().IsSpilled(index)
	return old && g.raft.BasicStatus().RaftState == raft.StateLeader
}

// from returns the slice, if it begins at lo and ends before hi.
func (r *resend) from(lo, hi uint64) []raftpb.Entry {
	if len(r.slice) == 0 || r.slice[0].Index != lo || lo+uint64(len(r.slice)) > hi {
		return nil
	}
	return slices.Clip(r.slice)
}

// resendTo starts reading a follower's next slice, if it needs one and has room for it.
// It is called for each of the follower's answers, so a slow follower is sent less.
func (g *group) resendTo(to base.ReplicaID, backlogged bool) {
	if !g.leading || g.halted() || slices.Contains(g.resend.reading, to) {
		return
	}
	next := g.nextFor(to)
	if next == 0 || !g.isOld(next) {
		return
	}
	if g.longLog().IsSpilled(next) {
		g.spilling.Prolong(g.host.now())
	}
	urgent := g.lacksMajorityWithout(to)
	if backlogged && !urgent {
		return
	}
	g.resend.reading = append(g.resend.reading, to)
	if g.oversized(next) {
		room := g.host.resendRoom(resendLine{to.Node(), urgent})
		g.host.running.Go(func() { g.resendOversized(to, next, room) })
	} else {
		g.host.running.Go(func() { g.readSlice(to, next, urgent) })
	}
}

// markBacklogged sets the Commit of a follower's answer if it wants no more old entries until it has applied some.
// It could otherwise log gigabytes ahead of its store, and its log can drop none of those.
func (g *group) markBacklogged(m *raftpb.Message) *raftpb.Message {
	answers := m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgHeartbeatResp
	if answers && !g.leading && g.host.retention.IsLong() && uint64(g.log.BytesAfter(g.appliedIndex)) > g.stepper.applyShare() {
		m.Commit = 1
	}
	return m
}

// resendOversized is readSlice for a slice that begins with an oversized entry. The room for those takes the place of turns.
func (g *group) resendOversized(to base.ReplicaID, next uint64, room *semaphore.Weighted) {
	h := g.host
	bytes := min(int64(g.longLog().EntryBytes(next)), h.Memory.Bytes(mostResentBytes))
	ctx, cancel := context.WithTimeout(h.ctx, lineTime)
	defer cancel()
	if room.Acquire(ctx, bytes) != nil {
		h.steps.Push(func() { g.sendSlice(to, nil, false) })
		return
	}
	defer room.Release(bytes)
	g.readSlice(to, next, true)
	for began := h.now(); g.awaitsAnswer(to, next) && h.now()-began < resentTime; {
		_ = wait.For(h.ctx, longestRest) // awaitsAnswer notices that the host has stopped
	}
}

// awaitsAnswer reports whether an entry has been sent to a follower that has neither taken nor refused it.
func (g *group) awaitsAnswer(follower base.ReplicaID, index uint64) bool {
	var awaits atomic.Bool
	err := g.host.inRaft(func() {
		if !g.leading || g.halted() {
			return
		}
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id == uint64(follower) {
				awaits.Store(p.State == tracker.StateReplicate && p.Match < index && index < p.Next)
			}
		})
	})
	return err == nil && awaits.Load()
}

// nextFor returns the entry that a follower is to be sent next, or zero if its place is unknown or it has no room.
func (g *group) nextFor(follower base.ReplicaID) (next uint64) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(follower) && p.State == tracker.StateReplicate && !p.IsPaused() {
			next = p.Next
		}
	})
	return next
}

// lacksMajorityWithout reports whether the range's writes have to wait for a follower.
func (g *group) lacksMajorityWithout(follower base.ReplicaID) bool {
	var others []base.NodeID
	g.eachCaughtUp(func(id base.ReplicaID, _ tracker.Progress) {
		if id != follower {
			others = append(others, id.Node())
		}
	})
	return !g.Descriptor().HasQuorum(func(node base.NodeID) bool { return slices.Contains(others, node) })
}

// readSlice runs on a goroutine of its own. The node's ranges take turns, except for those whose writes are waiting.
func (g *group) readSlice(to base.ReplicaID, next uint64, urgent bool) {
	h := g.host
	if !urgent {
		select {
		case h.resendTurn <- struct{}{}:
			defer func() { <-h.resendTurn }()
		case <-h.ctx.Done():
			return
		}
	}
	// Applied entries never change, so the slice is right whatever happens to the leader meanwhile.
	began, end := h.now(), g.Progress()+1
	slice, _ := g.entries(g.longLog(), next, min(next+sliceEntries, end), sliceBytes) // if the log has been cut, Raft asks for a snapshot
	h.steps.Push(func() { g.sendSlice(to, slice, next+uint64(len(slice)) == end) })
	if !urgent {
		_ = wait.For(h.ctx, min(restFactor*(h.now()-began), longestRest)) // fails only when the host stops
	}
}

// sendSlice has Raft send a slice, unless the follower no longer needs it. After the last slice, Raft reads
// the rest by itself. Otherwise a busy range would always have applied more by the time that a slice was read.
func (g *group) sendSlice(to base.ReplicaID, slice []raftpb.Entry, last bool) {
	r := &g.resend
	r.reading = slices.DeleteFunc(r.reading, func(id base.ReplicaID) bool { return id == to })
	if len(slice) == 0 || g.halted() {
		return
	}
	// Raft makes an append at each answer to a heartbeat. This answer has no context, so it confirms no read.
	prompt := raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(to), To: uint64(g.id), Term: g.raft.BasicStatus().Term}
	r.slice = slice
	g.step(prompt)
	r.slice = nil
	if last && g.nextFor(to) == slice[len(slice)-1].Index+1 {
		r.finishesUp = true
		g.step(prompt)
		r.finishesUp = false
	}
}
