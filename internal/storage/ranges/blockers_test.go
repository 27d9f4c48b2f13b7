package ranges

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *rig) prepareJudged(n uint64, w Write) {
	c := prepare(n, w)
	c.Prepare.Joint, c.Prepare.Judged = true, true
	r.expect(OK, c)
}

// stillOpen gives the range findings that the first attempt has no verdict, and reports whether it needed no log for that.
func (r *rig) stillOpen(highest base.Timestamp) (previewed bool) {
	c := Command{Key: r.span().Start, Findings: &Findings{Verdicts: []Verdict{{Txn: attempt(1)}}, Highest: highest}}
	_, previewed = r.Preview(statemachine.Encode(nil, &c))
	if !previewed {
		r.expect(OK, c)
	}
	return previewed
}

func TestACommitPassesABlockerThatHasNoVerdict(t *testing.T) {
	for _, newTerm := range []bool{false, true} {
		r := newRig(t)
		r.write(1, put(1, 0))
		r.prepareJudged(1, add(1, 1))
		r.prepareJudged(2, add(1, 10))
		out, _ := r.preview(2, 9)
		if newTerm {
			r.NewTerm()
			out = r.apply(Command{Commit: &Commit{Txn: attempt(2), TS: 9, Await: true}})
		}
		woken := false
		out.Watch(func() { woken = true })
		must.Equal(t, "the blockers", r.Blockers(), []TxnID{attempt(1)})
		must.Equal(t, "the findings are previewed", r.stillOpen(9), !newTerm)
		must.Equal(t, "it is woken and answered, with no blocker left", []any{woken, out.Poll() != nil, len(r.Blockers())}, []any{true, true, 0})

		r.expect(OK, commit(1, 10))
		r.expect(OK, commit(2, 9))
		r.wantLatest(1, "1,11@10")
	}
}

func TestWritesDoNotPileUpBehindAHolderThatStays(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 0))
	r.prepareJudged(1, add(1, 1))
	for n := uint64(2); n < 3*mostUnapplied; n++ {
		r.prepareJudged(n, add(1, 1))
		out, _ := r.preview(n, base.Timestamp(n))
		out.Watch(func() {})
		r.stillOpen(base.Timestamp(n))
		r.expect(OK, commit(n, base.Timestamp(n)))
		if len(r.prepared) > mostUnapplied+2 {
			t.Fatalf("%d attempts are kept", len(r.prepared))
		}
	}
}

// BenchmarkFindings times findings on all of a key's undecided holders, behind which as many commits wait.
func BenchmarkFindings(b *testing.B) {
	for _, blockers := range []uint64{100, 10_000} {
		b.Run(fmt.Sprint(blockers), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r, findings := newRig(b), &Findings{Highest: base.Timestamp(2 * blockers)}
				r.write(1, put(1, 0))
				for n := uint64(1); n <= 2*blockers; n++ {
					r.prepareJudged(n, add(1, 1))
					if n > blockers {
						r.preview(n, base.Timestamp(n))
					} else {
						findings.Verdicts = append(findings.Verdicts, Verdict{Txn: attempt(n)})
					}
				}
				b.StartTimer()
				must.Equal(b, "they are previewed", r.previewFindings(findings), true)
			}
		})
	}
}
