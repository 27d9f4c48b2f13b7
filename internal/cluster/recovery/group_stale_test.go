package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// pin takes an instant of the table for a claim, unless something holds one already.
func (m moment) pin(claim meta.Claim) bool {
	if len(m.Catalog.Tables) == 0 || len(m.Catalog.Pins) > 0 {
		return false
	}
	table := m.Catalog.Tables[0].ID
	begin := meta.Command{Now: m.Now, BeginPin: []base.TableID{table}}
	ts := m.Apply(1, statemachine.Encode(nil, &begin)).Reply.(*meta.Result).TS
	m.apply(meta.Command{Cut: ts})
	m.apply(meta.Command{FinishPin: &meta.FinishPin{TS: ts, Sections: []meta.Sections{{{Span: base.TableSpan(table)}}}, Claims: []meta.Claim{claim}}})
	return len(m.Catalog.Pins) > 0
}

// instantChanges are those that begin and end what holds a table.
var instantChanges = map[string]func(moment) bool{
	"snapshot": func(m moment) bool {
		return m.pin(meta.Claim{Snapshot: &meta.SnapshotSpec{Name: fmt.Sprint("s", int64(m.Now)), Tables: []string{"t"}, Lease: time.Minute}})
	},
	"night": func(m moment) bool {
		created := time.Unix(1_800_000_000, 0)
		s := meta.Schedule{Name: "nightly", Tables: []string{"t"}, Cron: "@hourly", TimeZone: "UTC", Lease: time.Minute, Created: created}
		return m.apply(meta.Command{CreateSchedule: &s}) && m.pin(m.Catalog.Schedules[0].Claim(created.Add(time.Hour), created.Add(time.Hour)))
	},
	"export": func(m moment) bool {
		spec := meta.ExportSpec{ID: meta.ExportID(fmt.Sprintf("%020d", m.Now)), Owner: 1, Table: "t", Lease: time.Minute}
		return m.pin(meta.Claim{Export: &spec, MaxExports: 1})
	},
	"lapse": func(m moment) bool {
		m.Now = m.Now.Add(time.Hour)
		return m.apply(meta.Command{KeepTables: true})
	},
	"delete": func(m moment) bool {
		m.apply(meta.Command{DeleteSchedule: "nightly"})
		return groupChanges["delete"](m)
	},
	"replace": func(m moment) bool { return m.load() && groupChanges["finish"](m) },
	"purge": func(m moment) bool {
		return len(m.Catalog.Closing) > 0 && !m.Catalog.IsPinned(m.Catalog.Closing[0].ID) && groupChanges["purge"](m)
	},
}

// A node that was away holds a catalog of any age, whose instants may be of tables that are long gone.
func TestACatalogOfAnyAgeLetsTheMetaGroupBeRecovered(t *testing.T) {
	quick.SkipUnlessLong(t)
	taken := map[string]bool{}
	var visit func(moments []moment, story []string)
	visit = func(moments []moment, story []string) {
		last := moments[len(story)]
		for i, other := range moments {
			for _, pair := range [][2]moment{{last, other}, {other, last}} {
				if err := contain.Call(func() error { return recoverBeside(pair[0], pair[1], last) }); err != nil {
					t.Fatalf("%v, with a node that saw %d of: %s", err, i, strings.Join(story, ", "))
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(instantChanges)) {
			if next, possible := last.after(instantChanges[name]); possible && len(story) < 4 {
				taken[name] = true
				visit(append(slices.Clip(moments), next), append(slices.Clip(story), name))
			}
		}
	}
	first, _ := firstMoment().after(groupChanges["create"])
	first.apply(meta.Command{KeepTables: true})
	visit([]moment{first}, nil)
	if len(taken) != len(instantChanges) {
		t.Errorf("only these changes were ever possible: %v", taken)
	}
}

// recoverBeside recovers the group from one moment's replica beside another's catalog, and checks that all that either held has ended.
func recoverBeside(replica, cached, last moment) error {
	m := replica.clone()
	refoundKnowing(m, last, []Testimony{{
		Self: m.Catalog.Nodes[0], Catalogs: []meta.Catalog{replica.clone().Catalog, cached.clone().Catalog}, Replicas: slices.Collect(maps.Values(last.replicas)),
	}})
	for _, held := range slices.Concat(replica.Catalog.Exports, cached.Catalog.Exports) {
		if e, known := m.Export(held.ID); !known || e.Ended == "" {
			return fmt.Errorf("export %s has not ended", held.ID)
		}
	}
	if len(m.Catalog.Snapshots) > 0 || len(m.Catalog.Pins) > 0 {
		return fmt.Errorf("an instant is still held: %v", m.Catalog.Pins)
	}
	return nil
}
