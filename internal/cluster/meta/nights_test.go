package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const secondNight, secondNightInBerlin = "nightly@2027-01-02T02:00:00Z", "nightly@2027-01-02T03:00:00+01:00"

// newNightsRig has a schedule that has taken its snapshot of the second night.
func newNightsRig(t *testing.T) *rig {
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat})
	r.expect("", nightly("nightly"))
	r.pin(r.firing(2))
	return r
}

func (r *rig) refusalOfSnapshot(name string) base.Code {
	_, answer := r.Vet(Claim{Snapshot: &SnapshotSpec{Name: name, Tables: []string{"t"}, Lease: time.Hour}})
	if answer == nil || answer.Err == nil {
		return ""
	}
	return answer.Err.Code
}

func TestANightStaysExpiredWhenItsScheduleIsChanged(t *testing.T) {
	r := newNightsRig(t)
	expired := func() {
		t.Helper()
		r.restart()
		for _, name := range []string{secondNight, secondNightInBerlin} {
			must.Equal(t, "the reason", r.exportOf("e", name, base.SnapshotExpired).Err.Reason, base.EndLease)
			must.Equal(t, "the name is refused", r.refusalOfSnapshot(name) != "", true)
			must.Equal(t, "hidden from its partner, and from another",
				[]bool{r.hidden(name, &Key{Role: Partner, Tables: []string{"t"}}), r.hidden(name, &Key{Role: Partner, Tables: []string{"u"}})}, []bool{false, true})
		}
	}
	for day := 4; day < 10; day += 2 {
		r.now = r.now.Add(2 * time.Hour)
		r.expect("", Command{DeleteSchedule: "nightly"})
		expired()
		again := nightly("nightly")
		again.CreateSchedule.Created = night(day)
		r.expect("", again)
		r.pin(r.firing(day + 1))
		expired()
	}
	r.exportOf("e", "nightly@2027-01-05T02:00:00Z", base.SnapshotExpired)
	r.exportOf("e", "nightly@2027-01-03T02:00:00Z", base.SnapshotNotFound) // between two schedules
	r.exportOf("e", "night@2027-01-02T02:00:00Z", base.SnapshotNotFound)
}

func TestAScheduleThatIsMadeAgainUnderSlowClocksRepeatsNoNight(t *testing.T) {
	r := newNightsRig(t)
	r.expect("", Command{DeleteSchedule: "nightly"})
	must.Equal(t, "the time from which it runs", r.expect("", nightly("nightly")).Schedule.Last.Unix(), night(2).Unix())
}

func TestANightsTimeMayBeInAnyZoneWhereverItIsNamed(t *testing.T) {
	r := newNightsRig(t)
	r.expect("", Command{DeleteSchedule: "nightly"})
	must.Equal(t, "the export's snapshot", r.exportOf("e", secondNightInBerlin, "").Export.Snapshot, secondNight)
	must.Equal(t, "a new snapshot of that name", r.refusalOfSnapshot(secondNightInBerlin), base.AlreadyExists)
	for name, want := range map[string]int{secondNight: 1, secondNightInBerlin: 1, "nightly": 1, "night": 0, "nightly@2027-01-02T02:00:00+01:00": 0} {
		must.Equal(t, "the deliveries of "+name, len(r.Deliveries(DeliveryQuery{Snapshot: name, Limit: 9}).Exports), want)
	}
	r.expect("", r.from("deletion", Command{DeleteSnapshot: secondNightInBerlin}))
	must.Equal(t, "the reason", r.exportOf("f", secondNight, base.SnapshotExpired).Err.Reason, base.EndReleased)
}
