package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// stories calls visit with each moment that up to some number of changes lead to.
func stories(from moment, length int, told string, visit func(moment, string)) {
	visit(from, told)
	if length == 0 {
		return
	}
	changes := maps.Clone(groupChanges)
	changes["create another"] = func(m moment) bool {
		other := modelTable.Definition()
		other.Name = "u"
		return m.apply(meta.Command{CreateTable: &meta.CreateTable{Definition: other, Range: base.RangeID(m.Now) << 8, Nodes: []base.NodeID{1}}})
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		if next, possible := from.after(changes[name]); possible {
			stories(next, length-1, told+name+", ", visit)
		}
	}
}

// recovered founds the group from a log that reaches one moment, and is known to be committed up to another. A second node has what a later leader sent it, if anything.
func recovered(log, applied, tables moment, cached ...moment) moment {
	m := log.clone()
	all := []Testimony{{
		Self: m.Catalog.Nodes[0], Meta: Replica{Term: 1}, Term: 1, Catalogs: []meta.Catalog{applied.clone().Catalog}, Replicas: slices.Collect(maps.Values(tables.replicas)),
	}}
	for _, c := range cached {
		all = append(all, Testimony{Self: meta.Node{ID: 2, Token: "z"}, Term: 2, Catalogs: []meta.Catalog{c.clone().Catalog}})
	}
	refoundKnowing(m, tables, all)
	return m
}

func forkBreach(m, truth moment) string {
	view := meta.NewView(m.Catalog)
	for _, t := range truth.Catalog.Tables {
		got := view.TableByID(t.ID)
		if !view.Serves(t.ID) || !strings.HasPrefix(got.Schema.Definition().Name, t.Definition.Name) || got.Schema.Revision() != t.Revision() {
			return "a table's rows are gone, or have another table's name or columns"
		}
		seen := truth.replicas[t.ID].Range.Descriptor
		if r, _ := m.Ranges.Find(seen.Span.Start); r.Descriptor.ID != seen.ID {
			return "the map has a range that was never made"
		}
	}
	return ""
}

func TestNoUncommittedEndOfTheLogOutranksWhatWasCommitted(t *testing.T) {
	quick.SkipUnlessLong(t)
	recoveries := 0
	stories(firstMoment(), 2, "", func(fork moment, common string) {
		stories(fork, 2, "", func(dead moment, lost string) {
			stories(fork, 2, "", func(truth moment, committed string) {
				recoveries += 2
				told := recovered(dead, fork, truth, truth)
				breach := forkBreach(told, truth) + forkBreach(recovered(dead, fork, truth), truth)
				if len(told.Catalog.Keys) != len(truth.Catalog.Keys) || len(told.Catalog.Nodes) != 2 || told.Catalog.Nodes[1].Token != "z" {
					breach = "the keys or members are not those that a running node knows"
				}
				if breach != "" {
					t.Fatalf("%s, after %q, if the replica logged %q and the others committed %q", breach, common, lost, committed)
				}
			})
		})
	})
	t.Log(recoveries, "recoveries")
}

func TestARecoveredMetaGroupKnowsTheDropsAndTimesThatItsReplicaMissed(t *testing.T) {
	before, _ := firstMoment().after(groupChanges["create"])
	dropped, _ := before.after(groupChanges["alter"])
	stories(dropped, 3, "", func(truth moment, story string) {
		m := recovered(before, before, before, truth)
		if len(m.DropsAt(m.Catalog.Ceiling).All) == 0 {
			t.Errorf("a drop is forgotten after %q", story)
		}
		if slices.ContainsFunc(m.Catalog.Tables, func(table meta.Table) bool { return table.Succeeded > m.Now }) {
			t.Errorf("a table is from the future after %q", story)
		}
	})
	m := recovered(dropped, dropped, dropped, dropped)
	must.Equal(t, "the drops of a replica that missed nothing are the same", slices.Equal(m.DropsAt(m.Catalog.Ceiling).All, dropped.DropsAt(m.Catalog.Ceiling).All), true)
}

func TestARecoveredMetaGroupEndsWhatOnlyACacheHas(t *testing.T) {
	before, _ := firstMoment().after(groupChanges["create"])
	cached := before.clone()
	cached.Catalog.Version++
	cached.Catalog.Snapshots = []meta.Snapshot{{Name: "night", Tables: []base.TableID{1}}}
	cached.Catalog.Exports = []meta.Export{{ID: "e1", Table: 1}, {ID: "e2", Table: 1, Ended: base.EndLease}}
	m := recovered(before, before, before, cached)
	for id, reason := range map[meta.ExportID]base.EndReason{"e1": base.EndRecovered, "e2": base.EndLease} {
		e, _ := m.Export(id)
		must.Equal(t, "the end of "+string(id), e.Ended, reason)
	}
	must.Equal(t, "the snapshot's end is recorded", slices.ContainsFunc(slices.Collect(maps.Keys(m.records.values)), func(key string) bool {
		return strings.HasSuffix(key, "night") && base.EndReason(m.records.values[key]) == base.EndRecovered
	}), true)
}

func TestNoRetryIsToldOfASuccessThatMayNeverHaveCommitted(t *testing.T) {
	fork, _ := firstMoment().after(groupChanges["key"])
	deletion := meta.Command{DeleteKey: "k", Origin: &meta.Origin{ID: []byte("first"), Key: 1, Sent: fork.Now, IfMatch: []meta.ETag{fork.Catalog.Keys[1].ETag()}}}
	dead := fork.clone()
	must.Equal(t, "the key is deleted", dead.apply(deletion), true)
	for _, applied := range []moment{dead, fork} {
		m := dead.clone()
		m.DoubtOutcomes(func(key string) bool { return applied.records.values[key] != nil })
		refusal := m.Screen(&deletion).Err
		must.Equal(t, "the retry is taken for done", refusal == nil, applied.Now == dead.Now)
		must.Equal(t, "the retry is told to look", refusal != nil && refusal.Code == base.ConditionFailed, applied.Now != dead.Now)
		again := deletion
		again.Origin = &meta.Origin{ID: []byte("second"), Key: 1, Sent: m.Now, IfMatch: deletion.Origin.IfMatch}
		must.Equal(t, "a new request is taken for done", m.Screen(&again) != nil, applied.Now == dead.Now)
	}
}

// retried recovers the group after a key's deletion and some later changes, and then sends the deletion again. It reports whether that takes a later key of the name.
func retried(t *testing.T, laterChanges int, recoverFrom func(before, after moment) moment) bool {
	before, _ := firstMoment().after(groupChanges["key"])
	after, origins := before.clone(), map[string]*meta.Origin{}
	change := func(m moment, id string, c meta.Command) bool {
		origins[id] = cmp.Or(origins[id], m.firstTry(id))
		c.Origin = m.retry(origins[id])
		return m.apply(c)
	}
	create := func(m moment, name string) {
		must.Equal(t, "a key is created", change(m, "create "+name, meta.Command{CreateKey: &meta.Key{Name: name, Role: meta.Monitor}}), true)
	}
	must.Equal(t, "the key is deleted", change(after, "delete", meta.Command{DeleteKey: "k"}), true)
	for i := range laterChanges {
		create(after, fmt.Sprint("later", i))
	}
	m := recoverFrom(before, after)
	create(m, "k")
	return change(m, "delete", meta.Command{DeleteKey: "k"})
}

func fromACache(before, after moment) moment { return recovered(before, before, before, after) }

func TestNoRetryRepeatsAChangeThatARecoveryHasKept(t *testing.T) {
	fromTheLog := func(before, after moment) moment {
		after.DoubtOutcomes(func(key string) bool { return before.records.values[key] != nil })
		return recovered(after, before, after)
	}
	must.Equal(t, "a change at the end of the log is repeated", retried(t, 300, fromTheLog), false)
	must.Equal(t, "a change that only a cache had is repeated", retried(t, 255, fromACache), false)
}

func TestNoRetryRepeatsAChangeThatTheFounderLaggedFarBehind(t *testing.T) {
	for _, lag := range []int{0, 256, 1000} {
		must.Equal(t, "a change that only a cache had is repeated", retried(t, lag, fromACache), false)
	}
}

// Release 0.4 sent each part of a load a command that had a time.
func TestOnlyAWriteIsGivenAsASignThatALoadHasFinished(t *testing.T) {
	named, _ := firstMoment().after(groupChanges["create"])
	loading, _ := named.after(groupChanges["load"])
	hidden := loading.Catalog.Loads[0].Table
	for highest, want := range map[base.Timestamp]bool{0: false, hidden.Loaded: false, hidden.Loaded + 1: true} {
		m := loading.clone()
		part := m.replicas[hidden.ID]
		part.Now, part.Highest = loading.Now+1, highest
		m.replicas[hidden.ID] = part
		report := must.Get(Refound(m.Machine, 1, m.testimony(), nil))
		must.Equal(t, "the load is called used", report.Loads[0].Used, want)
		must.Equal(t, "the table that has the name", meta.NewView(m.Catalog).Table("t").ID, named.Catalog.LastTable)
	}
}
