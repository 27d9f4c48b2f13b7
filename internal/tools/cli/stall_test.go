package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyALastingStallIsExplainedAndOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var said strings.Builder
		f := &clientFlags{retryFor: time.Hour, stderr: func() io.Writer { return &said }}
		f.explainStalls()
		stall := func(length time.Duration) {
			for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second) {
				f.onStall(errors.New("no room"), time.Since(began))
			}
		}
		stall(50 * time.Second)
		stall(50 * time.Second)
		must.Equal(t, "after two short stalls", said.String(), "")
		stall(150 * time.Second)
		must.Equal(t, "after a long one", said.String(), strings.Repeat("tidemark: no room. Trying for up to 1h0m0s.\n", 2))
	})
}
