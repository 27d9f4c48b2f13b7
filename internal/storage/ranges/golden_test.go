package ranges

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func goldenCommands() map[string]Command {
	id := TxnID{Coordinator: 3, Serial: 4, Began: 5}
	writes := []Write{ifVersion(6, put(1, 7)), del(2), add(3, -8)}
	writes[1].Row, writes[2].Row = []byte{}, []byte{} // a decoded row is a slice of its command, even if it is empty
	return map[string]Command{
		"one phase": {Key: key(1), Now: 9, OnePhase: &OnePhase{TS: 10, Age: 11, Repeat: "r", Writes: writes}},
		"prepare":   {Key: key(1), Prepare: &Prepare{Txn: id, Age: 11, Anchor: key(2), Writes: writes}},
		"receipt":   {Key: key(1), Prepare: &Prepare{Txn: id, Age: 11, Anchor: key(2), Writes: writes, Above: 9, Receipt: "r"}},
		"linger":    {Key: key(1), Prepare: &Prepare{Txn: id, Writes: writes, Linger: 12}},
		"decide": {Key: key(2), Decide: &Decide{
			Txn: id, TS: 10, Participants: []Bounds{{key(1), key(3)}}, Repeat: "r", Failure: base.Errorf(base.Overflow, "why"),
		}},
		"commit": {Commit: &Commit{Txn: id, TS: 10, Await: true}},
		"abort":  {Abort: &id},
		"forget": {Forget: []TxnID{id}},
		"arm":    {Arm: 100},
		"seal":   {Seal: 100},
		"unpin":  {Unpin: []base.Timestamp{100, 200}},
		"split":  {Key: key(2), Split: &Split{Right: 12}},
		"close":  {Close: true},
	}
}

func TestOldCommandsStillDecode(t *testing.T) {
	encoded := machinetest.Golden("commands.txt", "commands-closing.txt", "commands-receipts.txt", "commands-linger.txt")
	for name, want := range goldenCommands() {
		var got Command
		must.Get(got.UnmarshalMsg(encoded[name]))
		must.Equal(t, name, got, want)
	}
}

// describe gives a command's answer, and the first rows as it has left them.
func (r *rig) describe(answer *Result) string {
	text := fmt.Sprintf("status %d at %s:", answer.Status, answer.TS)
	for id := 1; id <= 3; id++ {
		if v := Current(r.buffer.Get, key(id)); v.Row != nil {
			text += fmt.Sprint(" ", show(v.Row), "@", v.TS)
		}
	}
	return text
}

// A log holds the commands that were refused too. So the rules for locks are part of the format:
// a release that granted one of those would lose writes as it replayed the log of the one before.
func TestAnOldLogGetsTheSameAnswers(t *testing.T) {
	r, log := newRig(t), machinetest.Golden("contended-log.txt")
	for i, want := range slices.Sorted(maps.Keys(log)) {
		answer := r.Apply(1, log[want]).Reply.(*Result)
		must.Equal(t, "an entry", fmt.Sprintf("%03d %s", i+1, r.describe(answer)), want)
	}
}

func TestAnOldRangeCarriesOn(t *testing.T) {
	records := machinetest.Golden("range.txt")
	state, db := records["state"], machinetest.NewStore(t)
	delete(records, "state")
	restore := db.NewBuffer()
	for key, value := range records {
		restore.Set(key, value)
	}
	restore.Commit()
	r := openRig(t, db, state)

	must.Equal(t, "descriptor", r.Descriptor(), base.Descriptor{
		ID: 2, Span: base.TableSpan(1), Generation: 1, Replicas: []base.Replica{{ID: 7}, {ID: 8, Learner: true}},
	})
	r.wantRow(1, "1,2@110")
	r.wantInstant(100, "1,1", "2,1")
	instant, _ := r.At(100)
	must.Equal(t, "pieces", instant.Pieces(r.buffer, instant.Span), []base.Extent{r.expect(OK, Command{Seal: 100}).Section})
	must.Equal(t, "pins", r.Report().Pins, []PinReport{{TS: 100, Held: lineBytes, Alone: lineBytes}, {TS: 200}})

	decide := func(n uint64, repeat string) Command {
		return Command{Key: key(1), Decide: &Decide{Txn: attempt(n), Repeat: repeat}}
	}
	must.Equal(t, "a decision", r.expect(OK, decide(1, "")).TS, 110)
	must.Equal(t, "an outcome", r.expect(Repeated, decide(9, "r")).TS, 110)
	r.expect(Stale, prepare(9, put(3, 1))) // under the veto
	claimed := prepare(9, add(2, 1))
	claimed.Prepare.Txn.Began = 1
	r.expect(Die, claimed)

	seal := r.apply(Command{Seal: 200})
	r.expect(OK, commit(3, 120))
	must.Equal(t, "rows at the pin that was armed", seal.Poll().(*Result).Section.Totals.Rows, 2)
	r.wantInstant(200, "1,2", "2,6")
}

func TestEveryFieldOfEveryEarlierFormatIsKnown(t *testing.T) {
	machinetest.WantEveryFormatKnown(t, commandDecoder)
}

func TestACommandWithAnUnknownFieldIsNotApplied(t *testing.T) {
	machinetest.WantLaterFieldsUnknown(t, newRig(t).Range, commandDecoder, 15)
}
