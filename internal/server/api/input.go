package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"

	"github.com/quarrytide/tidemark/internal/base"
)

// smallBytes is the size of the pooled buffers, which hold most bodies and replies.
const smallBytes = 8 << 10

var smallBuffers = sync.Pool{New: func() any { return new([smallBytes]byte) }}

// byteOrderMark is what some editors put before the JSON in a file.
var byteOrderMark = []byte("\ufeff")

// withBody calls use with the request's body, which is valid only during that call.
func (s *server) withBody(c *call, limit int, use func(body []byte) error) error {
	if c.r.ContentLength > int64(limit) {
		if c.r.Header.Get("Expect") == "" {
			drain(c)
		}
		return bodyTooLarge(limit)
	}
	small := smallBuffers.Get().(*[smallBytes]byte)
	defer smallBuffers.Put(small)
	room := bodyRoom{server: s}
	defer room.free()
	whole := int64(limit) + 1 // one more, to see the end
	if c.r.ContentLength >= 0 {
		whole = c.r.ContentLength + 1
	}

	body := small[:0]
	for {
		n, err := c.r.Body.Read(body[len(body):cap(body)])
		switch body = body[:len(body)+n]; {
		case len(body) > limit:
			drain(c)
			return bodyTooLarge(limit)
		case err == io.EOF:
			return use(bytes.TrimPrefix(body, byteOrderMark))
		case err != nil:
			return base.Errorf(base.BadRequest, "the request's body did not arrive whole: %v", err)
		case len(body) == cap(body):
			size := min(4*int64(len(body)), whole)
			if !room.grow(c, size, whole) {
				drain(c)
				return errTooManyBytes
			}
			body = append(make([]byte, 0, size), body...)
		}
	}
}

// drain reads a refused body, within reason. Many clients read no answer until they have sent all.
func drain(c *call) {
	const most = 4 * maxTxnBytes
	if c.r.ContentLength <= most {
		_, _ = io.CopyN(io.Discard, c.r.Body, most)
	}
}

func bodyTooLarge(limit int) error {
	return base.Errorf(base.TooLarge, "the request's body is over %s", humanize.IBytes(uint64(limit)))
}

// decode reads a JSON body. It refuses unknown and repeated members, and invalid UTF-8.
func (s *server) decode(c *call, into any) error {
	limit := maxControlBytes
	if c.byPartner() {
		limit = maxPartnerBodyBytes
	}
	return s.withBody(c, limit, func(body []byte) error {
		if err := json.Unmarshal(body, into, json.RejectUnknownMembers(true)); err != nil {
			return badJSON(err)
		}
		return nil
	})
}

// badJSON words a decoder's error in terms of the request, and not of Go's types.
func badJSON(err error) error {
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return base.Errorf(base.BadRequest, "the body is not valid JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	case errors.Is(e, json.ErrUnknownName):
		return base.Errorf(base.BadRequest, "unknown field %.100q", strings.TrimPrefix(string(e.JSONPointer), "/"))
	case e.JSONPointer == "":
		return base.Errorf(base.BadRequest, "the body must be a JSON object")
	}
	want := map[reflect.Kind]string{
		reflect.String: "a string", reflect.Bool: "true or false", reflect.Float64: "a number",
		reflect.Int: "a 64-bit integer", reflect.Int64: "a 64-bit integer", reflect.Slice: "an array", reflect.Struct: "an object",
	}[e.GoType.Kind()]
	return base.Errorf(base.BadRequest, "%.100s must be %s", strings.TrimPrefix(string(e.JSONPointer), "/"), want)
}

// repeatOf identifies a request by its key, its Idempotency-Key header and its content.
// It is empty if there is no such header.
func repeatOf(c *call, content []byte) string {
	header := c.r.Header.Get("Idempotency-Key")
	if header == "" {
		return ""
	}
	var scratch [128]byte
	prefix := binary.BigEndian.AppendUint64(scratch[:0], uint64(c.key.ID))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(header)))
	h := sha256.New()
	h.Write(append(prefix, header...))
	h.Write(content)
	return string(h.Sum(scratch[:0])[:16])
}

// query parses the query string. Where names are given, it refuses all others,
// since ignoring a misspelt "offset" would send the wrong bytes.
func (c *call) query(names ...string) (url.Values, error) {
	q, err := url.ParseQuery(c.r.URL.RawQuery)
	if err != nil {
		return nil, base.Errorf(base.BadRequest, "malformed query: %v", err)
	}
	for name, values := range q {
		if names != nil && !slices.Contains(names, name) {
			return nil, base.Errorf(base.BadRequest, "unknown parameter %.100q: this call takes %s", name, strings.Join(names, ", "))
		}
		if len(values) > 1 {
			return nil, base.Errorf(base.BadRequest, "the parameter %.100q is given twice", name)
		}
	}
	return q, nil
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

// countIn returns a parameter that counts bytes, or fallback if it is absent.
func countIn(q url.Values, name string, fallback int64) (int64, error) {
	if !q.Has(name) {
		return fallback, nil
	}
	n, ok := parseCount(q.Get(name))
	if !ok {
		return 0, base.Errorf(base.BadRequest, "%s must be a whole number of bytes, not %.100q", name, q.Get(name))
	}
	return n, nil
}

// checkOffset refuses an offset beyond the end of a file.
func checkOffset(offset, size int64) error {
	if offset > size {
		return base.Errorf(base.PastEnd, "offset %d is past the end of this export, which has %d bytes", offset, size)
	}
	return nil
}

// seconds converts an optional lease or idle limit.
func seconds(field string, given *float64, fallback time.Duration) (time.Duration, error) {
	const longest = 10 * 365 * 24 * time.Hour
	if given == nil {
		return fallback, nil
	}
	if *given < 1 || *given > longest.Seconds() {
		return 0, base.Errorf(base.BadRequest, "%s must be between 1 and %.0f seconds, not %v", field, longest.Seconds(), *given)
	}
	return time.Duration(*given * float64(time.Second)), nil
}

// checkName accepts what can name a key or a snapshot, in a path and on a terminal.
func checkName(of, name string) error {
	const longest = 128
	switch {
	case name == "" || len(name) > longest:
		return base.Errorf(base.BadRequest, "a %s needs a name of 1 to %d bytes", of, longest)
	case name == "." || name == ".." || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl):
		return base.Errorf(base.BadRequest, `the %s name %q is "." or "..", or holds a slash or a control character`, of, name)
	}
	return nil
}
