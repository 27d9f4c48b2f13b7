package ranges

import (
	"math"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// trace applies the commands whose effects are certain, and passes over the others. It then taints all that those name,
// and so passes over every later command that depends on any of that. See journal/mending-from-several-copies.md.
type trace struct {
	r      *Range
	follow base.Key
	stored statemachine.Lookup

	rows     map[base.Key]*taintedRow // with their history, locks and claims
	outcomes map[string]bool          // by the keys of their records
	receipts map[receipt]bool         // that may be held, or have an outcome
	skipped  map[TxnID]*Prepare       // that have no verdict yet
	verdicts map[TxnID]base.Timestamp // zero for an abort

	// These bound what the commands that were passed over can have done to the state.
	latest     base.Timestamp // no write is above it
	mayDelete  bool
	veto       base.Time
	refiled    bool     // a pin has ended, or undo records have begun, so a write would not now be filed as it was
	ownShelves bool     // some history may be on a shelf other than the common one
	fixed      []string // the prefixes of the pieces that have not changed
}

// Trace implements [statemachine.Tracer].
func (r *Range) Trace(follow base.Key, stored statemachine.Lookup) statemachine.Trace {
	t := &trace{
		r: r, follow: follow, stored: stored, latest: r.state.HighestWrite,
		rows: map[base.Key]*taintedRow{}, outcomes: map[string]bool{}, receipts: map[receipt]bool{}, skipped: map[TxnID]*Prepare{}, verdicts: map[TxnID]base.Timestamp{},
		ownShelves: slices.ContainsFunc(r.state.Buckets, func(b Bucket) bool { return b.Shelf != commonShelf }),
	}
	r.store = certainStore{r.store, t}
	r.state.SegmentBytes = math.MaxInt64 // so that no write scans a segment
	for _, p := range r.state.Pins {
		if p.Ready {
			t.fixed = append(t.fixed, piecePrefix(p.TS))
		}
	}
	for key, l := range r.locks {
		t.latest = max(t.latest, l.highest())
		if !t.knows(key) {
			t.taint(key)
		}
	}
	return t
}

// certainStore drops what the holders of a tainted row's lock write. They are still applied, for the sake of their other rows.
type certainStore struct {
	statemachine.Store
	t *trace
}

func (s certainStore) takes(key string) bool {
	prefix, ok := s.t.rowPrefix(key)
	return !ok || s.t.rows[base.Key(key[len(prefix):])] == nil
}

func (s certainStore) Set(key string, value []byte) {
	if s.takes(key) {
		s.Store.Set(key, value)
	}
}

func (s certainStore) Delete(key string) {
	if s.takes(key) {
		s.Store.Delete(key)
	}
}

func (t *trace) Range() base.RangeID { return t.r.state.Descriptor.ID }

func (t *trace) Apply(term uint64, encoded []byte) bool {
	var c Command
	if c.decode(encoded) != nil || !t.canFollow(&c) {
		return false
	}
	r := t.r
	r.advance(c.Now, c.KeepUntil)
	if !r.span().Contains(c.Key) || t.passesOver(&c) {
		return true
	}
	c.Convert = 0
	if c.Split != nil {
		c.Split.DivideHistory = false
	}
	t.refiled = t.refiled || c.Undo && !r.state.Undo && len(r.state.Pins) > 0 || slices.ContainsFunc(c.Unpin, func(ts base.Timestamp) bool { return r.pin(ts) != nil })
	t.noteVerdicts(&c)
	child := r.dispatch(term, &c).Child
	t.ownShelves = t.ownShelves || !r.state.OneShelf && len(r.state.Pins) > fewPins
	if child == nil {
		return true
	}
	var err error
	t.fixed = nil
	if child.Descriptor.Span.Contains(t.follow) {
		t.r, err = OpenSharing(child.State, r.store, r.tableOf)
	}
	return err == nil
}

// canFollow reports false for a command whose effects could be anywhere.
func (t *trace) canFollow(c *Command) bool {
	r := t.r
	switch {
	case len(r.state.Owed) > 0: // it is the first since a recovery
		return false
	case c.OnePhase != nil:
		return !c.OnePhase.Undated // the epoch of such an outcome depends on how many there have been
	case c.Prepare != nil:
		return !c.Prepare.Undated
	case c.Decide != nil:
		return !c.Decide.Undated && c.Decide.TS == 0
	case c.Arm != 0:
		return c.Arm <= r.state.LastArmed || c.Arm > t.latest
	case c.Split != nil: // which is refused unless every pin is ready
		return !slices.ContainsFunc(r.state.Pins, func(p Pin) bool { return p.Sealed && !slices.Contains(t.fixed, piecePrefix(p.TS)) })
	case c.Convert != 0:
		return !slices.ContainsFunc(r.state.Segments, func(s Segment) bool { return s.Erased < r.columns.LastDrop(r.columns.Revision()) }) && len(c.Alter) <= len(r.state.Changes)
	}
	return true
}

// passesOver reports whether a command's effects are uncertain, and then taints all that it could change.
func (t *trace) passesOver(c *Command) bool {
	switch r := t.r; {
	case c.OnePhase != nil && r.holdsAll(c.OnePhase.Writes):
		defer func() { t.latest = max(t.latest, c.OnePhase.TS) }()
		return t.passesOverOnePhase(receipt{c.Key, c.OnePhase.Repeat}, c.OnePhase)
	case c.Prepare != nil && r.holdsAll(c.Prepare.Writes):
		r.clearFrozenClaims(c.Now, c.Prepare)
		return t.passesOverPrepare(c.Prepare)
	case c.Decide != nil: // which aborts its attempt in any case
		at := receipt{c.Key, c.Decide.Repeat}
		found, certain := t.recall(at)
		if found || certain && c.Decide.Failure != nil {
			return false
		}
		t.noteVerdicts(c)
		r.abort(c.Decide.Txn)
		if c.Decide.Failure != nil {
			t.taintOutcome(at)
		} else {
			t.veto = max(t.veto, c.Decide.Txn.Began+1)
		}
		return true
	}
	return false
}

func (t *trace) passesOverOnePhase(at receipt, c *OnePhase) bool {
	found, certain := t.recall(at)
	uncertain := func(w Write) bool {
		return !t.knows(w.Key) || t.mayDelete && c.TS <= t.latest && t.r.current(w.Key).Row == nil // any deletion raises the floor of an absent row
	}
	if found || certain && !slices.ContainsFunc(c.Writes, uncertain) {
		return found
	}
	if c.Began != 0 {
		t.mayVeto(c.Began)
	}
	t.taintWrites(c.Writes, possibleWrite{ts: c.TS, outcome: t.taintOutcome(at), epoch: t.r.epoch()})
	return true
}

func (t *trace) passesOverPrepare(c *Prepare) bool {
	found, certain := t.recall(c.receipt())
	// When a sharer has its turn depends on the highest write to any row.
	uncertain := func(w Write) bool { return !t.knows(w.Key) || len(t.rows) > 0 && t.r.locks[w.Key] != nil }
	if found || certain && c.Txn.Began >= t.veto && !slices.ContainsFunc(c.Writes, uncertain) {
		return found
	}
	t.mayVeto(c.Txn.Began)
	t.skipped[c.Txn], t.receipts[c.receipt()] = c, true
	t.taintWrites(c.Writes, possibleWrite{txn: &c.Txn})
	return true
}

// mayVeto allows for [Range.overdue].
func (t *trace) mayVeto(began base.Time) {
	veto := t.r.state.Veto
	if t.r.overdue(began) {
		t.veto, t.r.state.Veto = max(t.veto, t.r.state.Veto), veto
	}
}

func (t *trace) knows(key base.Key) bool {
	if t.rows[key] != nil {
		return false
	}
	_, known := t.stored(statemachine.RowSpace + string(key))
	return known
}

// recall reports whether a transaction is known to have an outcome and, if not, whether it is known to have none, and who holds its receipt.
func (t *trace) recall(at receipt) (found, certain bool) {
	if at.repeat == "" {
		return false, true
	}
	certain = !t.receipts[at]
	for e := range t.r.epochs {
		key := e.prefix() + string(at.key) + at.repeat
		value, known := t.stored(key)
		found, certain = found || value != nil, certain && known
	}
	return found, certain
}

// taintOutcome returns the key under which an outcome would now be recorded, if any.
func (t *trace) taintOutcome(at receipt) string {
	if at.repeat == "" {
		return ""
	}
	key := t.r.epoch().prefix() + string(at.key) + at.repeat
	t.outcomes[key], t.receipts[at] = true, true
	return key
}

func (t *trace) noteVerdicts(c *Command) {
	switch {
	case c.Commit != nil:
		t.noteVerdict(c.Commit.Txn, c.Commit.TS)
	case c.Abort != nil:
		t.noteVerdict(*c.Abort, 0)
	case c.Decide != nil:
		t.noteVerdict(c.Decide.Txn, 0)
	case c.Findings != nil:
		for _, v := range c.Findings.Verdicts {
			if v.TS != 0 {
				t.noteVerdict(v.Txn, v.TS)
			}
		}
	}
}

// noteVerdict also records the outcome of a prepare that was passed over. An attempt commits only if all of its prepares have succeeded.
func (t *trace) noteVerdict(id TxnID, ts base.Timestamp) {
	if _, decided := t.verdicts[id]; decided {
		return
	}
	t.verdicts[id], t.latest = ts, max(t.latest, ts)
	if c := t.skipped[id]; c != nil && ts != 0 {
		delete(t.outcomes, t.taintOutcome(c.receipt()))
		t.r.record(c.receipt().key, c.Receipt, false, Outcome{TS: ts, Txn: id})
	}
	delete(t.skipped, id)
}

// rowPrefix returns what comes before the row key in the key of a row, or of an old version.
func (t *trace) rowPrefix(key string) (string, bool) {
	if strings.HasPrefix(key, statemachine.RowSpace) {
		return statemachine.RowSpace, true
	}
	prefix, shelved := statemachine.BucketOf(key)
	return prefix, shelved && !t.ownShelves
}

func (t *trace) IsTainted(key string) bool {
	if prefix, ok := t.rowPrefix(key); ok {
		row := t.rows[base.Key(key[len(prefix):])]
		if row == nil || prefix == statemachine.RowSpace {
			return row != nil && !row.redone
		}
		old, _ := t.stored(key) // each is written once
		return !row.historyRedone && old == nil
	}
	if strings.HasPrefix(key, statemachine.RepeatSpace) {
		return t.outcomes[key]
	}
	return !slices.ContainsFunc(t.fixed, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (t *trace) TaintedIn(in statemachine.Interval) (keys []string, known bool) {
	add := func(key string) {
		if in.Contains(key) && t.IsTainted(key) {
			keys = append(keys, key)
		}
	}
	if prefix, ok := t.rowPrefix(in.Start); ok {
		for key := range t.rows {
			add(prefix + string(key))
		}
		return keys, true
	}
	for key := range t.outcomes {
		add(key)
	}
	return keys, strings.HasPrefix(in.Start, statemachine.RepeatSpace) || !t.IsTainted(in.Start)
}
