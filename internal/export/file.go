package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A listing ends after listedPieces, or after listedSections that may each cost a round trip. A slice's section of one piece costs none.
	listedPieces, listedSections = 256, 16
	// piecesPerSlice is how many pieces can be listed for about the cost of inspecting one slice.
	piecesPerSlice = 16
)

// fileID is everything that an export's bytes depend on.
type fileID struct {
	layout.Instant
	format base.Format
}

func fileOf(e *meta.Export) fileID { return fileID{layout.InstantOf(e), e.Format} }

// File is an active export, seen as a run of bytes. It holds no resources.
type File struct {
	service *Service
	export  meta.Export
	id      fileID
	table   *schema.Table
	header  []byte
	rows    base.Extent
}

// Piece is a run of whole rows in a file, or its header.
type Piece struct {
	Offset int64
	Size   base.Size
	Sender meta.Node // is best asked for it; zero if no node is known
}

// filePiece is an extent with its place in a file. The header is a piece with no rows.
type filePiece struct {
	base.Extent
	start, end int64
	part       *meta.ExportPart // if it is a chunk of one
}

func (p filePiece) isHeader() bool { return p.Totals.Rows == 0 && p.part == nil }

// Open returns the file of an export that the node's view shows as active. It does no I/O.
func (s *Service) Open(id meta.ExportID) (*File, error) {
	v, e, err := s.active(id)
	if err != nil {
		return nil, err
	}
	return s.fileIn(v, e)
}

func (s *Service) fileIn(v *meta.View, e *meta.Export) (*File, error) {
	table, pinned := v.SchemaAt(e.TS, e.Table), v.Pinned(e.TS, e.Table)
	if table == nil || pinned == nil {
		return nil, base.Errorf(base.Unavailable, "the instant of export %s is not pinned on this node", e.ID)
	}
	f := &File{service: s, export: *e, id: fileOf(e), table: table, rows: base.Extent{Span: base.TableSpan(e.Table), Totals: pinned.Totals}}
	if e.Recipe != nil {
		recipe, err := s.supplier.Recipe(v, e.Recipe.ID)
		if err != nil {
			return nil, err
		}
		f.table, f.rows = recipe.Table(), base.Extent{Span: recipe.Keys, Totals: *e.Measured}
	}
	if e.Encoder != "" {
		return f, nil
	}
	f.header = f.table.Header(e.Format)
	if size := int64(len(f.header)) + f.rows.Totals.In[e.Format].Bytes; size != e.Size.Bytes {
		return nil, fmt.Errorf("export %s promises %d bytes, but its instant has %d", e.ID, e.Size.Bytes, size)
	}
	return f, nil
}

// active returns an export as it is now, or the reason why it may not be served.
func (s *Service) active(id meta.ExportID) (*meta.View, *meta.Export, error) {
	v, err := s.source.View()
	if err != nil {
		return nil, nil, err
	}
	e := v.Export(id)
	if e == nil {
		return nil, nil, base.Errorf(base.Unavailable, "export %s is not active on this node: ask again", id)
	}
	if err := e.Refusal(); err != nil {
		return nil, nil, err
	}
	return v, e, nil
}

// Size returns the file's length.
func (f *File) Size() int64 { return f.export.Size.Bytes }

// Readable reports the error that reading at an offset is known to give. It scans nothing,
// and does not count as activity.
func (f *File) Readable(ctx context.Context, offset int64) error {
	if offset < int64(len(f.header)) || offset >= f.export.Confirmed {
		return nil
	}
	if f.export.Encoder != "" {
		_, err := f.chunkAt(ctx, offset)
		return err
	}
	_, _, _, err := f.sectionAt(ctx, offset)
	return err
}

// Pieces lists consecutive pieces, from the one that holds offset. There is at least one,
// unless offset is the end.
func (f *File) Pieces(ctx context.Context, offset int64) ([]Piece, error) {
	w := f.watch(ctx, waitingClient{})
	defer w.close()
	f.expectSections(w.ctx, offset)
	var list []Piece
	senders := f.service.supplier.Senders()
	for sections := 0; offset < f.Size() && len(list) < listedPieces && sections < listedSections; {
		if len(list)%piecesPerSlice == 0 {
			if err := f.service.pacer.Wait(w.ctx, pace.Inspecting, piece.SliceBytes); err != nil {
				return nil, err
			}
		}
		var p filePiece
		locate := func(int) (err error) {
			p, err = f.pieceAt(w.ctx, offset)
			return err
		}
		if len(list) == 0 {
			if err := f.retry(w.ctx, locate); err != nil {
				return nil, err
			}
		} else if locate(0) != nil {
			break // if the error persists, the client gets it when it asks for the rest
		}
		list = append(list, f.describe(p, senders))
		offset = p.end
		if offset < f.Size() && f.startsCostlySection(w.ctx, offset) {
			sections++
		}
	}
	return list, nil
}

// expectSections asks at once for the pieces of the sections from an offset on, so that a listing does not wait for one replica after another.
func (f *File) expectSections(ctx context.Context, offset int64) {
	offset = max(offset, int64(len(f.header)))
	if offset >= f.Size() {
		return
	}
	sections, first, _, err := f.sectionAt(ctx, offset)
	for i := first; err == nil && i < min(first+2*listedSections, sections.Len()); i++ {
		if section := sections.Extent(i); section.Totals.Rows > 0 {
			f.service.layouts.Expect(ctx, f.id.Instant, section)
		}
	}
}

func (f *File) startsCostlySection(ctx context.Context, offset int64) bool {
	sections, i, start, err := f.sectionAt(ctx, offset)
	return err == nil && start == offset && (f.id.Recipe == "" || sections.Extent(i).Totals.In[base.NDJSON].Bytes > piece.MaxBytes)
}

func (f *File) describe(p filePiece, senders supply.Senders) Piece {
	size := p.Totals.In[f.id.format]
	if p.isHeader() {
		size = base.Size{Bytes: p.end, Checksum: schema.Checksum(f.header)}
	}
	return Piece{Offset: p.start, Size: size, Sender: senders.Of(piece.ID{Span: p.Span, Recipe: f.id.Recipe})}
}

// pieceAt returns the piece that holds an offset below the file's size.
func (f *File) pieceAt(ctx context.Context, offset int64) (filePiece, error) {
	if f.export.Encoder != "" {
		return f.chunkAt(ctx, offset)
	}
	if offset < int64(len(f.header)) {
		return filePiece{end: int64(len(f.header))}, nil
	}
	sections, i, sectionStart, err := f.sectionAt(ctx, offset)
	if err != nil {
		return filePiece{}, err
	}
	section := sections.Extent(i)
	pieces, err := f.service.layouts.Pieces(ctx, f.id.Instant, section)
	if err != nil {
		return filePiece{}, f.explain(err, sectionStart+section.Totals.In[f.id.format].Bytes)
	}
	j, start := pieces.Find(f.id.format, offset-sectionStart)
	return filePiece{Extent: pieces.Extent(j), start: sectionStart + start, end: sectionStart + pieces.End(f.id.format, j)}, nil
}

// sectionAt returns the index and the first offset of the section that holds an offset past
// the header. It fails if that section has been released.
func (f *File) sectionAt(ctx context.Context, offset int64) (sections *layout.Tiling, i int, start int64, err error) {
	sections, err = f.service.layouts.Sections(ctx, f.id.Instant, f.rows)
	if err != nil {
		return nil, 0, 0, f.explain(err, f.Size())
	}
	i, start = sections.Find(f.id.format, offset-int64(len(f.header)))
	return sections, i, start + int64(len(f.header)), f.checkHeld(sections.Extent(i).Span.Start)
}

// checkHeld fails if the export has ended, or the rows at a key have been released.
func (f *File) checkHeld(key base.Key) error {
	v, e, err := f.service.active(f.export.ID)
	if err != nil {
		return err
	}
	for ts := range e.Holds {
		if pinned := v.Pinned(ts, f.id.Table); pinned != nil && key < pinned.From {
			return errReleased
		}
	}
	return nil
}

var errReleased = &base.Error{
	Code:    base.SnapshotExpired,
	Reason:  base.EndReleased,
	Message: "snapshot expired: these bytes were released when progress past them was confirmed",
}

// explain turns a failure to get the bytes before end into the error that the client should get. Only this export's own state
// can show that it has expired. Any other error that says "expired" is about an instant, or comes from a node that is behind.
func (f *File) explain(err error, end int64) error {
	_, e, ended := f.service.active(f.export.ID)
	switch {
	case ended != nil:
		return ended
	case end <= e.Confirmed:
		return errReleased
	case errors.Is(err, render.ErrOtherBytes):
		return base.Errorf(base.PreconditionFailed,
			"the part has left the cache, and this node's release cannot make the same bytes as the encoder %s did: create a new export", e.Encoder)
	case e.Recipe != nil: // the cause may name keys and totals of rows that the export leaves out
		return &concealed{base.Errorf(base.Unavailable, "part of the table cannot be read now"), err}
	}
	return base.Errorf(base.Unavailable, "part of the table cannot be read now: %v", err)
}

// concealed is an error with a cause that only the log may show.
type concealed struct {
	shown *base.Error
	cause error
}

func (c *concealed) Error() string { return fmt.Sprintf("%v: %v", c.shown, c.cause) }
func (c *concealed) Unwrap() error { return c.shown }

// retry calls attempt until it succeeds, the bytes are gone for good, or ctx ends.
func (f *File) retry(ctx context.Context, attempt func(round int) error) error {
	var last error
	for round, pause := 0, 20*time.Millisecond; ; round, pause = round+1, min(2*pause, 400*time.Millisecond) {
		err := attempt(round)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			break
		}
		last = err
		if base.CodeOf(err) == base.SnapshotExpired || base.CodeOf(err) == base.PreconditionFailed {
			return err
		}
		f.service.metrics.Retries.Inc()
		_ = wait.For(ctx, pause) // the next attempt sees that ctx has ended
	}
	if last != nil {
		f.service.log.Warn("a download stopped while waiting for a piece", "export", f.export.ID, "error", last)
	}
	return context.Cause(ctx)
}

// form is how a client takes its pieces. The zero value is the compressed text of its own instant.
type form struct {
	entitled piece.Entitlement
	columns  bool
}

// load makes one attempt to put a piece into b, as [supply.Supplier.Load] does.
func (f *File) load(ctx context.Context, p filePiece, as form, round int, b *piece.Buffer, leaveCached bool) (cache.Obtained, error) {
	s := f.service
	if p.isHeader() {
		for slice := range slices.Chunk(f.header, piece.SliceBytes) {
			b.Frames = s.codec.AppendFrame(b.Frames, slice)
		}
		holds := piece.PlainContents(f.id.TS, p.end)
		holds.Digest = digest.OfPiece(f.id.format, f.header)
		holds.Tag = piece.Tag{Bytes: int64(len(b.Frames)), Sum: b.Frames.Sum(0)}
		return cache.Obtained{Holds: holds}, nil
	}
	req := f.request(p, as)
	req.Round = round
	got, err := s.supplier.Load(ctx, req, b, leaveCached)
	if err != nil {
		return got, f.explain(err, p.end)
	}
	return got, nil
}

func (f *File) request(p filePiece, as form) piece.Request {
	if p.part != nil {
		return f.partRequest(p.part, int((p.start-p.part.Offset)/piece.ChunkBytes), 0)
	}
	want := piece.Tally{Rows: p.Totals.Rows, Size: p.Totals.In[f.id.format]}
	return piece.Request{TS: f.id.TS, Format: f.id.format, Span: p.Span, Columns: as.columns, Revision: p.Revision, Want: want, Entitled: as.entitled, From: p.Span.Start, Recipe: f.id.Recipe}
}
