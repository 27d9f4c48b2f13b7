package forecast

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAdmittedDownloadsFinishThoughThePaceFalls(t *testing.T) {
	partners := admitted(Download{100, 1200, unlimited})
	expired := func(pace float64) int { return len(partners) - len(night(partners, yieldingShare, steady(pace))) }
	must.Equal(t, "downloads that expire at a steady pace", expired(1), 0)
	known.Bug(t, "admitted-exports-expire", func() error {
		if n := expired(0.5); n > 0 {
			return known.Broken("at half the pace, %d of %d admitted downloads expire", n, len(partners))
		}
		return nil
	})
}
