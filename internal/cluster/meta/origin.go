package meta

import (
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// An admin's change names what it acts on, and a name can be used again. So a copy that is
// repeated or late could delete a successor, or bring back what was deleted. Four rules stop it:
//   - A change that was made is recorded under its request's id for good, and a repeat gets the first result.
//   - A copy does not undo a change to its name that was made after the copy was sent.
//   - A bare deletion, which has no id, is not made if it is the first to follow one that was never answered.
//   - An undated deletion that a proxy may have held since before its name was last deleted is made only if it is sent again.

// unansweredTime is how long a proxy or a client is expected to go on repeating a bare deletion.
const unansweredTime = 10 * time.Minute

// A deletion that may have been held is questioned for successorTime after its name was taken again. All the copies that a proxy
// has held come at once, so only one that comes between leastRepeatPause and unansweredTime after the first counts as a repeat.
const successorTime, leastRepeatPause = time.Hour, time.Second

// Origin says where an admin's change comes from.
type Origin struct {
	ID   []byte // the same in every copy of the request
	Key  KeyID
	Sent base.Time // when this copy left its client, as far as that is known
	// Bare says that the client gave no id, so that only the copies that one node makes share this one.
	Bare bool `msg:",omitempty"`
	// Proxied says that it came through a proxy, which may have sent it before without its client's knowledge.
	Proxied bool `msg:",omitempty"`
	Undated bool `msg:",omitempty"` // Sent is only when it reached a node
	// Route tells the proxies and the clients from which nodes get deletions apart.
	Route string `msg:",omitempty"`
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
	// Route is that of the last deletion, and Questioned is when a later one was last asked to come again.
	Route      string    `msg:",omitempty"`
	Questioned base.Time `msg:",omitempty"`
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
		h.Unanswered = 0
		return m.question(c.Origin, s, h, refusal)
	case deletes && h.Exists && h.Created > c.Origin.Sent:
		return Result{Err: tooLate(fmt.Sprintf("%s was created after this request was sent", s))}
	case deletes && m.mayHaveBeenHeld(c.Origin, h):
		return m.question(c.Origin, s, h, failure(base.OutcomeUnknown, "this may be a late copy of a deletion of %s that was made another way. "+
			"The name is in use again, and was left alone: to delete it, ask again after Retry-After", s))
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

// mayHaveBeenHeld reports whether a deletion could be one whose client gave up on a stalled proxy, and deleted the name another way.
// Such a copy is not sent again, and nothing else tells it from a new request. Its id does not, since the proxy may have made that.
func (m *Machine) mayHaveBeenHeld(o *Origin, h History) bool {
	if !o.Undated || !o.Proxied || !h.Exists || h.Freed == 0 || h.Route == o.Route || m.Now.Sub(h.Created) >= successorTime {
		return false
	}
	// A doubted copy was sent again by its node, which shows nothing of its client.
	return o.Doubted || !m.awaitsRepeat(h) || m.Now.Sub(h.Questioned) < leastRepeatPause
}

func (m *Machine) awaitsRepeat(h History) bool {
	return h.Questioned != 0 && m.Now.Sub(h.Questioned) < unansweredTime
}

// question refuses a deletion in such a way that its client, if it is still there, can insist.
func (m *Machine) question(o *Origin, s Subject, h History, refusal Result) Result {
	if !m.awaitsRepeat(h) {
		h.Questioned = m.Now
	}
	refusal.Err.RetryAfter = 2 * leastRepeatPause
	m.setHistory(s, h)
	if o.Bare { // only its node repeats this id. A client insists under the same one
		m.noteDone(o, refusal, nil)
	}
	return refusal
}

func (m *Machine) noteChange(o *Origin, s Subject, deleted bool) {
	if s == "" {
		return
	}
	h := m.history(s)
	if h.Exists = !deleted; h.Exists {
		h.Created, h.Questioned = m.Now, 0
	} else if h.Deleted, h.Freed, h.Route, h.Unanswered = m.Now, m.Catalog.Version, o.Route, 0; o.Bare {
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
