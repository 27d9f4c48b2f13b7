package mirror

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASnapshotIsDueBeforeTheDeadlineOrElseOnceItIsNearerThanTheLast(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }
	nightly := offer{name: "nightly@2027-01-05T02:00:00Z", schedule: &client.Schedule{NextAt: at(6, 2)}, moves: true}
	first, fixed := nightly, nightly
	first.name, fixed.moves = "", false
	var none time.Time
	must.Equal(t, "before the deadline", nightly.isDue(at(5, 7), at(6, 6)), true)
	must.Equal(t, "after the deadline", nightly.isDue(at(6, 0), at(6, 1)), false)
	must.Equal(t, "in the morning", nightly.isDue(at(5, 11), none), false)
	must.Equal(t, "in the evening", nightly.isDue(at(5, 23), none), true)
	must.Equal(t, "overdue", nightly.isDue(at(6, 3), none), true)
	must.Equal(t, "the first", first.isDue(at(5, 3), none), true)
	must.Equal(t, "under a name that does not move", fixed.isDue(at(6, 1), at(6, 6)), false)
}
