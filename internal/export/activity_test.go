package export

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnExportIsStalledOnlyWhileNoneOfItsRequestsIsWriting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a activity
		for _, step := range []struct {
			requests, writing int
			lasts             time.Duration
		}{{2, 0, 1}, {0, 1, 10}, {0, -1, 100}, {-2, 0, 1000}, {1, 0, 10_000}} {
			a.count("e", step.requests, step.writing)
			time.Sleep(step.lasts)
		}
		must.Equal(t, "a report without a note", a.take(), nil)
		a.note("e", 7)
		must.Equal(t, "the report", a.take(), []meta.Activity{{Export: "e", SentBytes: 7, Stalled: 10_101}})
		a.count("e", -1, 0)
		a.take()
		must.Equal(t, "what is remembered", len(a.uses), 0)
	})
}
