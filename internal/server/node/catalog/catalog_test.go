package catalog

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
)

// leader answers calls with a function.
type leader struct {
	Leader
	answer func(*control.Request) control.Response
}

func (l leader) Call(_ context.Context, req *control.Request) (control.Response, error) {
	return l.answer(req), nil
}

func TestAChangeIsAnsweredOnceItsNodeHasSeenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resp control.Response
		d := directory.New(directory.Config{Member: func() base.NodeID { return 1 }})
		c := New(Config{Directory: d, Meta: leader{answer: func(*control.Request) control.Response { return resp }}})
		done := make(chan error, 1)
		go func() { done <- c.DeleteKey(t.Context(), nil, "acme") }()
		synctest.Wait()
		must.Equal(t, "answers before a heartbeat", len(done), 0)
		d.BeginHeartbeat()()
		synctest.Wait()
		must.Equal(t, "answers after it", len(done), 1)
		must.Equal(t, "the answer, though the view is not current", <-done, nil)

		resp.WaitingFor = []base.NodeID{3}
		must.Equal(t, "a deletion that is pending", c.DeleteKey(t.Context(), nil, "acme"), error(&base.PendingError{WaitingFor: resp.WaitingFor}))
	})
}

func TestSectionsAreAskedForUntilTheyCoverTheTable(t *testing.T) {
	table, middle := base.TableSpan(1), base.RowKey(1, []byte("m"))
	pinned := []base.Extent{{Span: base.Span{Start: table.Start, End: middle}}, {Span: base.Span{Start: middle, End: table.End}}}
	c := New(Config{Meta: leader{answer: func(req *control.Request) control.Response {
		return control.Response{Sections: pinned[req.Sections.Skip:min(req.Sections.Skip+1, len(pinned))]}
	}}})
	must.Equal(t, "the sections", must.Get(c.Sections(t.Context(), layout.Instant{Table: 1})), pinned)
	pinned = pinned[:1]
	_, err := c.Sections(t.Context(), layout.Instant{Table: 1})
	must.Equal(t, "if the pin ends between two pages", base.CodeOf(err), base.Unavailable)
}
