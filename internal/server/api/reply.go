package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/signing"
)

const methodNotAllowed base.Code = "method_not_allowed"

// statuses is the one place that maps error codes to HTTP.
var statuses = map[base.Code]int{
	base.BadRequest:           http.StatusBadRequest,
	base.BadToken:             http.StatusBadRequest,
	base.Unauthorized:         http.StatusUnauthorized,
	base.Forbidden:            http.StatusForbidden,
	base.NotFound:             http.StatusNotFound,
	base.TableNotFound:        http.StatusNotFound,
	base.RowNotFound:          http.StatusNotFound,
	base.ExportNotFound:       http.StatusNotFound,
	base.SnapshotNotFound:     http.StatusNotFound,
	methodNotAllowed:          http.StatusMethodNotAllowed,
	base.ConditionFailed:      http.StatusConflict,
	base.Overflow:             http.StatusConflict,
	base.Conflict:             http.StatusConflict,
	base.AlreadyExists:        http.StatusConflict,
	base.InUse:                http.StatusConflict,
	base.PastEnd:              http.StatusConflict,
	base.TableWritten:         http.StatusConflict,
	base.SnapshotLate:         http.StatusConflict,
	base.SnapshotDue:          http.StatusConflict,
	base.SourceOwned:          http.StatusConflict,
	base.Deposed:              http.StatusConflict,
	base.OutOfTurn:            http.StatusConflict,
	base.SnapshotExpired:      http.StatusGone,
	base.PreconditionFailed:   http.StatusPreconditionFailed,
	base.PreconditionRequired: http.StatusPreconditionRequired,
	base.TooLarge:             http.StatusRequestEntityTooLarge,
	base.RangeNotSatisfiable:  http.StatusRequestedRangeNotSatisfiable,
	base.Busy:                 http.StatusTooManyRequests,
	base.Unavailable:          http.StatusServiceUnavailable,
	base.OutcomeUnknown:       http.StatusGatewayTimeout,
}

// These header values are shared by all responses, to save the hot paths an allocation.
var (
	jsonType = []string{"application/json"}
	noStore  = []string{"no-store"}
)

// fail answers with an error. Nothing may have been written yet.
func (s *server) fail(c *call, err error) {
	e := base.AsError(err)
	s.metrics.errors.WithLabelValues(string(e.Code)).Inc()
	c.replyError(e)
}

func (c *call) replyError(e *base.Error) {
	status, ok := statuses[e.Code]
	if !ok {
		status = http.StatusInternalServerError
	}
	h := c.w.Header()
	h.Set("Tidemark-Error", string(e.Code))
	if e.Code == base.Busy || e.Code == base.Unavailable || e.RetryAfter > 0 {
		h.Set("Retry-After", strconv.Itoa(int(max(1, math.Ceil(e.RetryAfter.Seconds())))))
	}
	switch e.Code {
	case base.Unauthorized:
		h.Set("WWW-Authenticate", "Bearer")
	case base.Busy, base.Unavailable:
		if wouldSaveBody(c.r) {
			c.w.WriteHeader(status)
			return
		}
	}
	_ = c.reply(status, map[string]*base.Error{"error": e}) // strings always encode
}

// wouldSaveBody reports whether a download tool would take an error's body for the start
// of the file, and append to it when it tries again.
func wouldSaveBody(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, signing.DownloadPrefix) && r.Header.Get("Range") == "" && !accepts(r.Header, "Accept", "application/json")
}

// accepts reports whether a header such as Accept names a value, with a weight above zero.
// A wildcard does not count: clients send those without being able to handle everything.
func accepts(h http.Header, header, value string) bool {
	for _, line := range h.Values(header) {
		for item := range strings.SplitSeq(strings.ToLower(line), ",") {
			name, parameters, _ := strings.Cut(item, ";")
			if strings.TrimSpace(name) != value {
				continue
			}
			_, weight, weighted := strings.Cut(parameters, "q=")
			q, _ := strconv.ParseFloat(strings.TrimSpace(weight), 64)
			return !weighted || q > 0
		}
	}
	return false
}

func (c *call) reply(status int, body any) error {
	encoded, err := encode(body)
	if err == nil {
		c.replyEncoded(status, encoded)
	}
	return err
}

func encode(body any) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(body)
	return encoded.Bytes(), err
}

func (c *call) replyEncoded(status int, body []byte) {
	c.w.Header()["Content-Type"] = jsonType
	c.w.WriteHeader(status)
	_, _ = c.w.Write(body) // if the client has gone, there is nobody to tell
}

// replyDone answers 204 unless the work failed, or 202 if it is pending.
func (c *call) replyDone(err error) error {
	if pending, ok := errors.AsType[*base.PendingError](err); ok {
		c.w.Header().Set("Retry-After", "1")
		return c.reply(http.StatusAccepted, pending)
	}
	if err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func createdOrOK(created bool) int {
	if created {
		return http.StatusCreated
	}
	return http.StatusOK
}
