package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The errors of a [Bucket] wrap these, or [fs.ErrNotExist] or [fs.ErrExist] for an object.
var (
	// ErrUnavailable says that the same call may succeed later.
	ErrUnavailable = errors.New("the bucket is unavailable")
	// ErrDenied says that the credentials are missing or wrong, or do not allow the call.
	ErrDenied = errors.New("the bucket refuses access")
	// ErrNoBucket says that the bucket itself does not exist.
	ErrNoBucket = errors.New("there is no such bucket")
	// ErrChanged says that an object was replaced while it was being read.
	ErrChanged = errors.New("the object changed while it was being read")
	// ErrUnconditional says that the store cannot keep two writers from making one object.
	ErrUnconditional = errors.New("the store does not honour If-None-Match on writes, so two writers could overwrite each other unnoticed: use a store, or a version of it, that has conditional writes")
)

// passingCodes are the refusals of a request that may be right as it is.
var passingCodes = []string{"BadDigest", "ConditionalRequestConflict", "IncompleteBody", "InternalError", "OperationAborted", "RequestTimeout", "SlowDown"}

// statusOf returns the status of the store's answer, or zero if there was none.
func statusOf(err error) int {
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && answer.Response != nil {
		return answer.Response.StatusCode
	}
	return 0
}

func codeOf(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	return ""
}

// regionIn returns the bucket's region, if a refusal names it.
func regionIn(err error) string {
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && answer.Response != nil {
		return answer.Response.Header.Get("X-Amz-Bucket-Region")
	}
	return ""
}

// isPassing reports whether a request that has failed is worth sending again.
func isPassing(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, unsent := errors.AsType[*smithyhttp.RequestSendError](err)
	status := statusOf(err)
	_, unread := errors.AsType[*smithy.DeserializationError](err)
	cut := unread || status/100 == 2 // or a success had an error in its body
	busy := status >= 500 && status != http.StatusNotImplemented || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
	return unsent && !untrusted || cut || busy || slices.Contains(passingCodes, codeOf(err))
}

// pause returns how long to wait after a failed attempt, counted from 1.
func (p patience) pause(attempt int) time.Duration {
	most := min(p.longestPause, 250*time.Millisecond<<min(attempt, 10))
	return most/2 + rand.N(most/2)
}

// explain turns the library's error into one of this package's. What it returns does not wrap a network error, which callers would take for the cluster's.
func (b *Bucket) explain(ctx context.Context, doing, name string, err error) error {
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var kind error
	switch status, code := statusOf(err), codeOf(err); {
	case code == "NoSuchBucket":
		return fmt.Errorf("%s %s: %w", doing, b.URL(name), ErrNoBucket)
	case code == "NoSuchKey" || code == "NotFound":
		return fmt.Errorf("%s %s: %w", doing, b.URL(name), fs.ErrNotExist)
	case status == http.StatusForbidden || status == http.StatusUnauthorized || code == "ExpiredToken" || code == "InvalidToken":
		kind = ErrDenied
	case isPassing(err) || code == "NoSuchUpload":
		kind = ErrUnavailable
	default:
		return fmt.Errorf("%s %s: %s", doing, b.URL(name), gist(err))
	}
	return fmt.Errorf("%s %s: %w: %s", doing, b.URL(name), kind, gist(err))
}

// gist leaves out the library's account of its layers.
func gist(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return fmt.Sprintf("%d %s: %s", statusOf(err), refusal.ErrorCode(), refusal.ErrorMessage())
	} else if unsent, ok := errors.AsType[*smithyhttp.RequestSendError](err); ok {
		return unsent.Err.Error()
	}
	return err.Error()
}
