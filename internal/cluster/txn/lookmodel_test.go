package txn_test

import (
	"slices"
	"strings"
	"testing"
)

// This is a model of a read at one timestamp, which shares no code with the product. There are two rows. A transfer adds to the
// account and inserts the entry, a deposit shares the account with it, and a one-phase write replaces the entry.
// A row is the set of the transactions that it shows, and must be just those that ever commit at or below the read's timestamp.
// If that holds for each row by itself, no read of several shows half a transaction. So one search reads one row.

const account, entry = 0, 1

const transfer, deposit, single, transactions = 0, 1, 2, 3

type set uint8

func (s set) has(txn int) bool { return s>>txn&1 != 0 }

var writers = [2]set{account: 1<<transfer | 1<<deposit, entry: 1<<transfer | 1<<single}

// office is what one leader has of a row.
type office struct {
	prepared, logged set                 // in its log: the prepares, and the outcomes
	promised         [transactions]uint8 // likewise: what each holder will commit above

	previewed set
	found     [transactions]uint8 // like promised, from the meta group
	keeping   bool
	horizon   uint8
	kept      set // the writes that it can undo
	marked    bool
	proposed  bool // the one-phase write is on its way into its log
}

type stage uint8

const (
	unsent stage = iota
	confirmed
	waiting
	answered
)

type look struct {
	stage
	tenure       uint8
	barrier, saw set
}

type state struct {
	issued, highest uint8 // the last timestamp, and the last of a verdict
	ts              [transactions]uint8
	committed, lost set
	offices         [2][2]office // by row and tenure
	tenure          [2]uint8
	named           uint8 // the tenure that the one-phase write names
	sent, changed   bool  // that write; a leader

	at    uint8
	looks [2]look
}

type flaw string

const (
	noMark          flaw = "a one-phase write may pass beneath a read"
	ignoresProposed flaw = "a read does not wait for a one-phase write that is on its way into the log"
	anyTenure       flaw = "a one-phase write is taken by a leader that came after its timestamp"
	splitDropsMarks flaw = "a split forgets the reads"
	ignoresInserts  flaw = "a read waits only for the holders of rows that exist"
	ignoresQueued   flaw = "a read does not wait for a commit that has yet to have its turn"
	confirmsEarly   flaw = "the leader is confirmed before the timestamp is issued"
	horizonOfLog    flaw = "the horizon leaves out the previews"
	keepsOnlyLogged flaw = "a preview does not keep the version that it replaces"
)

// shown returns the commits that have had their turn, and the holders that are undecided.
func (s *state) shown(o *office) (shown, open set) {
	known := o.logged | o.previewed
	open = o.prepared &^ known
	for txn := range transactions {
		due := (known & s.committed).has(txn)
		for blocker := range transactions {
			due = due && (!open.has(blocker) || max(o.promised[blocker], o.found[blocker]) >= s.ts[txn])
		}
		if due {
			shown |= 1 << txn
		}
	}
	return shown, open
}

func (s *state) latest(among set) (ts uint8) {
	for txn := range transactions {
		if (among & s.committed).has(txn) {
			ts = max(ts, s.ts[txn])
		}
	}
	return ts
}

func (s *state) upTo(ts uint8) (all set) {
	for txn := range transactions {
		if s.committed.has(txn) && s.ts[txn] <= ts {
			all |= 1 << txn
		}
	}
	return all
}

func (o *office) inherited() office {
	return office{prepared: o.prepared, logged: o.logged, promised: o.promised}
}

type model struct {
	flaw
	row   int // that is read
	from  state
	yield func(event string, next state)
}

// when takes a step. Each leader that is keeping versions keeps those that the step replaces.
func (m model) when(possible bool, event string, step func(*state)) {
	if !possible {
		return
	}
	next := m.from
	step(&next)
	for row := range next.offices {
		for tenure := range next.offices[row] {
			o := &next.offices[row][tenure]
			before, _ := m.from.shown(&m.from.offices[row][tenure])
			after, _ := next.shown(o)
			if m.flaw == keepsOnlyLogged {
				before, after = before&m.from.offices[row][tenure].logged, after&o.logged
			}
			if l := next.looks[row]; uint8(tenure) < next.tenure[row] && (l.stage == unsent || l.stage == answered || l.tenure != 0) {
				*o = office{} // nobody will read it
			} else if o.keeping {
				o.kept |= after &^ before
			}
		}
	}
	m.yield(event, next)
}

func (m model) twoPhase(txn int) {
	s, everywhere := &m.from, true
	judged := (s.committed | s.lost).has(txn)
	for row, now := range s.tenure {
		if !writers[row].has(txn) {
			continue
		}
		prepared := s.offices[row][now].prepared.has(txn)
		everywhere = everywhere && prepared
		m.when(!prepared, "prepare", func(s *state) {
			o := &s.offices[row][now]
			o.prepared, o.promised[txn] = o.prepared|1<<txn, s.latest(o.logged|o.previewed)
		})
		if row != m.row {
			continue
		}
		m.when(judged, "log an outcome", func(s *state) { s.offices[row][now].logged |= 1 << txn })
		for tenure, o := range s.offices[row] { // a deposed leader goes on
			m.when(o.prepared.has(txn), "preview a commit or a finding", func(s *state) {
				if o := &s.offices[row][tenure]; s.committed.has(txn) {
					o.previewed |= 1 << txn
				} else {
					o.found[txn] = s.highest
				}
			})
		}
	}
	m.when(everywhere && !judged, "abort", func(s *state) { s.lost |= 1 << txn })
	m.when(everywhere && !judged, "commit", func(s *state) {
		s.issued++
		s.ts[txn], s.highest, s.committed = s.issued, s.issued, s.committed|1<<txn
	})
}

func (m model) onePhase() {
	s, now := &m.from, m.from.tenure[entry]
	m.when(s.ts[single] == 0, "take a timestamp for one phase", func(s *state) {
		s.issued++
		s.ts[single], s.named = s.issued, now
	})
	m.when(s.ts[single] != 0 && !s.sent, "propose one phase", func(s *state) {
		o := &s.offices[entry][now]
		s.sent, o.proposed = true, !o.marked || s.ts[single] > s.at || m.flaw == noMark
	})
	m.when(s.offices[entry][now].proposed, "apply one phase", func(s *state) {
		o := &s.offices[entry][now]
		shown, open := s.shown(new(o.inherited()))
		o.proposed = false
		if open == 0 && s.latest(shown) < s.ts[single] && (s.named == now || m.flaw == anyTenure) {
			o.logged, s.committed = o.logged|1<<single, s.committed|1<<single
		}
	})
}

func (m model) leaders(row int) {
	succeed := func(s *state) { s.changed, s.tenure[row], s.offices[row][1] = true, 1, s.offices[row][0].inherited() }
	m.when(!m.from.changed, "elect", succeed)
	m.when(!m.from.changed, "split", func(s *state) {
		succeed(s)
		left := &s.offices[1-row][0]
		was := *left
		*left = was.inherited()
		left.marked, left.proposed = was.marked && m.flaw != splitDropsMarks, was.proposed
	})
	m.when(row == m.row, "another read comes", func(s *state) { m.keep(s, &s.offices[row][s.tenure[row]]) })
}

func (m model) keep(s *state, o *office) {
	shown, _ := s.shown(o)
	if m.flaw == horizonOfLog {
		shown &= o.logged
	}
	if !o.keeping {
		o.keeping, o.horizon = true, s.latest(shown)
	}
}

func (m model) read(row int) {
	s, l := &m.from, m.from.looks[row]
	m.when(l.stage == unsent && (s.at != 0 || m.flaw == confirmsEarly), "confirm", func(s *state) {
		s.looks[row] = look{stage: confirmed, tenure: s.tenure[row]}
	})
	m.when(s.at != 0 && (l.stage == confirmed || l.stage == waiting), "look", func(s *state) {
		l, o := &s.looks[row], &s.offices[row][l.tenure]
		m.keep(s, o)
		if s.at < o.horizon {
			return
		}
		if l.stage == confirmed {
			l.stage, l.barrier, o.marked = waiting, o.prepared, true
		}
		if shown, _ := s.shown(o); !m.unsettled(s, row, o) {
			*l = look{stage: answered, saw: shown &^ (o.kept &^ s.upTo(s.at))}
		}
	})
}

func (m model) unsettled(s *state, row int, o *office) bool {
	shown, open := s.shown(o)
	for txn := range transactions {
		if (open & s.looks[row].barrier).has(txn) && max(o.promised[txn], o.found[txn]) < s.at && (m.flaw != ignoresInserts || row == account || shown != 0) {
			return true
		}
	}
	return (o.logged|o.previewed)&s.upTo(s.at)&^shown != 0 && m.flaw != ignoresQueued || o.proposed && s.ts[single] < s.at && m.flaw != ignoresProposed
}

func (m model) steps() {
	m.twoPhase(transfer)
	m.twoPhase(deposit)
	if m.row == entry {
		m.onePhase()
	}
	m.when(m.from.at == 0, "take the read's timestamp", func(s *state) { s.issued++; s.at = s.issued })
	for row := range writers {
		m.leaders(row)
	}
	m.read(m.row)
}

// search returns how many states there are, in how many the read has its answer, and the shortest way to a wrong one.
func search(planted flaw, row int) (states, complete int, wrong []string) {
	type visit struct {
		state
		from  int
		event string
	}
	visits, seen := []visit{{}}, map[state]bool{{}: true}
	for i := 0; i < len(visits); i++ {
		s := visits[i].state
		if l := s.looks[row]; l.stage == answered {
			complete++
			if l.saw != s.upTo(s.at)&writers[row] {
				for ; i != 0; i = visits[i].from {
					wrong = slices.Insert(wrong, 0, visits[i].event)
				}
				return len(visits), complete, wrong
			}
		}
		model{planted, row, s, func(event string, next state) {
			if next != s && !seen[next] {
				seen[next], visits = true, append(visits, visit{next, i, event})
			}
		}}.steps()
	}
	return len(visits), complete, nil
}

func TestNoOrderOfEventsShowsAWrongInstant(t *testing.T) {
	t.Parallel()
	for row := range writers {
		states, complete, wrong := search("", row)
		t.Log(states, "states, of which", complete, "have the answer")
		if wrong != nil || complete == 0 {
			t.Error(strings.Join(wrong, "; "))
		}
	}
}

func TestEachRuleOfAReadAtOneInstantIsNeeded(t *testing.T) {
	t.Parallel()
	for _, planted := range []flaw{noMark, ignoresProposed, anyTenure, splitDropsMarks, ignoresInserts, ignoresQueued, confirmsEarly, horizonOfLog, keepsOnlyLogged} {
		_, _, wrong := search(planted, account)
		if wrong == nil {
			_, _, wrong = search(planted, entry)
		}
		t.Log(planted, "-", strings.Join(wrong, "; "))
		if wrong == nil {
			t.Errorf("no read goes wrong if %s", planted)
		}
	}
}
