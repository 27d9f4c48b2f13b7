package ranges

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func (r *rig) freezing(ceiling base.Timestamp, pins ...base.Timestamp) Command {
	return Command{Freeze: &Freeze{Range: r.Descriptor().ID, Pins: pins, Ceiling: ceiling}}
}

func (r *rig) remains() Remains {
	r.buffer.Commit()
	view := r.db.View()
	defer view.Close()
	return r.Remains()(view)
}

func (r *rig) splitOnPurpose(id int) *rig {
	c := NewSplitOf(r.Descriptor(), RetiringSince, key(id), 3+base.RangeID(id))
	c.Split.OnPurpose = true
	child := r.apply(c).Child.State
	r.buffer.Commit()
	return openRig(r.t, r.db, child)
}

func TestOnlyARangeThatHoldsNothingFreezes(t *testing.T) {
	r := newRig(t)
	r.expect(Refused, r.freezing(5)) // it has never had a row
	r.write(1, put(1, 1))
	r.expect(Refused, r.freezing(5))
	r.pinAt(5)
	r.write(6, del(1))
	r.expect(Refused, r.freezing(10, 5)) // an instant sees the row
	r.release(5)
	r.expect(OK, prepare(1, put(2, 2)))
	r.expect(Refused, r.freezing(10))
	r.expect(OK, Command{Abort: new(attempt(1))})
	r.expect(OK, Command{Arm: 10})
	r.expect(Refused, r.freezing(10)) // the meta group has yet to finish that pin
	r.expect(OK, Command{Key: key(1), OnePhase: &OnePhase{TS: 7, Repeat: "id", Writes: []Write{del(1)}}})
	r.now = r.Report().OutcomesUntil - 1
	r.expect(Refused, r.freezing(20))
	r.now++
	r.expect(Refused, Command{Freeze: &Freeze{Range: 99, Ceiling: 20}})
	r.expect(OK, r.freezing(20))

	frozen := r.AppendState(nil)
	r.now++
	for _, c := range []Command{onePhase(30, put(1, 1)), prepare(2, put(1, 1)), {Arm: 30}, {Floor: 30}, {Close: true}, NewSplit(key(5), 9)} {
		r.expect(Moved, c)
	}
	_, status := r.Begin(&PendingQuery{Query: Query{TS: 30, Span: r.span()}})
	must.Equal(t, "a query", status, Moved)
	must.Equal(t, "the state", r.AppendState(nil), frozen)
}

func TestARangeThatWasSplitOffOnPurposeIsSparedUntilItHasHadARow(t *testing.T) {
	r := newRig(t)
	r.expect(OK, Command{Key: key(1), OnePhase: &OnePhase{TS: 1, Repeat: "id", Writes: []Write{del(1)}}})
	right := r.splitOnPurpose(10)
	right.write(2, del(11))
	right.expect(Refused, right.freezing(5))
	right.write(3, put(11, 1))
	right.write(4, del(11))
	right.expect(OK, right.freezing(5)) // the outcome is the left half's alone
	r.expect(Refused, r.freezing(5))
}

func TestASuccessorKeepsItsPredecessorsPromises(t *testing.T) {
	left := newRig(t)
	left.write(1, put(25, 1), put(40, 1))
	left.write(2, del(40))
	left.pinAt(5)
	rest := left.splitOnPurpose(20)
	right := left.splitAt(10)
	left.buffer.Commit()
	right.write(9, del(11))
	left.expect(OK, left.freezing(10, 5))
	right.expect(OK, right.freezing(10, 5))
	remains := left.remains()
	must.Equal(t, "joining a range with other pins", remains.Join(Remains{}), false)
	must.Equal(t, "joining its neighbour", remains.Join(right.remains()), true)

	d := base.Descriptor{ID: 50, Span: base.Span{Start: left.span().Start, End: rest.span().Start}, Founding: 1}
	state, records := remains.Successor(d, table, 0, 1<<20)
	r := openRig(t, machinetest.NewStore(t), state)
	for _, record := range records {
		r.buffer.Set(record.Key, record.Value)
	}
	r.expect(Stale, onePhase(9, put(1, 1)))
	r.expect(Refused, Command{Arm: 8})
	r.expect(Refused, NewSplit(key(10), 13))
	r.write(11, put(1, 1))
	r.wantInstant(5)
	instant, _ := r.At(5)
	pieces := instant.Pieces(r.buffer, d.Span)
	must.Equal(t, "the rows of the piece that begins here", []int64{int64(len(pieces)), pieces[0].Totals.Rows}, []int64{1, 1})

	// A coordinator with an old map sends one attempt in two parts.
	r.expect(OK, prepare(1, put(2, 1)))
	r.expect(Stale, prepare(1, put(12, 1)))
	r.expect(OK, commit(1, 12))
	r.wantRow(2, "2,1@12")
}
