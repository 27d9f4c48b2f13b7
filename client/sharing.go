package client

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"math"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/system/lanes"
)

// The point reads of a hot or stuck range would otherwise fill the stream to its leader, and then the streams to all the nodes that pass them on.
const (
	readsPerRange, readsPerKey = stream.MaxCalls / 2, 4
	// leastLaneWait is how long a read may wait for earlier ones, however short [Config.RetryFor] is.
	leastLaneWait = 5 * time.Second
)

func (c *Client) readLimits() lanes.Limits {
	return lanes.Limits{Fetches: readsPerRange, FetchesOfKey: readsPerKey, Waiting: math.MaxInt, Patience: max(c.retryFor, leastLaneWait)}
}

var laneSeed = maphash.MakeSeed()

// laneOf names a key's range. Until the ranges are known, all keys are in one.
func (r *routes) laneOf(key []byte) uint64 {
	if list := r.ranges.Load(); list != nil {
		if i := list.find(key); i >= 0 {
			return maphash.Bytes(laneSeed, list.starts[i])
		}
	}
	return 0
}

// share makes a point read once its range and its key have room, perhaps together with others.
func (r *routes) share(ctx context.Context, read *call, fetch func(context.Context) (Row, error)) (Row, error) {
	row, joined, err := r.reads.Read(ctx, r.laneOf(read.key), read.query, fetch)
	switch {
	case errors.Is(err, lanes.ErrLate):
		return Row{}, &Error{Code: Unavailable, Message: err.Error()}
	case joined && err != nil && ctx.Err() != nil:
		return Row{}, ended(ctx)
	case joined:
		row.Row = bytes.Clone(row.Row)
	}
	return row, err
}
