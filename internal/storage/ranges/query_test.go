package ranges

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// wantResult reads the range's first two rows.
func (r *rig) wantResult(ts base.Timestamp, status Status, want ...string) *PendingQuery {
	r.t.Helper()
	query := &PendingQuery{Query: Query{TS: ts, Span: r.span(), Rows: 2, Bytes: 1 << 20}}
	records, refusal := r.Begin(query)
	queryResult := QueryResult{Status: refusal}
	if refusal == OK {
		queryResult = must.Get(query.Finish(r.buffer.Excerpt(records)))
	}
	var got []string
	for _, found := range queryResult.Rows {
		got = append(got, fmt.Sprint(show(found.Row), "@", found.TS))
	}
	must.Equal(r.t, "the result at "+ts.String(), []any{queryResult.Status, got}, []any{status, want})
	return query
}

func TestARangeKeepsVersionsOnlyWhileItIsRead(t *testing.T) {
	r := newRig(t)
	r.write(10, put(2, 1), put(3, 1))
	r.wantResult(9, Stale)
	r.write(20, put(1, 2), del(2), add(3, 1))
	r.AgeRecent()
	r.wantResult(11, OK, "2,1@10", "3,1@10")
	r.AgeRecent()
	r.wantResult(11, Stale)
	r.wantResult(21, OK, "1,2@20", "3,2@20")
	for range idleAges + 1 {
		r.AgeRecent()
	}
	must.Equal(t, "it keeps versions", r.KeepsRecent(), false)
	must.Equal(t, "a write beneath the last read is admitted", r.Admit(new(onePhase(19, put(9, 0))).Intent()), false)
}

func TestKeptVersionsAreBoundedInBytes(t *testing.T) {
	var k recent
	for ts := range base.Timestamp(20) {
		k.note("k", Version{TS: ts, Row: make([]byte, 1<<20)}, ts+1)
	}
	must.Equal(t, "the versions and the horizon", []int{len(k.replaced), int(k.horizon)}, []int{7, 13})
}

func TestAPageWaitsOnlyForTheHoldersWithinIt(t *testing.T) {
	r := newRig(t)
	r.write(10, put(2, 1), put(4, 1))
	r.expect(OK, prepare(1, put(5, 1)))
	r.wantResult(11, OK, "2,1@10", "4,1@10")

	insert := prepare(2, put(3, 1))
	insert.Prepare.Joint, insert.Prepare.Judged = true, true
	r.expect(OK, insert)
	query := r.wantResult(12, Wait)
	must.Equal(t, "it is settled", r.Settled(query, true), false)
	must.Equal(t, "the attempts to ask about", r.Blockers(), []TxnID{attempt(2)})
	r.previewFindings(&Findings{Verdicts: []Verdict{{Txn: attempt(2)}}, Highest: 13})
	must.Equal(t, "it is settled, and attempts to ask about", []any{r.Settled(query, true), len(r.Blockers())}, []any{true, 0})
	r.wantResult(12, OK, "2,1@10", "4,1@10")
}

func TestAReadBarsOnlyTheWritesBeneathIt(t *testing.T) {
	r := newRig(t)
	admits := func(ts base.Timestamp, id int) bool { return r.Admit(new(onePhase(ts, put(id, 0))).Intent()) }
	read := Query{TS: 10, Span: r.span(), Keys: []base.Key{key(1), key(3)}}
	r.Begin(&PendingQuery{Query: read})
	must.Equal(t, "admitted", []bool{admits(9, 1), admits(9, 2), admits(11, 1)}, []bool{false, true, true})
	for read.TS = 1; r.marks.floor == 0; {
		r.Begin(&PendingQuery{Query: read})
	}
	must.Equal(t, "admitted once the read is no longer listed", []bool{admits(9, 1), admits(11, 1)}, []bool{false, true})
}

func TestAOnePhaseWriteIsStaleInAnotherTenure(t *testing.T) {
	for tenure, want := range map[Tenure]Status{{2, 1}: OK, {2, 2}: Stale, {3, 1}: Stale} {
		c := onePhase(10, put(1, 1))
		c.OnePhase.Tenure = tenure
		newRig(t).expect(want, c)
	}
}
