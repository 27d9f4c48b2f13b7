package recovery

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// These are the changes that no catalog has, and that only the tables' replicas show.

func TestNoRetryRepeatsAChangeThatOnlyReplicasShowed(t *testing.T) {
	drop, deletion := meta.Command{AlterTable: &meta.AlterTable{Name: "t", Change: schema.Change{Drop: []string{"n"}}}}, meta.Command{DeleteTable: "t", CloseFirst: true}
	addAgain := func(m moment) bool {
		added := schema.Change{Add: []schema.Column{{Name: "n", Type: schema.Int64, Nullable: true}}}
		return m.apply(meta.Command{Origin: &meta.Origin{ID: []byte("add"), Key: 1, Sent: m.Now, Doubted: true}, AlterTable: &meta.AlterTable{Name: "t", Change: added}})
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
		c.request.Origin = &meta.Origin{ID: []byte("first"), Key: 1, Sent: m.Now, Doubted: true}
		must.Equal(t, "the retry of "+name+" is carried out", m.apply(c.request), false)
		c.request.Origin = &meta.Origin{ID: []byte("second"), Key: 1, Sent: m.Now, Doubted: true, IfMatch: []meta.ETag{m.Catalog.Tables[len(m.Catalog.Tables)-1].ETag()}}
		must.Equal(t, "a request with a tag is carried out after "+name, m.apply(c.request), true)
	}
}

// afterARestore recovers beside a restore of three tables that the catalog lists as unfinished, of which the first has been written, and told of some that have finished.
// The last is to replace a table that was sent a command later still. It returns whether each has its name.
func afterARestore(finished int, lost ...int) (named [3]bool) {
	m := firstMoment()
	var ids []base.TableID
	for i := range named {
		def := modelTable.Definition()
		def.Name = fmt.Sprint("t", i)
		m, _ = m.after(func(m moment) bool {
			if i == len(named)-1 {
				m.apply(meta.Command{CreateTable: &meta.CreateTable{Definition: def, Range: base.RangeID(m.Now), Nodes: []base.NodeID{1}}})
			}
			m.apply(meta.Command{BeginLoad: &meta.BeginLoad{ID: meta.NewLoadID(def.Name, "x"), Definition: def, TS: 1, Create: true, Replace: true, Lease: 1000}})
			m.Catalog.Loads[i].Restore, ids = "backup", append(ids, m.Catalog.LastTable)
			m.enter(base.TableSpan(m.Catalog.LastTable))
			return true
		})
	}
	first := m.replicas[ids[0]]
	if first.Now, first.Highest = m.Now, 2; finished > 0 {
		first.Naming = ranges.NewNaming(m.Now-1, ids[:finished])
	}
	m.replicas[ids[0]] = first
	for _, i := range lost {
		delete(m.replicas, ids[i])
	}
	view := meta.NewView(recovered(m, m, m).Catalog)
	for i, id := range ids {
		t := view.Table(fmt.Sprint("t", i))
		named[i] = t != nil && t.ID == id
	}
	return named
}

// A second restore of the same backup may have finished only some of the first one's loads.
func TestNoLoadGetsItsNameForAnotherOfTheSameBackup(t *testing.T) {
	must.Equal(t, "the tables that have their names", afterARestore(0), [3]bool{true, false, false})
	must.Equal(t, "those if two have finished", afterARestore(2), [3]bool{true, true, false})
}

func TestOneReplicaShowsThatAllOfARestoreHasFinished(t *testing.T) {
	must.Equal(t, "the tables that have their names", afterARestore(3), [3]bool{true, true, true})
	must.Equal(t, "those if two have no replica left", afterARestore(3, 1, 2), [3]bool{true, true, true})
}

// A table can be written just before its ranges are told that the restore has finished.
func TestARestoreThatOnlyReplicasShowHasAllOfItsTablesOrNone(t *testing.T) {
	known.Bug(t, "meta-recovery-splits-restore", func() error {
		if named := afterARestore(0); named[0] != named[1] {
			return known.Broken("only the table that was written has its name")
		}
		return nil
	})
}
