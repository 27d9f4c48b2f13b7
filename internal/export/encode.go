package export

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
)

// Once the rows of an export with an encoder are measured, one node leads the making of its parts, and lists them in the meta group as they come.
// A node that takes over goes on after the last part that is listed.

const (
	// reportEvery is how long a finished part may wait for others to be listed with.
	reportEvery = 100 * time.Millisecond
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
	report := &meta.PartsReport{Of: job.PartsID}
	rest, offset := f.rows.Span, int64(0)
	for {
		page, err := s.source.Parts(ctx, meta.PartsQuery{Of: report.Of, From: report.From, Most: partsPerPage})
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		last := &page[len(page)-1]
		if last.IsLast() {
			return nil
		}
		report.From, rest.Start, offset = report.From+len(page), last.Span.End, last.End()
	}
	planned, err := f.planParts(ctx, job, rest, layout.PartBytes(f.rows.Totals, v.SegmentBytes))
	if err != nil {
		return err
	}
	describe := func(ctx context.Context, rows base.Extent) (p meta.Part, err error) {
		p.Extent = rows
		err = s.persist(ctx, job, func(round int) error {
			made, err := s.supplier.Describe(ctx, f.partRequest(&meta.Part{Extent: rows}, 0, round))
			p.First, p.Last, p.Bytes, p.SHA256 = made.First, made.Last, made.Bytes, made.SHA256
			return err
		})
		return p, err
	}
	count, reported := report.From+len(planned), time.Now()
	return pace.InOrder(ctx, planned, func() int { return int(job.window.Load()) }, describe, func(p meta.Part) error {
		p.Offset, offset = offset, offset+p.Bytes
		report.Parts = append(report.Parts, p)
		job.percent.Store(int32(min(99, 100*(report.From+len(report.Parts))/count)))
		if !p.IsLast() && len(report.Parts) < meta.MaxReportedParts && time.Since(reported) < reportEvery {
			return nil
		}
		err := s.source.ReportParts(ctx, report)
		report, reported = &meta.PartsReport{Of: report.Of, From: report.From + len(report.Parts)}, time.Now()
		return err
	})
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
