package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// load starts the replicas that the store holds.
func (h *Host) load() error {
	salvaged, err := h.salvager().RunIfNeeded(h.Damaged)
	if err != nil {
		return err
	}
	if h.Damaged || len(h.Log.Groups()) == 0 { // any other start must not wait for room on the disk
		h.tendSpares(h.Damaged)
	}
	h.droppedKeys.Store(h.Damaged || salvaged)
	stored := map[base.RangeID]bool{}
	// All are registered before any runs, or a split could land among replicas that are not there yet.
	for id, rec := range h.disk().Records(0, math.MaxUint64) {
		if !h.disk().LogReaches(id, rec) {
			return fmt.Errorf("%w: the store of range %d is older than the start of its log", raftlog.ErrCorrupt, id)
		}
		h.add(id, rec)
		stored[id] = true
	}
	for _, id := range h.Log.Groups() {
		// A crash in the middle of Remove leaves a log that nothing would ever cut.
		if !stored[id] && h.disk().WasRemoved(id, h.Log.Group(id).Replica()) {
			h.dropLog(id, h.Log.Group(id).Replica())
		}
	}
	if err := h.salvager().ReportMissing(); err != nil {
		return err
	}
	for _, r := range h.Replicas() {
		r.start(0)
	}
	h.running.Go(func() { h.Store.Sweep(h.ctx, h.savedIntervals) })
	if salvaged {
		h.running.Go(h.resupply)
	}
	if h.Damaged {
		h.running.Go(h.keepMetaWhole)
	}
	if h.Damaged || salvaged {
		h.running.Go(h.salvager().DropArchive)
	}
	return nil
}

// tendSpares has the store keep a second copy of each state and, if asked, replace one that has a bad block.
func (h *Host) tendSpares(check bool) {
	err := h.Store.KeepSpares()
	if check && err == nil {
		err = h.Store.RenewBadSpares()
	}
	if err != nil {
		h.Logger.Warn("could not make second copies of the replicas' states yet", "error", err)
	}
}

// open makes a replica of a record that is in the store.
func (h *Host) open(id base.RangeID, rec record.Record) *Replica {
	r := &Replica{
		host: h, rangeID: id, id: rec.ID, buffer: h.Store.NewBuffer(),
		pending: map[uint64]proposal{}, applied: rec.Applied, saved: rec.Applied.Index, stateBytes: len(rec.State),
	}
	r.store.Buffer = r.buffer
	if id != base.MetaRange {
		r.store.ShareTurns(h.hugeTurns)
	}
	if at := r.buffer.Get(record.ReleasedKey(id)); at != nil {
		r.releasedAt = binary.BigEndian.Uint64(at)
	}
	// A machine that has missed a record as it opened can still say what its range is, so the replica votes and logs.
	r.store.OnBadBlock = func(error) { r.stopAt = rec.Applied.Index + 1 }
	if r.Observes() {
		r.store.OnBadBlock = h.Fail
	}
	var err error
	if r.machine, err = h.Open(id, rec.State, &r.store); err != nil {
		h.Fail(err)
	}
	if !r.Observes() {
		r.store.OnBadBlock = machinestore.Unwind
	}
	r.leadership.Store(&Leadership{})
	r.progress.Store(rec.Applied.Index)
	r.publish()
	return r
}

func (h *Host) add(id base.RangeID, rec record.Record) *Replica {
	r := h.open(id, rec)
	h.Store.NoteOwned(r.machine.Intervals())
	return h.enter(r)
}

func (h *Host) enter(r *Replica) *Replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.register(r)
	return r
}

func (r *Replica) publish() {
	d := r.machine.Descriptor()
	r.descriptor.Store(&d)
}

// start joins a registered replica to its group. If the range is new, firstLeader is the node
// that may be elected at once, since it led the range that this one came from.
func (r *Replica) start(firstLeader base.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.startLocked(firstLeader)
}

func (r *Replica) startLocked(firstLeader base.NodeID) {
	h := r.host
	if r.stopped || r.Observes() || h.writer.Exclusively(func() { firstLeader = r.alignLog(firstLeader) }) != nil {
		return
	}
	r.noteIfAlone()
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		Storage:                   storage{r.log, r, r.applied},
		Applied:                   r.applied.Index,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             wire.FullFrameBytes,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          uint64(max(h.Memory.Bytes(inflightBytes), wire.FullFrameBytes)),
		MaxCommittedSizePerReady:  uint64(h.Memory.Bytes(applyBatchBytes)),
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    raftLogger{h.Logger.With("range", r.rangeID)},
	})
	if err != nil {
		h.Fail(err)
	}
	g := &group{
		Replica: r, stepper: &h.raft, raft: node, appliedIndex: r.applied.Index,
		hard: node.BasicStatus().HardState, ready: map[base.ReplicaID]bool{},
		heavyUntil: map[base.ReplicaID]uint64{}, snapshots: map[base.ReplicaID]*transfer{},
	}
	if r.stopAt != 0 {
		h.running.Go(r.mend)
	}
	h.steps.Push(func() {
		r.group, h.raft.groups[r.rangeID] = g, g
		g.promise = promise{leader: firstLeader, since: h.raft.now}
		g.peer(r.id)
		r.confirmed.Store(h.raft.trust.covers(r.Descriptor()))
		if !r.Confirmed() {
			g.announce()
		}
		g.touch()
		if firstLeader == h.Node || r.Descriptor().Voters() == 1 {
			_ = node.Campaign() // a learner declines
		} else if m, ok := h.raft.early[r.rangeID]; ok {
			h.raft.deliver(&m)
		}
	})
}

// alignLog makes the log continue from the applied position. The two differ if the state
// has just come from a split or a snapshot. The term and the vote are kept in any case.
func (r *Replica) alignLog(firstLeader base.NodeID) base.NodeID {
	r.log = r.host.Log.Group(r.rangeID)
	var hard raftpb.HardState
	if r.log.Replica() == r.id {
		firstLeader = 0 // it has run before, and may have made promises
		if term, err := r.log.Term(r.applied.Index); err == nil && term == r.applied.Term {
			return firstLeader
		}
		hard = r.log.HardState()
	}
	if hard.Term < r.applied.Term {
		hard = raftpb.HardState{Term: r.applied.Term}
	}
	hard.Commit = r.applied.Index
	r.host.writer.Append([]raftlog.Write{{Range: r.rangeID, Replica: r.id, Reset: &r.applied, HardState: hard}})
	return firstLeader
}

// Bootstrap creates this node's replica of a new range, unless it has or has had one.
// Every member must be given the same state.
func (h *Host) Bootstrap(d base.Descriptor, state []byte) {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	member, ok := d.On(h.Node)
	rec := record.Record{ID: member.ID, Applied: record.Origin, State: state}
	if !ok || h.Replica(d.ID) != nil || h.admit(d, rec) != nil {
		return
	}
	buffer := h.Store.NewBuffer()
	record.Set(buffer, d.ID, rec)
	buffer.Set(record.FoundingKey(d.ID), rec.Encode())
	buffer.Commit()
	h.Store.Flush() // the log is of no use without the state that it starts from
	h.add(d.ID, rec).start(d.Replicas[0].ID.Node())
}

// split saves a replica together with the range that it has split off, and starts that one.
// The caller holds r.mu.
func (r *Replica) split(c *statemachine.Child) {
	h := r.host
	rec := record.Record{ID: r.id, Applied: record.Origin, State: c.State}
	if !r.Observes() && h.hasOutgrown(c.Descriptor.ID, rec) {
		h.droppedKeys.Store(true)
		r.publish()
		orphaned := h.open(c.Descriptor.ID, rec).machine.Intervals()
		h.Store.NoteOrphaned(orphaned)
		for _, in := range orphaned {
			r.buffer.DeleteRange(in.Start, in.End)
		}
		r.save()
		return
	}
	record.Set(r.buffer, c.Descriptor.ID, rec)
	r.save()
	child := h.open(c.Descriptor.ID, rec)
	h.mu.Lock()
	r.publish()
	h.register(child)
	h.mu.Unlock()
	child.start(r.Leadership().Node)
}

// hasOutgrown reports whether a new range has been here already, and could not begin again without losing entries or a vote.
// Only a salvage goes back to before such a split.
func (h *Host) hasOutgrown(id base.RangeID, rec record.Record) bool {
	removed, _ := h.disk().LastRemoved(id) // a bad block there must not cost every new range its replica
	return removed >= rec.ID || h.Log.Group(id).Replica() > rec.ID || !h.disk().LogReaches(id, rec)
}

// Remove deletes some replicas for good, with one flush for all. The caller must know that their ranges no longer need them.
func (h *Host) Remove(replicas ...*Replica) {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(r *Replica) bool { return r.forked.Load() })
	for _, r := range replicas {
		r.unwanted.Store(true)
	}
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	var drops []raftlog.Write
	erased := false
	for _, r := range replicas {
		if h.Replica(r.rangeID) != r || r.halt() != nil {
			continue
		}
		if !r.Observes() { // which has no log, and may come back under the same id
			record.SetTombstone(r.buffer, r.rangeID, r.id)
			r.buffer.Delete(record.FoundingKey(r.rangeID))
			drops = append(drops, raftlog.Write{Range: r.rangeID, Replica: r.id, Drop: true})
		}
		r.erase()
		erased = true
	}
	if erased {
		h.Store.Flush()
	}
	if len(drops) > 0 {
		_ = h.writer.Exclusively(func() { h.writer.Append(drops) }) // fails only when the host stops
	}
}

// halt takes a replica out of its group.
func (r *Replica) halt() error {
	r.mu.Lock()
	r.stopped = true
	r.failWaiters()
	r.mu.Unlock()
	return r.host.inRaft(func() {
		if g := r.group; g != nil {
			r.readState.Store(nil)
			r.group = nil
			g.unthrottle()
			g.proposeGathered() // which fails them
			delete(r.host.raft.groups, r.rangeID)
		}
		r.leadership.Store(&Leadership{})
		r.failPending(math.MaxUint64, ErrUnknown)
	})
}

// erase deletes a halted replica's records, but not its log. The caller must flush the store before it lets go of h.lifecycle.
func (r *Replica) erase() {
	intervals := r.machine.Intervals()
	r.withdraw()
	for _, in := range intervals {
		r.buffer.DeleteRange(in.Start, in.End)
	}
	r.deleteRecord(r.buffer)
	r.buffer.Commit()
}

// withdraw takes a halted replica out of its host.
func (r *Replica) withdraw() {
	r.host.unregister(r)
	// Readers check the span after reading, so this keeps them from seeing the rows vanish.
	r.descriptor.Store(&base.Descriptor{ID: r.rangeID})
}

func (r *Replica) deleteRecord(buffer *store.Buffer) {
	r.deleteParts(buffer, 0)
	buffer.Delete(record.SettledKey(r.rangeID))
	buffer.Delete(record.ReleasedKey(r.rangeID))
}
