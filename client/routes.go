package client

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/lanes"
)

const (
	// The least time between two refreshes of a table's routes grows with the size of the answer.
	refreshGap         = 250 * time.Millisecond
	refreshGapPerRange = 500 * time.Microsecond
	// routesMaxAge bounds how long routes can stay wrong in a client that only writes, and so is never told of a new leader.
	routesMaxAge = 10 * time.Second
)

// routes is a cached guess at which node leads each range of one table.
// A nil *routes knows nothing.
type routes struct {
	client     *Client
	name       string
	rowPath    string
	schema     *schema.Table
	ranges     atomic.Pointer[rangeList]
	refreshing atomic.Bool
	reads      lanes.Lanes[string, Row]
	wide       [stream.ReadKeys + 1]atomic.Bool // for each kind of call, whether an answer has lately been too large for a stream
}

type rangeList struct {
	fetched time.Time
	starts  [][]byte
	leaders []*node
}

// routesOf returns the routes of a table, fetching its definition the first time.
func (c *Client) routesOf(ctx context.Context, table string) (*routes, error) {
	if r, ok := c.routes.Load(table); ok {
		return r.(*routes), nil
	}
	r, joined, err := c.lookUp(ctx, table)
	if err != nil && joined {
		// That lookup was sent before this call began, so its failure may be out of date. The next one was not.
		r, _, err = c.lookUp(ctx, table)
	}
	return r, err
}

// lookUp fetches a table's definition, or joins a fetch that is under way.
func (c *Client) lookUp(ctx context.Context, table string) (r *routes, joined bool, err error) {
	began := false
	lookup := c.routeLookups.DoChan(table, func() (any, error) {
		began = true
		return contain.Value(func() (*routes, error) { return c.fetchRoutes(table) })
	})
	select {
	case result := <-lookup:
		r, _ := result.Val.(*routes)
		return r, !began, result.Err
	case <-ctx.Done():
		return nil, false, ended(ctx)
	}
}

func (c *Client) fetchRoutes(table string) (*routes, error) {
	def, err := c.Table(c.background, table)
	if err != nil {
		return nil, err
	}
	r := &routes{client: c, name: table, rowPath: tablePath(table) + "/row"}
	if r.schema, err = schema.Compile(def); err != nil {
		return nil, err
	}
	r.reads.Limits = c.readLimits()
	r.refreshSoon()
	c.routes.Store(table, r)
	return r, nil
}

// leader returns the node that is thought to lead an encoded key's range, or nil.
func (r *routes) leader(key []byte) *node {
	if r == nil {
		return nil
	}
	list := r.ranges.Load()
	if list == nil {
		return nil
	}
	if time.Since(list.fetched) > routesMaxAge {
		r.refreshSoon()
	}
	i := list.find(key)
	if i < 0 {
		return nil
	}
	return list.leaders[i]
}

// find returns the index of a key's range, or -1.
func (l *rangeList) find(key []byte) int {
	i, exact := slices.BinarySearchFunc(l.starts, key, bytes.Compare)
	if !exact {
		i--
	}
	return i
}

// rangeName tells a range from all others.
type rangeName struct{ table, start string }

// namedOps is how many operations of a commit [Client.rangesOf] looks at.
const namedOps = 32

// rangesOf returns the ranges of some operations, as far as the routes that are at hand tell.
func (c *Client) rangesOf(ops []Op) (names []rangeName) {
	for _, op := range ops[:min(len(ops), namedOps)] {
		known, ok := c.routes.Load(op.Table)
		if !ok {
			go c.lookUp(c.background, op.Table) //nolint:errcheck // it is for later commits
			continue
		}
		table := known.(*routes)
		list := table.ranges.Load()
		key, err := op.routingKey(table)
		if list == nil || err != nil {
			continue
		}
		if time.Since(list.fetched) > routesMaxAge {
			table.refreshSoon()
		}
		if i := list.find(key); i >= 0 {
			if name := (rangeName{op.Table, string(list.starts[i])}); !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// streamedListBytes is the longest answer with several rows that suits a stream.
const streamedListBytes = 64 << 10

// noteAnswer has calls of a kind made as plain requests for a while, if an answer was long enough to hold up others.
func (r *routes) noteAnswer(kind stream.Kind, bytes int) {
	if r != nil && (bytes > streamedListBytes || kind == stream.Read && bytes > stream.MaxCallBytes) && !r.wide[kind].Swap(true) {
		time.AfterFunc(plainFor, func() { r.wide[kind].Store(false) })
	}
}

func (r *routes) isWide(kind stream.Kind) bool { return r != nil && r.wide[kind].Load() }

// refreshSoon fetches the ranges in the background, unless that has just been done.
func (r *routes) refreshSoon() {
	if r == nil || r.refreshing.Load() || r.refreshing.Swap(true) {
		return
	}
	contain.Go(r.refresh, func(error) { // the old routes still work, at the price of a hop
		gap := refreshGap
		if list := r.ranges.Load(); list != nil {
			gap += time.Duration(len(list.starts)) * refreshGapPerRange
		}
		time.AfterFunc(gap, func() { r.refreshing.Store(false) })
	})
}

func (r *routes) refresh() error {
	// The next call that is misrouted starts another, so this one need not try for long.
	ctx, cancel := context.WithTimeout(r.client.background, routesMaxAge)
	defer cancel()
	ranges, err := r.client.Ranges(ctx, r.name)
	if err != nil {
		return err
	}
	list := &rangeList{fetched: time.Now()}
	known := make(map[string]*node)
	for _, rng := range ranges {
		if _, ok := known[rng.Leader]; !ok {
			n := r.client.nodes.learn(rng.Leader)
			known[rng.Leader] = n
			if n != nil {
				n.own.Store(true)
			}
		}
		list.starts = append(list.starts, rng.Start)
		list.leaders = append(list.leaders, known[rng.Leader])
	}
	r.ranges.Store(list)
	return nil
}
