package e2e

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func (r *rig) openStream(n *localcluster.Node) (*stream.Reader, *stream.Writer) {
	req := must.Get(http.NewRequestWithContext(r.t.Context(), http.MethodGet, n.URL+stream.Path, nil))
	req.Header = http.Header{"Authorization": {"Bearer " + r.AdminKey()}, "Connection": {"Upgrade"}, "Upgrade": {stream.Protocol}}
	resp, err := http.DefaultTransport.RoundTrip(req) //nolint:bodyclose // the clean-up does
	noError(r.t, err)
	r.t.Cleanup(func() { _ = resp.Body.Close() })
	must.Equal(r.t, "the answer to an upgrade", resp.StatusCode, http.StatusSwitchingProtocols)
	return stream.NewReader(resp.Body, 1<<20), stream.NewWriter(resp.Body.(io.Writer))
}

// The reads wait in the node's sockets, and it meets them before it hears that it has been replaced.
func TestALeaderThatWasPausedServesNoStaleReadOnAStream(t *testing.T) {
	t.Parallel()
	const streams = 16
	read := stream.Frame{Kind: stream.Read, Head: []byte("t"), Body: []byte("id=0")}
	r := rigOn(t, startWatched(t, localcluster.Config{Nodes: 3}))
	for balance := int64(2); balance <= 4; balance++ {
		leader := r.NodeAt(gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/ranges", "").is(200).body, "ranges.0.leader").Str)
		other := r.Nodes()[(slices.Index(r.Nodes(), leader)+1)%3]
		r.insist(leader, http.MethodGet, "/v1/tables/t/row?id=0", "").is(200) // so that it holds a lease, and has the row in memory
		var ins [streams]*stream.Reader
		var outs [streams]*stream.Writer
		for i := range streams {
			ins[i], outs[i] = r.openStream(leader)
		}
		noError(t, leader.Pause())
		r.insist(other, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200)
		for _, out := range outs {
			noError(t, out.Send(read))
		}
		noError(t, leader.Resume())
		for _, in := range ins {
			var answer stream.Frame
			noError(t, in.Next(&answer))
			status, _, err := stream.ParseHead(answer.Head)
			if err != nil || status != http.StatusServiceUnavailable && gjson.GetBytes(answer.Body, "row.balance").Int() != balance {
				t.Errorf("got %d %s, and want the balance %d or a 503", status, answer.Body, balance)
			}
		}
		r.awaitWhole()
	}
}
