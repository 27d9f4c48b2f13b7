package export

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

// Once the rows of an export with an encoder are measured, one node leads the making of its parts, and lists them in the meta group as they come.
// A node that takes over goes on after the last part that is listed.

const (
	// planningWindow is how many sections are asked for their pieces at once.
	planningWindow = 16
	// partsPerNode is how many parts are asked for at once, for each node that makes them. The parts of one section are made on one node, so it takes several sections to give each node work.
	partsPerNode = 32
)

// encode has the parts of a file made that are not listed yet.
func (s *Service) encode(ctx context.Context, job *preparing) error {
	v, err := s.source.View()
	if err != nil {
		return err
	}
	s.preparer.mu.Lock()
	waiting := job.exports[0]
	s.preparer.mu.Unlock()
	f, err := s.fileIn(v, waiting) // only for its rows, so it does not matter if that export ends
	if err != nil {
		return err
	}
	ctx = f.withRank(ctx)
	listed, rest, offset := 0, f.rows.Span, int64(0)
	for {
		page, err := s.source.Parts(ctx, meta.PartsQuery{Of: job.PartsID, From: listed, Most: partsPerPage})
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		last := &page[len(page)-1]
		if last.IsLast() {
			return nil
		}
		listed, rest.Start, offset = listed+len(page), last.Span.End, last.End()
	}
	planned, err := f.planParts(ctx, job, rest, layout.PartBytes(waiting.TextBytes, v.SegmentBytes))
	if err != nil {
		return err
	}
	describe := func(ctx context.Context, rows base.Extent) (p meta.ExportPart, err error) {
		p.Extent = rows
		err = s.persist(ctx, job, func(round int) error {
			made, err := s.supplier.Describe(ctx, f.partRequest(&meta.ExportPart{Extent: rows}, 0, round))
			p.First, p.Last, p.Bytes, p.SHA256 = made.First, made.Last, made.Bytes, made.SHA256
			return err
		})
		return p, err
	}
	group, ctx := errgroup.WithContext(ctx)
	made, done, count := make(chan meta.ExportPart, meta.MaxReportedParts-1), listed, listed+len(planned)
	group.Go(func() error { return s.listParts(ctx, job.PartsID, listed, made) })
	group.Go(func() error {
		defer close(made)
		// Requests that go out together are answered in any order. So the window opens gradually, and clients can begin with the first parts.
		window := func() int { return min(int(job.window.Load()), threads.Cores()-1+2*(done-listed)) }
		return pace.InOrder(ctx, planned, window, describe, func(p meta.ExportPart) error {
			p.Offset, offset, done = offset, offset+p.Bytes, done+1
			job.noteDone(done, count)
			select {
			case made <- p:
			case <-ctx.Done():
			}
			return context.Cause(ctx)
		})
	})
	return group.Wait()
}

// listParts reports parts to the meta group. Each report has all that were made during the one before.
func (s *Service) listParts(ctx context.Context, of meta.PartsID, from int, made <-chan meta.ExportPart) error {
	for first := range made {
		report := &meta.PartsReport{Of: of, From: from, Parts: meta.Parts{first}}
		for range len(made) {
			report.Parts = append(report.Parts, <-made)
		}
		if err := s.source.ReportParts(ctx, report); err != nil {
			return err
		}
		from += len(report.Parts)
	}
	return nil
}

// planParts returns the rows of each part in a span, which begins where a part does and runs to the end.
func (f *File) planParts(ctx context.Context, job *preparing, span base.Span, partBytes int64) ([]base.Extent, error) {
	s, parts := f.service, []base.Extent{{Span: span}}
	if f.rows.Totals.Rows == 0 {
		return parts, nil // which gives readers the columns
	}
	sections, err := s.layouts.Sections(ctx, f.id.Instant, f.rows)
	if err != nil {
		return nil, err
	}
	list := func(ctx context.Context, section base.Extent) (pieces *layout.Tiling, err error) {
		err = s.persist(ctx, job, func(int) (err error) {
			pieces, err = s.layouts.Pieces(ctx, f.id.Instant, section)
			return err
		})
		return pieces, err
	}
	err = pace.InOrder(ctx, sections.Within(span), func() int { return planningWindow }, list, func(pieces *layout.Tiling) error {
		for _, p := range pieces.Within(span) {
			parts = layout.AddToParts(parts, p, partBytes)
		}
		return nil
	})
	return parts, err
}

// mostListedParts bounds the lists in the meta group, to about 350 MB. That is fifty different exports of 5 TB.
const mostListedParts = 2 << 20

// listsWithRoom returns the lists of parts that may be made: those of the oldest exports, as far as they fit. The others wait until some export ends.
func listsWithRoom(v *meta.View) map[meta.PartsID]bool {
	lists, parts := map[meta.PartsID]bool{}, int64(0)
	for e := range v.Served {
		if e.Encoder == "" || lists[e.PartsID()] {
			continue
		}
		if most := 1 + e.TextBytes/layout.PartBytes(e.TextBytes, v.SegmentBytes); parts == 0 || e.Sized() || parts+most <= mostListedParts {
			lists[e.PartsID()], parts = true, parts+most
		}
	}
	return lists
}
