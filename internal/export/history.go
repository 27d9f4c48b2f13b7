package export

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/delta"
)

var errTooManyEarlierRows = errors.New("the earlier instant has far more rows there")

// earlier returns the same table at an earlier instant, or nil unless the key could export all of that now.
//
// That is so if the key owns this export, may take the whole table, and a live snapshot holds the instant.
// A slice is never given history, since whether and how quickly that came would tell of rows that it leaves out.
// Nor is any told from an instant whose totals are of earlier columns, since its rows could not be checked against them.
func (f *File) earlier(ts base.Timestamp, key meta.KeyID) *File {
	v, e, err := f.service.active(f.export.ID)
	if err != nil || key != e.Owner || e.Recipe != nil || ts >= e.TS {
		return nil
	}
	takesAll := func(k meta.Key) bool { return k.ID == key && k.MayUse(e.TableName) && k.Granted(e.TableName).IsZero() }
	holds := func(s meta.Snapshot) bool { return s.TS == ts && slices.Contains(s.Tables, e.Table) }
	table, pinned := v.SchemaAt(ts, e.Table), v.Pinned(ts, e.Table)
	if table == nil || pinned == nil || pinned.Unconverted != 0 || !slices.ContainsFunc(v.Snapshots, holds) || !slices.ContainsFunc(v.Keys, takesAll) {
		return nil
	}
	old := &File{service: f.service, export: *e, id: f.id, table: table, header: table.Header(e.Format), rows: base.Extent{Span: f.rows.Span, Totals: pinned.Totals}}
	old.id.TS = ts
	return old
}

// appendAround appends the header, and the text of all pieces that overlap a piece of another instant. It makes one attempt.
func (f *File) appendAround(ctx context.Context, text []byte, other filePiece, as form) ([]byte, error) {
	layouts := f.service.layouts
	sections, err := layouts.Sections(ctx, f.id.Instant, f.rows)
	if err != nil {
		return text, err
	}
	text = append(text, f.header...)
	for _, section := range sections.Within(other.Span) {
		pieces, err := layouts.Pieces(ctx, f.id.Instant, section)
		if err != nil {
			return text, err
		}
		for _, extent := range pieces.Within(other.Span) {
			if len(text) > delta.MostBaseBytes(int(other.end-other.start)) {
				return text, errTooManyEarlierRows
			}
			p := filePiece{Extent: extent, start: other.start, end: other.end} // its errors are about the other's bytes
			add := func(open *openPiece) (more bool) {
				text = append(text, open.text...)
				return false
			}
			if err := f.withText(ctx, p, as, 0, add); err != nil {
				return text, err
			}
		}
	}
	return text, nil
}
