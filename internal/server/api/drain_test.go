package api

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRefusedBodiesAreDrainedAtAPaceButNotForLong(t *testing.T) {
	for steps, want := range map[int]time.Duration{1: 0, 4: 3 * time.Second, 16: mostDrainDelay} {
		synctest.Test(t, func(t *testing.T) {
			body, began := bytes.NewReader(make([]byte, steps*drainStep)), time.Now()
			discard(t.Context(), body, 2*maxTxnBytes, rate.NewLimiter(drainStep, drainStep))
			must.Equal(t, "the delay", time.Since(began), want)
			must.Equal(t, "bytes left", body.Len(), 0)
		})
	}
}
