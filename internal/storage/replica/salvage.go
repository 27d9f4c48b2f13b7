package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// With a bad block among the replicas' own records, none can be opened, and a range that has no other voter would be down for good.
// The log still says which replicas there are. So the host takes the state of every one from a peer, by one [patch] for all, and goes on from its log.

// replicaSpaces are the kinds of record that belong to some replica.
var replicaSpaces = []string{
	statemachine.RowSpace, statemachine.HistorySpace, statemachine.RepeatSpace, statemachine.MetaSpace, statemachine.PieceSpace, statemachine.StateSpace,
}

func wholeSpace(space string) statemachine.Interval {
	return statemachine.Interval{Start: space, End: string(space[0] + 1)}
}

// salvage returns once the replicas' records can be read.
func (h *Host) salvage() error {
	for h.Damaged {
		view, records := h.Store.View(), wholeSpace(statemachine.StateSpace)
		err := view.TryScan(records.Start, records.End, func(_, _ []byte) bool { return true })
		if view.Close(); err == nil {
			break
		}
		for _, peer := range h.Peers {
			failure := h.salvageFrom(peer)
			if failure == nil {
				h.Logger.Info("took the state of every replica from a peer", "node", peer)
				return nil
			}
			err = errors.Join(err, fmt.Errorf("node %d: %w", peer, failure))
		}
		h.Logger.Error("the replicas' state is in a bad block, and no peer can supply all of it yet", "error", err)
		if err := wait.For(h.ctx, longestMendPause); err != nil {
			return err
		}
	}
	return nil
}

// salvageFrom changes nothing unless the peer has every replica, each at an entry from which the log goes on.
func (h *Host) salvageFrom(peer base.NodeID) error {
	own, changes := h.Store.View(), h.Store.NewBuffer()
	defer own.Close()
	defer changes.Discard()
	var parts []snapshot
	var taken []statemachine.Interval
	for _, id := range h.Log.Groups() {
		r := &Replica{host: h, rangeID: id, id: h.Log.Group(id).Replica()}
		if h.wasRemoved(id, r.id) {
			continue
		}
		part, err := (&patch{Replica: r, peer: peer, own: own, changes: changes}).takeWhole()
		if err == nil && slices.ContainsFunc(parts, func(other snapshot) bool { return other.descriptor.Span.Overlaps(part.descriptor.Span) }) {
			err = errChanged
		}
		if err != nil {
			return fmt.Errorf("range %d: %w", id, err)
		}
		parts, taken = append(parts, part), append(taken, part.intervals...)
	}
	var all []statemachine.Interval
	for _, space := range replicaSpaces {
		all = append(all, wholeSpace(space))
	}
	for _, in := range without(all, taken) {
		changes.DeleteRange(in.Start, in.End)
	}
	for _, part := range parts {
		setRecord(changes, part.descriptor.ID, part.record)
	}
	changes.Commit()
	h.Store.Flush()
	return nil
}

// takeWhole adds the records of the peer's replica of the range, for a replica of which only the log is known.
func (p *patch) takeWhole() (snapshot, error) {
	part, err := p.borrow("")
	if err != nil {
		return part, err
	}
	m := p.mosaicOf(part)
	defer m.hold(p.peer)()
	switch {
	case !p.isIn(part.descriptor):
		return part, errChanged
	case !p.host.logReaches(p.rangeID, part.record):
		return part, errBehind
	}
	for _, in := range part.intervals {
		if _, err := p.copy(m, in); err != nil {
			return part, err
		}
	}
	return part, nil
}
