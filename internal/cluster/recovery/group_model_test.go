package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The model runs the real machine of the meta group through every short list of changes. The group is then founded again from
// a replica that stopped after any of them, beside tables' replicas and a cached catalog that each stopped at any point too.

func (m memory) Delete(key string) { delete(m.values, key) }

func (m memory) DeleteRange(start, end string) {
	maps.DeleteFunc(m.values, func(key string, _ []byte) bool { return start <= key && key < end })
}

func (m memory) Scan(start, end string, yield func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if start <= key && key < end && !yield([]byte(key), m.values[key]) {
			return
		}
	}
}

// moment is the cluster after some changes.
type moment struct {
	*meta.Machine
	records  memory
	replicas map[base.TableID]meta.Sighting
	idle     bool // no table is written
}

func (m moment) clone() moment {
	records := memory{values: maps.Clone(m.records.values)}
	return moment{must.Get(meta.Open(m.AppendState(nil), records)), records, maps.Clone(m.replicas), m.idle}
}

func (m moment) apply(c meta.Command) bool {
	c.Now, c.Format = m.Now+1, base.LatestVersion
	before := m.Catalog.Version
	return m.Apply(1, statemachine.Encode(nil, &c)).Reply.(*meta.Result).Err == nil && m.Catalog.Version != before
}

func (m moment) load() bool {
	if len(m.Catalog.Loads) > 0 || !m.apply(meta.Command{BeginLoad: &meta.BeginLoad{
		ID: meta.NewLoadID("t", fmt.Sprint(m.Now)), Definition: modelTable.Definition(), TS: 1, Create: true, Replace: true, Lease: 1000,
	}}) {
		return false
	}
	half := base.TableSpan(m.Catalog.LastTable)
	half.Start += "m"
	m.enter(half)
	return true
}

func (m moment) enter(span base.Span) {
	d := base.Descriptor{ID: base.RangeID(m.Now), Span: span, Generation: 2, Replicas: meta.FirstReplicas([]base.NodeID{1}, nil)}
	m.apply(meta.Command{Ranges: []meta.Range{{Descriptor: d, Leader: 1, Term: 2}}})
}

var groupChanges = map[string]func(moment) bool{
	"create": func(m moment) bool {
		return m.apply(meta.Command{CreateTable: &meta.CreateTable{Definition: modelTable.Definition(), Range: base.RangeID(m.Now), Nodes: []base.NodeID{1}}})
	},
	"alter": func(m moment) bool {
		origin := &meta.Origin{ID: fmt.Append(nil, m.Now), Key: 1, Sent: m.Now}
		return m.apply(meta.Command{Origin: origin, AlterTable: &meta.AlterTable{Name: "t", Change: schema.Change{Drop: []string{"n"}}}})
	},
	"delete": func(m moment) bool { return m.apply(meta.Command{DeleteTable: "t", CloseFirst: true}) },
	"purge": func(m moment) bool {
		return len(m.Catalog.Closing) > 0 && m.apply(meta.Command{PurgeTable: m.Catalog.Closing[0].ID})
	},
	"load": moment.load,
	"finish": func(m moment) bool {
		if len(m.Catalog.Loads) == 0 {
			return false
		}
		start := base.TableSpan(m.Catalog.Loads[0].Table.ID).Start
		m.enter(base.Span{Start: start, End: start + "m"})
		return m.apply(meta.Command{FinishLoad: m.Catalog.Loads[0].ID})
	},
	"key":    func(m moment) bool { return m.apply(meta.Command{CreateKey: &meta.Key{Name: "k", Role: meta.Reader}}) },
	"revoke": func(m moment) bool { return m.apply(meta.Command{DeleteKey: "k"}) },
	"join": func(m moment) bool {
		return m.LastNode == 1 && m.apply(meta.Command{Join: &meta.Node{Token: "y", Addr: "b"}}) && m.apply(meta.Command{RaiseCeiling: true})
	},
}

// after returns the next moment, at which the tables' replicas have caught up with the catalog.
func (m moment) after(change func(moment) bool) (moment, bool) {
	next := m.clone()
	if !change(next) {
		return next, false
	}
	view := meta.NewView(next.Catalog)
	clear(next.replicas)
	for _, r := range next.Ranges {
		id := r.Descriptor.Span.Start.Table()
		first := modelTable.Definition()
		first.Name = view.TableByID(id).Schema.Definition().Name
		s := ranges.Summary{Table: first, Changes: view.TableByID(id).Schema.History(), Closed: view.Deleted(id)}
		if view.Serves(id) {
			s.Now = next.Now
			if !m.idle {
				s.Highest = base.Timestamp(next.Now)
			}
		}
		next.replicas[id] = meta.Sighting{Range: r, Summary: s}
	}
	return next, true
}

// refoundKnowing recovers the group with an operator who knows which tables had their names at some moment.
func refoundKnowing(m, truth moment, all []Testimony) GroupReport {
	copies := slices.Clone(all) // a recovery changes the catalogs that it takes
	for i := range copies {
		copies[i].Catalogs = make([]meta.Catalog, len(all[i].Catalogs))
		for j := range all[i].Catalogs {
			must.Get(copies[i].Catalogs[j].UnmarshalMsg(statemachine.Encode(nil, &all[i].Catalogs[j])))
		}
	}
	var ends []meta.StatedEnd
	for _, l := range must.Get(Refound(m.clone().Machine, 1, copies, nil)).Loads {
		end := meta.LoadUnfinished
		if slices.ContainsFunc(truth.Catalog.Tables, func(t meta.Table) bool { return fmt.Sprintf("%s@%d", t.Definition.Name, t.ID) == l.ID }) {
			end = meta.LoadFinished
		}
		ends = append(ends, meta.StatedEnd{Load: l.ID, End: end})
	}
	return must.Get(Refound(m.Machine, 1, all, ends))
}

// groupBreach recovers the group from the replica of one moment, the tables' replicas of another, and the catalog of a third.
func groupBreach(replica, tables, cached, last moment) string {
	m := replica.clone()
	known := slices.MaxFunc([]moment{replica, cached}, func(a, b moment) int { return int(a.Now - b.Now) })
	truth := slices.MaxFunc([]moment{known, tables}, func(a, b moment) int { return int(a.Now - b.Now) })
	report := refoundKnowing(m, truth, []Testimony{{
		Self: m.Catalog.Nodes[0], Catalogs: []meta.Catalog{replica.clone().Catalog, cached.clone().Catalog}, Replicas: slices.Collect(maps.Values(tables.replicas)),
	}})
	view, latest := meta.NewView(m.Catalog), meta.NewView(truth.Catalog)
	got, want := view.Table("t"), latest.Table("t")
	switch {
	case m.Catalog.Ceiling < last.Catalog.Ceiling || m.Catalog.LastTable < last.Catalog.LastTable || m.LastKey < last.LastKey || m.LastNode < last.LastNode ||
		m.Catalog.Version <= last.Catalog.Version || m.MapVersion <= last.MapVersion:
		return "a number is given out again"
	case len(m.Catalog.Keys) != len(known.Catalog.Keys) || len(report.Keys) != len(m.Catalog.Keys):
		return "the keys are not the last that a node knew, or not those that the plan lists"
	case got != nil && want == nil && m.Ranges.Overlapping(base.TableSpan(got.ID))[0].Descriptor.Replicas[0].ID.Node() != 1: // its deletion left no trace, and it is lost
	case (got == nil) != (want == nil) || got != nil && (got.ID != want.ID || got.Schema.Revision() != want.Schema.Revision()):
		return "the name has another table, or other columns, than the last that a node knew"
	}
	for id, s := range tables.replicas {
		if !s.Closed && !known.Catalog.Deleted(id) && !view.Serves(id) {
			return "rows are dropped that were not known to be deleted"
		}
	}
	for _, t := range m.Catalog.Tables {
		if _, found := m.Ranges.Find(base.TableSpan(t.ID).Start); !found {
			return "a table has keys without a range"
		}
	}
	return ""
}

func firstMoment() moment {
	first := moment{records: memory{values: map[string][]byte{}}, replicas: map[base.TableID]meta.Sighting{}}
	first.Machine = must.Get(meta.Open(statemachine.Encode(nil, new(meta.Genesis("c", meta.Node{Token: "x"}, meta.Key{Role: meta.Admin}, 1, 1<<20))), first.records))
	first.Now = 100
	first.apply(meta.Command{RaiseCeiling: true})
	return first
}

func TestARecoveredMetaGroupDropsAColumnOnlyIfThatIsKnownToHaveCommitted(t *testing.T) {
	before, _ := firstMoment().after(groupChanges["create"])
	before.apply(meta.Command{CreateKey: &meta.Key{Name: "acme", Role: meta.Partner, Grants: []meta.Grant{{Table: "t", Slice: schema.Slice{Columns: []string{"id", "n"}}}}}})
	after, _ := before.after(groupChanges["alter"])
	for name, c := range map[string]struct {
		tables, cached moment
		revision       base.Revision
	}{"only the log has it": {before, before, 0}, "a replica has it": {after, before, 1}, "a cache has it": {before, after, 1}} {
		m := after.clone()
		report := refoundKnowing(m, after, []Testimony{{
			Self: m.Catalog.Nodes[0], Catalogs: []meta.Catalog{before.clone().Catalog, c.cached.clone().Catalog}, Replicas: slices.Collect(maps.Values(c.tables.replicas)),
		}})
		must.Equal(t, "the revision if "+name, m.Catalog.Tables[0].Revision(), c.revision)
		must.Equal(t, "the plan says so if "+name, strings.Contains(fmt.Sprint(report), string(meta.TableUnaltered)), c.revision == 0)
		must.Equal(t, "the grant stands if "+name, m.Catalog.Keys[1].MayUse("t"), c.revision == 1)
	}
}

func TestNoLagLetsARecoveredMetaGroupContradictANode(t *testing.T) {
	quick.SkipUnlessLong(t)
	recoveries := 0
	var visit func(moments []moment, story []string)
	visit = func(moments []moment, story []string) {
		last := len(story)
		for i, replica := range moments {
			for j, tables := range moments {
				for k := i; k <= last; k++ {
					if max(j, k) < last-1 { // a shorter story has had these, and something that none of them saw
						continue
					}
					recoveries++
					if breach := groupBreach(replica, tables, moments[k], moments[last]); breach != "" {
						t.Fatalf("%s, if the replica saw %d, the tables %d and a cache %d of: %s", breach, i, j, k, strings.Join(story, ", "))
					}
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(groupChanges)) {
			if next, possible := moments[last].after(groupChanges[name]); possible && last < 4 {
				visit(append(slices.Clip(moments), next), append(slices.Clip(story), name))
			}
		}
	}
	for _, idle := range []bool{false, true} {
		first := firstMoment()
		first.idle = idle
		visit([]moment{first}, nil)
	}
	t.Log(recoveries, "recoveries")
}
