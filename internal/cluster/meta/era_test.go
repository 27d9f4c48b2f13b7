package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestADateThatWasCountedIntoAGapNeverBecomesFresh(t *testing.T) {
	const began = base.Time(time.Hour)
	for _, number := range []uint32{1, 2, skippedEras - 1, skippedEras, skippedEras + 1} {
		last, era := Era{Number: number - 1}, Era{number, began}
		for _, then := range []base.Time{began, began.Add(time.Hour)} {
			parsed, _ := base.ParseTime(era.Date(then).Header())
			must.Equal(t, "a date of the era", era.TimeOf(parsed), then)
		}
		must.Equal(t, "one from before the gap", era.TimeOf(last.Date(began.Add(-time.Second))), began.Add(-time.Second))
		must.Equal(t, "one from just after the last entry", era.TimeOf(last.Date(began.Add(time.Second))), began)
		for _, into := range []time.Duration{3 * time.Second, time.Hour, 30 * 24 * time.Hour} {
			if got := era.TimeOf(last.Date(began.Add(into))); got >= 0 && got < base.Time(100*365*24*time.Hour) {
				t.Errorf("in era %d, a date from %v into the gap is taken for %v", number, into, time.Duration(got))
			}
		}
	}
}
