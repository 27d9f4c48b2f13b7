package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
)

// kind is an error's status, and its code in S3's words, by which tools decide whether to try again.
type kind struct {
	status int
	code   string
}

var (
	invalidArgument    = kind{http.StatusBadRequest, "InvalidArgument"}
	malformedSignature = kind{http.StatusBadRequest, "AuthorizationHeaderMalformed"}
	accessDenied       = kind{http.StatusForbidden, "AccessDenied"}
	wrongSignature     = kind{http.StatusForbidden, "SignatureDoesNotMatch"}
	skewed             = kind{http.StatusForbidden, "RequestTimeTooSkewed"}
	noSuchKey          = kind{http.StatusNotFound, "NoSuchKey"}
	preconditionFailed = kind{http.StatusPreconditionFailed, "PreconditionFailed"}
	invalidRange       = kind{http.StatusRequestedRangeNotSatisfiable, "InvalidRange"}
	internal           = kind{http.StatusInternalServerError, "InternalError"}
	notImplemented     = kind{http.StatusNotImplemented, "NotImplemented"}
)

// kinds translates the cluster's own errors. None becomes a 404, which tools take for an empty folder.
var kinds = map[base.Code]kind{
	base.BadRequest:      invalidArgument,
	base.Forbidden:       accessDenied,
	base.ExportNotFound:  {http.StatusForbidden, "InvalidAccessKeyId"},
	base.SnapshotExpired: {http.StatusGone, "SnapshotExpired"},
	base.Busy:            {http.StatusServiceUnavailable, "SlowDown"},
	base.Unavailable:     {http.StatusServiceUnavailable, "ServiceUnavailable"},
}

// refusal is an error that only S3's protocol has.
type refusal struct {
	kind
	message string
}

func (r *refusal) Error() string { return r.message }

func (k kind) because(format string, args ...any) error {
	return &refusal{k, fmt.Sprintf(format, args...)}
}

// Unwrap gives the nearest of the cluster's own codes.
func (r *refusal) Unwrap() error {
	switch r.status {
	case http.StatusForbidden:
		return &base.Error{Code: base.Forbidden, Message: r.message}
	case http.StatusNotFound:
		return &base.Error{Code: base.NotFound, Message: r.message}
	}
	return &base.Error{Code: base.BadRequest, Message: r.message}
}

type errorBody struct {
	XMLName       struct{} `xml:"Error"`
	Code, Message string
}

// WriteError answers with any error.
func WriteError(w http.ResponseWriter, err error) {
	own := base.AsError(err)
	k, known := kinds[own.Code]
	if r, ok := errors.AsType[*refusal](err); ok {
		k = r.kind
	} else if !known {
		k = internal
	}
	_ = writeXML(w, k.status, errorBody{Code: k.code, Message: own.Message}) // strings always encode
}

func writeXML(w http.ResponseWriter, status int, value any) error {
	body, err := xml.Marshal(value)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(xml.Header)+len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(append([]byte(xml.Header), body...)) // if the client has gone, there is nobody to tell
	return nil
}
