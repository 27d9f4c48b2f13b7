package meta

import (
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// An admin's change names what it acts on, and a name can be used again. So a copy that is
// repeated or late could delete a successor, or bring back what was deleted. Three rules stop it:
//   - A change that was made is recorded under its request's id for good, and a repeat gets the first result.
//   - A copy does not undo a change to its name that was made after the copy was sent.
//   - A bare deletion, which has no id, is not made if it is the first to follow one that was never answered.

// unansweredTime is how long a proxy or a client is expected to go on repeating a bare deletion.
const unansweredTime = 10 * time.Minute

// Origin says where an admin's change comes from.
type Origin struct {
	ID   []byte // the same in every copy of the request
	Key  KeyID
	Sent base.Time // when this copy left its client, as far as that is known
	// Bare says that the client gave no id, so that only the copies that one node makes share this one.
	Bare bool `msg:",omitempty"`
	// Proxied says that it came through a proxy, which may have sent it before without its client's knowledge.
	Proxied bool `msg:",omitempty"`
	// Doubted says that another copy may still be on its way. A refusal is then recorded too, so that it stands.
	Doubted bool `msg:",omitempty"`
}

// Subject is the name that a change acts on, after its kind: `table "ledger"`.
type Subject string

func subject(kind, name string) Subject { return Subject(fmt.Sprintf("%s %q", kind, name)) }

// Subject returns what a command creates or deletes, if it does either.
func (c *Command) Subject() (s Subject, deletes bool) {
	switch {
	case c.CreateTable != nil:
		return subject("table", c.CreateTable.Definition.Name), false
	case c.DeleteTable != "":
		return subject("table", c.DeleteTable), true
	case c.CreateKey != nil:
		return subject("key", c.CreateKey.Name), false
	case c.DeleteKey != "":
		return subject("key", c.DeleteKey), true
	case c.CreateSchedule != nil:
		return subject("schedule", c.CreateSchedule.Name), false
	case c.DeleteSchedule != "":
		return subject("schedule", c.DeleteSchedule), true
	case c.DeleteSnapshot != "":
		return subject("snapshot", c.DeleteSnapshot), true
	}
	return "", false
}

// History is what is kept of the changes to one name.
type History struct {
	Created, Deleted base.Time // when each last happened
	Exists           bool
	// Freed is the first version of the catalog that shows the last deletion.
	Freed CatalogVersion
	// Unanswered is the key that made the last deletion, if that was bare and its node has yet to answer it.
	Unanswered KeyID
	Tables     []string `msg:",omitempty"` // of a snapshot
}

// Done is the record of a change.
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

// tooLate is the refusal of a copy that took too long to come. It has changed nothing.
func tooLate(why string) *base.Error {
	return base.Errorf(base.Conflict, "%s: send it again, with the present time if it has %s", why, base.SentHeader)
}

// screen returns the answer to a change that is on record, or may not be made any more. o may be nil.
func (m *Machine) screen(o *Origin, key *Key) *Result {
	var done Done
	switch {
	case o == nil:
		return nil
	case m.load(doneSpace+string(o.ID), &done):
		if key != nil && done.Result.Err == nil && string(done.Hash) != string(key.Hash[:]) {
			return new(failure(base.AlreadyExists, "this request has already created key %q, whose secret cannot be shown again: delete it, and create another", key.Name))
		}
		return &done.Result
	case m.key(o.Key) == nil:
		return new(failure(base.Unauthorized, "the API key has been deleted"))
	case m.Now.Sub(o.Sent) > base.RequestLifetime:
		return &Result{Err: tooLate("the request took too long to arrive")}
	}
	return nil
}

// Screen returns the answer to a command that is a repeat, or may not be made any more. Otherwise it returns nil.
func (m *Machine) Screen(c *Command) *Result { return m.screen(c.Origin, c.CreateKey) }

// administer applies a command that has an origin.
func (m *Machine) administer(term uint64, c *Command) Result {
	if answer := m.Screen(c); answer != nil {
		return *answer
	}
	s, deletes := c.Subject()
	h := m.history(s)
	switch {
	// A client that has itself repeated a deletion knows what "not found" may mean.
	case deletes && c.Origin.Bare && h.Unanswered == c.Origin.Key && m.Now.Sub(h.Deleted) < unansweredTime && (h.Exists || c.Origin.Proxied):
		state := "The name is free"
		if h.Exists {
			state = "The name is in use again, and was left alone: to delete it, ask again"
		}
		// Only one is refused. It may be a new request after all, and its client has no other way to say so.
		refusal := failure(base.OutcomeUnknown, "this may be a repeat of a deletion of %s that was made but never answered. %s", s, state)
		m.answering(&Answering{s, h.Freed})
		m.noteDone(c.Origin, refusal, nil)
		return refusal
	case deletes && h.Exists && h.Created > c.Origin.Sent:
		return Result{Err: tooLate(fmt.Sprintf("%s was created after this request was sent", s))}
	case !deletes && !h.Exists && h.Deleted > c.Origin.Sent:
		return Result{Err: tooLate(fmt.Sprintf("%s was deleted after this request was sent", s))}
	case c.CreateTable != nil && c.CreateTable.Known < h.Freed:
		return Result{Early: true}
	case c.CreateSchedule != nil && m.squatter(c.CreateSchedule) != nil && m.Catalog.Schedule(c.CreateSchedule.Name) == nil:
		return failure(base.AlreadyExists, "the live snapshot %q has a name that the schedule may need: delete it, or choose another name", m.squatter(c.CreateSchedule).Name)
	}
	before := m.Catalog.Version
	result := m.dispatch(term, c)
	if m.Catalog.Version != before {
		if m.noteChange(c.Origin, s, deletes); deletes && c.Origin.Bare {
			result.Answering = &Answering{s, m.Catalog.Version}
		}
	}
	if m.Catalog.Version != before || c.Origin.Doubted {
		m.noteDone(c.Origin, result, c.CreateKey)
	}
	return result
}

func (m *Machine) noteChange(o *Origin, s Subject, deleted bool) {
	if s == "" {
		return
	}
	h := m.history(s)
	if h.Exists = !deleted; h.Exists {
		h.Created = m.Now
	} else if h.Deleted, h.Freed, h.Unanswered = m.Now, m.Catalog.Version, 0; o.Bare {
		h.Unanswered = o.Key
	}
	m.setHistory(s, h)
}

func (m *Machine) noteDone(o *Origin, result Result, key *Key) {
	done := Done{Result: result}
	if key != nil {
		done.Hash = key.Hash[:]
	}
	m.store.Set(doneSpace+string(o.ID), statemachine.Encode(nil, &done))
}

// Answering says that a node is about to answer a bare deletion, so that nobody will repeat it.
type Answering struct {
	Subject Subject
	Freed   CatalogVersion // tells the deletion from others of the same name
}

func (m *Machine) answering(a *Answering) {
	if h := m.history(a.Subject); h.Freed == a.Freed {
		h.Unanswered = 0
		m.setHistory(a.Subject, h)
	}
}
