package route

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/txn"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	readTime     = 500 * time.Millisecond // after which other replicas are asked too
	readPatience = 5 * time.Second
)

func newReadCall(action action, key base.Key, body []byte) *call {
	return &call{request: request{Action: action, Key: key, Body: body}, timeout: readPatience, harmless: true}
}

// errInDoubt means that a range's new leader has yet to learn what became of a write to the row.
var errInDoubt = errors.New("the row is in doubt")

// Read returns the newest version of a row.
func (r *Router) Read(ctx context.Context, key base.Key) (Reading, error) {
	got := r.readOnce(ctx, key)
	// It waits here, so that it holds up no read of the range's other rows.
	for waited, pause := time.Duration(0), minPause; errors.Is(got.err, errInDoubt); pause = min(2*pause, maxPause) {
		if waited += pause; waited > readPatience || wait.For(ctx, pause) != nil {
			return Reading{}, base.Errorf(base.Unavailable, "the outcome of a transaction on the row is not known yet")
		}
		got = r.readOnce(ctx, key)
	}
	if got.err != nil {
		return Reading{}, readFailure(got.err)
	}
	return got.Reading, nil
}

func readFailure(cause error) error {
	if _, purged := errors.AsType[*txn.PurgedError](cause); purged {
		return base.Errorf(base.TableNotFound, "%v", cause)
	}
	return base.Errorf(base.Unavailable, "the row's range has no working leader")
}

func (r *Router) readOnce(ctx context.Context, key base.Key) found {
	if rep := r.host.Holding(key); rep != nil && rep.Leads() {
		g := glance(rep, key)
		if c, confirmed := r.confirm(rep); confirmed {
			if got, err := r.read(rep, key, g, c, true); !errors.Is(err, replica.ErrNotLeader) {
				return found{got, err}
			}
		}
	}
	entry, _ := r.Map.Find(key)
	return r.forwarder.read(ctx, entry.Descriptor.ID, key, r.fetch)
}

// fetch asks a key's range for its row. Several readers may be waiting for the same fetch.
// It asks a follower while it asks the leader, which saves that a round trip of its own.
func (r *Router) fetch(key base.Key) found {
	entry, known := r.Map.Find(key)
	if !known || entry.Leader == 0 || entry.Leader == r.host.Node {
		return r.askLeader(key, nil)
	}
	confirmed := make(chan replica.Confirmation, 1)
	r.book.Confirmer.TryFor(r.host, entry.Descriptor, replica.Leadership{Node: entry.Leader, Term: entry.Term}, replica.Into(confirmed))
	got := r.askLeader(key, newTenure(entry))
	if !got.provisional {
		return got
	}
	if c, ok := <-confirmed; ok {
		got.Revoked = max(got.Revoked, meta.CatalogVersion(c.Revoked))
		return got
	}
	return r.askLeader(key, nil)
}

func (r *Router) askLeader(key base.Key, asked tenure) found {
	c := newReadCall(actRead, key, asked)
	body, err := r.do(context.Background(), c, readPatience)
	if err != nil {
		return found{err: err}
	}
	got, err := decodeReading(body, c.asked)
	return found{got, err}
}

// Pieces returns the extents that tile a section of an instant, from however many ranges hold it now.
func (r *Router) Pieces(ctx context.Context, ts base.Timestamp, section base.Span) ([]base.Extent, error) {
	var all []base.Extent
	for from := section.Start; from < section.End; {
		p := pieces{TS: ts, End: section.End}
		body, err := r.do(ctx, newReadCall(actPieces, from, statemachine.Encode(nil, &p)), readTime)
		if err != nil {
			return nil, base.Errorf(base.Unavailable, "no replica can serve part of the table at %s", ts)
		}
		if _, err := p.UnmarshalMsg(body); err != nil {
			return nil, err
		}
		// A piece is listed by the range in which it starts, and may reach over thousands of others.
		if all, from = append(all, p.Extents...), p.End; len(all) > 0 {
			from = max(from, all[len(all)-1].Span.End)
		}
	}
	if !base.Tile(all, section) {
		return nil, fmt.Errorf("the pieces at %s do not tile their section", ts)
	}
	return all, nil
}
