// Package input parses and checks what clients send: transactions, byte ranges, counts, durations and names.
// It does no I/O, and its errors are worded for the client.
package input

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"

	"github.com/quarrytide/tidemark/internal/base"
)

// BadJSON words a decoder's error in terms of the request, and not of Go's types.
func BadJSON(err error) error {
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return base.Errorf(base.BadRequest, "the body is not valid JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	case errors.Is(e, json.ErrUnknownName):
		return base.Errorf(base.BadRequest, "unknown field %.100q", strings.TrimPrefix(string(e.JSONPointer), "/"))
	case e.JSONPointer == "":
		return base.Errorf(base.BadRequest, "the body must be a JSON object")
	}
	if own, isOwn := errors.AsType[*base.Error](e.Err); isOwn {
		return base.Errorf(base.BadRequest, "%.100s: %s", strings.TrimPrefix(string(e.JSONPointer), "/"), own.Message)
	}
	want := map[reflect.Kind]string{
		reflect.String: "a string", reflect.Bool: "true or false", reflect.Float64: "a number",
		reflect.Int: "a 64-bit integer", reflect.Int64: "a 64-bit integer", reflect.Uint64: "a whole number", reflect.Slice: "an array", reflect.Struct: "an object",
	}[e.GoType.Kind()]
	return base.Errorf(base.BadRequest, "%.100s must be %s", strings.TrimPrefix(string(e.JSONPointer), "/"), want)
}

// parseCount reads decimal digits. A number too large for an int64 counts as the largest,
// which is past the end of any file.
func parseCount(text string) (n int64, ok bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return n, err == nil
}

// CountIn returns a parameter that counts bytes, or fallback if it is absent.
func CountIn(q url.Values, name string, fallback int64) (int64, error) {
	if !q.Has(name) {
		return fallback, nil
	}
	n, ok := parseCount(q.Get(name))
	if !ok {
		return 0, base.Errorf(base.BadRequest, "%s must be a whole number of bytes, not %.100q", name, q.Get(name))
	}
	return n, nil
}

// CheckOffset refuses an offset beyond the end of a file.
func CheckOffset(offset, size int64) error {
	if offset > size {
		return base.Errorf(base.PastEnd, "offset %d is past the end of this export, which has %d bytes", offset, size)
	}
	return nil
}

// Seconds converts an optional lease or idle limit.
func Seconds(field string, given *float64, fallback time.Duration) (time.Duration, error) {
	const longest = 10 * 365 * 24 * time.Hour
	if given == nil {
		return fallback, nil
	}
	if *given < 1 || *given > longest.Seconds() {
		return 0, base.Errorf(base.BadRequest, "%s must be between 1 and %.0f seconds, not %v", field, longest.Seconds(), *given)
	}
	return time.Duration(*given * float64(time.Second)), nil
}

// CheckName accepts what can name a key or a snapshot, in a path and on a terminal.
func CheckName(of, name string) error {
	const longest = 128
	switch {
	case name == "" || len(name) > longest:
		return base.Errorf(base.BadRequest, "a %s needs a name of 1 to %d bytes", of, longest)
	case name == "." || name == ".." || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl):
		return base.Errorf(base.BadRequest, `the %s name %q is "." or "..", or holds a slash or a control character`, of, name)
	}
	return nil
}

// At says which element of an array an error is about.
func At(array string, index int, err error) error {
	e := *base.AsError(err)
	e.Message = fmt.Sprintf("%s[%d]: %s", array, index, e.Message)
	return &e
}
