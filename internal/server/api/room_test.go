package api

import (
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// limits fill one of the limits on downloads.
var limits = map[string]func(s *server, e *meta.Export) bool{
	"the export's": func(s *server, e *meta.Export) bool { return s.perExport.Take(e.ID) },
	"the key's":    func(s *server, e *meta.Export) bool { return s.perOwner.Take(e.Owner) },
	"the node's":   func(s *server, _ *meta.Export) bool { return s.downloads.Take(1) },
}

func fill(take func() bool) {
	for full := false; !full; {
		full = !take()
	}
}

func TestANewDownloadTakesThePlaceOfAStalledOne(t *testing.T) {
	quick.SkipUnlessLong(t)
	if runtime.GOOS != "linux" {
		t.Skip("other systems buffer the whole of this file")
	}
	t.Parallel()
	for name, take := range limits {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNode(t, largeTable)
			e := n.export("ndjson")
			stalled := n.open(t.Context(), e.URL, "identity")
			fill(func() bool { return take(n.server, must.Get(n.cluster.View()).Export(meta.ExportID(e.ID))) })
			eventually(t, "a download has stalled for long", func() (found bool) {
				n.server.Exports.BreakOffStalled(func(_ *meta.Export, d time.Duration) bool { found = d >= ownStall; return false })
				return found
			})
			eventually(t, "a new download is admitted", func() bool { return n.do("GET", e.URL+"?length=10", "").status == 200 })
			if _, err := io.ReadAll(stalled); err == nil {
				t.Error("the stalled download ended as if it were whole")
			}
		})
	}
}

func TestARefusedRequestForBytesCountsAsUse(t *testing.T) {
	t.Parallel()
	for name, take := range limits {
		n := startNode(t, smallTable)
		partner := n.withNewKey(`{"name":"partner","role":"partner","tables":["ledger"]}`)
		other := n.withNewKey(`{"name":"other","role":"partner","tables":["ledger"]}`)
		e := partner.export("ndjson")
		export := must.Get(n.cluster.View()).Export(meta.ExportID(e.ID))
		used := func() bool {
			return slices.ContainsFunc(n.cluster.TakeActivity(), func(a meta.Activity) bool { return a.Export == export.ID })
		}
		fill(func() bool { return take(n.server, export) })
		n.do("HEAD", e.URL, "")
		must.Equal(t, "use after a HEAD", used(), false)
		n.do("GET", e.URL, "").want(429)
		must.Equal(t, "use after a GET over "+name+" limit", used(), true)

		fill(func() bool { return n.server.otherCalls.Take(1) })
		other.do("GET", "/v1/exports/"+e.ID+"/pieces", "").want(429)
		partner.do("GET", "/v1/exports/"+e.ID, "").want(429)
		must.Equal(t, "use after polling, and after another key's call", used(), false)
		partner.do("GET", "/v1/exports/"+e.ID+"/pieces", "").want(429)
		must.Equal(t, "use after asking for pieces", used(), true)
	}
}
