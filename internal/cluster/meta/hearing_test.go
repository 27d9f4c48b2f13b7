package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func pleaFor(serial uint64) Plea {
	return Plea{Txn: ranges.TxnID{Serial: serial, Began: 5}, Commit: true, Catalog: 1 << 20}
}

func (m *Machine) plead(ts base.Timestamp, p Plea) Ruling {
	return m.hear(1, m.NewHearing(1, ts, []Plea{p})).Rulings[0]
}

func TestAPleaThatCannotHaveItsTimestampIsAbortedForGood(t *testing.T) {
	r := newRig(t)
	r.now = 100
	r.expect("", Command{})
	must.Equal(t, "a sound plea", r.plead(10, pleaFor(0)), Ruling{TS: 10})
	spoilt := []Plea{pleaFor(1), pleaFor(2), pleaFor(3), pleaFor(4)}
	spoilt[0].Commit, spoilt[1].Floor, spoilt[2].Expires, spoilt[3].Catalog = false, 20, 99, 0
	for _, p := range spoilt {
		must.Equal(t, "a plea that fails a condition", r.plead(20, p), Ruling{})
	}
	must.Equal(t, "one that was overtaken", r.plead(9, pleaFor(5)), Ruling{})
	must.Equal(t, "one that a later term logs", r.hear(2, r.NewHearing(1, 20, []Plea{pleaFor(6)})).Rulings, []Ruling{{}})
	r.restart()
	for serial := range uint64(6) {
		must.Equal(t, "a sound copy of each", r.plead(30, pleaFor(1+serial)), Ruling{})
	}
}

func TestACommitIsKeptUntilItIsFinishedOrSwept(t *testing.T) {
	r := newRig(t)
	kept, finished := pleaFor(1).Txn, pleaFor(2).Txn
	r.plead(10, pleaFor(2))
	r.plead(11, pleaFor(1))
	r.expect("", Command{Hearing: &Hearing{Finished: []ranges.TxnID{finished}}})
	for range 3 {
		r.restart()
		want := ranges.Findings{Verdicts: []ranges.Verdict{{Txn: kept, TS: 11}, {Txn: finished}}, Highest: 11, Forgotten: 10}
		must.Equal(t, "the findings", r.Inquire([]ranges.TxnID{kept, finished}), want)
		must.Equal(t, "a plea for an abort", r.plead(12, Plea{Txn: kept}), Ruling{TS: 11})
		r.now = r.now.Add(inMemory)
		r.expect("", Command{})
	}
	must.Equal(t, "those in memory, and in the store", []int{len(r.Unfinished()), r.records(verdictSpace)}, []int{0, 1})
	r.expect("", Command{ForgetVerdicts: kept.Began + 1})
	must.Equal(t, "after a sweep", []any{r.plead(13, pleaFor(1)), r.Inquire(nil).Forgotten}, []any{Ruling{TooOld: true}, base.Timestamp(11)})
}

func TestAnAbortSendsNoInquiryToTheStore(t *testing.T) {
	r, aborted, open := newRig(t), pleaFor(1).Txn, pleaFor(2).Txn
	r.plead(10, Plea{Txn: aborted})
	r.store = nil
	must.Equal(t, "the verdicts", r.Inquire([]ranges.TxnID{aborted, open}).Verdicts, []ranges.Verdict{{Txn: aborted}, {Txn: open}})
}

// BenchmarkHearing times one commit, with its end, in batches of four.
func BenchmarkHearing(b *testing.B) {
	m := must.Get(Open(statemachine.Encode(nil, &State{}), nil))
	var pleas []Plea
	var finished []ranges.TxnID
	for serial := uint64(1); b.Loop(); serial++ {
		if pleas, finished = append(pleas, pleaFor(serial)), append(finished, pleaFor(serial-20_000).Txn); len(pleas) == 4 {
			h := m.NewHearing(1, base.Timestamp(serial), pleas)
			h.Finished = finished
			m.Apply(1, statemachine.Encode(nil, &Command{Hearing: h}))
			pleas, finished = pleas[:0], finished[:0]
		}
	}
}

func TestACommitThatASweepOvertakesInMemoryCountsAsForgotten(t *testing.T) {
	r, late := newRig(t), pleaFor(1)
	r.plead(10, late)
	r.expect("", Command{ForgetVerdicts: late.Txn.Began + 1})
	for range 2 {
		r.now = r.now.Add(inMemory)
		r.expect("", Command{})
	}
	want := ranges.Findings{Verdicts: []ranges.Verdict{{Txn: late.Txn}}, Highest: 10, Forgotten: 10}
	must.Equal(t, "the findings", r.Inquire([]ranges.TxnID{late.Txn}), want)
}
