package export

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Position describes an offset in a file by the last whole row before it.
type Position struct {
	Offset int64
	// LastKey is the encoded primary key of the last whole row before Offset.
	// It is nil if there is no such row, or if that row has been released.
	LastKey []byte
	Past    int64 // bytes between the last row end, or the header's, and Offset
}

// Table returns the schema of the file's rows.
func (f *File) Table() *schema.Table { return f.table }

// PositionOf describes an offset, which is at most the file's size. It does not count as activity.
func (f *File) PositionOf(ctx context.Context, offset int64) (Position, error) {
	w := f.watch(ctx, pollingClient{})
	defer w.close()
	rowStart, key, err := f.lastRowEnd(w.ctx, offset)
	return Position{Offset: offset, LastKey: key, Past: offset - rowStart}, err
}

// PageEnd returns the last row end within limit bytes of start. If there is none, it returns
// the first one after start. The header counts as a row. The file's end comes without a key.
func (f *File) PageEnd(ctx context.Context, start, limit int64) (Position, error) {
	if limit >= f.Size()-start {
		return Position{Offset: f.Size()}, nil
	}
	w := f.watch(ctx, waitingClient{})
	defer w.close()
	p, err := f.awaitPiece(w.ctx, start+limit)
	if err != nil {
		return Position{}, err
	}
	end, key, err := f.walk(w.ctx, p, func(rowStart, rowEnd int64) bool { return rowStart <= start || rowEnd <= start+limit })
	if err == nil && end == p.start {
		end, key, err = f.lastRowEnd(w.ctx, end)
	}
	return Position{Offset: end, LastKey: key}, err
}

// lastRowEnd returns the last row end at or before an offset, and the key of the row that ends there.
func (f *File) lastRowEnd(ctx context.Context, offset int64) (end int64, key []byte, err error) {
	// If no row of the piece ends at or before offset, the answer is the last row of an earlier piece.
	for end = offset; end > 0; {
		p, err := f.awaitPiece(ctx, end-1)
		if errors.Is(err, errReleased) && f.startsPiece(ctx, end) {
			return end, nil, nil
		}
		if err != nil {
			return 0, nil, err
		}
		end, key, err = f.walk(ctx, p, func(_, rowEnd int64) bool { return rowEnd <= offset })
		if err != nil || end > p.start {
			return end, key, err
		}
	}
	return 0, nil, nil
}

// startsPiece reports whether offset is the file's end, or the start of a piece that can be read.
func (f *File) startsPiece(ctx context.Context, offset int64) bool {
	if offset == f.Size() {
		return true
	}
	p, err := f.awaitPiece(ctx, offset)
	return err == nil && p.start == offset
}

func (f *File) awaitPiece(ctx context.Context, offset int64) (p filePiece, err error) {
	err = f.retry(ctx, func(int) error {
		p, err = f.pieceAt(ctx, offset)
		return err
	})
	return p, err
}

// walk passes a piece's rows for as long as accept is true. It returns the end and the key
// of the last row accepted, or the piece's start if there was none.
func (f *File) walk(ctx context.Context, p filePiece, accept func(rowStart, rowEnd int64) bool) (end int64, key []byte, err error) {
	if p.isHeader() {
		if accept(p.start, p.end) {
			return p.end, nil, nil
		}
		return p.start, nil, nil
	}
	r := f.newReader(p.start, p.end)
	defer r.close()
	// The last accepted row is buf[last:][:lastLen], and the bytes not yet passed follow it.
	var buf []byte
	var last, lastLen int
	for end = p.start; end < p.end; {
		n := schema.RowLen(f.id.format, buf[last+lastLen:])
		if n > 0 {
			if !accept(end, end+int64(n)) {
				break
			}
			last, lastLen, end = last+lastLen, n, end+int64(n)
			continue
		}
		if r.offset == p.end {
			return 0, nil, fmt.Errorf("the piece at offset %d does not end with a whole row", p.start)
		}
		portion, err := r.next(ctx, false)
		if err == nil {
			err = f.service.pacer.Wait(ctx, pace.Inspecting, len(portion))
		}
		if err != nil {
			return 0, nil, err
		}
		buf, last = append(append(buf[:0], buf[last:]...), portion...), 0
	}
	if lastLen == 0 {
		return end, nil, nil
	}
	row, err := f.table.ParseLine(f.id.format, buf[last:last+lastLen])
	if err != nil {
		return 0, nil, fmt.Errorf("reading back the row before offset %d: %s", end, err.Error())
	}
	return end, f.table.AppendKey([]byte{}, row), nil
}
