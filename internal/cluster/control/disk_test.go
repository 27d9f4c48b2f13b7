package control

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestPressure(t *testing.T) {
	const disk = 8000 // so the reserve is 1600
	for _, c := range []struct {
		free, filling, history int64
		want                   Pressure
	}{
		{1600, 0, 1, Roomy}, {1599, 0, 1, NoNewPins}, {1199, 0, 1, NoCache},
		{799, 0, 1, EvictingPins}, {399, 0, 1, NoPins}, {99, 0, 1, NoWrites},
		{1600, 300, 1, EvictingPins}, // it looks ahead
		{1600, 300, 0, Roomy},        // but not if there is nothing to free
		{100, 1e9, 1, NoPins},        // nor to refuse writes
		{3200, 1e9, 1, Roomy},        // nor by more than the reserve
	} {
		load := meta.Load{DiskBytes: disk, DiskFree: c.free, DiskFilling: c.filling, HistoryBytes: c.history}
		if got := PressureOf(load); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestWritesStopWhileWhatIsOwedStillFits(t *testing.T) {
	for _, c := range []struct {
		free, owed, returning, history int64
		want                           Pressure
	}{
		{399, 299, 0, 0, NoPins}, {399, 300, 0, 0, NoWrites}, {1500, 1401, 0, 0, NoWrites},
		{399, 300, 1, 0, EvictingPins}, // a compaction's second copy does not count
		{399, 300, 0, 1, NoPins},       // pins end first
		{1600, 1e9, 0, 0, Roomy},
	} {
		load := meta.Load{DiskBytes: 8000, DiskFree: c.free, DiskOwed: c.owed, DiskReturning: c.returning, HistoryBytes: c.history}
		if got := PressureOf(load); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestEvictions(t *testing.T) {
	pins := []base.Timestamp{30, 10, 20}
	for _, c := range []struct {
		free      int64
		sinceLast time.Duration
		want      []base.Timestamp
	}{
		{1000, time.Hour, nil}, // the survey is out of date
		{700, time.Hour, pins},
		{700, time.Second, nil},
		{300, 0, pins},
	} {
		r := nodeReport{load: meta.Load{DiskBytes: 8000, DiskFree: c.free}, survey: Survey{Evict: pins}}
		if got := r.evictions(c.sinceLast); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestABudgetEndsPinsOnlyOnceTheLastEndingHasShown(t *testing.T) {
	pins := []base.Timestamp{30, 10}
	r := nodeReport{load: meta.Load{DiskBytes: 8000, DiskFree: 4000}, survey: Survey{OverBudget: pins}}
	if early, late := r.evictions(time.Second), r.evictions(time.Hour); early != nil || !slices.Equal(late, pins) {
		t.Errorf("it ends %v after a second, and %v after an hour", early, late)
	}
}

func TestRoomThatIsComingBackEndsNoPins(t *testing.T) {
	const disk = 8000 // so the reserve is 1600
	for _, c := range []struct {
		free, returning, filling int64
		want                     Pressure
	}{
		{260, 700, 0, NoCache}, // compactions are freeing a pin that was ended at 700
		{260, 300, 0, EvictingPins},
		{260, 100, 0, NoPins},
		{700, 5000, 0, NoCache},  // the cache and new pins wait until the room is there
		{199, 5000, 0, NoPins},   // writes are in danger
		{700, 5000, 200, NoPins}, // or soon will be
		{99, 5000, 0, NoWrites},
	} {
		load := meta.Load{DiskBytes: disk, DiskFree: c.free, DiskReturning: c.returning, DiskFilling: c.filling, HistoryBytes: 1}
		if got := PressureOf(load); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheDiskGuardFreesWhatHelps(t *testing.T) {
	const disk = 128_000 // so the reserve is 25,600, and 100 bytes are a trifle
	for _, c := range []struct{ free, live, leaving, want int64 }{
		{12_800, 9000, 0, 0},
		{12_000, 9000, 0, 800},
		{12_000, 9000, 500, 300},
		{12_000, 500, 0, 400},
		{6000, 9000, 0, 8900},
		{6000, 100, 0, 0},
		{1500, 100, 0, 100},
	} {
		if got := MustFree(meta.Load{DiskBytes: disk, DiskFree: c.free}, c.live, c.leaving); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
