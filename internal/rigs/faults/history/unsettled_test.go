package history

import (
	"maps"
	"slices"
	"testing"
)

// cutShort returns a story in which the add committed at 200, but no client ever learnt that.
func cutShort() *story {
	s := newStory()
	s.addOK.Status, s.addAgain.Status, s.addOK.TS, s.addAgain.TS = 0, 0, 0, 0
	return s
}

func brokenBy(events []Event) []Promise { return slices.Sorted(maps.Keys(Check(events).Broken)) }

func TestATransactionThatWasNeverSettledIsNoWrongAnswer(t *testing.T) {
	for name, vary := range map[string]func(*story){
		"reads, an export and a failed condition show it": func(*story) {},
		"a later commit depends on it":                    func(s *story) { s.late.Ops[0].IfVersion = new(uint64(200)) },
		"it took an export past its budget": func(s *story) {
			s.late.Ops[0].ID, s.late.Ops[0].Delta, s.readEnd = 9, 0, s.readNext
			s.export.Budget, s.gone.Reason = 1, "budget"
		},
		"it deleted the row": func(s *story) {
			s.add.Ops[0].Delta, s.late.Ops[0] = 0, s.put.Ops[0]
			s.readNew, s.readNext = Read{Call: call(5, 6, 404, "row_not_found")}, Read{Call: call(7, 8, 404, "row_not_found")}
		},
	} {
		s := cutShort()
		vary(s)
		if got := brokenBy(s.events()); !slices.Equal(got, []Promise{Progress}) {
			t.Errorf("%s: broke %q, want only %q", name, got, Progress)
		}
	}
	if got := Check(cutShort().events()).Unjudged; got != 5 {
		t.Errorf("%d answers were not judged, want three reads, a condition and an export", got)
	}
}

func TestALieIsCaughtBesideATransactionThatWasNeverSettled(t *testing.T) {
	early := call(2, 2, 200, "").Span // before the add was sent
	for name, lie := range map[string]struct {
		want Promise
		tell func(*story)
	}{
		"a read shows it before it was sent":    {Linearizable, func(s *story) { s.readNew.Span = early }},
		"a read misses an acknowledged write":   {Linearizable, func(s *story) { s.readEnd.Version, s.readEnd.Row = s.readNew.Version, s.readNew.Row }},
		"a read of another row is wrong":        {Linearizable, func(s *story) { s.readNew.Key.ID = 9 }},
		"an export shows it before it was sent": {ExactInstant, func(s *story) { s.export.Span = early }},
		"an export of another table is wrong":   {ExactInstant, func(s *story) { s.export.Table = 1 }},
		"a condition fails before it was sent":  {Conditions, func(s *story) { s.staleNo.Span = early }},
		"a false condition on another row":      {Conditions, func(s *story) { s.late.Ops[0].ID = 9 }},
	} {
		s := cutShort()
		lie.tell(s)
		if got := brokenBy(s.events()); !slices.Contains(got, lie.want) {
			t.Errorf("%s: broke %q, want %q", name, got, lie.want)
		}
	}
}
