package history

import (
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"
)

const exported = `{"id":0,"balance":15,"writer":1,"memo":null}` + "\n"

func call(start, end time.Duration, status int, code string) Call {
	return Call{Span: Span{start * time.Second, end * time.Second}, Status: status, Code: code}
}

// story is a small record that keeps every promise.
type story struct {
	put, add, stale, shed, late                     Txn
	putOK, addLost, addOK, addAgain, staleNo        Attempt
	shedNo, lateOK                                  Attempt
	readAbsent, readOld, readNew, readNext, readEnd Read
	export                                          Export
	head, tail, gone                                Fetch
	pin                                             []Call
	fault                                           Fault
}

func newStory() *story {
	row := func(c Call, version uint64, balance int64) Read {
		return Read{Call: c, Version: version, Row: string(Row{Balance: balance, Writer: 1}.AppendJSON(nil, 0))}
	}
	part := func(c Call, from, to int) Fetch {
		return Fetch{Call: c, Export: "e", Offset: int64(from), Bytes: int64(to - from), CRC: crc32.ChecksumIEEE([]byte(exported[from:to])), Until: 1000}
	}
	s := &story{
		readAbsent: Read{Call: call(0, 2, 404, "row_not_found")},
		put:        Txn{1, []Op{{Row: &Row{Balance: 10, Writer: 1}}}},
		putOK:      Attempt{call(1, 2, 200, ""), 1, 100},
		add:        Txn{2, []Op{{Delta: 5, IfVersion: new(uint64(100))}}},
		addLost:    Attempt{call(3, 4, 504, "outcome_unknown"), 2, 0},
		readOld:    row(call(4, 5, 200, ""), 100, 10),
		readNew:    row(call(5, 6, 200, ""), 200, 15),
		readNext:   row(call(7, 8, 200, ""), 200, 15),
		addOK:      Attempt{call(9, 10, 200, ""), 2, 200},
		addAgain:   Attempt{call(11, 12, 200, ""), 2, 200},
		stale:      Txn{3, []Op{{IfVersion: new(uint64(100))}}},
		staleNo:    Attempt{call(11, 12, 409, "condition_failed"), 3, 0},
		shed:       Txn{4, []Op{{Delta: 1000}}},
		shedNo:     Attempt{call(11, 12, 503, "unavailable"), 4, 0},
		export: Export{
			Span: Span{13 * time.Second, 14 * time.Second}, ID: "e", Lease: 10 * time.Second, Idle: time.Hour,
			TS: 250, Rows: 1, Bytes: int64(len(exported)), Checksum: Checksum([]byte(exported)),
		},
		pin:     []Call{call(13, 14, 201, "")},
		fault:   Fault{Span: Span{13 * time.Second, 17 * time.Second}, Nodes: []string{"victim"}, WaitLimit: time.Second},
		late:    Txn{5, []Op{{Delta: 1}}},
		lateOK:  Attempt{call(15, 16, 200, ""), 5, 300},
		readEnd: row(call(17, 18, 200, ""), 300, 16),
		head:    part(call(17, 18, 200, ""), 0, 7),
		tail:    part(call(19, 20, 200, ""), 7, len(exported)),
		gone:    part(call(25, 26, 410, "snapshot_expired"), 0, 0),
	}
	s.tail.Whole, s.gone.Reason = true, "lease"
	return s
}

func (s *story) events() (events []Event) {
	for _, t := range []*Txn{&s.put, &s.add, &s.stale, &s.shed, &s.late} {
		events = append(events, Event{Txn: t})
	}
	for _, a := range []*Attempt{&s.putOK, &s.addLost, &s.addOK, &s.addAgain, &s.staleNo, &s.shedNo, &s.lateOK} {
		events = append(events, Event{Attempt: a})
	}
	for _, r := range []*Read{&s.readAbsent, &s.readOld, &s.readNew, &s.readNext, &s.readEnd} {
		events = append(events, Event{Read: r})
	}
	return append(events, Event{Export: &s.export}, Event{Fetch: &s.head}, Event{Fetch: &s.tail}, Event{Fetch: &s.gone},
		Event{Pin: s.pin}, Event{Fault: &s.fault})
}

func TestARightRecordPasses(t *testing.T) {
	v := Check(newStory().events())
	got := []int{len(v.Broken), v.Committed, v.Failed, v.Abandoned, v.InDoubt, v.Repeats, v.Reads, v.Exports, v.Fetches, v.Refusals}
	if want := []int{0, 3, 1, 1, 1, 1, 5, 1, 2, 1}; !slices.Equal(got, want) {
		t.Errorf("counted %v, want %v; broken: %v", got, want, v.Broken)
	}
}

func TestOnlyAFullDiskMayEndThePullCommandsExport(t *testing.T) {
	const budget, idle = "tidemark: snapshot expired: it held more storage than it was allowed\n", "tidemark: snapshot expired: it was idle for too long\n"
	for _, tc := range []struct {
		full     bool
		messages string
		excused  bool
	}{{true, budget, true}, {false, budget, false}, {true, idle, false}, {true, budget + idle, false}, {true, "", false}} {
		s := newStory()
		s.fault.EvictsPins = tc.full
		v := Check(append(s.events(), Event{CommandExpiry: &Call{Span: s.fault.Span, Message: tc.messages}}))
		if excused := v.Broken[FullTerm] == nil; excused != tc.excused {
			t.Errorf("%+v: the end was excused: %v", tc, excused)
		}
	}
}

func TestABudgetEndsAnExportOnlyOnceItIsPassed(t *testing.T) {
	const held = int64(len(exported)) // from 15 s on
	for _, tc := range []struct {
		budget  int64
		at      time.Duration
		excused bool
	}{{held - 1, 21, true}, {held, 21, false}, {held - 1, 14, false}, {0, 21, false}} {
		s := newStory()
		s.export.Budget, s.gone.Reason, s.gone.Span = tc.budget, "budget", call(tc.at, tc.at, 0, "").Span
		if excused := Check(s.events()).Broken[FullTerm] == nil; excused != tc.excused {
			t.Errorf("%+v: the end was excused: %v", tc, excused)
		}
	}
}

func TestAChangeMustFindWhatTheOneBeforeLeft(t *testing.T) {
	lost, busy, exists := call(0, 1, 504, "outcome_unknown"), call(0, 1, 503, "unavailable"), call(1, 2, 409, "already_exists")
	answer := func(status int) []Call { return []Call{lost, call(1, 2, status, "")} }
	for name, tc := range map[string]struct {
		Change
		want []Promise
	}{
		"a creation":                     {Change{Creates: true, Tries: answer(201)}, nil},
		"a deletion":                     {Change{Tries: answer(204)}, nil},
		"a key whose secret was lost":    {Change{Creates: true, Secret: true, Tries: []Call{lost, exists}}, nil},
		"a repeat for a key":             {Change{Creates: true, Secret: true, Repeat: true, Tries: []Call{exists}}, nil},
		"a table came back":              {Change{Creates: true, Tries: answer(200)}, []Promise{ChangesOnce}},
		"a key came back":                {Change{Creates: true, Secret: true, Tries: []Call{busy, exists}}, []Promise{ChangesOnce}},
		"a repeat makes another key":     {Change{Creates: true, Secret: true, Repeat: true, Tries: answer(201)}, []Promise{ChangesOnce}},
		"an earlier deletion came again": {Change{Tries: answer(404)}, []Promise{ChangesOnce}},
		"no outcome":                     {Change{Tries: []Call{lost}}, []Promise{Progress}},
	} {
		if got := slices.Collect(maps.Keys(Check([]Event{{Change: &tc.Change}}).Broken)); !slices.Equal(got, tc.want) {
			t.Errorf("%s: broke %q, want %q", name, got, tc.want)
		}
	}
}

func TestADoubtOverAMissingTableIsExcusedOnlyByAnotherCall(t *testing.T) {
	hungUp, refused, missing := call(15, 15, 0, ""), call(15, 15, 404, TableMissing), call(16, 16, 504, TableMissing)
	for name, tc := range map[string]struct {
		tries []Call
		want  []Promise
	}{
		"an earlier call hung up":     {[]Call{hungUp, missing}, nil},
		"a twin was under way":        {[]Call{missing, call(15, 16, 404, TableMissing)}, nil},
		"there was no other call":     {[]Call{missing}, []Promise{Unharmed}},
		"an earlier call was refused": {[]Call{refused, missing}, []Promise{Unharmed}},
		"the doubt has another cause": {[]Call{hungUp, call(16, 16, 504, "outcome_unknown")}, []Promise{Unharmed}},
	} {
		s := newStory()
		s.fault.WaitLimit, s.lateOK.Call = 2*time.Second, call(17, 17, 200, "")
		events := s.events()
		for _, try := range tc.tries {
			events = append(events, Event{Attempt: &Attempt{Call: try, Txn: s.late.ID}})
		}
		if got := slices.Collect(maps.Keys(Check(events).Broken)); !slices.Equal(got, tc.want) {
			t.Errorf("%s: broke %q, want %q", name, got, tc.want)
		}
	}
	if missing.Refused() {
		t.Error("a sender may abandon a transaction that is in doubt")
	}
}

func TestEachLieIsCaught(t *testing.T) {
	like := func(r *Read, other Read) { r.Version, r.Row = other.Version, other.Row }
	for name, lie := range map[string]struct {
		want Promise
		tell func(*story)
	}{
		"a read misses an acknowledged write": {Linearizable, func(s *story) { like(&s.readEnd, s.readNew) }},
		"a read goes back on an earlier read": {Linearizable, func(s *story) { like(&s.readNext, s.readOld) }},
		"a read sees the future":              {Linearizable, func(s *story) { like(&s.readNext, s.readEnd) }},
		"a row vanishes":                      {Linearizable, func(s *story) { s.readAbsent.Span = s.readNext.Span }},
		"an add applies twice":                {Linearizable, func(s *story) { s.readNext.Row = `{"id":0,"balance":20,"writer":1,"memo":null}` }},
		"a refused write shows":               {Linearizable, func(s *story) { s.readEnd.Version = 260 }},
		"a repeat gets another timestamp":     {AtMostOnce, func(s *story) { s.addAgain.TS = 201 }},
		"a repeat of a commit fails":          {AtMostOnce, func(s *story) { s.addAgain = Attempt{s.staleNo.Call, 2, 0} }},
		"an outcome stays unknown":            {Progress, func(s *story) { s.shedNo.Status = 504 }},
		"an undocumented status":              {KnownAnswers, func(s *story) { s.shedNo.Status = 500 }},
		"a timestamp goes back":               {RealTimeOrder, func(s *story) { s.late.Ops[0].ID, s.lateOK.TS = 9, 150 }},
		"a timestamp is used twice":           {RealTimeOrder, func(s *story) { s.lateOK.TS = 200 }},
		"a false condition commits":           {Conditions, func(s *story) { s.add.Ops[0].IfVersion = new(uint64(99)) }},
		"a true condition fails":              {Conditions, func(s *story) { s.stale.Ops[0].IfVersion = new(uint64(200)) }},
		"an export is a tick late":            {ExactInstant, func(s *story) { s.export.TS = 300 }},
		"an export's body differs":            {ExactInstant, func(s *story) { s.export.Body = exported + exported }},
		"an export is stale":                  {FreshInstant, func(s *story) { s.export.Span = s.readEnd.Span }},
		"a resume is a byte off":              {IdenticalBytes, func(s *story) { s.head.Offset++ }},
		"a short body ends properly":          {IdenticalBytes, func(s *story) { s.head.Whole = true }},
		"a page ends inside a row":            {IdenticalBytes, func(s *story) { s.head.Whole, s.head.PageBytes = true, 7 }},
		"a lease is cut short":                {FullTerm, func(s *story) { s.export.Lease = 20 * time.Second }},
		"a busy export is called idle":        {FullTerm, func(s *story) { s.gone.Reason = "idle" }},
		"an export is released unasked":       {FullTerm, func(s *story) { s.gone.Reason = "released" }},
		"a write waits for an export node":    {Unharmed, func(s *story) { s.lateOK.End += time.Second }},
		"a write is refused meanwhile":        {Unharmed, func(s *story) { s.shedNo.Span = s.lateOK.Span }},
		"a pin waits for an export node":      {Unharmed, func(s *story) { s.pin[0].End += time.Second }},
		"a pin is refused meanwhile":          {Unharmed, func(s *story) { s.pin = append([]Call{call(13, 13, 429, "busy")}, s.pin...) }},
		"a lease is lengthened":               {Expiry, func(s *story) { s.tail.Span = call(30, 31, 0, "").Span }},
	} {
		s := newStory()
		lie.tell(s)
		if v := Check(s.events()); v.Broken[lie.want] == nil {
			t.Errorf("%s: broke %q, want %q", name, slices.Collect(maps.Keys(v.Broken)), lie.want)
		}
	}
}
