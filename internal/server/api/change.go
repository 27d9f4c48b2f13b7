package api

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/listener"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// arrivedHeader is when a transaction reached the export node that passes it on.
	arrivedHeader = "Tidemark-Arrived"
	// lastTableHeader is the newest table that that node knew of then.
	lastTableHeader = "Tidemark-Last-Table"
	// clockLag allows for this node's copy of the cluster's time being behind the meta leader's. Without
	// it, an undated request could seem older than the change that its client had made just before.
	clockLag = time.Second
)

// change is what is known of a request that may be a repeat, or may have been held up on its way.
type change struct {
	idempotencyKey string
	sent           base.Time
	undated        bool         // the client gave no time, so sent is when the request reached this machine
	lastTable      base.TableID // the newest that was known when it came
	proxied        bool         // it is a deletion that a proxy may have sent before
}

// identify reads the headers of a request that changes something. Call it before waiting for anything, such as the body.
func (s *server) identify(c *call) (change, error) {
	ch := change{idempotencyKey: c.r.Header.Get(idempotencyHeader), sent: s.Cluster.Now(), proxied: c.r.Method == http.MethodDelete && s.proxied(c)}
	if _, given := c.r.Header[idempotencyHeader]; given && ch.idempotencyKey == "" {
		return ch, base.Errorf(base.BadRequest, "the Idempotency-Key is blank: give one, or leave the header out")
	}
	if len(c.r.Header[idempotencyHeader]) > 1 { // a proxy might pass on the first, the last or all of them joined
		return ch, base.Errorf(base.BadRequest, "the request has several Idempotency-Key headers: give only one")
	}
	if dates := c.r.Header[base.SentHeader]; dates != nil {
		sent, ok := base.ParseTime(dates[0])
		if !ok {
			return ch, base.Errorf(base.BadRequest, "%s must be a number from the header %s, not %.100q", base.SentHeader, base.TimeHeader, dates[0])
		}
		ch.sent = min(ch.sent, sent)
		return ch, nil
	}
	ch.undated, ch.lastTable = true, c.view.LastTable
	if w, ok := c.w.(*streamWorker); ok {
		ch.sent = w.arrived
	} else if conn := listener.ConnOf(c.r); conn != nil {
		ch.sent = ch.sent.Add(-conn.Waited())
	}
	if arrived, ok := base.ParseTime(c.r.Header.Get(arrivedHeader)); ok {
		ch.sent = min(ch.sent, arrived)
	}
	if last, err := strconv.ParseUint(c.r.Header.Get(lastTableHeader), 10, 32); err == nil {
		ch.lastTable = base.TableID(last)
	}
	return ch, nil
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

// sentAtLatest returns the time to compare with those of changes to the catalog.
func (ch *change) sentAtLatest() base.Time {
	if ch.undated {
		return ch.sent.Add(clockLag)
	}
	return ch.sent
}

// precedes reports whether a request may have been sent before a table took over its name. The time of an undated
// one is only good to clockLag. But a creation is not answered until every node that serves knows the table.
func (ch *change) precedes(t *meta.OpenTable) bool {
	return t.Succeeded > ch.sentAtLatest() || ch.undated && t.Succeeded != 0 && t.ID > ch.lastTable
}

// tableToWrite returns a table, unless the transaction may be meant for an earlier one of that name. That one's records of outcomes went with it.
func (s *server) tableToWrite(c *call, name string) (*meta.OpenTable, error) {
	t, err := s.table(c, name)
	if err == nil && c.change.precedes(t) {
		return nil, base.Errorf(base.Conflict, "table %q was created again after this request was sent: if it is meant for the new table, "+
			"send it again, with the present time if it has %s", name, base.SentHeader)
	}
	return t, err
}

// allowForRepeat returns the answer to a request that has failed. A proxy sends a DELETE to the next node if the first does not answer,
// and tells neither that node nor its client. So a node that could not look at the request must not say that nothing has changed.
func (c *call) allowForRepeat(err error) error {
	e := base.AsError(err)
	if c.r.Method != http.MethodDelete || e.Code != base.Unavailable && e.Code != base.Busy {
		return err
	}
	unknown := base.Errorf(base.OutcomeUnknown, "%v: this copy of the deletion has changed nothing, but a proxy may have sent another, so send it again", err)
	unknown.RetryAfter = max(e.RetryAfter, time.Second)
	return unknown
}

// proxied reports whether a request may have come through a proxy. A recent nginx shows that only by not addressing it to this node.
func (s *server) proxied(c *call) bool {
	own, _ := url.Parse(nodeURL(c.view, s.Cluster.Self())) // it is valid, or empty
	direct := own != nil && strings.EqualFold(c.r.Host, own.Host) || namesOwnSocket(c.r)
	return !direct || !c.r.ProtoAtLeast(1, 1) || c.r.Header["Via"] != nil || c.r.Header["Forwarded"] != nil || c.r.Header["X-Forwarded-For"] != nil
}

// namesOwnSocket reports whether a request's Host is the address at which it arrived.
func namesOwnSocket(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return local != nil && (r.Host == local.String() || r.Host == "localhost:"+strconv.Itoa(local.Port))
}

// origin describes an admin's change. settings are all that it asks for.
func (c *call) origin(settings ...any) *meta.Origin {
	o := &meta.Origin{Key: c.key.ID, Sent: c.change.sentAtLatest(), Bare: c.change.idempotencyKey == "", Proxied: c.change.proxied, Undated: c.change.undated}
	if c.r.Method == http.MethodDelete {
		peer, _, _ := net.SplitHostPort(c.r.RemoteAddr) // without one, the Host must do
		o.Route = fmt.Sprintf("%s %.100s", peer, c.r.Host)
	}
	if o.Bare {
		o.ID = []byte(rand.Text())
	} else {
		content, _ := encode(append(settings, c.r.Pattern)) // plain values always encode
		o.ID = []byte(c.change.repeat(c.key, content))
	}
	return o
}

// tellTime gives the client the cluster's time, if this node knows it.
func (s *server) tellTime(c *call) {
	if _, err := s.Cluster.View(); err == nil {
		c.w.Header().Set(base.TimeHeader, s.Cluster.Now().Header())
	}
}
