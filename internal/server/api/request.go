package api

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/input"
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
	room := s.bodies.Room()
	defer room.Free()
	whole := int64(limit) + 1 // one more, to see the end
	room.Unsized = c.r.ContentLength < 0
	if !room.Unsized {
		whole = c.r.ContentLength + 1
	}

	body := small[:0]
	for {
		n, err := c.r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		if err := room.Received(int64(len(body)), err != nil); err != nil {
			c.w.Header().Set("Connection", "close") // its reads have been made to fail
			return err
		}
		switch {
		case len(body) > limit:
			room.Free()
			drain(c)
			return bodyTooLarge(limit)
		case err == io.EOF:
			if err := s.standing(c.key); err != nil { // the body may have been held back until now
				return err
			}
			return use(bytes.TrimPrefix(body, byteOrderMark))
		case err != nil:
			return base.Errorf(base.BadRequest, "the request's body did not arrive whole: %v", err)
		case len(body) == cap(body):
			size := min(4*int64(len(body)), whole)
			if !room.Grow(c.ctx(), size, whole, c.interruptBody) {
				room.Free()
				drain(c)
				return admission.ErrTooManyBytes
			}
			body = append(make([]byte, 0, size), body...)
		}
	}
}

// interruptBody makes the reading of a request's body fail. A stream's calls have theirs already.
func (c *call) interruptBody() { _ = http.NewResponseController(c.w).SetReadDeadline(time.Unix(1, 0)) }

func bodyTooLarge(limit int) error {
	return base.Errorf(base.TooLarge, "the request's body is over %s", humanize.IBytes(uint64(limit)))
}

// decode reads a JSON body. It refuses unknown and repeated members, and invalid UTF-8.
func (s *server) decode(c *call, into any) error {
	limit := maxControlBytes
	if c.byPartner() {
		limit = maxPartnerBodyBytes
	}
	return s.decodeUpTo(c, limit, into)
}

func (s *server) decodeUpTo(c *call, limit int, into any) error {
	return s.withBody(c, limit, func(body []byte) error {
		if err := input.CheckDepth(body); err != nil {
			return err
		}
		if err := json.Unmarshal(body, into, json.RejectUnknownMembers(true)); err != nil {
			return input.BadJSON(err)
		}
		return nil
	})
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
