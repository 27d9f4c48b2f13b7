package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Every request for an export's bytes needs the leader's word that the export was active after the request came. A node has
// at most lookupCalls questions under way, each about up to lookupSize exports, so the leader's work does not grow with the partners' requests.
const (
	lookupCalls, lookupSize = 2, 256
	lookupTime              = 10 * time.Second
)

// lookups gathers callers while earlier questions are under way.
type lookups struct {
	mu      sync.Mutex
	unsent  []*exportQuestion
	calling int
}

// exportQuestion is the callers that share one question.
type exportQuestion struct {
	ids  []meta.ExportID
	used []meta.ExportID // those that some caller may use
	done chan struct{}
	resp Response
	err  error
}

// LookupExport returns an export's state and [Response.Revoked], both from after the call began.
func (c *Client) LookupExport(ctx context.Context, id meta.ExportID, purpose meta.Purpose) (meta.Export, meta.CatalogVersion, error) {
	l, place := c.joinLookup(id, purpose)
	select {
	case <-l.done:
	case <-ctx.Done():
		return meta.Export{}, 0, errNoLeader
	}
	if l.err != nil {
		return meta.Export{}, 0, l.err
	}
	found := l.resp.Exports[place]
	if found == nil {
		return meta.Export{}, 0, base.Errorf(base.ExportNotFound, "there is no export %q", id)
	}
	e := found.Export
	e.Lapsed = found.Lapsed
	return e, l.resp.Revoked, nil
}

// joinLookup adds a caller to a question that has not been sent yet, so that the answer is later than the call.
func (c *Client) joinLookup(id meta.ExportID, purpose meta.Purpose) (_ *exportQuestion, place int) {
	q := &c.lookups
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.unsent) == 0 || len(q.unsent[len(q.unsent)-1].ids) == lookupSize {
		q.unsent = append(q.unsent, &exportQuestion{done: make(chan struct{})})
		if q.calling < lookupCalls {
			q.calling++
			go c.sendLookups()
		}
	}
	l := q.unsent[len(q.unsent)-1]
	place = slices.Index(l.ids, id)
	if place < 0 {
		place, l.ids = len(l.ids), append(l.ids, id)
	}
	if purpose == meta.ToUse && !slices.Contains(l.used, id) {
		l.used = append(l.used, id)
	}
	return l, place
}

func (q *exportQuestion) request(version base.Version) *Request {
	if version < idleSince {
		return &Request{Exports: q.ids}
	}
	return &Request{Exports: q.ids, Polled: exportsBeside(q.ids, q.used)}
}

// usedExports returns those of a question that may be served once it has been answered.
func (r *Request) usedExports() []meta.ExportID { return exportsBeside(r.Exports, r.Polled) }

func exportsBeside(all, some []meta.ExportID) []meta.ExportID {
	return slices.DeleteFunc(slices.Clone(all), func(id meta.ExportID) bool { return slices.Contains(some, id) })
}

func (c *Client) sendLookups() {
	for l := c.lookups.next(); l != nil; l = c.lookups.next() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTime)
		l.resp, l.err = c.Call(ctx, l.request(c.transport.Version()))
		cancel()
		close(l.done)
	}
}

// next returns the oldest question, or counts the caller out if there is none.
func (q *lookups) next() (l *exportQuestion) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.unsent) == 0 {
		q.calling--
		return nil
	}
	l, q.unsent = q.unsent[0], q.unsent[1:]
	return l
}

func (l *Leader) lookUp(ids []meta.ExportID) []*FoundExport {
	found, now, clocks := make([]*FoundExport, len(ids)), l.now(), l.voterClocks()
	l.inspect(func(m *meta.Machine) {
		for i, id := range ids {
			if e, ok := m.Export(id); ok {
				found[i] = &FoundExport{e, e.LapsesBy(now, clocks)}
			}
		}
	})
	return found
}
