package export

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// maxSectionsAhead bounds the sections, and so the pieces in memory, that a node renders ahead.
	maxSectionsAhead      = 32
	sectionsPerExportNode = 6
	aheadTimeout          = time.Minute
	// rememberedFiles bounds how many files a prefetcher remembers. Forgetting one only makes it check the cache again.
	rememberedFiles = 1024
	// firstSliceBytes is how much of a slice is rendered as soon as it has been measured.
	firstSliceBytes = 256 << 20
)

// prefetcher renders pieces before anyone asks for them.
//
// Partners on one instant move through the file together, and one section has only one observer and three voters.
// So without prefetching, only those few nodes would be rendering at any moment, while the others stood idle.
type prefetcher struct {
	mu      sync.Mutex
	reached map[prefetched]int // the last section that has been started
	running int

	unmeasured []meta.ExportID // in the last view that [Service.renderNewSlices] saw, which needs no lock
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
	spare := func(context.Context) (*piece.Buffer, error) { return s.ahead.TryGet(), nil }
	for i := max(at, v.reached[id]) + 1; i <= at+reach && i < sections.Len() && v.running < maxSectionsAhead; i++ {
		v.reached[id] = i
		v.running++
		contain.Go(func() error {
			return f.fillOwnPieces(header+sections.End(f.id.format, i-1), header+sections.End(f.id.format, i), as, spare)
		}, func(err error) {
			s.logPanic(err)
			v.mu.Lock()
			defer v.mu.Unlock()
			v.running--
		})
	}
}

// renderNewSlices has an export node render its first pieces of the slices that have been measured since the last view, as the Go client takes them.
// Their partners need several round trips to ask for those, in which the cores would go to longer exports.
func (s *Service) renderNewSlices(v *meta.View) {
	waited := s.prefetcher.unmeasured
	s.prefetcher.unmeasured = nil
	if self := v.Node(s.source.Self()); self == nil || self.Role != meta.ExportNode {
		return
	}
	for e := range v.Served {
		if e.Unmeasured() && e.Encoder == "" {
			s.prefetcher.unmeasured = append(s.prefetcher.unmeasured, e.ID)
		}
	}
	inTurn := func(ctx context.Context) (*piece.Buffer, error) {
		if own := s.supplier.Caches()[0]; own.Size()+piece.MaxBytes > own.Limit()/2 || s.pacer.SharesCores() {
			return nil, nil // a guess is not worth scarce room or time
		}
		return s.first.Get(ctx)
	}
	for _, id := range waited {
		if e := v.Export(id); e == nil || e.Unmeasured() {
			continue
		}
		contain.Go(func() error {
			f, err := s.Open(id)
			if err != nil {
				return err
			}
			return f.fillOwnPieces(int64(len(f.header)), min(f.Size(), firstSliceBytes), form{columns: true}, inTurn)
		}, s.logPanic)
	}
}

// fillOwnPieces caches the pieces between two offsets whose home is this node. It stops at the first failure, since a client that needs the piece will try again.
// It also stops if it is given no buffer.
func (f *File) fillOwnPieces(start, end int64, as form, buffer func(context.Context) (*piece.Buffer, error)) error {
	s := f.service
	ctx, cancel := context.WithTimeout(f.withRank(context.Background()), aheadTimeout)
	defer cancel()
	for start < end {
		p, err := f.pieceAt(ctx, start)
		if err != nil {
			return err
		}
		req := f.request(p, as)
		if start = p.end; s.supplier.Home(req.Piece()).ID != s.source.Self() {
			continue
		}
		b, err := buffer(ctx)
		if b == nil {
			return err
		}
		err = contain.Call(func() error { return s.supplier.Prefetch(ctx, req, b) })
		if b.Release(); err != nil {
			return err
		}
	}
	return nil
}
