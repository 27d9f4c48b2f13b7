package meta

import (
	"fmt"
	"testing"
	"time"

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
			if q.After = page.Next; q.After == "" {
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
