package replica

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// patchFrom replaces a stalled replica with the ranges that hold its keys on a peer.
func (r *Replica) patchFrom(peer base.NodeID) error {
	own, changes := mend.Stalled{Range: r.rangeID, ID: r.id, Progress: r.Progress, MayChangeUntil: r.mayChangeUntil}, r.host.Store.NewBuffer()
	defer changes.Discard()
	r.Inspect(func(m statemachine.Machine) {
		r.save()
		own.Records, own.Span, own.Intervals = r.host.Store.View(), m.Descriptor().Span, m.Intervals()
		if r.whole() {
			own.Index = r.applied.Index
		}
	})
	if own.Records == nil {
		return errChanged
	}
	defer own.Records.Close()
	parts, err := mend.From(services{r.host}, peer, own, changes)
	if err != nil {
		return err
	}
	return r.replaceWith(parts, changes)
}

// mayChangeUntil is [mend.Stalled.MayChangeUntil].
func (r *Replica) mayChangeUntil(last raftlog.Position, in statemachine.Interval) (keys []string, known bool) {
	r.Inspect(func(m statemachine.Machine) {
		next := r.applied.Index + 1
		forecaster, can := m.(statemachine.Forecaster)
		if term, err := r.log.Term(last.Index); err != nil || term != last.Term || !r.whole() || next <= last.Index && !can {
			return
		}
		commands := func(yield func([]byte) bool) {
			for next <= last.Index {
				entries, _ := r.entries(r.log, next, min(next+sliceEntries, last.Index+1), sliceBytes)
				if len(entries) == 0 {
					return
				}
				for _, e := range entries {
					next++
					if command := wire.Command(&e); command != nil && !yield(command) {
						return
					}
				}
			}
		}
		if known = next > last.Index; !known {
			keys, known = forecaster.MayChange(in, commands)
			known = known && next > last.Index
		}
	})
	return keys, known
}

// replaceWith commits some changes, and puts the ranges that they lead to in the replica's place.
func (r *Replica) replaceWith(parts []snapshot.Snapshot, changes *store.Buffer) error {
	h := r.host
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(r.rangeID) != r {
		return errChanged
	}
	if err := r.halt(); err != nil {
		return err
	}
	r.withdraw()
	r.deleteRecord(changes)
	for _, part := range parts {
		record.Set(changes, part.Descriptor.ID, part.Record)
	}
	changes.Commit()
	h.Store.Flush() // before a log is made to go on from there
	var replicas []*Replica
	for _, part := range parts { // all before any runs, and may split
		replicas = append(replicas, h.add(part.Descriptor.ID, part.Record))
	}
	for _, next := range replicas {
		next.start(0)
	}
	return nil
}
