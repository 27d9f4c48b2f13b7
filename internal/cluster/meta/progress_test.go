package meta

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *rig) view() *View {
	var copied Catalog
	must.Get(copied.UnmarshalMsg(statemachine.Encode(nil, &r.Catalog)))
	return NewView(copied)
}

func TestProgressMakesAnOldViewTheCatalog(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	newExport := func(step int) Claim {
		c := export(ExportID(fmt.Sprint(step)), "")
		c.MaxExports = 1000
		return c
	}
	encode := func(c *Catalog) string { return string(statemachine.Encode(nil, c)) }
	view, patched := r.view(), 0
	for step := range 2000 {
		some := ExportID("none")
		if all := r.Catalog.Exports; len(all) > 0 {
			some = all[random.IntN(len(all))].ID
		}
		r.now = r.now.Add(10 * time.Second)
		switch random.IntN(40) {
		case 0:
			r.pin(newExport(step), newExport(-step))
		case 1:
			r.pin(newExport(step), snapshot(fmt.Sprint("s", step)))
		case 2:
			r.expect("", end(some))
		case 3:
			r.restart()
		default:
			r.Apply(r.term, statemachine.Encode(nil, &Command{Now: r.now, Confirm: &Confirm{ID: some, Offset: random.Int64N(301)}}))
		}
		if random.IntN(3) > 0 {
			continue
		}
		old, was := view, encode(&view.Catalog)
		if p := r.ProgressSince(view.Version); p == nil {
			view = r.view()
		} else {
			view, patched = view.With(p), patched+len(p.Exports)
		}
		must.Equal(t, "the view", encode(&view.Catalog), encode(&r.Catalog))
		must.Equal(t, "the view before it", encode(&old.Catalog), was)
	}
	if patched < 50 {
		t.Errorf("only %d confirmations came as progress", patched)
	}
}

func TestProgressNamesOnlyTheExportsThatHaveMoved(t *testing.T) {
	r := newRig(t)
	r.pin(export("a", ""), export("b", ""))
	r.expect("", Command{Confirm: &Confirm{ID: "a", Offset: 150}})
	seen := r.Catalog.Version
	r.expect("", Command{Confirm: &Confirm{ID: "b", Offset: 250}})
	all := sections()
	must.Equal(t, "the progress", r.ProgressSince(seen), &Progress{seen + 1, []ExportProgress{{ID: "b", Confirmed: 250, Needs: all[3].Span.Start, From: all[2].Span.Start}}})
}
