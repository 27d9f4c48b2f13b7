package export

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// maxSectionsAhead bounds the sections, and so the pieces in memory, that a node renders ahead.
	maxSectionsAhead      = 32
	sectionsPerExportNode = 6
	aheadTimeout          = time.Minute
	// rememberedFiles bounds how many files a prefetcher remembers. Forgetting one only makes it check the cache again.
	rememberedFiles = 1024
)

// prefetcher renders pieces before anyone asks for them.
//
// Partners on one instant move through the file together, and one section has only one observer and three voters.
// So without prefetching, only those few nodes would be rendering at any moment, while the others stood idle.
type prefetcher struct {
	mu      sync.Mutex
	reached map[prefetched]int // the last section that has been started
	running int
}

// prefetched names the renderings that some clients share.
type prefetched struct {
	file    fileID
	columns bool
}

// sectionsAhead returns how many sections it takes to give work to every node that can render.
func sectionsAhead(live []meta.Node) int {
	nodes := meta.Exporters(live)
	switch {
	case len(nodes) > 0 && nodes[0].Role == meta.ExportNode:
		// A section has one observer, and neighbouring sections may have the same.
		// The sections of a lost export node fall to voters, which are slow, so many of those must be at work.
		return min(sectionsPerExportNode*len(nodes), maxSectionsAhead)
	case len(nodes) > meta.MaxReplicas:
		return min(len(nodes)-1, maxSectionsAhead)
	}
	return 0 // every such node has every section
}

// renderAhead has this node fill its cache with its own pieces from the sections after an offset.
func (f *File) renderAhead(ctx context.Context, offset int64, as form) {
	s := f.service
	reach := sectionsAhead(s.source.LiveNodes())
	if reach == 0 || offset < int64(len(f.header)) {
		return
	}
	sections, at, _, err := f.sectionAt(ctx, offset)
	if err != nil {
		return
	}
	v := &s.prefetcher
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.reached == nil || len(v.reached) > rememberedFiles {
		v.reached = map[prefetched]int{}
	}
	id, header := prefetched{f.id, as.columns}, int64(len(f.header))
	for i := max(at, v.reached[id]) + 1; i <= at+reach && i < sections.Len() && v.running < maxSectionsAhead; i++ {
		v.reached[id] = i
		v.running++
		contain.Go(func() error {
			return f.fillOwnPieces(header+sections.End(f.id.format, i-1), header+sections.End(f.id.format, i), as)
		}, func(err error) {
			s.logPanic(err)
			v.mu.Lock()
			defer v.mu.Unlock()
			v.running--
		})
	}
}

// fillOwnPieces caches the pieces between two offsets whose home is this node. It stops at the first failure, since a client that needs the piece will try again.
func (f *File) fillOwnPieces(start, end int64, as form) error {
	s := f.service
	ctx, cancel := context.WithTimeout(f.withRank(context.Background()), aheadTimeout)
	defer cancel()
	for start < end {
		p, err := f.pieceAt(ctx, start)
		if err != nil {
			return err
		}
		req := f.request(p, as)
		start = p.end
		if s.supplier.Home(req.Piece()).ID != s.source.Self() {
			continue
		}
		b := s.ahead.TryGet()
		if b == nil {
			break
		}
		err = contain.Call(func() error { return s.supplier.Prefetch(ctx, req, b) })
		b.Release()
		if err != nil {
			return err
		}
	}
	return nil
}
