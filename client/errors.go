package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Code classifies an error. The values are those of the HTTP interface.
type Code = base.Code

// The error codes that a caller is likely to act on.
const (
	BadRequest         = base.BadRequest
	Unauthorized       = base.Unauthorized
	Forbidden          = base.Forbidden
	TableNotFound      = base.TableNotFound
	NotFound           = base.NotFound
	RowNotFound        = base.RowNotFound
	ExportNotFound     = base.ExportNotFound
	SnapshotNotFound   = base.SnapshotNotFound
	ConditionFailed    = base.ConditionFailed
	Overflow           = base.Overflow
	Conflict           = base.Conflict
	AlreadyExists      = base.AlreadyExists
	InUse              = base.InUse
	SnapshotExpired    = base.SnapshotExpired
	TableWritten       = base.TableWritten
	SnapshotLate       = base.SnapshotLate
	SnapshotDue        = base.SnapshotDue
	SourceOwned        = base.SourceOwned
	Deposed            = base.Deposed
	OutOfTurn          = base.OutOfTurn
	PreconditionFailed = base.PreconditionFailed
	TooLarge           = base.TooLarge
	Busy               = base.Busy
	Unavailable        = base.Unavailable
	OutcomeUnknown     = base.OutcomeUnknown
)

// CodeOf returns the code of an error from this package, or "" for nil.
// A failure to reach the cluster is [Unavailable].
func CodeOf(err error) Code { return base.CodeOf(err) }

// UnknownOutcomeError says that a change may or may not have been made, now or shortly.
// Its code is [OutcomeUnknown]. After any other error, the call changed nothing.
type UnknownOutcomeError struct {
	// IdempotencyKey, if not empty, makes a repeat of the call safe.
	IdempotencyKey string
	// Last is why the last attempt failed.
	Last error
}

func (e *UnknownOutcomeError) Error() string {
	return "the request may or may not have taken effect: " + e.Last.Error()
}

// Unwrap puts the code first, so that it is found before any code of the last attempt.
func (e *UnknownOutcomeError) Unwrap() []error {
	return []error{&Error{Code: OutcomeUnknown, Message: e.Error()}, e.Last}
}

// ErrNoContact is part of the error of an attempt, or of a call, if no node has answered this client yet.
// Either the link has been down from the start, or the URLs are wrong.
var ErrNoContact = errors.New("no Tidemark node has answered yet, so check the URL and the network")

const (
	errorHeader   = "Tidemark-Error" // every error of a node has it
	maxErrorBytes = 64 << 10
)

// failure is what went wrong with one attempt.
type failure struct {
	err         error
	code        Code // empty unless a node answered, or a proxy found the request too large
	transient   bool // another attempt may succeed
	uncertain   bool // the request may have taken effect
	settles     bool // the error is a transaction's outcome, whatever became of earlier attempts
	unreachable bool // no node takes connections at the address
	foreign     bool // something other than a node answered
	disowned    bool // whatever answered does not know our key, signature or paths
	retryAfter  time.Duration
}

// ended returns the error of a call whose context has ended. The context's cause goes in only as text. It is the caller's own error,
// and under an errgroup that of another call, so its code would say nothing true of this one.
func ended(ctx context.Context) error {
	if cause := context.Cause(ctx).Error(); cause != ctx.Err().Error() {
		return fmt.Errorf("%w: %s", ctx.Err(), cause)
	}
	return ctx.Err()
}

// linkFailure describes an attempt that may have been sent, and got no whole answer.
func linkFailure(n *node, err error) *failure {
	return &failure{err: fmt.Errorf("%s: %w", n.url, err), transient: true, uncertain: true}
}

// connectFailure describes an attempt that got no connection.
func connectFailure(n *node, err error) *failure {
	f := linkFailure(n, err)
	if op, ok := errors.AsType[*net.OpError](err); ok && (op.Op == "dial" || op.Op == "proxyconnect") {
		f.unreachable = true
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	if untrusted || notTLS {
		// If a node has answered at this address before, the settings are right, and something else has taken the node's place for now.
		f.transient, f.unreachable = n.answered.Load(), true
	}
	return f
}

// refusal describes an answer that is not the one that was asked for. It reads the body.
func refusal(n *node, resp *http.Response) *failure {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // the status says enough without it
	code := Code(resp.Header.Get(errorHeader))
	if code == "" {
		return foreignAnswer(n, resp, text)
	}
	n.noteAnswer()
	f := &failure{code: code, retryAfter: min(retryAfter(resp), longestRetryAfter)}
	f.settles = code == ConditionFailed || code == Overflow || resp.Header.Get(base.SettledHeader) == "true"
	var body struct{ Error *Error }
	if json.Unmarshal(text, &body) == nil && body.Error != nil && body.Error.Code == code {
		f.err = body.Error
	} else {
		f.err = base.Errorf(code, "%s answered %s (%s)", n.url, resp.Status, code)
	}
	switch code {
	case Busy, Unavailable, Conflict:
		f.transient = true
	case Unauthorized:
		f.disowned = true
	default:
		f.uncertain = resp.StatusCode >= http.StatusInternalServerError
		f.transient = f.uncertain
	}
	return f
}

// foreignAnswer describes an answer that no node gave, such as a proxy's 404, a redirect or a maintenance page.
// Its status proves nothing, since a proxy may show any page in place of an answer that it has lost.
func foreignAnswer(n *node, resp *http.Response, body []byte) *failure {
	switch {
	case resp.StatusCode == http.StatusRequestEntityTooLarge, resp.StatusCode == http.StatusRequestURITooLong,
		resp.StatusCode == http.StatusRequestHeaderFieldsTooLarge:
		return &failure{code: TooLarge, err: base.Errorf(TooLarge, "%s answered %s: if a proxy stands there, raise its limit", n.url, resp.Status)}
	case resp.StatusCode == http.StatusBadRequest && wantsTLS.Match(body):
		return &failure{err: fmt.Errorf("%s takes only TLS: use https://", n.url)}
	}
	status := resp.Status
	if to, err := resp.Location(); err == nil {
		status += fmt.Sprintf(" (to %s://%s)", to.Scheme, to.Host) // the rest could hold a download's signature
	}
	return &failure{
		err:       fmt.Errorf("%s answered %s, and not as a Tidemark node does", n.url, status),
		transient: true, uncertain: true, foreign: true,
		disowned: resp.StatusCode < http.StatusInternalServerError,
		// A maintenance page may say to retry after an hour, and yet be gone in seconds.
		retryAfter: min(retryAfter(resp), longBackoff),
	}
}

// wantsTLS matches what a node, and nginx, say to plain HTTP on a port for TLS.
var wantsTLS = regexp.MustCompile(`HTTP request to an HTTPS server|HTTP request was sent to HTTPS port`)

// longestRetryAfter bounds the wait on a node's forecast, which can be hours. Room comes sooner if another export is deleted.
const longestRetryAfter = 20 * time.Second

func retryAfter(resp *http.Response) time.Duration {
	seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // zero if it is absent or a date
	return time.Duration(seconds) * time.Second
}

func isNotFound(code Code) bool {
	return code == base.NotFound || code == TableNotFound || code == SnapshotNotFound
}
