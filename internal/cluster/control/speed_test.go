package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestADownloadInBurstsHasASteadyRate(t *testing.T) {
	var s speed
	now := time.Unix(1, 0)
	pass := func(bytes int64) int64 {
		s.note(1, meta.Activity{SentBytes: bytes})
		now = now.Add(sampleEvery)
		s.sample(now, now)
		return s.minuteRate()
	}
	for range 20 {
		must.Equal(t, "the rate before the download begins", pass(0), 0)
	}
	for i := range 100 {
		var burst int64
		if i%10 == 0 {
			burst = 20_000
		}
		if rate := pass(burst); i == 9 || i >= 29 {
			must.Equal(t, "the rate with a burst every 20 s", rate, 1000)
		}
	}
	for range 30 {
		pass(0)
	}
	must.Equal(t, "the rate a minute after it stopped", s.minuteRate(), 0)
}
