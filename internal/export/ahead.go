package export

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/meta"
)

const (
	// maxSectionsAhead bounds the sections, and so the pieces in memory, that a node renders ahead.
	maxSectionsAhead = 32
	aheadTimeout     = time.Minute
	// rememberedFiles bounds what a vanguard knows. Forgetting only repeats a look at the cache.
	rememberedFiles = 1024
)

// vanguard renders pieces before anyone asks for them.
//
// Partners on one instant move through the file together, and one section has only three replicas.
// So by themselves they would keep three nodes rendering, and the rest waiting for those.
type vanguard struct {
	mu      sync.Mutex
	reached map[fileID]int // the last section that has been started
	running int
}

// renderAhead has this node fill its cache with its own pieces from the sections after an offset:
// about as many sections as there are other nodes to render them.
func (f *File) renderAhead(ctx context.Context, offset int64, client entitlement) {
	s := f.service
	reach := min(len(meta.StorageNode.Among(s.source.LiveNodes()))-1, maxSectionsAhead)
	if reach < 3 || offset < int64(len(f.header)) {
		return // every node has a replica of every section
	}
	sections, at, _, err := f.sectionAt(ctx, offset)
	if err != nil {
		return
	}
	v := &s.vanguard
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.reached == nil || len(v.reached) > rememberedFiles {
		v.reached = map[fileID]int{}
	}
	ends, header := sections.ends[f.id.format], int64(len(f.header))
	for i := max(at, v.reached[f.id]) + 1; i <= at+reach && i < len(ends) && v.running < maxSectionsAhead; i++ {
		v.reached[f.id] = i
		v.running++
		go func() {
			f.fillOwnPieces(header+ends[i-1], header+ends[i], client)
			v.mu.Lock()
			defer v.mu.Unlock()
			v.running--
		}()
	}
}

// fillOwnPieces stops at the first failure: whoever needs the piece will meet it, and try again.
func (f *File) fillOwnPieces(start, end int64, client entitlement) {
	s := f.service
	ctx, cancel := context.WithTimeout(context.Background(), aheadTimeout)
	defer cancel()
	for start < end {
		p, err := f.pieceAt(ctx, start)
		if err != nil {
			return
		}
		req := f.request(p, client)
		if start = p.end; s.home(req.piece()).ID != s.source.Self() {
			continue
		}
		b := s.ahead.tryGet()
		if b == nil {
			return
		}
		_, err = s.cache.fillInTurn(ctx, s.fill, req, b)
		if b.release(); err != nil {
			return
		}
	}
}
