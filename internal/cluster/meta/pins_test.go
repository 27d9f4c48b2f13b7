package meta

import (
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
