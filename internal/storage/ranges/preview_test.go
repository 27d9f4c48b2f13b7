package ranges

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const inDoubt = "in doubt"

func (r *rig) preview(n uint64, ts base.Timestamp) (statemachine.Outcome, bool) {
	c := commit(n, ts)
	c.Key, c.Commit.Await = r.span().Start, true
	if txn := r.prepared[c.Commit.Txn]; txn != nil {
		c.Key = txn.Writes[0].Key // as a coordinator addresses it
	}
	return r.Preview(statemachine.Encode(nil, &c))
}

func (r *rig) wantLatest(id int, want string) {
	r.t.Helper()
	got := ""
	if v, sure := r.Latest(r.buffer.Get, key(id)); !sure {
		got = inDoubt
	} else if v.Row != nil {
		got = fmt.Sprint(show(v.Row), "@", v.TS)
	}
	must.Equal(r.t, "what a reader gets", got, want)
}

func TestAPreviewIsReadButNotSaved(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 10), put(2, 20))
	r.expect(OK, prepare(1, add(1, 5), del(2)))
	before := r.AppendState(nil)

	out, _ := r.preview(1, 7)
	must.Equal(t, "answered at once", out.Reply != nil, true)
	r.wantLatest(1, "1,15@7")
	r.wantLatest(2, "")
	r.wantRow(1, "1,10@1")
	must.Equal(t, "the state is unchanged", bytes.Equal(r.AppendState(nil), before), true)

	r.expect(OK, commit(1, 7))
	r.wantLatest(1, "1,15@7")
	must.Equal(t, "keys in the overlay", len(r.overlay.rows), 0)
}

// A leader that was deposed without knowing it lacks the prepares that went to its successor.
func TestACommitIsLeftToTheLogUnlessItsPrepareIsHere(t *testing.T) {
	r := newRig(t)
	_, answered := r.preview(1, 7)
	must.Equal(t, "a commit with no prepare is answered", answered, false)

	r.expect(OK, prepare(1, put(1, 5)))
	c := commit(1, 7)
	c.Key, c.Commit.Await = key(2), true
	_, answered = r.Preview(statemachine.Encode(nil, &c))
	must.Equal(t, "a commit of keys that were prepared elsewhere is answered", answered, false)
}

func TestAPreviewWaitsForEarlierSharersAndNotForLaterOnes(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 0))
	r.expect(OK, prepare(1, add(1, 1)))
	r.expect(OK, prepare(2, add(1, 10)))

	second, _ := r.preview(2, 9)
	must.Equal(t, "answered before its blocker is decided", second.Reply != nil, false)
	r.wantLatest(1, "1,0@1")
	r.expect(OK, prepare(3, add(1, 100)))

	r.preview(1, 8)
	must.Equal(t, "answered once its blocker is decided", second.Poll() != nil, true)
	r.wantLatest(1, "1,11@9")
	r.expect(OK, commit(1, 8))
	r.wantLatest(1, "1,11@9")
}

// If every step polled every waiter, a hot key that had slowed down once would stay slow.
func TestCommitsThatWaitForASlowSharerCostNothingUntilTheirTurn(t *testing.T) {
	const sharers = 300
	r := newRig(t)
	r.write(1, put(1, 0))
	for n := range uint64(1 + sharers) {
		r.expect(OK, prepare(1+n, add(1, 1)))
	}
	var waiters statemachine.Waiters[uint64]
	polls, answered := 0, 0
	step := func() { waiters.Poll(func(uint64, statemachine.Reply) { answered++ }) }
	for n := range uint64(sharers) {
		out, _ := r.preview(2+n, base.Timestamp(10+n))
		poll := out.Poll
		out.Poll = func() statemachine.Reply { polls++; return poll() }
		waiters.Add(out, n)
		step()
	}
	must.Equal(t, "answered before the slow one is decided", answered, 0)

	r.preview(1, 9)
	step()
	must.Equal(t, "answered afterwards", answered, sharers)
	must.Equal(t, "polls", polls, 2*sharers)
}

func TestRowsAreInDoubtUntilWhatWasInheritedIsLogged(t *testing.T) {
	for name, inherit := range map[string]func(*rig) *rig{
		"a new term":           func(r *rig) *rig { r.NewTerm(); return r },
		"a restart":            func(r *rig) *rig { r.Range = must.Get(Open(r.AppendState(nil), r.buffer)); return r },
		"a split's left half":  func(r *rig) *rig { r.splitAt(9); return r },
		"a split's right half": func(r *rig) *rig { return r.splitAt(1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.write(1, put(0, 0), put(1, 0), put(2, 0), put(3, 0))
			r.expect(OK, prepare(1, add(1, 1)))
			r.expect(OK, prepare(2, add(2, 1)))
			r.preview(1, 9)
			r = inherit(r)
			r.wantLatest(1, inDoubt)
			r.wantLatest(2, inDoubt)
			r.wantLatest(3, "3,0@1")
			_, taken := r.preview(1, 9)
			must.Equal(t, "an inherited commit is previewed", taken, false)
			r.expect(OK, prepare(3, add(1, 10)))

			_, taken = r.preview(3, 10)
			must.Equal(t, "its commit is previewed", taken, false)

			r.expect(OK, Command{Abort: new(attempt(2))})
			r.wantLatest(2, "2,0@1")
			r.expect(OK, commit(1, 9))
			r.wantLatest(1, inDoubt) // it is behind the sharer in the log
			r.expect(OK, commit(3, 10))
			r.wantLatest(1, "1,11@10")
		})
	}
}

func TestAPreviewThatTheLogAbortsIsWithdrawn(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 0))
	r.expect(OK, prepare(1, add(1, 1)))
	r.expect(OK, prepare(2, add(1, 10)))
	r.preview(1, 8)
	r.preview(2, 9)
	r.expect(OK, Command{Abort: new(attempt(1))})
	r.wantLatest(1, inDoubt)
	r.expect(OK, commit(2, 9))
	r.wantLatest(1, "1,10@9")
}

func TestAReadTakesOnlyAPreviewFromBeforeItsConfirmation(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 0))
	r.expect(OK, prepare(1, add(1, 1)))
	version := func(g PointRead) base.Timestamp {
		v, _ := g.Version(r.buffer.Get)
		return v.TS
	}
	before := r.PointRead(key(1))
	r.preview(1, 8)
	after := r.PointRead(key(1))
	must.Equal(t, "the versions", []base.Timestamp{version(before), version(after)}, []base.Timestamp{1, 8})

	r.NewTerm()
	must.Equal(t, "while it is in doubt", version(before), 0)
	r.expect(OK, commit(1, 8))
	r.write(9, put(1, 5))
	must.Equal(t, "with a preview of an earlier term", version(after), 9)
}
