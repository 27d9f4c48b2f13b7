package render

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// ErrNotHere means that this node has no replica that can serve a span at an instant:
// it holds none, has not caught up, or has let the pin go. Another replica may.
var ErrNotHere = errors.New("no replica on this node holds that instant")

// Source is what rendering needs from its node.
type Source interface {
	// View returns the node's cached catalog, without I/O. It fails with Unavailable
	// if the node has not heard from the meta group lately.
	View() (*meta.View, error)
	// Refresh returns a view that shows every change made before the call.
	Refresh(ctx context.Context) (*meta.View, error)
	// Scan calls read with the rows at ts from span.Start up to span.End, or to the end of the local
	// range if that comes first. It reads this node's replica or fails with ErrNotHere.
	Scan(ts base.Timestamp, span base.Span, read func(Rows) error) error
	// Current calls read with the segments of the local range that holds a span's first key, and its rows as they now stand. It is otherwise like Scan.
	// A follower, unless it is nil, is told of just those writes to the span that the rows lack. Without one they may lack the last few seconds' writes.
	Current(span base.Span, follower Follower, read func(segments []base.Extent, rows Rows) error) error
}

// Follower is told of writes as a replica applies them.
type Follower = ranges.Follower

// Rows is a span of a replica, at an instant.
type Rows interface {
	Span() base.Span
	// Vacant reports whether the span is known, without a scan, to have no row.
	Vacant() bool
	// Scan yields the rows of a part of the span in key order, each with the time at which it was
	// written. A row is valid only during the call. It tells passed the length of each later version that
	// it has to read on the way. Scan stops at the first error of either.
	Scan(part base.Span, passed func(bytes int) error, yield func(written base.Timestamp, row schema.Row) error) error
	// LookUp yields, in order, keys that were all written between this instant and another, each with
	// its row or nil. It is otherwise like Scan.
	LookUp(keys []base.Key, other base.Timestamp, yield func(base.Key, schema.Row) error) error
	// Written returns, in order, the keys that were written between this instant and another.
	// Only a running replica can know that, and only of recent instants.
	Written(other base.Timestamp) (keys []base.Key, known bool)
	// Tells reports whether the replica has told a follower of every write since that began.
	Tells(Follower) bool
	// Replaced returns, in key order, the rows of an earlier instant that were replaced or deleted before this one, unless the replica does not hold that.
	Replaced(earlier base.Timestamp) (rows []schema.Row, held bool)
}
