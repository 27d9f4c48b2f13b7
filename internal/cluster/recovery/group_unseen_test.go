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
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// These are the changes that no catalog has.

func (m moment) firstTry(id string) *meta.Origin {
	return &meta.Origin{ID: []byte(id), Key: 1, Sent: m.Now, Doubted: true, FirstSent: m.Catalog.Era.Date(m.Now)}
}

func (m moment) retry(first *meta.Origin) *meta.Origin {
	again := *first
	again.Sent = m.Now
	return &again
}

func (m moment) testimony() []Testimony {
	return []Testimony{{Self: m.Catalog.Nodes[0], Catalogs: []meta.Catalog{m.clone().Catalog}, Replicas: slices.Collect(maps.Values(m.replicas))}}
}

// refusal is empty if a request would be judged afresh.
func (m moment) refusal(c meta.Command) base.Code {
	if answer := m.Screen(&c); answer != nil {
		return answer.Err.Code
	}
	return ""
}

// Dates start over after 512 eras, which may be at the recovery or after it.
func TestAfterARecoveryOnlyAConditionalOrALaterChangeRuns(t *testing.T) {
	for _, era := range []uint32{0, 7, 495, 496, 511} {
		before, _ := firstMoment().after(groupChanges["create"])
		before.Catalog.Era.Number = era
		m := recovered(before, before, before)
		earlier, later := before.firstTry("earlier"), m.firstTry("later")
		undated, conditional, single := *earlier, *earlier, *earlier
		undated.FirstSent, conditional.IfMatch, single.Doubted = 0, []meta.ETag{"1"}, false
		for range 3 { // later outages change nothing
			for o, want := range map[*meta.Origin]base.Code{earlier: base.ConditionFailed, &undated: base.PreconditionRequired, later: "", &conditional: "", &single: ""} {
				must.Equal(t, fmt.Sprintf("in era %d, the refusal of %+v", m.Catalog.Era.Number, o), m.refusal(meta.Command{Origin: m.retry(o)}), want)
			}
			must.Equal(t, "the recall of an earlier request", m.refusal(meta.Recall(*earlier)), base.ConditionFailed)
			must.Equal(t, "that of a later one", m.refusal(meta.Recall(*later)), base.Conflict)
			m.Catalog.Era.Number++
		}
	}
}

func TestTheRuleForRetriesHoldsWhateverVersionTheRecoveryFound(t *testing.T) {
	before := firstMoment()
	before.Format, before.Catalog.ClusterVersion = 5, 5
	first := before.firstTry("first")
	m := recovered(before, before, before)
	must.Equal(t, "the version after a recovery", m.Catalog.ClusterVersion, meta.FirstSentSince)
	must.Equal(t, "the refusal", m.refusal(meta.Command{Origin: m.retry(first)}), base.ConditionFailed)

	m = before.clone() // as release 0.5 recovered it
	m.Catalog.Version, m.Catalog.Era.Number = 1<<32+5, 16
	m.Apply(1, statemachine.Encode(nil, &meta.Command{Now: m.Now, Format: 5}))
	must.Equal(t, "the refusal before the upgrade", m.refusal(meta.Command{Origin: m.retry(first)}), "")
	m.apply(meta.Command{})
	must.Equal(t, "the refusal after it", m.refusal(meta.Command{Origin: m.retry(first)}), base.ConditionFailed)
	must.Equal(t, "that of a new request", m.refusal(meta.Command{Origin: m.firstTry("new")}), "")
}

func TestNoRetryRepeatsAChangeThatOnlyReplicasShowed(t *testing.T) {
	drop, deletion := meta.Command{AlterTable: &meta.AlterTable{Name: "t", Change: schema.Change{Drop: []string{"n"}}}}, meta.Command{DeleteTable: "t", CloseFirst: true}
	addAgain := func(m moment) bool {
		added := schema.Change{Add: []schema.Column{{Name: "n", Type: schema.Int64, Nullable: true}}}
		return m.apply(meta.Command{Origin: m.firstTry("add"), AlterTable: &meta.AlterTable{Name: "t", Change: added}})
	}
	for name, c := range map[string]struct {
		request meta.Command
		unseen  []string
		reuse   func(moment) bool
	}{
		"a drop":                          {drop, []string{"alter"}, addAgain},
		"a deletion":                      {deletion, []string{"delete"}, groupChanges["create"]},
		"a deletion, and then a creation": {deletion, []string{"delete", "purge", "create"}, func(moment) bool { return true }},
	} {
		before, _ := firstMoment().after(groupChanges["create"])
		tables := before
		for _, change := range c.unseen {
			tables, _ = tables.after(groupChanges[change])
		}
		m := recovered(before, before, tables)
		must.Equal(t, "the name is used again after "+name, c.reuse(m), true)
		c.request.Origin = m.retry(before.firstTry("first"))
		must.Equal(t, "the retry of "+name+" is carried out", m.apply(c.request), false)
		c.request.Origin = &meta.Origin{ID: []byte("second"), Key: 1, Sent: m.Now, Doubted: true, IfMatch: []meta.ETag{m.Catalog.Tables[len(m.Catalog.Tables)-1].ETag()}}
		must.Equal(t, "a request with a tag is carried out after "+name, m.apply(c.request), true)
	}
}

// duringARestore has a restore of three tables that the catalog lists as unfinished, of which the first has been written. The last is to replace a table.
func duringARestore() (moment, []base.TableID) {
	m := firstMoment()
	var ids []base.TableID
	for i := range 3 {
		def := modelTable.Definition()
		def.Name = fmt.Sprint("t", i)
		m, _ = m.after(func(m moment) bool {
			if i == 2 {
				m.apply(meta.Command{CreateTable: &meta.CreateTable{Definition: def, Range: base.RangeID(m.Now), Nodes: []base.NodeID{1}}})
			}
			m.apply(meta.Command{BeginLoad: &meta.BeginLoad{ID: meta.NewLoadID(def.Name, "x"), Definition: def, TS: 1, Create: true, Replace: true, Lease: 1000}})
			m.Catalog.Loads[i].Restore, ids = "backup", append(ids, m.Catalog.LastTable)
			m.enter(base.TableSpan(m.Catalog.LastTable))
			return true
		})
	}
	first := m.replicas[ids[0]]
	first.Now, first.Highest = m.Now, 2
	m.replicas[ids[0]] = first
	return m, ids
}

func finished(loads ...string) (ends []meta.StatedEnd) {
	for _, l := range loads {
		ends = append(ends, meta.StatedEnd{Load: l, End: meta.LoadFinished})
	}
	return ends
}

func unfinished(load string) []meta.StatedEnd {
	return []meta.StatedEnd{{Load: load, End: meta.LoadUnfinished}}
}

// afterARestore recovers without the replicas of some of its tables. It returns whether each has its name, and whether the plan may be carried out.
func afterARestore(ends []meta.StatedEnd, lost ...int) (named [3]bool, allowed bool) {
	m, ids := duringARestore()
	for _, i := range lost {
		delete(m.replicas, ids[i])
	}
	report := must.Get(Refound(m.Machine, 1, m.testimony(), ends))
	view := meta.NewView(m.Catalog)
	for i, id := range ids {
		t := view.Table(fmt.Sprint("t", i))
		named[i] = t != nil && t.ID == id
	}
	return named, meta.RefuseOpen(report.Loads) == nil
}

func TestARestoreThatOnlyReplicasShowHasAllOfItsTablesOrNone(t *testing.T) {
	for name, c := range map[string]struct {
		ends    []meta.StatedEnd
		lost    []int
		named   [3]bool
		allowed bool
	}{
		"nothing is said":               {},
		"only some are spoken for":      {ends: finished("t0"), named: [3]bool{true}},
		"it had not finished":           {ends: unfinished("backup"), allowed: true},
		"it had finished":               {finished("backup"), nil, [3]bool{true, true, true}, true},
		"two have no replica left":      {finished("backup"), []int{1, 2}, [3]bool{true, true, true}, true},
		"a second run had finished two": {append(finished("t0", "t1@2"), unfinished("t2")...), nil, [3]bool{true, true}, true},
	} {
		named, allowed := afterARestore(c.ends, c.lost...)
		must.Equal(t, "the tables that have their names if "+name, named, c.named)
		must.Equal(t, "the plan may be carried out if "+name, allowed, c.allowed)
	}
}

func TestAWordOnALoadThatIsUnclearOrImpossibleIsRefused(t *testing.T) {
	for want, ends := range map[string][]meta.StatedEnd{
		"lists no load":                finished("t9"),
		`restore ""`:                   finished(""),
		"both finished and unfinished": append(finished("backup"), unfinished("t1")...),
		"several loads":                finished("t0"),
		"only one of":                  finished("t0@1", "t0@9"),
	} {
		m, ids := duringARestore()
		second := m.replicas[ids[0]]
		second.Range.Descriptor.Span = base.TableSpan(9)
		m.replicas[9] = second
		if _, err := Refound(m.Machine, 1, m.testimony(), ends); base.CodeOf(err) != base.BadRequest || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gives %v, and not %q", ends, err, want)
		}
	}
}

func TestAFinishedLoadLacksTheColumnsThatWereDroppedMeanwhile(t *testing.T) {
	named, _ := firstMoment().after(groupChanges["create"])
	loading, _ := named.after(groupChanges["load"])
	dropped, _ := loading.after(groupChanges["alter"])
	for name, log := range map[string]moment{"the catalog": dropped, "only the old table": loading} {
		m := log.clone()
		m.replicas = dropped.replicas
		must.Get(Refound(m.Machine, 1, m.testimony(), finished("t")))
		got := meta.NewView(m.Catalog).Table("t")
		must.Equal(t, "the table", got.ID, loading.Catalog.LastTable)
		must.Equal(t, "its revision if "+name+" shows the drop", got.Schema.Revision(), 1)
	}
}
