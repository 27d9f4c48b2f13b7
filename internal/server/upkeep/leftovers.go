package upkeep

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// This file offers a recovery what is left of the replicas whose states are lost: their rows in the archive, and their logs.

// addLeftovers adds a stateless replica of each span in which this node has rows that belong to no replica.
func (k *Keeper) addLeftovers(answer *recovery.Answer, spans []base.Span) error {
	for _, span := range spans {
		if slices.ContainsFunc(k.Host.Overlapping(span), func(r *replica.Replica) bool { return r.Descriptor().Span == span }) {
			continue
		}
		if has, err := k.hasLeftovers(span); err != nil {
			return err
		} else if has {
			answer.Replicas = append(answer.Replicas, recovery.Replica{
				Node: k.Host.Node, Descriptor: base.Descriptor{Span: span}, Stateless: true, Stuck: true, Damaged: true, Doubtful: []base.Span{span},
			})
		}
	}
	return nil
}

func (k *Keeper) hasLeftovers(span base.Span) (bool, error) {
	for in := ranges.RowsOf(span); in.Start < in.End; {
		page, err := k.Host.ArchivePage(in)
		if in.Start = page.Next; err != nil || len(page.Keys) > 0 {
			return true, err
		}
	}
	unsaved, err := k.unsavedRows(span)
	return len(unsaved) > 0, err
}

// addLeftoverEpochs has the founder take the stateless replicas' outcomes too, or a repeat would be applied again.
func (k *Keeper) addLeftoverEpochs(replicas []recovery.Replica) error {
	i := slices.IndexFunc(replicas, func(c recovery.Replica) bool { return c.Stateless })
	if i < 0 {
		return nil
	}
	state, err := ranges.StateOfOutcomes(func(in statemachine.Interval) ([]string, string, error) {
		page, err := k.Host.ArchivePage(in)
		return page.Keys, page.Next, err
	})
	replicas[i].States = [][]byte{state}
	return err
}

// unsavedRows returns in order the rows of a span that those logs may have changed since the archive got them.
func (k *Keeper) unsavedRows(span base.Span) (unsure []recovery.Unsure, _ error) {
	logs := k.Host.StatelessLogs()
	if len(logs) == 0 {
		return nil, nil
	}
	view, err := k.View()
	if err != nil {
		return nil, err
	}
	empty, err := emptyRange(view, base.Descriptor{Span: span})
	if err != nil {
		return nil, err
	}
	rows, err := empty.UnsavedRows(logs, k.archived)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		unsure = append(unsure, recovery.Unsure{Key: key, Versions: rows[key].Versions, Latest: ranges.RecordPrefix(rows[key].Last)})
	}
	return unsure, err
}

// archived returns those of some records that the archive has.
func (k *Keeper) archived(wanted map[string]bool) (ranges.Archived, error) {
	found := ranges.Archived{Records: map[string][]byte{}, Shadowed: map[string]bool{}}
	for keys := slices.Sorted(maps.Keys(wanted)); len(keys) > 0; {
		page, err := k.Host.ArchivePage(statemachine.Interval{Start: keys[0], End: string(keys[0][0] + 1)})
		if err != nil {
			return found, err
		}
		for i, key := range page.Keys {
			if wanted[key] {
				found.Records[key] = page.Values[i]
				_, found.Shadowed[key] = slices.BinarySearch(page.Shadowed, key)
			}
		}
		done, _ := slices.BinarySearch(keys, page.Next)
		keys = keys[done:]
	}
	return found, nil
}

// readLeftovers returns the first records of an interval for the range that is being rebuilt.
func (k *Keeper) readLeftovers(d base.Descriptor, in statemachine.Interval) (recovery.Page, error) {
	unsaved, known := k.unsaved.Load(d.ID)
	if !known {
		found, err := k.unsavedRows(d.Span)
		if err != nil {
			return recovery.Page{}, err
		}
		unsaved, _ = k.unsaved.LoadOrStore(d.ID, found)
	}
	var unsure []recovery.Unsure
	room := wire.PageBytes
	for _, u := range unsaved.([]recovery.Unsure) {
		if in.Contains(u.Key) && room <= 0 {
			in.End = u.Key
		} else if in.Contains(u.Key) {
			unsure, room = append(unsure, u), room-u.Msgsize()
		}
	}
	stored, err := k.Host.ArchivePage(in)
	page := pageToSend(in, stored, nil, nil)
	page.Unsure = unsure
	return page, err
}
