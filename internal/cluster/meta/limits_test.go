package meta

import (
	"encoding/binary"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPartnersKeyLeavesABoundedNumberOfRecords(t *testing.T) {
	r := newRig(t)
	const admin, busy, calm = 1, 2, 3
	for _, name := range []string{"busy", "calm"} {
		r.expect("", Command{CreateKey: &Key{Name: name, Role: Partner, Tables: []string{"t"}}})
	}
	r.pin(snapshot("s"))
	ask := func(want base.Code, id ExportID, owner KeyID) {
		t.Helper()
		c := export(id, "s")
		c.Export.Owner = owner
		r.expect(want, Command{Claim: &c})
		r.expect("", end(id))
	}
	r.store.Set(exportCountKey(busy), binary.AppendUvarint(nil, maxExportsEver-2))
	ask("", "a", busy)
	ask("", "a", busy) // a repeat does not count
	ask("", "b", busy)
	r.restart()
	ask(base.Forbidden, "c", busy)
	ask("", "a", busy)
	ask("", "d", calm)
	ask("", "e", admin)
	must.Equal(t, "the other keys' counts", []uint64{r.exportsMadeBy(calm), r.exportsMadeBy(admin)}, []uint64{1, 0})
}

func TestACountLeavesNoExportAndNoPin(t *testing.T) {
	r := newRig(t)
	count := export("count", "")
	count.Export.CountOnly = true
	r.pin(count)
	must.Equal(t, "the exports and pins after a count", []int{len(r.Catalog.Exports), len(r.Catalog.Pins)}, []int{0, 0})
	last := export("real", "")
	last.MaxExports = 1
	r.pin(count, last)
	if e, ok := r.Export("real"); !ok || r.Catalog.Pinned(e.TS, e.Table) == nil {
		t.Errorf("a count that shared its pin took the only place or the pin from an export: %+v", r.Catalog.Exports)
	}
}
