package client

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Code classifies an error. The values are those of the HTTP interface.
type Code = base.Code

// The error codes that a caller is likely to act on.
const (
	BadRequest       = base.BadRequest
	Unauthorized     = base.Unauthorized
	Forbidden        = base.Forbidden
	TableNotFound    = base.TableNotFound
	RowNotFound      = base.RowNotFound
	ExportNotFound   = base.ExportNotFound
	SnapshotNotFound = base.SnapshotNotFound
	ConditionFailed  = base.ConditionFailed
	Overflow         = base.Overflow
	Conflict         = base.Conflict
	AlreadyExists    = base.AlreadyExists
	InUse            = base.InUse
	SnapshotExpired  = base.SnapshotExpired
	TooLarge         = base.TooLarge
	Busy             = base.Busy
	Unavailable      = base.Unavailable
	OutcomeUnknown   = base.OutcomeUnknown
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

const maxErrorBytes = 64 << 10

// failure is what went wrong with one attempt.
type failure struct {
	err        error
	code       Code // empty unless a node answered
	transient  bool // another attempt may succeed
	uncertain  bool // the request may have taken effect
	disowned   bool // the node does not know our key or signature
	retryAfter time.Duration
}

// linkFailure describes an attempt that got no whole answer.
func linkFailure(n *node, err error) *failure {
	f := &failure{err: fmt.Errorf("%s: %w", n.url, err), transient: true, uncertain: true}
	if op, ok := errors.AsType[*net.OpError](err); ok && (op.Op == "dial" || op.Op == "proxyconnect") {
		f.uncertain = false
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	if untrusted || notTLS {
		f.transient, f.uncertain = false, false
	}
	return f
}

// refusal describes an answer other than success.
func refusal(n *node, resp *http.Response) *failure {
	f := &failure{code: Code(resp.Header.Get("Tidemark-Error"))}
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
		f.retryAfter = time.Duration(seconds) * time.Second
	}
	var body struct{ Error *Error }
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // the status says enough without it
	switch {
	case json.Unmarshal(text, &body) == nil && body.Error != nil && body.Error.Code != "":
		f.err, f.code = body.Error, body.Error.Code
	case f.code != "":
		f.err = base.Errorf(f.code, "%s answered %s (%s)", n.url, resp.Status, f.code)
	case bytes.Contains(text, []byte("HTTP request to an HTTPS server")):
		f.err = fmt.Errorf("%s takes only TLS: use https://", n.url)
	default:
		f.err = fmt.Errorf("%s answered %s, and not as a Tidemark node does", n.url, resp.Status)
	}

	switch f.code {
	case Busy, Unavailable, Conflict:
		f.transient = true
	case Unauthorized:
		f.disowned = true
	default: // outcome_unknown, or a proxy's own error
		f.uncertain = resp.StatusCode >= http.StatusInternalServerError
		f.transient = f.uncertain || resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusRequestTimeout
	}
	return f
}

func isNotFound(code Code) bool {
	return code == base.NotFound || code == TableNotFound || code == SnapshotNotFound
}
