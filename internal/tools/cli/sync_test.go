package cli

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/zones"
)

func TestADeadlineIsADurationOrTheNextTimeOnTheLocalClock(t *testing.T) {
	now := time.Date(2027, 3, 27, 23, 0, 0, 0, must.Get(zones.Load("Europe/Berlin"))) // summer time begins that night
	for text, want := range map[string]time.Duration{"90m": 90 * time.Minute, "23:30": 30 * time.Minute, "06:00": 6 * time.Hour, "6:00": 6 * time.Hour, "23:00": 23 * time.Hour} {
		must.Equal(t, text, must.Get(parseDeadline(text, now)).Sub(now), want)
	}
	for _, text := range []string{"", "0", "-1h", "24:00", "6", "06:00:00"} {
		_, err := parseDeadline(text, now)
		must.Equal(t, text+" is refused", err != nil, true)
	}
}
