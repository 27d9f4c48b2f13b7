package supply

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Work on a piece belongs to the piece, and not to the request that began it. A client that is told to come back then finds
// the piece, or its place in the line. Otherwise a piece that takes longer than a client may be kept waiting would never be made.

// wantedEvery is how often work that has lost its caller checks that it is still of use.
const wantedEvery = 200 * time.Millisecond

var errUnwanted = errors.New("no export needs the piece any more")

// detach returns a context for work on a piece. Once the caller's has ended, it lasts for as long as some export may read the piece.
func (s *Supplier) detach(caller context.Context, req piece.Request) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(caller))
	stop := context.AfterFunc(caller, func() {
		var seen *meta.View
		for s.open.Err() == nil {
			// The work has the benefit of the doubt while the node has no view.
			if v, err := s.source.View(); err == nil && v != seen {
				if !isWanted(v, req) {
					break
				}
				seen = v
			}
			if wait.For(ctx, wantedEvery) != nil {
				return
			}
		}
		cancel(errUnwanted)
	})
	followed, unfollow := s.pacer.Follow(ctx)
	return followed, func() {
		unfollow()
		stop()
		cancel(nil)
	}
}

func isWanted(v *meta.View, req piece.Request) bool {
	reads := func(e *meta.Export) bool {
		return e.TS == req.TS && e.Table == req.Span.Start.Table() && serves(req.Piece(), e.RecipeID())
	}
	return !v.Released(req.TS, req.Span) && v.FindServed(reads) != nil
}

// detached makes a fill outlast its caller's context. It still runs on the caller's goroutine, and in the caller's buffer, which bounds how many there are.
func (s *Supplier) detached(fill cache.FillFunc) cache.FillFunc {
	return func(ctx context.Context, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
		ctx, end := s.detach(ctx, req)
		defer end()
		inBuffer, err := contain.Value(func() (*piece.Contents, error) { return fill(ctx, req, b) })
		s.logPanic(err)
		return inBuffer, err
	}
}

// logPanic reports an error if it is a panic, which a retry could otherwise hide.
func (s *Supplier) logPanic(err error) {
	if p, ok := errors.AsType[*contain.PanicError](err); ok {
		s.log.Error("could not make a piece", "error", p)
	}
}

// Close empties the caches, and ends the work that has outlasted its callers.
func (s *Supplier) Close() {
	s.close()
	s.standing.CloseIdle()
	for _, c := range s.Caches() {
		c.Close()
	}
}
