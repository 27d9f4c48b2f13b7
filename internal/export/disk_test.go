package export_test

import (
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/must"
)

func TestASlowDiskIsPaidForAndNotLeftToTheWorker(t *testing.T) {
	t.Parallel()
	o := narrowRows(12_000)
	o.workers, o.segmentBytes = true, 8<<20
	l := newLiveTable(t, o)
	for _, n := range l.nodes {
		n.worker.Slow.Store(true)
		n.worker.NarrowLink.Store(true) // so that any job would be a rendering
	}
	p, at := l.newPartner(), l.pin(nil)
	e, want := p.export(at, base.NDJSON), l.want(at, base.NDJSON)
	p.download(e, want)

	var paid int
	for _, n := range l.nodes {
		paid += int(n.worker.DiskBytes.Load())
		must.Equal(t, "the worker's jobs", n.worker.Jobs.Load(), 0)
		n.service.CoolCache()
	}
	if written := l.counted("cache_written_bytes"); written == 0 || paid < written {
		t.Errorf("%d bytes were written, and %d paid for", written, paid)
	}

	read := l.counted("cache_read_bytes")
	resp := p.askForStack(e, http.DefaultTransport)
	defer resp.Body.Close()
	must.Equal(t, "bytes read in steps before a cold piece is sent from its file", int64(l.counted("cache_read_bytes")-read), resp.ContentLength)
}
