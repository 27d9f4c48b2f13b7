package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// ServeSnapshot takes a snapshot from a peer.
func (h *Host) ServeSnapshot(w http.ResponseWriter, req *http.Request) {
	control := http.NewResponseController(w)
	err := h.receiveSnapshot(base.ReaderFunc(func(p []byte) (int, error) {
		if err := control.SetReadDeadline(time.Now().Add(snapshot.StallTime)); err != nil {
			return 0, err
		}
		return req.Body.Read(p)
	}))
	if err != nil {
		w.Header().Set("Connection", "close")
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// errHasIt means that the replica here can reach a snapshot's state without it.
var errHasIt = errors.New("the replica here has come that far")

// receiveSnapshot returns nil if the addressee's log now durably reaches the snapshot's index, whether or not it took the snapshot.
func (h *Host) receiveSnapshot(body io.Reader) error {
	if err := h.importSnapshot(body); !errors.Is(err, errHasIt) {
		return err
	}
	return nil
}

func (h *Host) importSnapshot(body io.Reader) error {
	pace := func(context.Context, int) error { return nil } // until the header has said what the snapshot is for
	in, err := snapshot.Open(base.ReaderFunc(func(p []byte) (int, error) {
		n, err := body.Read(p)
		return n, cmp.Or(err, pace(h.ctx, n))
	}))
	if err != nil {
		return err
	}
	d, rec := in.Descriptor, in.Record
	if err := h.admit(d, rec); err != nil {
		return err
	}
	if byLive, _ := h.dispensable(d); byLive {
		return errors.New("the disk is full")
	}
	if isObserver(rec.ID) {
		if err := h.saveMarksOfSeed(d, rec.Applied.Index); err != nil {
			return err
		}
	}

	pace, end := h.paceOf(d, rec.ID, false)
	defer end()
	files := h.Store.NewImport()
	defer files.Discard()
	if err := in.CopyTo(files.Set); err != nil {
		return err
	}
	if err := record.FinishImport(files, d.ID, rec); err != nil {
		return err
	}
	if !files.Admit() { // the history of the replica that it replaces may be what is in the way
		h.lifecycle.Lock()
		err := h.makeWay(d, rec)
		h.lifecycle.Unlock()
		if err != nil {
			return err
		}
		files.AwaitRoom(h.ctx)
	}
	return h.install(d, rec, files)
}

// lacksMember reports whether a member is missing here, and no split can still make it.
func (h *Host) lacksMember(q *raftpb.Message) bool {
	var d base.Descriptor
	if _, err := d.UnmarshalMsg(q.Context); err != nil || h.overlapsOther(d) || h.isArriving(d.ID) { // first, since a split ends the overlap as it makes the member
		return false
	}
	r := h.Replica(d.ID)
	return r == nil || r.id != base.ReplicaID(q.To)
}

// admit says whether this node can take on a replica's state.
func (h *Host) admit(d base.Descriptor, rec record.Record) error {
	if rec.ID.Node() != h.Node {
		return fmt.Errorf("this is node %d, not %d", h.Node, rec.ID.Node())
	}
	if h.overlapsOther(d) {
		return errors.New("it overlaps a replica that has yet to split or be removed")
	}
	if h.disk().WasRemoved(d.ID, rec.ID) {
		return errors.New("that replica has been removed")
	}
	old := h.Replica(d.ID)
	switch {
	case old != nil && old.forked.Load():
		return errors.New("the replica here has committed entries that its range has lost")
	case old != nil && old.id == rec.ID && old.reaches(rec.Applied):
		return errHasIt
	case old != nil && old.id > rec.ID || !h.disk().LogReaches(d.ID, rec):
		return errors.New("the replica here is further on")
	}
	return nil
}

// reaches reports whether a running replica has applied a committed entry, or has it in its log.
func (r *Replica) reaches(p raftlog.Position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.log == nil { // an observer has none, and a member has none until it starts
		return r.Observes() && r.applied.Index >= p.Index
	}
	term, err := r.log.Term(p.Index)
	return r.applied.Index >= p.Index || err == nil && term == p.Term
}

// install replaces whatever this node has of a range. If the node crashes halfway, the replica
// is missing, but its log and its vote are not, and the leader sends another snapshot.
func (h *Host) install(d base.Descriptor, rec record.Record, files *store.Import) error {
	h.lifecycle.Lock()
	unlock := sync.OnceFunc(h.lifecycle.Unlock)
	defer unlock()
	if err := h.makeWay(d, rec); err != nil {
		return err
	}
	files.Commit()
	r := h.add(d.ID, rec)
	r.mu.Lock() // which keeps it from being replaced or removed, so that other ranges need not wait for its log
	defer r.mu.Unlock()
	unlock()
	r.startLocked(0)
	h.Logger.Info("installed a replica", "range", d.ID)
	return nil
}

// makeWay erases whatever this node has of a range, if a snapshot may replace that. The caller holds h.lifecycle.
func (h *Host) makeWay(d base.Descriptor, rec record.Record) error {
	if err := h.admit(d, rec); err != nil {
		return err
	}
	old := h.Replica(d.ID)
	if old == nil {
		if h.droppedKeys.Load() || d.ID == base.MetaRange {
			h.Store.Flush() // what made room for this must not be undone, or replayed over it
		}
		return nil
	}
	if err := old.halt(); err != nil {
		return err
	}
	old.erase()
	h.Store.Flush()
	return h.admit(d, rec) // it went on applying until it halted, so it may have split or overtaken the snapshot
}
