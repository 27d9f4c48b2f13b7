package upkeep

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// This file is a node's side of retiring empty ranges: it deletes their replicas, and makes those of their successors.

// isSucceeded reports whether the map shows that a replica's range has been retired. The replica may be from long before it froze.
func (k *Keeper) isSucceeded(d base.Descriptor) bool {
	known, _ := k.Ranges.Find(d.Span.Start)
	return known.Descriptor.Succeeds(d)
}

// replaceRetired deletes some replicas of retired ranges, and then makes the successors that this node lacks.
func (k *Keeper) replaceRetired(view *meta.View, retired []*replica.Replica) {
	var due []meta.Successor
	for _, s := range view.Successors {
		if k.lacks(s.Range) {
			due = append(due, s)
		}
	}
	if len(retired)+len(due) == 0 {
		return
	}
	k.startTask("successors", func(context.Context) {
		k.removeRetired(retired...)
		for _, s := range due {
			if err := k.foundSuccessor(view, s); err != nil {
				k.Logger.Debug("a successor of retired ranges cannot begin here yet", "range", s.Range.ID, "error", err)
			}
		}
	})
}

// lacks reports whether this node should have a successor that is still as it began, and has not had it.
func (k *Keeper) lacks(successor base.Descriptor) bool {
	if now, _ := k.Ranges.Find(successor.Span.Start); now.Descriptor.Generation != successor.Generation || k.Host.Replica(successor.ID) != nil {
		return false
	}
	if _, member := successor.On(k.Host.Node); member {
		return !k.Host.HasHad(successor)
	}
	return successor.Observers().Has(k.Host.Node) && directory{k}.Room() == observer.RoomForSeeds
}

// removeRetired spares any that a recovery has replaced, since its rows may have to be written out. The map can show that before the round's view does.
func (k *Keeper) removeRetired(replicas ...*replica.Replica) {
	if view, err := k.View(); err == nil {
		k.Host.Remove(slices.DeleteFunc(replicas, func(r *replica.Replica) bool { return view.Retirer(r.Descriptor()) != nil })...)
	}
}

// offspring returns the ranges that have split off from a retired one since its replica here stopped, and have not been retired.
func (k *Keeper) offspring(d base.Descriptor) []meta.Range {
	return slices.DeleteFunc(k.Ranges.Overlapping(d.Span), func(r meta.Range) bool { return r.Descriptor.Founding > d.Founding })
}

// removeLagging deletes a replica that has rows of its offspring, unless it may be the best that a recovery would find of some.
// It must not wait for their majorities. No leader will bring it to their splits, and they may need this node, which it keeps from taking their snapshots.
func (k *Keeper) removeLagging(r *replica.Replica) {
	d := r.Descriptor()
	if r.Observes() || !slices.ContainsFunc(k.offspring(d), func(child meta.Range) bool { return !k.Host.HasLaterCopy(child.Descriptor, d.Generation) }) {
		k.removeRetired(r)
	}
}

func (k *Keeper) foundSuccessor(view *meta.View, s meta.Successor) error {
	state, records := s.Remains.Successor(s.Range, view.TableByID(s.Range.Span.Start.Table()).Schema, s.Revision, view.SegmentBytes)
	return k.Host.Adopt(s.Range, state, func(files *store.Import) error {
		for _, r := range records {
			if err := files.Set([]byte(r.Key), r.Value); err != nil {
				return err
			}
		}
		return nil
	})
}
