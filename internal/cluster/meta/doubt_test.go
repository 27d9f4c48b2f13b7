package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// refusal returns what a node would answer for an export, at the machine's time.
func (r *rig) refusal(id ExportID) base.Code {
	if err := NewView(r.Catalog).At(r.now).Export(id).Refusal(); err != nil {
		return base.CodeOf(err)
	}
	return ""
}

func TestALeaseInDoubtIsNeitherServedNorEndedUntilAWitnessReturns(t *testing.T) {
	for ahead, want := range map[time.Duration]base.Code{0: "", -time.Hour: "", 2 * time.Hour: base.SnapshotExpired} {
		r := newRig(t)
		r.pin(export("e", ""))
		r.term++
		doubt := &Doubt{By: 2 * time.Hour, Absent: []base.NodeID{3}}
		r.expect("", Command{Doubt: doubt})
		r.pin(export("later", ""))
		r.restart()
		r.expect("", Command{Doubt: doubt, Witness: &Witness{Node: 2}})
		must.Equal(t, "in doubt", []base.Code{r.refusal("e"), r.refusal("later")}, []base.Code{base.Unavailable, ""})

		r.expect("", Command{Doubt: doubt, Witness: &Witness{Node: 3, Ahead: ahead}})
		must.Equal(t, "afterwards", []base.Code{r.refusal("e"), r.refusal("later")}, []base.Code{want, ""})
	}
}

func TestOnlyANodeThatMissedEveryDoubtedOutageIsAWitness(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	for _, d := range []Doubt{{MostDoubt, []base.NodeID{3}}, {MostDoubt, []base.NodeID{2, 3}}, {MostDoubt, []base.NodeID{2, 3}}} {
		r.term++
		r.expect("", Command{Doubt: &d})
	}
	r.expect("", Command{Witness: &Witness{Node: 2}})
	must.Equal(t, "after a node that saw the first", r.refusal("e"), base.Unavailable)
	r.expect("", Command{Witness: &Witness{Node: 3}})
	must.Equal(t, "after one that did not", r.refusal("e"), "")
}

func TestAnExportInheritsTheDoubtOfItsSnapshot(t *testing.T) {
	r := newRig(t)
	r.pin(snapshot("s"))
	r.expect("", Command{Doubt: &Doubt{By: time.Hour, Absent: []base.NodeID{3}}})
	r.expect("", Command{Claim: new(export("e", "s"))})
	must.Equal(t, "the answer", r.refusal("e"), base.Unavailable)
}

func TestANodeServesNoExportLongPastALeaseWhoseEndIsNotLogged(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	r.now = base.Time(time.Hour - time.Second)
	must.Equal(t, "within the lease", r.refusal("e"), "")
	r.now = base.Time(time.Hour + lapseSlack)
	must.Equal(t, "after it", r.refusal("e"), base.Unavailable)
}
