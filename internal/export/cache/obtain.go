package cache

import (
	"context"

	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Obtained is a piece that is in a buffer, or else has been left in the cache.
type Obtained struct {
	Holds piece.Contents
	entry *Entry // nil unless the piece was left in the cache
	cache *Cache // the cache that holds entry
}

// Left reports whether the piece has been left in the cache.
func (o Obtained) Left() bool { return o.entry != nil }

// Check reads and checks a piece that has been left in the cache, which forgets it if it is damaged. b is room to work in.
func (o Obtained) Check(ctx context.Context, b *piece.Buffer) { o.cache.read(ctx, o.entry, b) }

// Find returns a piece if it is in the cache, and leaves it there.
func (c *Cache) Find(req piece.Request) (_ Obtained, ok bool) {
	e := c.exact(req)
	if e == nil {
		return Obtained{}, false
	}
	c.hits.Inc()
	return Obtained{e.holds, e, c}, true
}

// Has reports whether a piece is in the cache.
func (c *Cache) Has(req piece.Request) bool { return c.exact(req) != nil }

// FillFunc puts a piece into a cache, if there is room. It says what b holds, if it has put the piece there too.
type FillFunc func(ctx context.Context, req piece.Request, b *piece.Buffer) (*piece.Contents, error)

// Obtain puts a piece into b, and calls fill if the cache lacks it.
// If leaveCached is set and the piece is in the cache, it may leave it there instead.
func (c *Cache) Obtain(ctx context.Context, fill FillFunc, req piece.Request, b *piece.Buffer, leaveCached bool) (Obtained, error) {
	e := c.exact(req)
	if e != nil {
		c.hits.Inc()
	} else if holds := c.hot.lendUnwritten(req, b); holds != nil {
		c.hits.Inc()
		return Obtained{Holds: *holds}, nil
	}
	for ctx.Err() == nil {
		switch {
		case e == nil:
		case leaveCached:
			return Obtained{e.holds, e, c}, nil
		case c.share(ctx, e, b):
			return Obtained{Holds: e.holds}, nil
		}
		inBuffer, err := c.FillInTurn(ctx, fill, req, b)
		if err != nil {
			return Obtained{}, err
		}
		e = c.exact(req)
		if inBuffer != nil && e != nil && leaveCached {
			return Obtained{e.holds, e, c}, nil
		} else if inBuffer != nil {
			return Obtained{Holds: *inBuffer}, nil
		}
	}
	return Obtained{}, context.Cause(ctx)
}
