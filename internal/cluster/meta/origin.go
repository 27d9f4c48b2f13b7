package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// An admin's change names what it acts on, and a name can be used again. So a duplicate that is
// repeated or late could delete a successor, or bring back what was deleted. Three rules stop it:
//   - A request's outcome is recorded under its id for as long as its key exists, even if it changed nothing, and a repeat gets that.
//   - A duplicate does not undo a change to its name that was made after the duplicate was sent.
//   - A deletion that gives an [ETag] deletes only what has that tag.

// Origin says where an admin's change comes from.
type Origin struct {
	ID   []byte // the same in every duplicate of the request
	Key  KeyID
	Sent base.Time // when this duplicate left its client, as far as that is known
	// IfMatch, unless it is nil, has the tags of which a deletion's object must have one.
	IfMatch []ETag `msg:",omitempty"`
	// Doubted says that another duplicate may yet come. An outcome that changes nothing is then recorded too, so that it stands.
	Doubted bool `msg:",omitempty"`

	GuessedOrigin `msg:",flatten"`

	// FirstSent is the date of the request's first try, as clients see dates, or zero if its client has not said.
	FirstSent base.Time `msg:",omitzero" since:"6"`
	// Turn is set if the change is a follower's.
	Turn *base.Turn `msg:",omitempty" since:"6"`
}

// Subject is the name that a change acts on, after its kind: `table "ledger"`.
type Subject string

func subject(kind, name string) Subject { return Subject(fmt.Sprintf("%s %q", kind, name)) }

// Subject returns what a command creates, changes or deletes. A change counts as making its subject anew.
func (c *Command) Subject() (s Subject, deletes bool) {
	switch {
	case c.CreateTable != nil:
		return subject("table", c.CreateTable.Definition.Name), false
	case c.AlterTable != nil:
		return subject("table", c.AlterTable.Name), false
	case c.DeleteTable != "":
		return subject("table", c.DeleteTable), true
	case c.CreateKey != nil:
		return subject("key", c.CreateKey.Name), false
	case c.changedKey() != "":
		return subject("key", c.changedKey()), false
	case c.DeleteKey != "":
		return subject("key", c.DeleteKey), true
	case c.CreateSchedule != nil:
		return subject("schedule", c.CreateSchedule.Name), false
	case c.DeleteSchedule != "":
		return subject("schedule", c.DeleteSchedule), true
	case c.DeleteSnapshot != "":
		return subject("snapshot", c.DeleteSnapshot), true
	case c.OpenSource != nil:
		return subject("source", c.OpenSource.Name), false
	case c.DeleteSource != "":
		return subject("source", c.DeleteSource), true
	}
	return "", false
}

// History is what is kept of the changes to one name.
type History struct {
	Created, Deleted base.Time // when each last happened
	Exists           bool
	// Freed is the first version of the catalog that shows the last deletion.
	Freed CatalogVersion
	// Unanswered, only in format 3, made the last deletion, if that was bare and its node had yet to answer it.
	Unanswered KeyID
	Tables     []string `msg:",omitempty"` // of a snapshot

	GuessedHistory `msg:",flatten"`
}

// Outcome is an answer that the leader has found without a command. It has changed nothing.
type Outcome struct {
	Err      *base.Error `msg:",omitempty"`
	Snapshot *Snapshot   `msg:",omitempty"` // that had the name already
}

// Done is the record of a request's outcome.
type Done struct {
	Result Result
	Hash   []byte `msg:",omitempty"` // of the key that it created
}

func (m *Machine) load(key string, into interface{ UnmarshalMsg([]byte) ([]byte, error) }) bool {
	value := m.store.Get(key)
	if value == nil {
		return false
	}
	if _, err := into.UnmarshalMsg(value); err != nil {
		panic(fmt.Sprintf("undecodable record %q: %v", key, err))
	}
	return true
}

func (m *Machine) history(s Subject) (h History) {
	m.load(historySpace+string(s), &h)
	return h
}

func (m *Machine) setHistory(s Subject, h History) {
	m.store.Set(historySpace+string(s), statemachine.Encode(nil, &h))
}

// Freed returns the first version of the catalog that lacks the last deleted table of a name, or zero.
func (m *Machine) Freed(table string) CatalogVersion { return m.history(subject("table", table)).Freed }

// ErrSecretShown answers the repeat of a key's creation.
func ErrSecretShown(name string) *base.Error {
	return base.Errorf(base.AlreadyExists, "this request has already created key %q, whose secret cannot be shown again: delete it, and create another", name)
}

// screen returns the answer to a change that is on record, or may not be made any more. o may be nil.
func (m *Machine) screen(o *Origin, key *Key) *Result {
	var done Done
	switch {
	case o == nil:
		return nil
	case m.load(doneSpace+string(o.ID), &done):
		if key != nil && done.Result.Err == nil && string(done.Hash) != string(key.Hash[:]) {
			return &Result{Err: ErrSecretShown(key.Name)}
		}
		return &done.Result
	case m.vetCaller(o.Key) != nil:
		return m.vetCaller(o.Key)
	}
	overdue, precedes := Overdue(o.Sent, m.Now), m.mayPrecedeRecovery(o)
	if overdue == nil || o.Sent == recalled && precedes != nil { // a recall that finds nothing lets its node do the work
		return precedes
	}
	return &Result{Err: overdue}
}

// Screen returns the answer to a command that is a repeat, or may not be made any more. Otherwise it returns nil.
func (m *Machine) Screen(c *Command) *Result {
	if m.hasDeleted(c) && !m.hasOutcome(c.Origin) {
		return &Result{}
	}
	answer := m.screen(c.Origin, c.CreateKey)
	if c.RotateKey != nil && answer != nil && answer.Key != nil && answer.Key.Hash != c.RotateKey.Hash {
		return new(failure(base.AlreadyExists, "this request has already rotated key %q, whose secret cannot be shown again: rotate it once more", answer.Key.Name))
	}
	return answer
}

// administer applies a command that has an origin.
func (m *Machine) administer(term uint64, c *Command) Result {
	if answer := m.Screen(c); answer != nil {
		return *answer
	}
	if refusal := m.supersededIn(c.tablesNamed(), c.Origin); refusal != nil {
		return *refusal
	}
	if refusal := m.mayRepeatUnseenLoss(c); refusal != nil {
		return *refusal
	}
	s, deletes := c.Subject()
	h, doomed := m.history(s), m.doomed(c)
	if deletes {
		if refusal := m.replayGuesses(c.Origin, s, h); refusal != nil {
			return *refusal
		}
	}
	switch {
	case c.Origin.IfMatch != nil && doomed != "" && !slices.Contains(c.Origin.IfMatch, doomed):
		return failure(base.PreconditionFailed, "If-Match does not give the etag of the present %s, which was left alone: list it again, to see whether it is the one that you mean", s)
	case c.Origin.IfMatch == nil && deletes && h.Exists && h.Created > c.Origin.Sent:
		return Result{Err: tooLate(fmt.Sprintf("%s was created after this request was sent", s))}
	case deletes && doomed == "" && m.Catalog.isPending(s): // "not found" would say that the deletion is complete
		m.noteDone(c.Origin, Result{}, nil)
		return Result{}
	case !deletes && !h.Exists && h.Deleted > c.Origin.Sent:
		return Result{Err: tooLate(fmt.Sprintf("%s was deleted after this request was sent", s))}
	case m.Format < earlyCreatesSince && c.CreateTable != nil && c.CreateTable.Known < h.Freed:
		return Result{Early: true}
	case c.CreateSchedule != nil && m.squatter(c.CreateSchedule) != nil && m.Catalog.Schedule(c.CreateSchedule.Name) == nil:
		return failure(base.AlreadyExists, "the live snapshot %q has a name that the schedule may need: delete it, or choose another name", m.squatter(c.CreateSchedule).Name)
	}
	before := m.Catalog.Version
	result := Result{Err: cmp.Or(m.precedesFollower(c), m.vetOwner(c))}
	if result.Err == nil {
		result = m.dispatch(term, c)
	}
	if c.Outcome != nil {
		result = Result{Err: c.Outcome.Err, Snapshot: c.Outcome.Snapshot}
	}
	if c.AlterTable != nil && result.Err == nil && m.Format >= alteredTablesSince {
		t := m.table(c.AlterTable.Name)
		result.Altered = &Altered{t.Definition, t.ETag()}
	}
	if m.Catalog.Version != before {
		m.noteChange(c.Origin, s, deletes)
		if deletes && c.Origin.IfMatch != nil {
			m.setOutcome(c.Origin.Key, deletionKey(c.Origin.Key, s, doomed), &Done{})
		}
		m.noteRecent(c.Origin, s)
		m.replayAnswer(c, &result)
	}
	if m.Catalog.Version != before || m.MustRecord(c.Origin, result) || m.Format < RecordedRefusalsSince && c.Origin.Doubted {
		m.noteDone(c.Origin, result, c.CreateKey)
	}
	return result
}

// MustRecord reports whether a result that has changed nothing may be given only once it is on record. o may be nil.
func (m *Machine) MustRecord(o *Origin, r Result) bool {
	return m.Format >= RecordedRefusalsSince && o != nil && o.Doubted && r.isOutcome() && !m.hasOutcome(o)
}

// isOutcome is false for an answer that did not judge the request, and leaves it to be sent again.
func (r *Result) isOutcome() bool {
	return r.Err == nil || !slices.Contains([]base.Code{base.Conflict, base.Busy, base.Unavailable, base.OutcomeUnknown, base.Unauthorized}, r.Err.Code)
}

func (m *Machine) hasOutcome(o *Origin) bool { return m.store.Get(doneSpace+string(o.ID)) != nil }

func (m *Machine) noteChange(o *Origin, s Subject, deleted bool) {
	if s == "" {
		return
	}
	h := m.history(s)
	h.Exists = !deleted
	if h.Exists {
		h.Created = m.Now
	} else {
		h.Deleted, h.Freed = m.Now, m.Catalog.Version
	}
	h.replayChange(o, deleted)
	m.setHistory(s, h)
}

func (m *Machine) noteDone(o *Origin, result Result, key *Key) {
	done := Done{Result: result}
	if key != nil {
		done.Hash = key.Hash[:]
	}
	m.setOutcome(o.Key, doneSpace+string(o.ID), &done)
}
