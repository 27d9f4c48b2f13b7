package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// clockLag allows for this node's count of the cluster's time being behind the meta leader's. Without
	// it, a request with no date could seem older than the change that its client had made just before.
	clockLag = time.Second
)

// change is what is known of a request that may be a repeat, or may have been held up on its way.
type change struct {
	idempotencyKey string
	dated          bool      // its client gave the time
	sent           base.Time // a request with no date counts as sent when it came
	firstSent      base.Time // a date as clients see it, or zero if that of the first try is not known
	// These are set if it is a follower's.
	turn  *base.Turn
	whole *base.Position
}

// identify reads the headers of a request that changes something. Call it before waiting for anything, such as the body.
func (s *server) identify(c *call) (change, error) {
	ch := change{idempotencyKey: c.r.Header.Get(idempotencyHeader), sent: s.Cluster.Now().Add(clockLag)}
	if _, given := c.r.Header[idempotencyHeader]; given && ch.idempotencyKey == "" {
		return ch, base.Errorf(base.BadRequest, "the Idempotency-Key is blank: give one, or leave the header out")
	}
	for _, name := range [...]string{idempotencyHeader, base.SentHeader, base.FirstSentHeader} {
		if len(c.r.Header[name]) > 1 { // a proxy might pass on the first, the last or all of them joined
			return ch, base.Errorf(base.BadRequest, "the request has several %s headers: give only one", name)
		}
	}
	var err error
	if ch.turn, ch.whole, err = c.readTurn(); err != nil {
		return ch, err
	}
	if c.r.Header[base.SentHeader] != nil {
		date, err := s.pastDate(c, base.SentHeader)
		if err != nil {
			return ch, err
		}
		ch.sent, ch.dated = c.view.Era.TimeOf(date), true
	}
	if c.r.Header[base.FirstSentHeader] != nil { // one from the future could pass for later than a recovery that has yet to come
		ch.firstSent, err = s.pastDate(c, base.FirstSentHeader)
	} else if ch.idempotencyKey == "" && c.view != nil { // only this node can repeat it
		ch.firstSent = c.view.Era.Date(ch.sent)
	}
	return ch, err
}

// pastDate returns the date in one of a request's headers, once that has come.
func (s *server) pastDate(c *call, header string) (base.Time, error) {
	date, ok := base.ParseTime(c.r.Header.Get(header))
	if !ok {
		return 0, base.Errorf(base.BadRequest, "%s must be a number from the header %s, not %.100q", header, base.TimeHeader, c.r.Header.Get(header))
	}
	if c.view == nil { // a signed URL needs no key
		if err := c.adopt(s.Cluster.View()); err != nil {
			return 0, err
		}
	}
	return date, s.awaitDate(c, header, date)
}

// awaitDate returns once a request's date has come. So no duplicate takes effect before its date,
// and whatever follows its effect is later than the date of any duplicate that was held up.
func (s *server) awaitDate(c *call, header string, date base.Time) error {
	ahead := c.view.Era.TimeOf(date).Sub(s.Cluster.Now())
	if ahead > base.DateTolerance {
		if err := s.refresh(c); err != nil { // it may be this node's clock that is wrong
			return err
		}
		ahead = c.view.Era.TimeOf(date).Sub(s.Cluster.Now())
	}
	switch {
	case ahead <= 0:
		return nil
	case ahead > base.DateTolerance:
		return base.Errorf(base.Conflict, "%s is in the future. It must be the cluster's time, which is not a time of day: take it from the header %s, which is now %s",
			header, base.TimeHeader, s.date(c.view))
	}
	defer s.tellTime(c) // or a client whose clock runs fast would wait for every commit
	return wait.For(c.ctx(), ahead)
}

// repeat identifies a request by its key, its Idempotency-Key header and its content.
// It is empty if there is no such header.
func (ch *change) repeat(key *meta.Key, content []byte) string {
	if ch.idempotencyKey == "" {
		return ""
	}
	var scratch [128]byte
	prefix := binary.BigEndian.AppendUint64(scratch[:0], uint64(key.ID))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(ch.idempotencyKey)))
	h := sha256.New()
	h.Write(append(prefix, ch.idempotencyKey...))
	h.Write(content)
	return string(h.Sum(scratch[:0])[:16])
}

// requireDate refuses a transaction that has an id and no date. Its outcome is not kept for good, and after that only a date could stop a late duplicate.
func (s *server) requireDate(c *call) error {
	if c.change.idempotencyKey == "" || c.change.dated {
		return nil
	}
	return base.Errorf(base.PreconditionRequired, "a transaction with an %s needs a date too, so that a late duplicate cannot be applied again: send the header %q, with the time that answers give as %s",
		idempotencyHeader, s.exampleDate(c), base.TimeHeader)
}

// errForgotten refuses a transaction for which [call.outlastsOutcome] holds.
var errForgotten = base.Errorf(base.PreconditionFailed, "the transaction was first sent over %.0f minutes ago, or before an outage, so its outcome may have been forgotten: "+
	"no retry can settle it, so read its rows to see whether it committed", base.RepeatWindow.Minutes())

// outlastsOutcome reports whether a transaction is a retry that was sent too long after its first try.
func (c *call) outlastsOutcome() bool {
	return c.change.idempotencyKey != "" && c.change.firstSent != 0 && c.change.sent.Sub(c.view.Era.TimeOf(c.change.firstSent)) > base.RepeatWindow
}

// date returns the present time as clients see it.
func (s *server) date(v *meta.View) string { return v.Era.Date(s.Cluster.Now()).Header() }

func (s *server) exampleDate(c *call) string { return base.SentHeader + ": " + s.date(c.view) }

// tableAsSent returns a table, unless the request may be meant for an earlier one of that name. That one's records of outcomes went with it.
func (s *server) tableAsSent(c *call, name string) (*meta.OpenTable, error) {
	t, err := s.table(c, name)
	if err != nil {
		return nil, err
	}
	if refusal := meta.Superseded(name, t.Succeeded, c.change.sent); refusal != nil {
		return nil, refusal
	}
	return t, nil
}

// tableInTime is [server.tableAsSent] for a request whose age nothing else checks.
func (s *server) tableInTime(c *call, name string) (*meta.OpenTable, error) {
	if !c.change.dated { // partners send no date, and do not expect to be asked for one
		return s.table(c, name)
	}
	if refusal := meta.Overdue(c.change.sent, s.Cluster.Now()); refusal != nil {
		return nil, refusal
	}
	return s.tableAsSent(c, name)
}

// allowForRepeat returns the answer to a request that has failed. A proxy sends a DELETE to the next node if the first does not answer,
// and tells neither that node nor its client. So a node that could not look at the request must not say that nothing has changed.
func (c *call) allowForRepeat(err error) error {
	e := base.AsError(err)
	if c.r.Method != http.MethodDelete || e.Code != base.Unavailable && e.Code != base.Busy {
		return err
	}
	unknown := base.Errorf(base.OutcomeUnknown, "%v: this try of the deletion has changed nothing, but a proxy may have sent another, so send it again", err)
	unknown.RetryAfter = max(e.RetryAfter, time.Second)
	return unknown
}

// origin describes an admin's change. settings are all that it asks for. Their encoding is part of every recorded id, and so must not change.
func (c *call) origin(settings ...any) *meta.Origin {
	content, _ := encode(append(settings, c.r.Pattern)) // plain values always encode
	id := c.change.repeat(c.key, content)
	if id == "" {
		id = rand.Text() // for this node's own retries
	}
	o := &meta.Origin{ID: []byte(id), Key: c.key.ID, Sent: c.change.sent, Doubted: c.mayBeRetried(), Turn: c.change.turn}
	if c.view.ClusterVersion >= meta.FirstSentSince {
		o.FirstSent = c.change.firstSent
	}
	return o
}

// mayBeRetried is [meta.Origin.Doubted] as the request arrives. Before version 5 that also made a refusal of the date stand, which a retry must be able to mend.
func (c *call) mayBeRetried() bool {
	return c.change.idempotencyKey != "" && c.view.ClusterVersion >= meta.RecordedRefusalsSince
}

// once gives a change that the meta group does not make itself the same record of its outcome. Two duplicates may both do the work if they overlap.
func (s *server) once(c *call, work func() error, settings ...any) error {
	if !c.mayBeRetried() {
		return work()
	}
	o := c.origin(settings...)
	if made, err := s.Cluster.WasMade(c.ctx(), o); made || err != nil {
		return err
	}
	refusal := base.AsError(work())
	o.Sent = s.Cluster.Now() // the work may have outlasted the date
	return s.Cluster.Record(c.ctx(), o, refusal)
}

// deleteNamed makes and answers a deletion. Its audit line has the message what, and the name in the given field.
func (s *server) deleteNamed(c *call, what, field, name string, remove func(context.Context, *meta.Origin, string) error) error {
	origin, err := s.deletion(c, name)
	if err != nil {
		return err
	}
	end := s.beginChange(c, what, field, name)
	return c.replyDone(end(true, remove(c.ctx(), origin, name)))
}

// deletion is origin for the deletion of a name that can be used again. The request must say which holder of the name it means, by its etag or by a date.
func (s *server) deletion(c *call, name string) (*meta.Origin, error) {
	tags := ifMatch(c.r.Header)
	if tags == nil && (c.change.idempotencyKey == "" || !c.change.dated) {
		_, path, _ := strings.Cut(c.r.Pattern, " ")
		list, _, _ := strings.Cut(path, "/{")
		return nil, base.Errorf(base.PreconditionRequired, `a deletion must say which %.200q it means, since a repeat could delete the next of that name: `+
			`send "If-Match: ETAG", with its etag from GET %s, or else both "%s: RANDOM-TEXT" and %q`, name, list, idempotencyHeader, s.exampleDate(c))
	}
	o := c.origin(name)
	if tags != nil {
		o = c.origin(name, tags)
	}
	o.IfMatch = tags
	return o, nil
}

// ifMatch returns the tags that a request names, with or without their quotes, or nil if it would take any.
func ifMatch(h http.Header) (tags []meta.ETag) {
	for _, line := range h.Values("If-Match") {
		for tag := range strings.SplitSeq(line, ",") {
			// A proxy that compresses an answer marks its tag as weak.
			tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/")
			switch tag {
			case "*":
				return nil
			case "":
			default:
				tags = append(tags, meta.ETag(strings.Trim(tag, `"`)))
			}
		}
	}
	return tags
}

// tellTime gives the client the cluster's time, if this node knows it.
func (s *server) tellTime(c *call) {
	if view, err := s.Cluster.View(); err == nil {
		c.w.Header().Set(base.TimeHeader, s.date(view))
	}
}
