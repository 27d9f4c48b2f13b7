package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestADeletedTableKeepsItsRangesAndWithholdsItsNameUntilItCannotBeRead(t *testing.T) {
	r := newRig(t).withOtherTable()
	r.expect("", Command{Format: CurrentFormat, DeleteTable: "t", CloseFirst: true})
	deletion := r.Catalog.Version
	r.expect("", Command{CreateTable: &CreateTable{Definition: definition, Range: 9, Nodes: []base.NodeID{1}}})
	r.restart()
	state := func() []any {
		view := NewView(r.Catalog)
		return []any{r.Needs(r.Catalog.Closing[0]), view.Table("t").Withheld, view.Table("other").Withheld, len(r.Concerned(0))}
	}
	must.Equal(t, "the ranges that it concerns", len(r.Concerned(1)), 1)
	must.Equal(t, "while it is pending", state(), []any{true, true, false, 3})
	r.expect("", Command{Complete: []CatalogVersion{deletion}})
	must.Equal(t, "once it is complete", state(), []any{false, false, false, 2})
}

func TestAnOldLogsDeletionIsNotPending(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{DeleteTable: "t", CloseFirst: true})
	must.Equal(t, "revocations", len(r.Catalog.Revocations), 0)
}

func (r *rig) completeAll() {
	for len(r.Catalog.Revocations) > 0 {
		r.expect("", Command{Complete: []CatalogVersion{r.Catalog.Revocations[0].Version}})
	}
}
