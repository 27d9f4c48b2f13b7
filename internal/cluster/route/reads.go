package route

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/readindex"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/lanes"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	readTime     = 500 * time.Millisecond // after which other replicas are asked too
	readPatience = 5 * time.Second

	// When a leader is slow, its clients turn to the other nodes, whose requests would then keep it slow. So only so many of one node's may be on their way.
	readsPerRange, readsPerKey = 32, 2
	// waitingPerRange leaves most of a node's places for calls to other ranges.
	waitingPerRange = 2048
)

func newReadCall(action action, key base.Key, body []byte) *call {
	return &call{request: request{Action: action, Key: key, Body: body}, timeout: readPatience, harmless: true}
}

// errInDoubt means that a range's new leader has yet to learn what became of a write to the row.
var errInDoubt = errors.New("the row is in doubt")

// Read returns the newest version of a row.
func (r *Router) Read(ctx context.Context, key base.Key) (Reading, error) {
	got, err := r.readOnce(ctx, key)
	if errors.Is(err, errInDoubt) { // it waits apart, so that it holds up no read of the range's other rows
		got, _, err = r.inDoubtReads.Read(ctx, r.laneOf(key), key, func(ctx context.Context) (Reading, error) { return r.outlastDoubt(ctx, key) })
	}
	if err != nil {
		return Reading{}, readFailure(err)
	}
	return got, nil
}

func (r *Router) outlastDoubt(ctx context.Context, key base.Key) (Reading, error) {
	for waited, pause := time.Duration(0), minPause; waited <= readPatience && wait.For(ctx, pause) == nil; pause = min(2*pause, maxPause) {
		if got, err := r.readOnce(ctx, key); !errors.Is(err, errInDoubt) {
			return got, err
		}
		waited += pause
	}
	return Reading{}, errInDoubt
}

func readFailure(cause error) error {
	switch _, purged := errors.AsType[*txn.PurgedError](cause); {
	case purged:
		return base.Errorf(base.TableNotFound, "%v", cause)
	case errors.Is(cause, errInDoubt):
		return base.Errorf(base.Unavailable, "the outcome of a transaction on the row is not known yet")
	case errors.Is(cause, lanes.ErrCrowded):
		return base.Errorf(base.Busy, "%v", cause)
	case errors.Is(cause, lanes.ErrLate):
		return base.Errorf(base.Unavailable, "%v", cause)
	}
	return base.Errorf(base.Unavailable, "the row's range has no working leader")
}

func (r *Router) laneOf(key base.Key) uint64 {
	entry, _ := r.Map.Find(key)
	return uint64(entry.Descriptor.ID)
}

func (r *Router) readOnce(ctx context.Context, key base.Key) (Reading, error) {
	if rep := r.host.Holding(key); rep != nil && rep.Leads() {
		g := pointRead(rep, key)
		if c, confirmed := r.confirm(rep); confirmed {
			if got, err := r.read(rep, key, g, c, true); !errors.Is(err, replica.ErrNotLeader) {
				return got, err
			}
		}
	}
	got, _, err := r.forwarded.Read(ctx, r.laneOf(key), key, func(context.Context) (Reading, error) { return r.fetch(key) })
	return got, err
}

// fetch asks a key's range for its row. Several readers may be waiting for the same fetch.
// It asks a follower while it asks the leader, which saves that a round trip of its own.
func (r *Router) fetch(key base.Key) (Reading, error) {
	entry, known := r.Map.Find(key)
	if !known || entry.Leader == 0 || entry.Leader == r.host.Node {
		return r.askLeader(key, nil)
	}
	confirmed, run := make(chan readindex.Confirmation, 1), r.book.Transport.Run(entry.Leader)
	r.book.Confirmer.TryFor(r.host, entry.Descriptor, replica.Leadership{Node: entry.Leader, Term: entry.Term}, readindex.Into(confirmed))
	got, err := r.askLeader(key, newTenure(entry))
	if !got.provisional {
		return got, err
	}
	if c, ok := <-confirmed; ok && r.book.Transport.Run(entry.Leader) == run { // an answer may bring word that a clone has taken the leader's place
		got.Revoked = max(got.Revoked, meta.CatalogVersion(c.Revoked))
		return got, nil
	}
	return r.askLeader(key, nil)
}

func (r *Router) askLeader(key base.Key, asked tenure) (Reading, error) {
	c := newReadCall(actRead, key, asked)
	body, err := r.do(context.Background(), c, readPatience)
	if err != nil {
		return Reading{}, err
	}
	return decodeReading(body, c.asked)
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
		all, from = append(all, p.Extents...), p.End
		if len(all) > 0 {
			from = max(from, all[len(all)-1].Span.End)
		}
	}
	if !base.Tile(all, section) {
		return nil, fmt.Errorf("the pieces at %s do not tile their section", ts)
	}
	return all, nil
}
