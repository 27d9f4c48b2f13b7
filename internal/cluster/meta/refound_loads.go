package meta

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//msgp:ignore listedLoad

// A load takes its name by one entry of the meta group's log, so the disks that are left can be the same whether or not it had finished.
// A recovery therefore never guesses a name. It asks the operator.

// OpenLoad is a load whose end no catalog shows. A table that only replicas have counts as one, since they cannot tell how it was made.
type OpenLoad struct {
	ID      string // by which the operator answers
	Table   string
	Restore RestoreID
	// Used says that it has been written, pinned or altered since the catalog listed it, which only a finished load can be.
	Used bool
	End  LoadEnd // empty until the operator has said

	table base.TableID
}

// LoadEnd is what became of an [OpenLoad].
type LoadEnd string

// The ends.
const (
	LoadFinished   LoadEnd = "finished"
	LoadUnfinished LoadEnd = "unfinished"
)

// StatedEnd is the operator's word on some open loads.
type StatedEnd struct {
	Load string // the id of one, its table's name if no other has that, or the id of a restore
	End  LoadEnd
}

// listedLoad is what the catalog knows of a load, as its replicas would give it.
type listedLoad struct {
	restore RestoreID
	summary ranges.Summary
}

// listedLoads returns the catalog's loads, but for those whose beginning never committed, and whose id went to another table.
func (c *Catalog) listedLoads(committed []Catalog, seen map[base.TableID]ranges.Summary) map[base.TableID]*listedLoad {
	listed := map[base.TableID]*listedLoad{}
	for _, l := range c.Loads {
		first := l.Table.First()
		if s, has := seen[l.Table.ID]; has && !sameEncoding(&first, &s.Table) {
			continue
		}
		listed[l.Table.ID] = &listedLoad{l.Restore, ranges.Summary{Table: first, Changes: missedBy(l.ID, committed, seen), Highest: l.Table.Loaded}}
	}
	return listed
}

// missedBy returns the changes of columns that a load takes with its name. Only those that are known to have committed count, since a drop erases values.
func missedBy(id LoadID, committed []Catalog, seen map[base.TableID]ranges.Summary) (most []schema.Change) {
	for _, c := range committed {
		l := c.Load(id)
		if l == nil {
			continue
		}
		missed := l.Missed
		if old := find(c.Tables, func(t Table) bool { return t.Definition.Name == id.Table() }); old != nil && l.Replace {
			changes := seen[old.ID].Changes // a table is not altered once it has been replaced, so the load missed these too
			missed = slices.Concat(missed, changes[min(int(old.Revision()), len(changes)):])
		}
		if len(missed) > len(most) {
			most = slices.Clone(missed)
		}
	}
	return most
}

// asFinished adds what its replicas know, if any are left. They may not have heard of the changes of columns that came with the name.
func (l *listedLoad) asFinished(replicas ranges.Summary) ranges.Summary {
	return l.summary.With(replicas)
}

// openLoads returns all that the operator must speak for, in the order in which they began.
func (c *Catalog) openLoads(listed map[base.TableID]*listedLoad, seen map[base.TableID]ranges.Summary, deleted map[base.TableID]bool) (loads []OpenLoad) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(listed)), maps.Keys(seen))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if deleted[id] || c.Deleted(id) || slices.ContainsFunc(c.Tables, hasID(id)) {
			continue
		}
		s := seen[id]
		load := OpenLoad{Table: s.Table.Name, table: id}
		if l := listed[id]; l != nil {
			load.Table, load.Restore = l.summary.Table.Name, l.restore
			load.Used = s.Highest > l.summary.Highest || len(s.Changes) > 0
		}
		load.ID = fmt.Sprintf("%s@%d", load.Table, id)
		loads = append(loads, load)
	}
	return loads
}

// takeEnds gives the loads their ends. It refuses a statement that could be read in two ways, or that cannot be true.
func takeEnds(loads []OpenLoad, ends []StatedEnd) error {
	for _, stated := range ends {
		var meant []*OpenLoad
		for i, l := range loads {
			if stated.Load != "" && slices.Contains([]string{l.ID, l.Table, string(l.Restore)}, stated.Load) {
				meant = append(meant, &loads[i])
			}
		}
		if len(meant) == 0 {
			return base.Errorf(base.BadRequest, "the plan lists no load or restore %.200q: ask for the plan without it", stated.Load)
		}
		for _, l := range meant {
			switch {
			case len(meant) > 1 && l.Table == stated.Load:
				return base.Errorf(base.BadRequest, "the plan lists several loads of table %q: name each by its id, such as %s", l.Table, l.ID)
			case l.End != "" && l.End != stated.End:
				return base.Errorf(base.BadRequest, "load %s is called both finished and unfinished", l.ID)
			}
			l.End = stated.End
		}
	}
	holders := map[string]string{}
	for _, l := range loads {
		if l.End != LoadFinished {
			continue
		}
		if other := holders[l.Table]; other != "" {
			return base.Errorf(base.BadRequest, "only one of %s and %s can have the name: call the one that finished last finished, and the other unfinished, which keeps its rows", other, l.ID)
		}
		holders[l.Table] = l.ID
	}
	return nil
}

// RefuseOpen returns an error unless the operator has said what became of every load.
func RefuseOpen(loads []OpenLoad) error {
	if open := find(loads, func(l OpenLoad) bool { return l.End == "" }); open != nil {
		return base.Errorf(base.PreconditionRequired, `no running node knows whether load %s had finished, so nothing was done: name each of the plan's loads in "finished" or "unfinished"`, open.ID)
	}
	return nil
}
