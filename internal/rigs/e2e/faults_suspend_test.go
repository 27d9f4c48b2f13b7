package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// newSuspendableRig starts a cluster whose nodes can be given to [faults.Suspend].
func newSuspendableRig(t *testing.T, nodes int) *rig {
	needLongTests(t) // it builds the standard library anew
	executable, err := faults.Build(t.Context(), t.TempDir())
	noError(t, err)
	return rigOn(t, startWatched(t, localcluster.Config{Binary: executable, Nodes: nodes, OnNew: faults.GiveClock}))
}

// firstAnswers has requests wait at a suspended node, resumes it, and returns the first definite answer to each.
func (r *rig) firstAnswers(n *localcluster.Node, resume func() error, method, path string) []answer {
	answers := make([]answer, 32)
	done := make(chan struct{})
	for i := range answers {
		go func() {
			for end := time.Now().Add(time.Minute); notYet(answers[i]) && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				answers[i], _ = r.try(15*time.Second, n, method, path, "")
			}
			done <- struct{}{}
		}()
	}
	time.Sleep(200 * time.Millisecond)
	err := resume()
	for range answers {
		<-done
	}
	noError(r.t, err)
	return answers
}

func TestALeaderThatWasSuspendedServesNoStaleRead(t *testing.T) {
	t.Parallel()
	const row = "/v1/tables/t/row?id=0"
	r := newSuspendableRig(t, 3)
	for balance := 2; balance <= 4; balance++ {
		leader := r.NodeAt(gjson.Get(r.insist(r.Nodes()[0], http.MethodGet, "/v1/tables/t/ranges", "").is(200).body, "ranges.0.leader").Str)
		other := r.Nodes()[(slices.Index(r.Nodes(), leader)+1)%3]
		r.insist(leader, http.MethodGet, row, "").is(200) // so that it holds a lease
		resume, err := faults.Suspend(leader)
		noError(t, err)
		r.insist(other, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200)
		for _, a := range r.firstAnswers(leader, resume, http.MethodGet, row) {
			a.is(200).has("row.balance", fmt.Sprint(balance))
		}
		r.awaitWhole()
	}
}

// With one node, nobody else has counted the time meanwhile.
func TestALeaseThatRanOutDuringASuspensionIsNeverServed(t *testing.T) {
	t.Parallel()
	const lease, within = 3 * time.Second, 5 * time.Second
	r := newSuspendableRig(t, 1)
	path := r.export(fmt.Sprint(`,"lease_s":`, lease.Seconds()))
	resume, err := faults.Suspend(r.Nodes()[0])
	noError(t, err)
	time.Sleep(lease + within)
	for _, a := range r.firstAnswers(r.Nodes()[0], resume, http.MethodHead, path) {
		a.is(410)
	}
	r.via().get(path).expired("lease")
}
