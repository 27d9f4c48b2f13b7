package ranges

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// rebuilt returns a range that is recovered from some that share a store, without one row if its id is not zero.
func rebuilt(without int, parts ...*rig) *rig {
	b, always := NewRebuild(base.Descriptor{ID: 9, Span: base.TableSpan(1)}, table, 100), func(base.Key) bool { return true }
	for _, part := range parts {
		must.Do(b.Inherit(part.AppendState(nil), always, func(k base.Key) bool { return k != key(without) }))
		part.buffer.Commit()
	}
	r := parts[0]
	r.buffer.Delete(statemachine.RowSpace + string(key(without)))
	r.buffer.Commit()
	r.buffer.Scan(statemachine.RowSpace, "d", func(key, value []byte) bool { b.AddRow(key, value); return true })
	return openRig(r.t, r.db, b.State())
}

func TestARecoveredRangeHasTheTotalsOfTheRowsThatAreLeft(t *testing.T) {
	r, same := newRig(t), newRig(t)
	for id := 1; id <= 20; id++ {
		r.write(base.Timestamp(id), put(id, 1))
		if id != 7 {
			same.write(base.Timestamp(id), put(id, 1))
		}
	}
	r.pinAt(30)
	r = rebuilt(7, r)
	_, old := r.At(30)
	must.Equal(t, "it serves the old instant", old, false)
	r.expect(Refused, Command{Arm: 30})
	r.expect(Stale, onePhase(25, put(1, 2)))
	must.Equal(t, "its totals", r.pinAt(40), same.pinAt(40))
	must.Equal(t, "it has several segments", len(r.state.Segments) > 2, true)
}

func TestRebuiltSegmentsAreNearlyFull(t *testing.T) {
	r, b := newRig(t), NewRebuild(base.Descriptor{ID: 9, Span: base.TableSpan(1)}, table, 800)
	for id := 1; id <= 100; id++ {
		r.write(base.Timestamp(id), put(id, 1))
	}
	r.buffer.Scan(statemachine.RowSpace, "d", func(key, value []byte) bool { b.AddRow(key, value); return true })
	must.Equal(t, "it has several segments", len(b.state.Segments) > 2, true)
	for _, s := range b.state.Segments[:len(b.state.Segments)-1] {
		if s.bytes() < 600 || s.bytes() > 700 {
			t.Errorf("a segment has %d bytes, want 600 to 700", s.bytes())
		}
	}
}

func TestARecoveredAnchorKeepsItsDecisionsAndCommitsNoAttemptThatItInherits(t *testing.T) {
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 1)))
	r.expect(OK, Command{Key: key(1), Decide: &Decide{Txn: attempt(1), TS: 5, Repeat: "once"}})
	r.expect(OK, prepare(2, put(2, 1)))
	r = rebuilt(0, r)
	must.Equal(t, "the decision", r.expect(OK, Command{Key: key(1), Decide: &Decide{Txn: attempt(1)}}).TS, 5)
	r.expect(Repeated, Command{Key: key(1), OnePhase: &OnePhase{TS: 8, Repeat: "once", Writes: []Write{put(1, 2)}}})
	r.expect(Aborted, Command{Key: key(2), Decide: &Decide{Txn: attempt(2), TS: 6}})
	r.wantRow(2, "")
}

func TestTheLocksOfTwoHalvesAreJoinedButForRowsThatAreLost(t *testing.T) {
	left := newRig(t)
	left.write(1, put(1, 0), put(6, 0), put(7, 0))
	right := left.splitAt(5)
	left.buffer.Commit()
	left.expect(OK, prepare(1, add(1, 1)))
	right.expect(OK, prepare(2, add(6, 10)))
	right.expect(OK, prepare(1, add(6, 1), add(7, 1)))
	right.expect(OK, commit(2, 9)) // which waits for the other's outcome
	r := rebuilt(7, left, right)
	r.wantRow(6, "6,0@1")
	r.expect(OK, commit(1, 8))
	r.wantRow(1, "1,1@8")
	r.wantRow(6, "6,11@9")
	r.wantRow(7, "")
	must.Equal(t, "something is still prepared", r.Report().InFlight, false)
}

func TestARangeWhoseStateIsLostKeepsTheOutcomesOfEveryEpoch(t *testing.T) {
	r := newRig(t)
	send := func(want Status, ts base.Timestamp, repeat string) {
		r.expect(want, Command{Key: key(1), OnePhase: &OnePhase{TS: ts, Repeat: repeat, Writes: []Write{put(1, 2)}}})
	}
	send(OK, 5, "first")
	r.buffer.Set(Epoch(1).prefix()+string(key(1))+"second", statemachine.Encode(nil, &Outcome{TS: 6}))
	r.buffer.Set(lastingMark.prefix()+string(key(1))+"undated", statemachine.Encode(nil, &Outcome{TS: 7}))
	r.buffer.Commit()
	state := must.Get(StateOfOutcomes(func(in statemachine.Interval) ([]string, string, error) {
		page := r.buffer.Page(in, 1<<20)
		return page.Keys, page.Next, nil
	}))
	b, never := NewRebuild(base.Descriptor{ID: 9, Span: base.TableSpan(1)}, table, 100), func(base.Key) bool { return false }
	must.Do(b.Inherit(state, never, never))
	r = openRig(t, r.db, b.State())
	for _, repeat := range []string{"first", "second", "undated"} {
		send(Repeated, 8, repeat)
	}
}

func TestOnlyTheRowsAtTheirOwnVersionsAreProved(t *testing.T) {
	r := newTinyRig(t, base.LatestVersion)
	for id := range 40 {
		r.write(base.Timestamp(10+id), put(id%25, int64(id)))
	}
	r.write(60, del(3))
	rows := RowsOf(r.span())
	for version, sums := range map[base.Version]bool{4: false, 5: true} {
		b := NewRebuild(r.Descriptor(), r.columns, 400).At(version)
		r.store.Scan(rows.Start, rows.End, func(key, value []byte) bool { b.AddRow(key, value); return true })
		audits := must.Get(Open(b.State(), r.store)).Audits(rows)
		must.Equal(t, "whether a rebuilt range has proofs", audits[len(audits)-1].Proves != nil, sums)
		if !sums {
			audits = r.Audits(rows)
		}
		for _, audit := range audits {
			var values [][]byte
			r.store.Scan(audit.Start, audit.End, func(_, value []byte) bool { values = append(values, slices.Clone(value)); return true })
			must.Equal(t, "the proof of the right rows", audit.Proves(slices.Values(values), noGuesses), true)
			older := decodeVersion(values[0])
			older.TS--
			values[0] = older.encode()
			must.Equal(t, "the totals and the proof with an older version", []bool{audit.Passes(slices.Values(values)), audit.Proves(slices.Values(values), noGuesses)}, []bool{true, false})
		}
	}
}

var noGuesses = slices.Values([][]byte(nil))

// One transaction has written both halves of the rows, and their sums of CRCs are the same.
func TestADeletedRowIsNoProvedGuessAtAHiddenOne(t *testing.T) {
	r := openRig(t, machinetest.NewStore(t), EmptyStateAt(base.LatestVersion, base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, 1<<30))
	var puts, deletions []Write
	for id := range 10_000 {
		puts, deletions = append(puts, put(10_000+id, 1), put(40_000+id, 1)), append(deletions, del(10_000+id))
	}
	r.write(10, puts...)
	records := func(first int) (values [][]byte) {
		for id := first; id < first+10_000; id++ {
			values = append(values, r.store.Get(rowKey(id)))
		}
		return values
	}
	audit := func() statemachine.Audit { return r.Audits(RowsOf(r.span()))[0] }
	deleted, hidden := slices.Values(records(10_000)), slices.Values(records(40_000))
	must.Equal(t, "the proof of a guess before any deletion", audit().Proves(hidden, deleted), true)
	r.write(20, deletions...)
	must.Equal(t, "whether the totals pass the deleted rows", audit().Passes(deleted), true)
	must.Equal(t, "the proofs of those and of the right rows", []bool{audit().Proves(noGuesses, deleted), audit().Proves(hidden, noGuesses)}, []bool{false, true})
}

// The totals of a segment that is not yet converted leave a new column out.
func TestNoRowIsProvedByTotalsThatLackOneOfItsColumns(t *testing.T) {
	r := newTinyRig(t, 5)
	r.write(10, put(1, 1))
	r.expect(OK, Command{Alter: changed.At(1).History()})
	command := onePhase(20, putAt(r.columns, 1, "right"))
	command.OnePhase.Revision = 1
	r.expect(OK, command)
	proves := func(text string) bool {
		audit := r.Audits(RowsOf(r.span()))[0]
		return audit.Proves != nil && audit.Proves(slices.Values([][]byte{Version{TS: 20, Row: putAt(r.columns, 1, text).Row}.encode()}), noGuesses)
	}
	must.Equal(t, "the proof of a stale value", proves("stale"), false)
	r.expect(OK, Command{Convert: 1 << 30})
	must.Equal(t, "the proofs after the conversion", []bool{proves("stale"), proves("right")}, []bool{false, true})
}
