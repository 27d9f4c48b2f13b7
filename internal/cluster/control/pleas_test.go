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

func TestEachOfManyPleasAndInquiriesGetsItsOwnAnswer(t *testing.T) {
	r, c := newLeaderRig(t), NewClient(nil, func() []string { return []string{""} })
	r.oracle.Term = r.replica.Leadership().Term
	c.local.Store(r.Leader)
	var callers sync.WaitGroup
	for serial := range uint64(200) {
		callers.Go(func() {
			plea := meta.Plea{Txn: ranges.TxnID{Serial: serial, Began: 1}, Commit: serial%3 > 0, Catalog: r.catalogVersion()}
			ruling, _, err := c.Plead(t.Context(), plea)
			for err != nil { // on a busy machine
				ruling, _, err = c.Plead(t.Context(), plea)
			}
			found, err := c.Inquire(t.Context(), []ranges.TxnID{plea.Txn})
			if err != nil || (ruling.TS != 0) != plea.Commit || found.Verdicts[0] != (ranges.Verdict{Txn: plea.Txn, TS: ruling.TS}) {
				t.Errorf("plea %d got %+v, and then %+v and %v", serial, ruling, found, err)
			}
		})
	}
	callers.Wait()
}

// A peer's pleas are mostly heard on the link's reader, which must not wait for the oracle.
func TestAPeersPleasAreHeardInOrderWhetherTheOracleIsFreeOrNot(t *testing.T) {
	r, c := newLeaderRig(t), NewClient(nil, nil)
	r.oracle.Term = r.replica.Leadership().Term
	c.local.Store(r.Leader)
	var last base.Timestamp
	for serial, busy := range []bool{false, false, true, false} { // the first has to raise the ceiling
		plea := meta.Plea{Txn: ranges.TxnID{Serial: uint64(serial), Began: 1}, Commit: true, Catalog: r.catalogVersion()}
		answers := make(chan Response, 1)
		if busy {
			r.oracleMu.Lock()
		}
		c.Serve(statemachine.Encode(nil, &Request{Pleas: []meta.Plea{plea}}),
			func(body []byte, err error) { answers <- must.Get(decodeResponse(body, err)) }, func() string { return "" })
		if busy {
			r.oracleMu.Unlock()
		}
		got := (<-answers).Result
		if len(got.Rulings) != 1 || got.Rulings[0].TS != got.TS || got.TS <= last {
			t.Fatalf("plea %d got %+v, after a commit at %d", serial, got, last)
		}
		last = got.TS
	}
}

func TestAPleaSaysWhetherAnotherCopyMayBeHeard(t *testing.T) {
	_, _, err := NewClient(nil, func() []string { return []string{""} }).Plead(context.Background(), meta.Plea{})
	must.Equal(t, "one that found no leader is sure not to be heard", errors.Is(err, txn.ErrNotApplied), true)

	var asked atomic.Bool
	c := newClientOf(t, 0, func(Request) Response {
		return Response{Elsewhere: !asked.Swap(true), Begun: true, Result: meta.Result{Rulings: []meta.Ruling{{TS: 7}}}}
	})
	if ruling, repeated, err := c.Plead(context.Background(), meta.Plea{}); base.CodeOf(err) != base.OutcomeUnknown {
		must.Equal(t, "the second copy's answer", []any{ruling.TS, repeated}, []any{base.Timestamp(7), true})
	}
}
