package upkeep

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// This file offers a recovery what is left of the replicas whose states are lost: their rows in the archive, and their logs.

// addLeftovers adds a stateless replica of each span in which this node has, or has had, rows that belong to no replica. ids has their ranges, if those are known.
func (k *Keeper) addLeftovers(answer *recovery.Answer, spans []base.Span, ids []base.RangeID) error {
	var logs []recovery.Log
	for _, log := range k.Host.StatelessLogs() {
		if log.Marks[len(log.Marks)-1].Index > 0 { // or else it was waiting for a snapshot
			logs = append(logs, recovery.Log{Range: log.Range, Marks: entriesOf(log.Marks)})
		}
	}
	for i, span := range spans {
		if slices.ContainsFunc(k.Host.Overlapping(span), func(r *replica.Replica) bool { return r.Descriptor().Span == span }) {
			continue
		}
		c := recovery.Replica{Node: k.Host.Node, Descriptor: base.Descriptor{Span: span}, Stateless: true, Stuck: true, Damaged: true, Doubtful: []base.Span{span}, Logs: logs}
		if len(ids) == len(spans) {
			c.Of = ids[i]
		}
		if has, err := k.hasLeftovers(span); err != nil {
			return err
		} else if has || slices.ContainsFunc(logs, func(l recovery.Log) bool { return l.Range == c.Of }) {
			answer.Replicas = append(answer.Replicas, c)
		}
	}
	return nil
}

// replacedBy returns the spans and ids of the ranges that a recovery replaces, or only its whole span if it has no record of those.
func replacedBy(plan *meta.Recovery) ([]base.Span, []base.RangeID) {
	if plan.Roll == nil {
		return []base.Span{plan.Range.Span}, nil
	}
	return plan.Roll.Spans, plan.Replaces
}

func (k *Keeper) hasLeftovers(span base.Span) (bool, error) {
	for in := ranges.RowsOf(span); in.Start < in.End; {
		page, err := k.Host.ArchivePage(in)
		in.Start = page.Next
		if err != nil || len(page.Keys) > 0 {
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
func (k *Keeper) unsavedRows(span base.Span) ([]recovery.Unsure, error) {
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
	return archive(k.Host.ArchivePage).unsaved(empty, logs)
}

// archive returns the first records of an interval that a node had before it lost some states.
type archive func(statemachine.Interval) (store.Page, error)

func (a archive) unsaved(empty *ranges.Range, logs []replica.StatelessLog) (unsure []recovery.Unsure, _ error) {
	var commands [][][]byte
	for _, log := range logs {
		commands = append(commands, log.Commands)
	}
	rows, err := empty.UnsavedRows(commands, a.lookUp)
	named := lastWrites(logs)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		u := named[key]
		u.Key, u.Versions, u.Latest = key, rows[key].Versions, ranges.RecordPrefix(rows[key].Last)
		unsure = append(unsure, u)
	}
	return unsure, err
}

// lastWrites returns the Range and the Index of each row that some logs ask to write.
func lastWrites(logs []replica.StatelessLog) map[string]recovery.Unsure {
	named := map[string]recovery.Unsure{}
	for _, log := range logs {
		for i, command := range log.Commands {
			for _, key := range (ranges.Guessing{}).Rows(command) {
				if earlier, has := named[key]; has && earlier.Range != log.Range {
					named[key] = recovery.Unsure{}
				} else {
					named[key] = recovery.Unsure{Range: log.Range, Index: log.Marks[0].Index + 1 + uint64(i)}
				}
			}
		}
	}
	return named
}

// lookUp returns those of some records that the archive has.
func (a archive) lookUp(wanted map[string]bool) (ranges.Archived, error) {
	found := ranges.Archived{Records: map[string][]byte{}, Shadowed: map[string]bool{}}
	for keys := slices.Sorted(maps.Keys(wanted)); len(keys) > 0; {
		page, err := a(statemachine.Interval{Start: keys[0], End: string(keys[0][0] + 1)})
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
