package control

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestEachOfManyVerdictRequestsAndInquiriesGetsItsOwnAnswer(t *testing.T) {
	r, c := newLeaderRig(t), NewClient(nil, func() []string { return []string{""} })
	r.oracle.Term = r.replica.Leadership().Term
	c.local.Store(r.Leader)
	var callers sync.WaitGroup
	for serial := range uint64(200) {
		callers.Go(func() {
			request := meta.VerdictRequest{Txn: ranges.TxnID{Serial: serial, Began: 1}, Commit: serial%3 > 0, Catalog: r.catalogVersion()}
			verdict, _, err := c.AskVerdict(t.Context(), request)
			for err != nil { // on a busy machine
				verdict, _, err = c.AskVerdict(t.Context(), request)
			}
			found, err := c.Inquire(t.Context(), []ranges.TxnID{request.Txn})
			if err != nil || (verdict.TS != 0) != request.Commit || found.Verdicts[0] != (ranges.Verdict{Txn: request.Txn, TS: verdict.TS}) {
				t.Errorf("request %d got %+v, and then %+v and %v", serial, verdict, found, err)
			}
		})
	}
	callers.Wait()
}

// A peer's requests are mostly heard on the link's reader, which must not wait for the oracle.
func TestAPeersVerdictsAreLoggedInOrderWhetherTheOracleIsFreeOrNot(t *testing.T) {
	r, c := newLeaderRig(t), NewClient(nil, nil)
	r.oracle.Term = r.replica.Leadership().Term
	c.local.Store(r.Leader)
	var last base.Timestamp
	for serial, busy := range []bool{false, false, true, false} { // the first has to raise the ceiling
		request := meta.VerdictRequest{Txn: ranges.TxnID{Serial: uint64(serial), Began: 1}, Commit: true, Catalog: r.catalogVersion()}
		answers := make(chan Response, 1)
		if busy {
			r.oracleMu.Lock()
		}
		c.Serve(statemachine.Encode(nil, &Request{VerdictRequests: []meta.VerdictRequest{request}}),
			func(body []byte, err error) { answers <- must.Get(decodeResponse(body, err)) }, func() string { return "" })
		if busy {
			r.oracleMu.Unlock()
		}
		got := (<-answers).Result
		if len(got.VerdictReplies) != 1 || got.VerdictReplies[0].TS != got.TS || got.TS <= last {
			t.Fatalf("request %d got %+v, after a commit at %d", serial, got, last)
		}
		last = got.TS
	}
}

func TestAVerdictSaysWhetherADuplicateRequestMayArrive(t *testing.T) {
	_, _, err := NewClient(nil, func() []string { return []string{""} }).AskVerdict(context.Background(), meta.VerdictRequest{})
	must.Equal(t, "one that found no leader is sure not to be heard", errors.Is(err, txn.ErrNotApplied), true)

	var asked atomic.Bool
	c := newClientOf(t, 0, func(Request) Response {
		return Response{Elsewhere: !asked.Swap(true), Begun: true, Result: meta.Result{VerdictReplies: []meta.VerdictReply{{TS: 7}}}}
	})
	if verdict, repeated, err := c.AskVerdict(context.Background(), meta.VerdictRequest{}); base.CodeOf(err) != base.OutcomeUnknown {
		must.Equal(t, "the second duplicate's answer", []any{verdict.TS, repeated}, []any{base.Timestamp(7), true})
	}
}
