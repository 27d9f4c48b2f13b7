package api

import (
	"context"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// At a limit, a new download takes the place of one whose client has taken no bytes for a while.
const (
	ownStall     = 5 * time.Second // if both are of one key's exports
	foreignStall = time.Minute
	// displaceTime bounds the wait for a download that has been broken off to give up its place.
	displaceTime = time.Second
)

// admitDownload counts a download against its export's and its key's limits, until leave is called.
func (s *server) admitDownload(ctx context.Context, e *meta.Export) (leave func(), err error) {
	ofExport := func(other *meta.Export, stalled time.Duration) bool { return other.ID == e.ID && stalled >= ownStall }
	if take := func() bool { return s.perExport.Take(e.ID) }; !take() && !s.displace(ctx, ofExport, take) {
		return nil, base.Errorf(base.Busy, "this export already has %d downloads on this node", maxDownloadsPerExport)
	}
	ofKey := func(other *meta.Export, stalled time.Duration) bool {
		return other.Owner == e.Owner && stalled >= ownStall
	}
	if take := func() bool { return s.perOwner.Take(e.Owner) }; !take() && !s.displace(ctx, ofKey, take) {
		s.perExport.Give(e.ID)
		return nil, base.Errorf(base.Busy, "the exports of this export's key already have %d downloads on this node", s.perOwner.Limit)
	}
	return func() { s.perOwner.Give(e.Owner); s.perExport.Give(e.ID) }, nil
}

// displaceOnNode tries to take a place under the node's limit on downloads, which has been reached.
func (s *server) displaceOnNode(c *call) bool {
	v, err := s.Cluster.View()
	if err != nil {
		return false
	}
	e := v.Export(meta.ExportID(c.r.PathValue("id")))
	may := func(other *meta.Export, stalled time.Duration) bool {
		return stalled >= foreignStall || other.Owner == e.Owner && stalled >= ownStall
	}
	return c.r.Method != http.MethodHead && e != nil && e.Ended == "" && s.displace(c.ctx(), may, func() bool { return s.downloads.Take(1) })
}

// displace breaks off a stalled download, and reports whether take then succeeds.
func (s *server) displace(ctx context.Context, may func(*meta.Export, time.Duration) bool, take func() bool) bool {
	if !s.Exports.BreakOffStalled(may) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, displaceTime)
	defer cancel()
	for wait.For(ctx, time.Millisecond) == nil {
		if take() {
			return true
		}
	}
	return false
}

// noteRefusal counts a request for bytes, pieces or parts as use of its export, if it has been told to come back. Its key or signature has been checked.
func (s *server) noteRefusal(c *call, route *route, err error) {
	if err == nil || !c.usesExport {
		return
	}
	if code := base.CodeOf(err); code != base.Busy && code != base.Unavailable {
		return
	}
	id := meta.ExportID(c.r.PathValue("id"))
	if !route.signed {
		if e := c.view.Export(id); e == nil || !maySee(c.key, e) {
			return
		}
	}
	s.Exports.NoteUse(id)
}
