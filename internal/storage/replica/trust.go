package replica

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A replica's disk may be an old image, so it begins unconfirmed, and says so in its answers. See package quorum for the rule.
// This file is how it becomes confirmed: it names its host's run to the leader, which notes the next index of its log,
// and sends the word once it has applied that entry and the replica has acknowledged it.
//
// What Raft leaves unused in its messages carries all this:
//
//	Vote     the sender's run, if it is unconfirmed
//	Context  in a vote or an acknowledgement, the nodes with which an unconfirmed sender must not count as a pair (4 bytes each)
//	Commit   in a request for a vote, the candidate's run, which the vote repeats

// run names one start of a host. It is random, and never zero.
type run = uint64

// trust is what a host has learnt about its disk in this run. It belongs to the stepper.
type trust struct {
	run     run
	vouched bool
	meta    bool // its replica of the meta group has been confirmed
	// spans, in the order of their starts, have only ranges that were confirmed here or were created after the run began.
	// Within one founding ranges never merge, so no earlier run had any replica that lies within one. See [trustedSpan].
	spans []base.Span
}

// trustedSpan returns the place of a range among the trusted spans. Each founding has keys of its own there, beyond those of all tables.
// Otherwise an old disk could have a retired range confirmed, and so be trusted for a later one whose votes it has forgotten.
func trustedSpan(d base.Descriptor) base.Span {
	if d.Founding == 0 {
		return d.Span
	}
	prefix := base.RowKey(math.MaxUint32, binary.BigEndian.AppendUint64(nil, uint64(d.Founding)))
	return base.Span{Start: prefix + d.Span.Start, End: prefix + d.Span.End}
}

func (t *trust) covers(d base.Descriptor) bool {
	if t.vouched || d.ID == base.MetaRange {
		return t.vouched || t.meta
	}
	span := trustedSpan(d)
	i, found := t.place(span)
	if !found {
		i--
	}
	return i >= 0 && span.End <= t.spans[i].End
}

func (t *trust) place(s base.Span) (int, bool) {
	return slices.BinarySearchFunc(t.spans, s.Start, func(s base.Span, start base.Key) int { return cmp.Compare(s.Start, start) })
}

func (t *trust) add(d base.Descriptor) {
	span := trustedSpan(d)
	switch i, found := t.place(span); {
	case d.ID == base.MetaRange:
		t.meta = true
	case found:
		t.spans[i].End = max(t.spans[i].End, span.End)
	case !t.covers(d):
		t.spans = slices.Insert(t.spans, i, span)
	}
}

// addTablesAfter covers every table that has yet to be created.
func (t *trust) addTablesAfter(last base.TableID) {
	t.add(base.Descriptor{Span: base.Span{Start: base.TableSpan(last).End, End: base.TableSpan(math.MaxUint32 - 1).End}})
}

// ExpectFoundingsAfter names the last founding that there was at some moment since the host started.
func (h *Host) ExpectFoundingsAfter(last base.Founding) {
	h.ExpectRanges([]base.Span{{Start: trustedSpan(base.Descriptor{Founding: last + 1}).Start, End: trustedSpan(base.Descriptor{Founding: math.MaxUint64}).End}})
}

// ExpectRanges names some spans in which no range had been created, at some moment since the host started.
func (h *Host) ExpectRanges(spans []base.Span) {
	h.steps.Push(func() {
		for _, span := range spans {
			h.raft.trust.add(base.Descriptor{Span: span})
		}
	})
}

// Confirmed reports whether the replica is known to have forgotten nothing that its range depends on.
func (r *Replica) Confirmed() bool { return r.confirmed.Load() }

// Unconfirmed lists the ranges whose replicas here are not yet confirmed.
func (h *Host) Unconfirmed() (ranges []base.RangeID) {
	for _, r := range h.Replicas() {
		if !r.Confirmed() && !r.Observes() {
			ranges = append(ranges, r.rangeID)
		}
	}
	return ranges
}

// Vouch takes an operator's word that this node's disk has not gone back. All its replicas are confirmed until it stops.
func (h *Host) Vouch() {
	_ = h.inRaft(func() { // fails only when the host stops
		h.raft.trust.vouched = true
		for _, g := range h.raft.groups {
			g.becomeConfirmed()
		}
	})
}

// VouchWhereNeeded is [Host.Vouch] for a disk that is known to have gone back. It leaves out the ranges that have a quorum without it,
// since two old disks that were confirmed could outvote a replica that has everything.
func (h *Host) VouchWhereNeeded() {
	_ = h.inRaft(func() { // fails only when the host stops
		for _, g := range h.raft.groups {
			present := func(p *peer) quorum.State {
				if !g.hasHeard(p, heardTime) {
					return quorum.Silent
				}
				return quorum.Unconfirmed
			}
			if g.survives() || !g.isQuorum(present) {
				h.raft.trust.add(g.Descriptor())
				g.becomeConfirmed()
			}
		}
	})
}

func (g *group) becomeConfirmed() {
	if !g.confirmed.Swap(true) {
		g.announce()
		g.host.Changed()
	}
}

// announce tells the other members whether this one is confirmed. It wakes them, since a sleeping leader would confirm nobody.
func (g *group) announce() {
	g.wake()
	g.wakeMembers(0)
}

// wakeMembers also names the term for which this replica is saving a vote, if it is.
func (g *group) wakeMembers(savingTerm uint64) {
	for _, member := range g.Descriptor().Replicas {
		if member.ID != g.id {
			g.stepper.out.Add(g.rangeID, wire.WakeUp, g.stamp(&raftpb.Message{From: uint64(g.id), To: uint64(member.ID), Term: savingTerm}))
		}
	}
}

// seekConfirmation repeats the announcement of an unconfirmed replica that hears no leader.
func (g *group) seekConfirmation() {
	if !g.Confirmed() && !g.leading && g.stepper.ticks%livenessTicks == 0 && g.stepper.now-g.promise.since > 2*tick {
		g.announce()
	}
}

// stamp fills in the fields of an outgoing message that say how far its sender may be trusted.
func (g *group) stamp(m *raftpb.Message) *raftpb.Message {
	switch m.Type {
	case raftpb.MsgVote:
		m.Commit = g.stepper.trust.run
	case raftpb.MsgVoteResp:
		m.Commit = g.votedFor
	}
	if !g.Confirmed() {
		m.Vote = g.stepper.trust.run
		if isAgreement(m) {
			for _, node := range g.excludedPartners() {
				m.Context = binary.BigEndian.AppendUint32(m.Context, uint32(node))
			}
		}
	}
	return m
}

// hear notes what a member's message says of that member.
func (g *group) hear(m *wire.Message) {
	p := g.peer(base.ReplicaID(m.From))
	if p == nil {
		return
	}
	if p.run != m.Vote {
		p.run, p.due = m.Vote, 0
	}
	p.heard, p.heardAt = true, g.stepper.now
	if p.run == 0 {
		return
	}
	g.wake()
	if p.due == 0 && g.leading {
		p.due = g.lastIndex + 1
	}
	p.asks = true
	if isAgreement(&m.Message) {
		p.excludes = p.excludes[:0]
		for node := range slices.Chunk(m.Context[:len(m.Context)/4*4], 4) {
			p.excludes = append(p.excludes, base.NodeID(binary.BigEndian.Uint32(node)))
		}
	}
}

// proposeForConfirmation makes sure that the entries which members are waiting for exist.
func (g *group) proposeForConfirmation() {
	if slices.ContainsFunc(g.peers, func(p *peer) bool { return p.due > g.lastIndex }) {
		_ = g.raft.Propose(nil) // if a handover drops it, the next round tries again
	}
}

// confirmMembers confirms the leader, and those members that hold their entries. It reports whether one waits for the leader to apply.
func (g *group) confirmMembers() (awaits bool) {
	if !g.Confirmed() {
		awaits = g.appliedIndex < g.readBarrier.termStart
		if !awaits {
			g.stepper.trust.add(g.Descriptor())
			g.becomeConfirmed()
		}
	}
	for _, p := range g.peers {
		switch {
		case p.due == 0 || p.held < p.due || !p.asks:
		case g.appliedIndex < p.due:
			awaits = true
		default:
			p.asks = false
			span := statemachine.Encode(nil, new(g.Descriptor().Span))
			g.stepper.out.Add(g.rangeID, wire.Confirmation, &raftpb.Message{From: uint64(g.id), To: uint64(p.id), Commit: p.run, Context: span})
		}
	}
	return awaits
}

// takeConfirmation takes a leader's word, which has the keys that the range still had after the confirming entry.
func (g *group) takeConfirmation(m *wire.Message) {
	d := base.Descriptor{ID: g.rangeID, Founding: g.Descriptor().Founding}
	if _, err := d.Span.UnmarshalMsg(m.Context); err == nil && m.Commit == g.stepper.trust.run {
		g.stepper.trust.add(d)
		g.becomeConfirmed()
	}
}

// DiskTrust is what a host has learnt about its disk. A process that replaces itself may hand that on in memory,
// where no image can bring it back. Otherwise each bad block would cost its node's ranges a confirmed voter.
type DiskTrust struct {
	Vouched, Meta bool
	Spans         []base.Span
}

// DiskTrust returns what the host has learnt so far, or nothing once it has stopped.
func (h *Host) DiskTrust() DiskTrust {
	found := make(chan DiskTrust, 1)
	if h.inRaft(func() { t := h.raft.trust; found <- DiskTrust{t.vouched, t.meta, slices.Clone(t.spans)} }) != nil {
		return DiskTrust{}
	}
	return <-found
}
