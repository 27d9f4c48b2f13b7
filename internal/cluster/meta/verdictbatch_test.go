package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func requestFor(serial uint64) VerdictRequest {
	return VerdictRequest{Txn: ranges.TxnID{Serial: serial, Began: 5}, Commit: true, Catalog: 1 << 20}
}

func (m *Machine) askVerdict(ts base.Timestamp, p VerdictRequest) VerdictReply {
	return m.hear(1, m.NewVerdictBatch(1, ts, []VerdictRequest{p})).VerdictReplies[0]
}

func TestAVerdictRequestThatCannotHaveItsTimestampIsAbortedForGood(t *testing.T) {
	r := newRig(t)
	r.now = 100
	r.expect("", Command{})
	must.Equal(t, "a sound request", r.askVerdict(10, requestFor(0)), VerdictReply{TS: 10})
	spoilt := []VerdictRequest{requestFor(1), requestFor(2), requestFor(3), requestFor(4)}
	spoilt[0].Commit, spoilt[1].Floor, spoilt[2].Expires, spoilt[3].Catalog = false, 20, 99, 0
	for _, p := range spoilt {
		must.Equal(t, "a request that fails a condition", r.askVerdict(20, p), VerdictReply{})
	}
	must.Equal(t, "one that was overtaken", r.askVerdict(9, requestFor(5)), VerdictReply{})
	must.Equal(t, "one that a later term logs", r.hear(2, r.NewVerdictBatch(1, 20, []VerdictRequest{requestFor(6)})).VerdictReplies, []VerdictReply{{}})
	r.restart()
	for serial := range uint64(6) {
		must.Equal(t, "a sound duplicate of each", r.askVerdict(30, requestFor(1+serial)), VerdictReply{})
	}
}

func TestACommitIsKeptUntilItIsFinishedOrSwept(t *testing.T) {
	r := newRig(t)
	kept, finished := requestFor(1).Txn, requestFor(2).Txn
	r.askVerdict(10, requestFor(2))
	r.askVerdict(11, requestFor(1))
	r.expect("", Command{VerdictBatch: &VerdictBatch{Finished: []ranges.TxnID{finished}}})
	for range 3 {
		r.restart()
		want := ranges.Findings{Verdicts: []ranges.Verdict{{Txn: kept, TS: 11}, {Txn: finished}}, Highest: 11, Forgotten: 10}
		must.Equal(t, "the findings", r.Inquire([]ranges.TxnID{kept, finished}), want)
		must.Equal(t, "a request for an abort", r.askVerdict(12, VerdictRequest{Txn: kept}), VerdictReply{TS: 11})
		r.now = r.now.Add(inMemory)
		r.expect("", Command{})
	}
	must.Equal(t, "those in memory, and in the store", []int{len(r.Unfinished()), r.records(verdictSpace)}, []int{0, 1})
	r.expect("", Command{ForgetVerdicts: kept.Began + 1})
	must.Equal(t, "after a sweep", []any{r.askVerdict(13, requestFor(1)), r.Inquire(nil).Forgotten}, []any{VerdictReply{TooOld: true}, base.Timestamp(11)})
}

func TestAnAbortSendsNoInquiryToTheStore(t *testing.T) {
	r, aborted, open := newRig(t), requestFor(1).Txn, requestFor(2).Txn
	r.askVerdict(10, VerdictRequest{Txn: aborted})
	r.store = nil
	must.Equal(t, "the verdicts", r.Inquire([]ranges.TxnID{aborted, open}).Verdicts, []ranges.Verdict{{Txn: aborted}, {Txn: open}})
}

// BenchmarkVerdictBatch times one commit, with its end, in batches of four.
func BenchmarkVerdictBatch(b *testing.B) {
	m := must.Get(Open(statemachine.Encode(nil, &State{}), nil))
	var requests []VerdictRequest
	var finished []ranges.TxnID
	for serial := uint64(1); b.Loop(); serial++ {
		requests, finished = append(requests, requestFor(serial)), append(finished, requestFor(serial-20_000).Txn)
		if len(requests) == 4 {
			h := m.NewVerdictBatch(1, base.Timestamp(serial), requests)
			h.Finished = finished
			m.Apply(1, statemachine.Encode(nil, &Command{VerdictBatch: h}))
			requests, finished = requests[:0], finished[:0]
		}
	}
}

func TestACommitThatASweepOvertakesInMemoryCountsAsForgotten(t *testing.T) {
	r, late := newRig(t), requestFor(1)
	r.askVerdict(10, late)
	r.expect("", Command{ForgetVerdicts: late.Txn.Began + 1})
	for range 2 {
		r.now = r.now.Add(inMemory)
		r.expect("", Command{})
	}
	want := ranges.Findings{Verdicts: []ranges.Verdict{{Txn: late.Txn}}, Highest: 10, Forgotten: 10}
	must.Equal(t, "the findings", r.Inquire([]ranges.TxnID{late.Txn}), want)
}
