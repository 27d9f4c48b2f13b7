package control

import (
	"testing"
	"time"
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
