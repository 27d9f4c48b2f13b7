package ranges

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// story has one wide row, and takes the next timestamp for each command.
type story struct {
	*modelled
	values cellValues
	ts     base.Timestamp
	undo   bool
}

func newStory(undo bool) *story {
	s := &story{modelled: newModelled(1 << 20), values: cellValues{"id": "1"}, undo: undo}
	s.change("n", "a", "d")
	return s
}

func (s *story) change(columns ...string) {
	s.ts++
	s.write(s.values.change(s.ts, columns...), s.ts)
}

func (s *story) pin() base.Timestamp {
	s.ts++
	s.send(Command{Arm: s.ts, Cuts: true, OneShelf: true, CountsDropped: true, Undo: s.undo})
	s.seal(s.ts)
	return s.ts
}

// kinds returns those of the row's record, and then of its history.
func (s *story) kinds() (kinds []recordKind) {
	s.records.Scan(statemachine.RowSpace, statemachine.RepeatSpace, func(_, value []byte) bool { kinds = append(kinds, kindOf(value)); return true })
	return kinds
}

// everyKindOfRecord leaves a linked row, with one instant whose cold cells are all in history, and one that has some in the row.
func everyKindOfRecord() *story {
	s := newStory(true)
	s.pin()
	s.change("n")
	s.change("c")
	s.change("d")
	s.pin()
	s.change("n")
	s.change("e")
	return s
}

func TestACellIsFiledOnceHoweverOftenItChanges(t *testing.T) {
	s := newStory(true)
	pin := s.pin()
	s.Report() // which writes then keep up to date
	for range 100 {
		s.change("n")
	}
	must.Equal(t, "the records", s.kinds(), []recordKind{linkedRow, undoCells})
	must.Equal(t, "its weight, as kept and as summed", []int64{s.Report().HistoryWeight, s.sumBuckets().weight}, []int64{12, 12})
	must.Equal(t, "the bytes that are held, less the row's NDJSON", s.unheld(s.Report().Pins[0]), 0)

	s.send(Command{Unpin: []base.Timestamp{pin}})
	s.change("n")
	must.Equal(t, "the records after the pin", s.kinds(), []recordKind{plainRow})
}

func TestHotCellsCoolOnceNoPinNeedsAnEarlierVersion(t *testing.T) {
	s := newStory(true)
	first := s.pin()
	s.change("n", "a")
	s.pin()
	s.send(Command{Unpin: []base.Timestamp{first}})
	s.change("c")
	must.Equal(t, "the records", s.kinds(), []recordKind{linkedRow, undoCells})
	must.Equal(t, "the hot cells", s.current(key(1)).link.hot(), schema.PlaceSet{}.Add(4))
}

func TestWholeNewRowsNarrowRowsAndEarlierPinsKeepWholeVersions(t *testing.T) {
	replaced, narrow, earlier := newStory(true), newStory(true), newStory(false)
	narrow.values["d"] = `""`
	narrow.change()
	for s, column := range map[*story]string{replaced: "d", narrow: "n", earlier: "n"} {
		s.pin()
		s.change(column)
		must.Equal(t, "the records", s.kinds(), []recordKind{plainRow, plainRow})
	}
}

// The row is from before two places were added, so the erasure also lengthens it.
func TestAnErasureSparesTheInstantsThatNeedTheRow(t *testing.T) {
	s := newStory(true)
	early := s.pin()
	s.change("n")
	s.send(Command{Alter: wide.At(2).History(), Convert: 1 << 20})
	s.pin()
	s.ts++
	s.write(add(1, 1), s.ts)
	isErased := func() bool {
		s.send(Command{Convert: 1 << 20})
		must.Equal(t, "the failure", s.check(""), nil)
		return !strings.Contains(string(s.current(key(1)).Row), "a1")
	}
	must.Equal(t, "it is erased under a pin from before the drop", isErased(), false)
	s.send(Command{Unpin: []base.Timestamp{early}})
	must.Equal(t, "it is erased after that", isErased(), true)
	must.Equal(t, "the first record", s.kinds()[0], linkedRow)

	for _, h := range []string{`"new"`, `"newer"`} {
		s.ts++
		s.values["h"] = h
		s.write(Write{Key: key(1), Replace: true, Row: s.values.stored(s.columns)}, s.ts)
		s.pin()
		must.Equal(t, "the failure after a put", s.check(""), nil)
	}
}

func TestAPinsSegmentIsCutByItsUndoneRows(t *testing.T) {
	const pin = 100
	s := newStory(true)
	s.state.SegmentBytes = 2000
	s.send(Command{Arm: pin, Cuts: true, OneShelf: true, Undo: true})
	s.write(add(1, 1), pin+1)
	for id := range 20 {
		s.values["id"] = fmt.Sprint(2 + id)
		s.write(Write{Key: key(2 + id), Replace: true, Row: s.values.stored(s.columns)}, pin-1)
	}
	must.Equal(t, "it has been cut", len(s.state.Pins[0].Segments) > 3, true)
	s.seal(pin)
	must.Equal(t, "the failure", s.check(""), nil)
}

func TestAMissingOrStaleRecordFailsAScan(t *testing.T) {
	s := everyKindOfRecord()
	stale := newStory(true).records.Get(rowKey(1))
	for key, value := range maps.Clone(s.records.records) {
		if strings.HasPrefix(key, statemachine.PieceSpace) || kindOf(value) == undoCells { // without which the totals are a row short
			continue
		}
		s.records.Delete(key)
		if err := s.check(""); !strings.Contains(fmt.Sprint(err), "lacks some cells") {
			t.Errorf("without a record of the kind %x: %v", kindOf(value), err)
		}
		s.records.Set(key, value)
	}
	v := s.current(key(1))
	for _, wrong := range []link{nil, newLink(v.TS, v.link.layers(), v.link.hot()), newLink(v.link.since(), 0, schema.PlaceSet{}.Add(1))} {
		s.records.Set(rowKey(1), Version{v.TS, decodeVersion(stale).Row, wrong}.encode())
		if err := s.check(""); !strings.Contains(fmt.Sprint(err), "lacks some cells") {
			t.Errorf("with the link %x: %v", wrong, err)
		}
	}
}

func TestAnAuditProvesARowsLinkToo(t *testing.T) {
	s := everyKindOfRecord()
	audit, v := s.Audits(RowsOf(s.span()))[0], s.current(key(1))
	proves := func(l link) bool {
		return audit.Proves(slices.Values([][]byte{Version{v.TS, v.Row, l}.encode()}), noGuesses)
	}
	must.Equal(t, "with its own, none and another", []bool{proves(v.link), proves(nil), proves(newLink(1, 1, v.link.hot()))}, []bool{true, false, false})
}

func TestColdCellsAreShreddedWithTheirPins(t *testing.T) {
	got, _ := VersionsIn(Bucket{Oldest: 5, Newest: 7, Shelf: commonShelf, Layer: 2}.Within(base.TableSpan(1)))
	must.Equal(t, "the versions", got, Versions{1, 1, 5, 7})
}

// Replicas must file alike, so the rule is part of the format, as the records are.
func TestUndoRecordsAreWrittenAsTheyFirstWere(t *testing.T) {
	s := everyKindOfRecord()
	golden := machinetest.Golden("undo.txt")
	s.open(golden["state"])
	delete(golden, "state")
	s.records.DeleteRange(statemachine.PieceSpace, statemachine.StateSpace)
	must.Equal(t, "the records", s.records.records, golden)
	must.Equal(t, "the failure", s.check(""), nil)
}
