package export

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The file of an export with an encoder is its parts, one after another, and its pieces are their chunks.
// A compressed export is served as that one file, and a Parquet part as a stretch of it.

const (
	// A node asks the meta group for partsPerPage at a time, and remembers keptPartPages: about 30 MB, for three tables of 5 TB.
	partsPerPage, keptPartPages = 128, 1024
	// A reader has partsAhead made in advance, and a node's readers at most mostPartsAhead.
	partsAhead, mostPartsAhead = 4, 64
	// NextPartWait is how long a listing waits for a part that is being made.
	NextPartWait   = 10 * time.Second
	leastPollPause = 20 * time.Millisecond
)

// ListedPart is one of a file's parts.
type ListedPart struct {
	meta.ExportPart
	Number int
	Home   meta.Node // serves it without a second hop
}

// partPage names the parts from a multiple of partsPerPage on.
type partPage struct {
	meta.PartsID
	from int
}

var errUnlisted = errors.New("the part is not listed")

// Parts lists at most so many parts, from a number on. While the export is preparing, it lists those that have been made, or fails if none of them comes soon.
func (f *File) Parts(ctx context.Context, from, most int) (list []ListedPart, err error) {
	w := f.watch(ctx, waitingClient{})
	defer w.close()
	if f.export.Sized() {
		most = min(most, f.export.Parts-from)
	}
	for began := time.Now(); len(list) < most; {
		var run meta.Parts
		err := f.retry(w.ctx, func(int) (err error) {
			if run, err = f.partsFrom(w.ctx, from+len(list)); err != nil && (f.export.Sized() || !errors.Is(err, errUnlisted)) {
				return f.explain(err, f.Size()+1)
			}
			return nil
		})
		run = run[:min(len(run), most-len(list))]
		switch {
		case err != nil:
		case len(run) > 0:
			err = f.service.pacer.Wait(w.ctx, pace.Inspecting, len(run)/piecesPerSlice*piece.SliceBytes)
		case len(list) > 0:
			return list, nil
		case time.Since(began) < NextPartWait:
			err = wait.For(w.ctx, leastPollPause+time.Since(began)/4)
		default:
			err = f.export.StillPreparing()
		}
		if err != nil {
			return nil, err
		}
		for _, p := range run {
			list = append(list, ListedPart{p, from + len(list), f.service.supplier.Home(f.partRequest(&p, 0, 0).Piece())})
		}
	}
	return list, nil
}

// partsFrom returns some parts from a number on, and at least one. They must not be changed.
func (f *File) partsFrom(ctx context.Context, number int) (_ meta.Parts, err error) {
	s, skip := f.service, number%partsPerPage
	id := partPage{f.export.PartsID(), number - skip}
	page, _ := s.partPages.Get(id)
	if skip >= len(page) {
		if page, err = s.source.Parts(ctx, meta.PartsQuery{Of: id.PartsID, From: id.from, Most: partsPerPage}); err != nil {
			return nil, err
		} else if skip >= len(page) {
			return nil, errUnlisted
		}
		s.partPages.Add(id, page)
	}
	return page[skip:], nil
}

// partAt returns the part that holds an offset. The length of the list may not be known yet, so the search begins with steps that double.
func (f *File) partAt(ctx context.Context, offset int64) (_ *meta.ExportPart, number int, _ error) {
	for low, high := 0, f.export.Parts; low < high || high == 0; {
		probe := low + (high-low)/2
		if high == 0 {
			probe = 2 * low
		}
		probe = max(low, probe-probe%partsPerPage)
		run, err := f.partsFrom(ctx, probe)
		switch {
		case err != nil && (probe == low || !errors.Is(err, errUnlisted)):
			return nil, 0, err
		case err != nil || offset < run[0].Offset:
			high = probe
			continue
		}
		for i := range run {
			if offset < run[i].End() {
				return &run[i], probe + i, nil
			}
		}
		low = probe + len(run)
	}
	return nil, 0, errUnlisted
}

// chunkAt is [File.pieceAt] for a file of parts.
func (f *File) chunkAt(ctx context.Context, offset int64) (filePiece, error) {
	p, number, err := f.partAt(ctx, offset)
	if err != nil {
		return filePiece{}, f.explain(err, offset+1)
	}
	if offset == p.Offset && !p.IsLast() && f.export.Sized() {
		f.makeAhead(number)
	}
	start := offset - (offset-p.Offset)%piece.ChunkBytes
	return filePiece{Extent: p.Extent, start: start, end: min(start+piece.ChunkBytes, p.End()), part: p}, f.checkHeld(p.Span.Start)
}

// makeAhead has the homes of the parts after one make those again, if they have lost them. Otherwise a client that reads one part at a time would wait for each.
// It asks only for the one that the part before has not asked for.
func (f *File) makeAhead(number int) {
	s, first := f.service, number+partsAhead
	if number == 0 {
		first = 1
	}
	for next := first; next <= number+partsAhead && next < f.export.Parts; next++ {
		s.makingAhead.TryGo(func() error {
			ctx, cancel := context.WithTimeout(f.withRank(context.Background()), aheadTimeout)
			defer cancel()
			s.logPanic(contain.Call(func() error {
				run, err := f.partsFrom(ctx, next)
				if err == nil {
					_, err = s.supplier.Describe(ctx, f.partRequest(&run[0], 0, 0))
				}
				return err // a client that needs the part will try again
			}))
			return nil
		})
	}
}

// partRequest returns the request for one of a part's chunks.
func (f *File) partRequest(p *meta.ExportPart, chunk, round int) piece.Request {
	format := f.id.format
	if f.export.Encoder.IsParquet() {
		format = base.CSV // which only checks the rows, and is the cheaper for that
	}
	return piece.Request{
		TS: f.id.TS, Recipe: f.id.Recipe, Format: format, Span: p.Span, From: p.Span.Start, Round: round,
		Want: piece.Tally{Rows: p.Totals.Rows, Size: p.Totals.In[format]},
		Part: piece.PartRequest{Encoder: f.export.Encoder, Totals: p.Totals, IsFirst: p.Span.Start == f.rows.Span.Start, SHA256: p.SHA256, Chunk: chunk},
	}
}
