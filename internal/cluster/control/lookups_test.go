package control

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestLookupsShareQuestionsButNeverOneThatHasLeft(t *testing.T) {
	const callers, each = lookupSize + 50, 5
	var questions atomic.Int64
	c := newClientOf(t, 20*time.Millisecond, func(req Request) (resp Response) {
		resp.Revoked, resp.Exports = meta.CatalogVersion(questions.Add(1)), make([]*FoundExport, len(req.Exports))
		for i, id := range req.Exports {
			if id != "missing" {
				resp.Exports[i] = &FoundExport{meta.Export{ID: id}, id == "7"}
			}
		}
		return resp
	})
	var group sync.WaitGroup
	for i := range callers {
		group.Go(func() {
			for range each {
				id, before := meta.ExportID(fmt.Sprint(i)), questions.Load()
				if e, question, err := c.LookupExport(t.Context(), id, meta.ToUse); err != nil || e.ID != id || e.Lapsed != (i == 7) || int64(question) <= before {
					t.Errorf("after %d questions, export %s was answered by question %d with %+v and the error %v", before, id, question, e, err)
				}
			}
		})
	}
	_, _, err := c.LookupExport(t.Context(), "missing", meta.ToUse)
	group.Wait()
	if questions.Load() > callers*each/2 {
		t.Errorf("%d lookups took %d questions", callers*each, questions.Load())
	}
	must.Equal(t, "the code for a missing export", base.CodeOf(err), base.ExportNotFound)
}

func TestAnExportCountsAsPolledOnlyIfNoCallerOfItsQuestionMayUseIt(t *testing.T) {
	c := &Client{lookups: lookups{calling: lookupCalls}}
	c.joinLookup("polled", meta.ToPoll)
	c.joinLookup("used first", meta.ToUse)
	c.joinLookup("used first", meta.ToPoll)
	c.joinLookup("used last", meta.ToPoll)
	q, _ := c.joinLookup("used last", meta.ToUse)
	must.Equal(t, "the exports in use", q.request(idleSince).usedExports(), []meta.ExportID{"used first", "used last"})
	must.Equal(t, "what an earlier release is told is polled", len(q.request(idleSince-1).Polled), 0)
}
