package meta

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A log of disk format 3 has deletions with neither a tag nor a date. That release guessed which of them were repeats, and
// refused those. This file makes the same guesses when such a log is replayed. No command that is proposed now sets these fields.

const unansweredTime, successorTime, leastRepeatPause = 10 * time.Minute, time.Hour, time.Second

// GuessedOrigin is the part of an [Origin] that only format 3 has.
type GuessedOrigin struct {
	Bare    bool   `msg:",omitempty"` // the client gave no id
	Undated bool   `msg:",omitempty"`
	Proxied bool   `msg:",omitempty"`
	Route   string `msg:",omitempty"` // the proxy or the client from which the node had it
}

// GuessedHistory and [History.Unanswered] are what only the commands of format 3 go by.
type GuessedHistory struct {
	Route      string    `msg:",omitempty"` // of the last deletion
	Questioned base.Time `msg:",omitempty"` // when a later one was last asked to come again
}

// Answering is the command by which a node said that it was about to answer a bare deletion.
type Answering struct {
	Subject Subject
	Freed   CatalogVersion
}

func (h *History) replayChange(o *Origin, deleted bool) {
	if !deleted {
		h.Questioned = 0
	} else {
		h.Route, h.Unanswered = o.Route, 0
		if o.Bare {
			h.Unanswered = o.Key
		}
	}
}

// replayGuesses returns the refusal of a deletion that was taken for a repeat or a late duplicate, or nil.
func (m *Machine) replayGuesses(o *Origin, s Subject, h History) *Result {
	awaited := h.Questioned != 0 && m.Now.Sub(h.Questioned) < unansweredTime
	var refusal Result
	switch {
	case o.Bare && h.Unanswered == o.Key && m.Now.Sub(h.Deleted) < unansweredTime && (h.Exists || o.Proxied):
		state := "The name is free"
		h.Unanswered = 0
		if h.Exists {
			state = "The name is in use again, and was left alone: to delete it, ask again"
		}
		refusal = failure(base.OutcomeUnknown, "this may be a repeat of a deletion of %s that was made but never answered. %s", s, state)
	case o.Undated && o.Proxied && h.Exists && h.Created <= o.Sent && h.Freed != 0 && h.Route != o.Route && m.Now.Sub(h.Created) < successorTime &&
		(o.Doubted || !awaited || m.Now.Sub(h.Questioned) < leastRepeatPause):
		refusal = failure(base.OutcomeUnknown, "this may be a late copy of a deletion of %s that was made another way. "+
			"The name is in use again, and was left alone: to delete it, ask again after Retry-After", s)
	default:
		return nil
	}
	if !awaited {
		h.Questioned = m.Now
	}
	refusal.Err.RetryAfter = 2 * leastRepeatPause
	m.setHistory(s, h)
	if o.Bare {
		m.noteDone(o, refusal, nil)
	}
	return &refusal
}

// replayAnswer completes the recorded result of a bare deletion that was made.
func (m *Machine) replayAnswer(c *Command, result *Result) {
	if s, deletes := c.Subject(); deletes && c.Origin.Bare {
		result.Answering = &Answering{s, m.Catalog.Version}
	}
}

func (m *Machine) answering(a *Answering) {
	if h := m.history(a.Subject); h.Freed == a.Freed {
		h.Unanswered = 0
		m.setHistory(a.Subject, h)
	}
}
