package api

import (
	"strconv"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
)

const (
	// An answer of up to shortListBytes takes a third of a millisecond at 200 Mbit/s, so it need not wait for the governor.
	shortListBytes = 8 << 10
	// An answer of up to fewItems is built without waiting for a turn.
	fewItems = 64
)

// replyList answers {"name": [...]}.
func replyList[T any](s *server, c *call, name string, items []T) error {
	return s.replyLong(c, len(items), func() any { return listOf(name, items) })
}

func listOf[T any](name string, items []T) any {
	if items == nil {
		items = []T{}
	}
	return map[string][]T{name: items}
}

// replyLong answers with what build returns, which has some number of items, and may be long.
func (s *server) replyLong(c *call, items int, build func() any) (err error) {
	var body []byte
	if encoded := func() ([]byte, error) { return encode(build()) }; items <= fewItems {
		body, err = encoded()
	} else {
		body, err = s.answers.Build(c.ctx(), encoded)
	}
	if err != nil {
		return err
	}
	return s.sendLong(c, c.key, body, func() {
		c.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		c.w.Header()["Content-Type"] = jsonType
	})
}

// sendLong sends a body that may be long, and counts it against a key.
func (s *server) sendLong(c *call, key *meta.Key, body []byte, writeHead func()) error {
	if len(body) <= shortListBytes {
		writeHead()
		_, _ = c.w.Write(body) // if the client has gone, there is nobody to tell
		return nil
	}
	sent, err := s.answers.Hold(key.ID, int64(cap(body)))
	if err != nil {
		return err
	}
	defer sent()
	writeHead()
	_ = s.Governor.Send(c.ctx(), export.ConsumerOf(key), int64(len(body)), func(from, to int64) error {
		_, err := c.w.Write(body[from:to])
		return err
	}) // it fails only if the client has gone
	return nil
}
