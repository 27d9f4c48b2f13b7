package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/salvage"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func (h *Host) salvager() *salvage.Salvager {
	return &salvage.Salvager{Host: salvageHost{services{h}}, Disk: h.disk(), Node: h.Node, Peers: h.Peers, Logger: h.Logger}
}

// salvageHost implements [salvage.Host].
type salvageHost struct{ services }

func (s salvageHost) Has(id base.RangeID) bool { return s.host.Replica(id) != nil }

func (s salvageHost) Describe(id base.RangeID, rec record.Record) snapshot.Snapshot {
	m := s.host.open(id, rec).machine
	return snapshot.Snapshot{Descriptor: m.Descriptor(), Record: rec, Intervals: m.Intervals()}
}

// Running needs no lifecycle lock. Without that, only a split changes the replicas, and it takes no new keys.
func (s salvageHost) Running() map[base.RangeID]snapshot.Snapshot {
	s.host.mu.RLock()
	defer s.host.mu.RUnlock()
	running := map[base.RangeID]snapshot.Snapshot{}
	for id, r := range s.host.byID {
		running[id] = snapshot.Snapshot{Descriptor: r.Descriptor(), Record: record.Record{ID: r.id}}
	}
	return running
}

func (s salvageHost) Add(id base.RangeID, write func(running map[base.RangeID]snapshot.Snapshot) error) (added bool, _ error) {
	h := s.host
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	running := s.Running()
	for _, r := range h.Replicas() { // a split gives up its keys before it has saved
		r.Inspect(func(statemachine.Machine) {})
	}
	h.Store.Flush() // a split that made room for this must not be replayed over it
	if err := write(running); err != nil || h.Replica(id) != nil {
		return false, err
	}
	h.Store.Flush() // before a log is made to go on from there
	for _, rec := range h.disk().Records(id, id+1) {
		h.add(id, rec).start(0)
		added = true
	}
	return added, nil
}

// resupply goes on with a salvage beside the replicas that run.
func (h *Host) resupply() {
	if restart := h.salvager().Resupply(func(missing []base.RangeID) { h.stateless.Store(&missing) }); restart {
		h.Restart()
	}
}

// Stateless returns the ranges whose saved state this node has lost to a bad block, and which no peer has supplied when asked.
func (h *Host) Stateless() []base.RangeID {
	missing := h.stateless.Load()
	if missing == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*missing), func(id base.RangeID) bool { return h.Replica(id) != nil })
}

// ArchivePage returns the first of the records in an interval that this node had before a salvage which left some replica missing. There may be none.
func (h *Host) ArchivePage(in statemachine.Interval) (store.Page, error) {
	return h.Store.ArchivePage(in, wire.PageBytes)
}

// memberships answers a node that has lost some state, with the descriptors of the replicas here that count it as a member.
// Each entry of the question is where one of that node's logs has been cut, with the range as its data. Only a state from
// there on is of use to it. So the answer is a rejection too while some replica has yet to apply such an entry that it has.
func (h *Host) memberships(node base.NodeID, q *raftpb.Message) (answer raftpb.Message) {
	answer.Reject = !h.lifecycle.TryLock()
	if !answer.Reject { // a replica that is being replaced is absent for a moment
		defer h.lifecycle.Unlock()
	}
	before := len(h.Replicas())
	for _, e := range q.Entries {
		if r := h.Replica(base.RangeID(binary.BigEndian.Uint64(e.Data))); r != nil && r.catchUpTo(raftlog.Position{Index: e.Index, Term: e.Term}) {
			answer.Reject = true
		}
	}
	replicas := h.Replicas()
	answer.Reject = answer.Reject || len(replicas) != before // one has split meanwhile
	for _, r := range replicas {
		d := r.Descriptor()
		if _, member := d.On(node); member && !r.Observes() {
			answer.Entries = append(answer.Entries, raftpb.Entry{Data: statemachine.Encode(nil, &d)})
		}
	}
	return answer
}

// catchUpTo reports whether the replica has a committed entry in its log, and has yet to apply it.
// It may not know of that commit, and have no leader to hear it from. It then starts again, with that knowledge.
func (r *Replica) catchUpTo(committed raftlog.Position) bool {
	log := r.host.Log.Group(r.rangeID)
	term, err := log.Term(committed.Index)
	if r.Progress() >= committed.Index || err != nil || term != committed.Term || log.Replica() != r.id || r.stopAt != 0 && r.stopAt <= committed.Index {
		return false
	}
	if log.HardState().Commit < committed.Index {
		r.host.running.Go(func() { r.rewind(committed.Index, 0) })
	}
	return true
}
