package export_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// thinUplink carries one request at a time, at 32 kB a second.
type thinUplink struct {
	next            http.RoundTripper
	busy            chan struct{}
	sent, cancelled atomic.Int32 // requests with a body
}

func (u *thinUplink) RoundTrip(req *http.Request) (*http.Response, error) {
	u.busy <- struct{}{}
	var err error
	if req.ContentLength > 0 {
		u.sent.Add(1)
		if err = wait.For(req.Context(), time.Duration(req.ContentLength)*time.Second/32_000); err != nil {
			u.cancelled.Add(1)
		}
	}
	<-u.busy
	if err != nil {
		return nil, err
	}
	return u.next.RoundTrip(req)
}

func TestAQuestionThatHoldsUpProbesIsNotSentAgain(t *testing.T) {
	t.Parallel()
	o := narrowRows(20_000)
	o.segmentBytes = 8 << 20
	n := newSecondNight(t, base.CSV, o)
	n.churnShare(0.1)
	at, link := n.pin(nil), &thinUplink{next: n.partner, busy: make(chan struct{}, 1)}
	n.partner.client = must.Get(client.New(client.Config{URLs: []string{n.view.Load().Nodes[0].URL}, Key: n.partner.key.Name, Transport: link}))
	defer n.partner.client.Close()
	n.wireBytes(at, n.withBase())
	if link.sent.Load() == 0 || link.cancelled.Load() > 0 {
		t.Errorf("%d of %d questions were given up on their way", link.cancelled.Load(), link.sent.Load())
	}
}
