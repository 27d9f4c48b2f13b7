package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestDeliveriesArePagedAndKeptForTheirLifeAndNoLonger(t *testing.T) {
	const day = 24 * time.Hour
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat})
	listed := func(q DeliveryQuery) (ids string) {
		for q.Limit = 2; ; {
			page := r.Deliveries(q)
			for _, e := range page.Exports {
				ids += string(e.ID)
			}
			q.After = page.Next
			if q.After == "" {
				return ids
			}
		}
	}
	long := export("L", "")
	long.Export.Lease = 20 * day
	r.pin(long)
	for i := range 5 {
		r.now = r.now.Add(day)
		r.pin(export(ExportID(fmt.Sprint(i)), ""))
		r.expect("", end(ExportID(fmt.Sprint(i))))
	}
	must.Equal(t, "active and ended", listed(DeliveryQuery{}), "43210L")
	must.Equal(t, "those of a name that is a prefix of the owner's", listed(DeliveryQuery{OwnerName: "adm"}), "")
	for _, step := range []struct {
		later time.Duration
		want  string
	}{{30 * day, "43210L"}, {2 * day, "432L"}, {10 * day, "L"}, {30 * day, ""}} {
		r.now = r.now.Add(step.later)
		r.expect("", Command{})
		r.restart()
		must.Equal(t, "all, and by owner", []string{listed(DeliveryQuery{}), listed(DeliveryQuery{OwnerName: "admin"})}, []string{step.want, step.want})
	}
}

func TestAPartnersLastRequestIsListedWholeWhateverItsKeyHasNow(t *testing.T) {
	const batch = 40
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat, CreateKey: &Key{Name: "p", Role: Partner, Tables: []string{"t"}}})
	owner := r.keyNamed("p").ID
	request := func(name string, exports int) Claim {
		c := export(ExportID(name), "")
		c.Export.Owner, c.MaxExports = owner, 100
		for i := 1; i < exports; i++ {
			c.With = append(c.With, *c.Export)
			c.With[i-1].ID = ExportID(fmt.Sprint(name, i))
		}
		return c
	}
	r.pin(request("a", 3))
	r.now = r.now.Add(time.Second)
	r.pin(request("b", batch))
	r.expect("", end("b7"))
	must.Equal(t, "the exports", len(r.Deliveries(DeliveryQuery{Latest: true, Limit: 1}).Exports), batch)
}

func TestASumThatIsReportedAfterAnExportsEndIsKept(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat})
	r.pin(export("e", ""))
	r.now = r.now.Add(24 * time.Hour)
	for _, sum := range []string{"", "first", "second"} {
		r.expect("", Command{EndExport: &EndExport{ID: "e", Reason: base.EndReleased, SHA256: sum, Verified: true}})
	}
	listed := r.Catalog.Exports[0]
	r.Catalog.Exports = nil // as when later ones have pushed it out
	stored, _ := r.Export("e")
	for _, e := range []Export{listed, stored, r.Deliveries(DeliveryQuery{}).Exports[0]} {
		must.Equal(t, "the reason and the sum", []any{e.Ended, e.SHA256}, []any{base.EndLease, "first"})
	}
}
