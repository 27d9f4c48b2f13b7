package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func night(n int) time.Time { return time.Date(2027, 1, n, 2, 0, 0, 0, time.UTC) }

func nightly(name string) Command {
	return Command{CreateSchedule: &Schedule{Name: name, Tables: []string{"t"}, Cron: "0 2 * * *", TimeZone: "UTC", Lease: time.Hour, Created: night(1)}}
}

func (r *rig) firing(n int) Claim {
	c := r.Catalog.Schedule("nightly").Claim(night(n), night(n))
	c.TakenAt = night(n).Add(time.Second)
	return c
}

func (r *rig) exportOf(id ExportID, snapshot string, code base.Code) *Result {
	r.t.Helper()
	c := export(id, snapshot)
	c.MaxExports = 100
	return r.expect(code, Command{Claim: &c})
}

func TestAScheduleFiresOnceForEachTime(t *testing.T) {
	r := newRig(t)
	r.expect("", nightly("nightly"))
	claim := r.firing(2)

	// One leader begins the pin and dies. The next takes the snapshot, and the first one's claim comes late.
	r.beginPin()
	r.term++
	r.expect("", Command{RaiseCeiling: true})
	ts := r.pin(claim, claim)
	r.restart()
	r.pin(claim)
	must.Equal(t, "snapshots and pins", []int{len(r.Catalog.Snapshots), len(r.Catalog.Pins)}, []int{1, 1})
	must.Equal(t, "the instant", r.Catalog.Snapshots[0].TS, ts)

	r.now = base.Time(2 * time.Hour)
	r.pin(claim)
	must.Equal(t, "snapshots after the lease", len(r.Catalog.Snapshots), 0)

	claim = r.firing(3)
	r.expect("", Command{DeleteSchedule: "nightly"})
	r.pin(claim)
	must.Equal(t, "pins for a deleted schedule", len(r.Catalog.Pins), 0)
}

func TestASchedulesNameMeansItsNewestLiveSnapshot(t *testing.T) {
	const second, third = "nightly@2027-01-02T02:00:00Z", "nightly@2027-01-03T02:00:00Z"
	r := newRig(t)
	r.expect("", nightly("nightly"))
	r.exportOf("early", "nightly", base.SnapshotNotFound)

	older := r.pin(r.firing(2))
	r.exportOf("a", "nightly", "")
	newer := r.pin(r.firing(3))
	b := r.exportOf("b", "nightly", "").Export
	must.Equal(t, "a new export", []any{b.TS, b.Snapshot, b.TakenAt.Unix()}, []any{newer, third, night(3).Unix() + 1})
	must.Equal(t, "a repeat", r.exportOf("a", "nightly", "").Export.TS, older)
	must.Equal(t, "by its own name", r.exportOf("c", second, "").Export.TS, older)

	r.expect("", Command{DeleteSnapshot: third})
	must.Equal(t, "after the newest was deleted", r.exportOf("d", "nightly", "").Export.TS, older)
	r.now = base.Time(time.Hour)
	must.Equal(t, "with none live", r.exportOf("e", "nightly", base.SnapshotExpired).Err.Reason, base.EndReleased)
	must.Equal(t, "one that ran out", r.exportOf("e", second, base.SnapshotExpired).Err.Reason, base.EndLease)
	r.exportOf("e", "nightly@2027-01-04T02:00:00Z", base.SnapshotNotFound)
}

func TestSchedulesAndSnapshotsShareNoName(t *testing.T) {
	r := newRig(t)
	r.pin(snapshot("nightly"))
	r.expect(base.AlreadyExists, nightly("nightly"))
	r.expect("", Command{DeleteSnapshot: "nightly"})
	must.Equal(t, "created", r.expect("", nightly("nightly")).Created, true)
	must.Equal(t, "created again", r.expect("", nightly("nightly")).Created, false)
	r.exportOf("e", "nightly", base.SnapshotNotFound)

	other := nightly("nightly")
	other.CreateSchedule.Cron = "0 3 * * *"
	r.expect(base.AlreadyExists, other)
	r.expect(base.BadRequest, nightly("a@b"))
	r.expect(base.AlreadyExists, Command{Claim: new(snapshot("nightly"))})
	r.expect(base.AlreadyExists, Command{Claim: new(snapshot("nightly@2027-01-02T02:00:00Z"))})
	r.expect(base.InUse, Command{DeleteSnapshot: "nightly"})
}

func TestADeletedScheduleLeavesItsSnapshotsAndFreesItsTables(t *testing.T) {
	const name = "nightly@2027-01-02T02:00:00Z"
	r := newRig(t)
	r.expect("", nightly("nightly"))
	r.expect(base.InUse, Command{DeleteTable: "t"})
	r.pin(r.firing(2))
	r.expect("", Command{DeleteSchedule: "nightly"})
	r.expect(base.NotFound, Command{DeleteSchedule: "nightly"})
	r.exportOf("a", "nightly", base.SnapshotNotFound)
	r.exportOf("a", name, "")

	r.now = base.Time(time.Hour)
	r.exportOf("b", name, base.SnapshotExpired)
	r.expect("", Command{DeleteTable: "t"})
	r.expect(base.TableNotFound, nightly("nightly"))
}

func TestAScheduleGrowsNeitherTheCatalogNorTheStore(t *testing.T) {
	r := newRig(t)
	r.expect("", nightly("nightly"))
	r.pin(r.firing(2))
	r.exportOf("slow", "nightly", "")
	for n := 3; n < 100; n++ {
		r.pin(r.firing(n))
	}
	slow, _ := r.Export("slow")
	must.Equal(t, "the export of a displaced snapshot", slow.Ended, "")
	must.Equal(t, "snapshots and pins", []int{len(r.Catalog.Snapshots), len(r.Catalog.Pins)}, []int{maxLivePerSchedule, maxLivePerSchedule + 1})

	r.now = base.Time(time.Hour)
	r.exportOf("late", "nightly", base.SnapshotExpired)
	r.store.Scan(endedSnapshotSpace, endedSnapshotSpace+"\xff", func(key, _ []byte) bool {
		t.Errorf("the store keeps %q", key)
		return false
	})
}

func TestASchedulesSnapshotIsNotDatedBeforeItWasDue(t *testing.T) {
	dated := func(firing *Firing, reading time.Time) int64 {
		c := Claim{Snapshot: &SnapshotSpec{Firing: firing}}
		c.SetTakenAt(reading)
		return c.TakenAt.Unix()
	}
	must.Equal(t, "by a reading that went back", dated(&Firing{Due: night(2)}, night(1)), night(2).Unix())
	must.Equal(t, "when late", dated(&Firing{Due: night(2)}, night(3)), night(3).Unix())
	must.Equal(t, "a user's", dated(nil, night(1)), night(1).Unix())
}
