package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestNoSingleClockMovesTheAgreedTimeForward(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	ahead, behind := now.AddDate(1, 0, 0), now.AddDate(-1, 0, 0)
	for _, c := range []struct {
		readings []time.Time
		members  int
		want     time.Time
	}{
		{[]time.Time{now}, 1, now},
		{[]time.Time{ahead}, 3, time.Time{}},
		{[]time.Time{ahead, now}, 3, now},
		{[]time.Time{ahead, now, now}, 3, now},
		{[]time.Time{now, behind, now}, 3, now},
	} {
		if got, agreed := agreedTime(c.readings, c.members); !got.Equal(c.want) || agreed == c.want.IsZero() {
			t.Errorf("%v of %d nodes give %v, %t", c.readings, c.members, got, agreed)
		}
	}
}

func TestAnInstantIsNotDatedEarlyByASlowHeartbeatNorLateByAWrongClock(t *testing.T) {
	for lag, byOwnClock := range map[time.Duration]bool{400 * time.Millisecond: true, time.Hour: false, -time.Hour: false} {
		r := newLeaderRig(t)
		r.addTable("ledger", 1)
		r.startPinning()
		own := time.Now().Round(0)
		r.Wall = func() time.Time { return own }
		r.report(own.Add(-lag), meta.Load{})
		must.Equal(t, "the refusal", codeOf(r.ask(exportOf("e", "ledger", ""))), "")
		var dated time.Time
		r.inspect(func(m *meta.Machine) { dated = m.Catalog.Exports[0].TakenAt })
		if early := own.Sub(dated); byOwnClock && early > 0 || !byOwnClock && (early-lag).Abs() > time.Minute {
			t.Errorf("with heartbeats %v behind this node's clock, the instant is dated %v before that", lag, early)
		}
	}
}

func TestAScheduledSnapshotIsDatedByTheAgreedTime(t *testing.T) {
	agreed, scheduled := time.Unix(1_800_000_000, 0), meta.Claim{Snapshot: &meta.SnapshotSpec{Firing: new(meta.Firing)}}
	must.Equal(t, "its date", dateOfInstant(scheduled, agreed, agreed.Add(time.Second/2)), agreed)
}
