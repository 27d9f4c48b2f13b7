package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestOnlyItsOwnPartnersCanTellThatASnapshotExisted(t *testing.T) {
	r := newRig(t).withOtherTable()
	r.expect("", Command{CreateKey: &Key{Name: "outsider", Role: Partner, Tables: []string{"other"}}})
	r.expect("", Command{CreateKey: &Key{Name: "insider", Role: Partner, Tables: []string{"t"}}})

	r.KeepTables = false // as in an earlier release, whose snapshots have no Origin either
	r.pin(snapshot("ended before"), snapshot("ended after"))
	r.expect("", Command{DeleteSnapshot: "ended before"})
	r.expect("", Command{KeepTables: true, DeleteSnapshot: "ended after"})

	night := time.Date(2027, 1, 6, 1, 0, 0, 0, time.UTC)
	first := Schedule{Name: "nightly", Tables: []string{"t"}, Lease: time.Hour, Created: night.Add(-time.Hour)}
	first = *r.expect("", Command{CreateSchedule: &first}).Schedule
	r.pin(first.Claim(night, night))
	r.expect("", Command{DeleteSnapshot: first.SnapshotName(night)})
	r.expect("", Command{DeleteSchedule: "nightly"})

	ask := func(code base.Code, owner KeyID, table, name string) {
		t.Helper()
		c := export("e", name)
		c.Export.Table, c.Export.Owner = table, owner
		r.expect(code, Command{Claim: &c})
	}
	for range 2 {
		for name, insiders := range map[string]base.Code{
			"ended before": base.SnapshotNotFound, "ended after": base.SnapshotExpired, first.SnapshotName(night): base.SnapshotExpired,
		} {
			ask(base.SnapshotExpired, 1, "t", name)
			ask(base.SnapshotNotFound, 2, "other", name)
			ask(insiders, 3, "t", name)
		}
		r.expect("", Command{CreateSchedule: &Schedule{Name: "nightly", Tables: []string{"other"}, Created: night.Add(time.Hour)}})
	}
}
