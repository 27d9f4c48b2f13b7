package meta

import (
	"cmp"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPagesOfSectionsLiveAsLongAsTheirPin(t *testing.T) {
	r := newRig(t)
	begin := func() base.Timestamp {
		ts := r.beginPin()
		r.expect("", Command{Cut: ts})
		r.expect("", Command{Sections: &SectionsPage{ts, 1, sections()[:1]}})
		r.restart()
		r.expect("", Command{Sections: &SectionsPage{ts, 1, sections()[1:]}})
		return ts
	}
	stored := func(ts base.Timestamp) bool {
		return r.store.Get(sectionsKey{ts, 1}.page(0)) != nil || r.store.Get(sectionsKey{ts, 1}.page(1)) != nil
	}
	dropped := begin()
	must.Equal(t, "the sections of a pin that is not ready", r.Sections(dropped, 1), nil)
	r.expect("", Command{RaiseCeiling: true})
	r.expect(base.Unavailable, Command{Sections: &SectionsPage{dropped, 1, sections()}})
	must.Equal(t, "an abandoned pin has pages", stored(dropped), false)

	ts := begin()
	e := r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{nil}, Claims: []Claim{export("e", "")}}}).Claims[0].Export
	must.Equal(t, "rows", e.Rows, 30)
	must.Equal(t, "sections", r.Sections(ts, 1), sections())
	r.expect("", end("e"))
	must.Equal(t, "an ended pin has pages", stored(ts), false)
}

// This tries every sequence of five commands, including those that no leader would propose.
func TestPinsSideBySideAreCutOnlyAheadOfTheOracle(t *testing.T) {
	r := newRig(t)
	var search func(opened []base.Timestamp, path []Command)
	search = func(opened []base.Timestamp, path []Command) {
		steps := []Command{{RaiseCeiling: true}, {OpenPin: &OpenPin{Tables: []base.TableID{1}, Lead: 1, Between: true}}}
		for lead := range 3 {
			steps = append(steps, Command{OpenPin: &OpenPin{Tables: []base.TableID{1}, Lead: lead}})
		}
		for _, ts := range opened {
			steps = append(steps, Command{Cut: ts}, Command{AbandonPin: ts})
		}
		state, ceiling := r.AppendState(nil), r.Catalog.Ceiling
		for _, c := range steps {
			r.Machine = must.Get(Open(state, r.store))
			result, opened, path := r.dispatch(1, &c), slices.Clip(opened), append(slices.Clip(path), c)
			check := func(holds bool, otherwise string) {
				if !holds {
					t.Fatalf("%s after %+v", otherwise, path)
				}
			}
			if c.OpenPin != nil {
				check(result.TS >= ceiling && !slices.Contains(opened, result.TS), "an instant is in the past, or is used twice")
				opened = append(opened, result.TS)
			}
			if c.Cut != 0 && result.Err == nil {
				check(ceiling <= c.Cut && r.Window().Floor == c.Cut, "a cut is not the moment at which the oracle passes its instant")
			}
			for _, ts := range opened {
				check(ts <= r.Window().Floor || r.Window().Ceiling <= ts, "the oracle may issue an instant")
				check(ts < r.Catalog.Ceiling || r.Catalog.Pinned(ts, 1) != nil, "ranges would keep a pin that has been abandoned")
			}
			check(r.Catalog.Ceiling >= ceiling, "the ceiling has fallen")
			check(slices.IsSortedFunc(r.Catalog.Pins, func(a, b Pin) int { return cmp.Compare(a.TS, b.TS) }), "the pins are out of order")
			if len(path) < 5 {
				search(opened, path)
			}
		}
	}
	search(nil, nil)
}
