// Package standing keeps a copy of a node's rows in the order that grants test, so that an instant's slices need only what has changed since.
//
// Each file has a few consecutive segments of one range as they stood at some moment, which need not be an instant:
//
//	file    = rows | index | their two directories | ledger | header | length of the header (4) | mark (8)
//	entry   = length of stub | stub | (NDJSON's length | its checksum | CSV's length | its checksum) for each projection
//
// The rows are a [sorted] batch, in columns if room is short, and the index is another, with an entry for each row. The [Ledger] lists the rows in key order. It and each other part is one frame.
// Numbers are varints, and keys leave out what all of the file's span has in common. While the node runs, a file also has a [Log] of the writes since.
//
// Invariants:
//   - A row is taken for an instant's only if the log has no write to its key up to then, or the replica has it at its version, and only if all of a piece's rows then match the write path's totals.
//   - Totals never show that a file is up to date, since changes can cancel in them. Each log begins with the file's own rows, or with a comparison of all versions.
//   - A file never changes, and any may be removed at any time. So none is synced, and one that cannot be read, or has another mark, is removed.
package standing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// mark ends a file. It must change with the layout of a file, a sorted batch or a row, and with the text of an export.
const mark = "TMSTAND3"

const footerBytes = 4 + len(mark)

// region is one of the consecutive stretches of a file.
type region int

const (
	rowsRegion region = iota
	indexRegion
	rowsDirectory
	indexDirectory
	ledgerRegion
	regions
)

// ErrGone means that a file has been removed. Its rows are then to be had from the replica.
var ErrGone = errors.New("a file of the standing copy is gone")

// OrderName returns what a [Kind] has for an order.
func OrderName(order schema.Order) string { return fmt.Sprint(order) }

// File is one that has been built. Its bytes never change.
type File struct {
	Header
	// Name is one that no other file ever has.
	Name  string
	path  string
	bytes int64

	log     atomic.Pointer[Log]
	removed atomic.Bool
}

// Log returns the file's, which may have ended, or nil.
func (f *File) Log() *Log { return f.log.Load() }

func (h *Header) weight() int64 { return h.RowBytes + rowWeight*h.Totals.Rows }

func (h *Header) stretch(p region) patch.Stretch {
	if p == 0 {
		return patch.Stretch{End: h.Ends[p]}
	}
	return patch.Stretch{Start: h.Ends[p-1], End: h.Ends[p]}
}

// read appends the frames in some stretches of a region, and checks them.
func (f *File) read(file io.ReaderAt, dst piece.Frames, p region, stretches patch.Layout) (piece.Frames, error) {
	had := len(dst)
	dst = slices.Grow(dst, int(stretches.Len()))
	for _, s := range stretches {
		at := len(dst)
		dst = dst[:at+int(s.End-s.Start)]
		if _, err := file.ReadAt(dst[at:], f.stretch(p).Start+s.Start); err != nil {
			return dst[:had], err
		}
	}
	return dst, dst[had:].Check(dst[had:].PlainLen())
}

// readHeader returns the header of a file that has so many bytes.
func readHeader(file io.ReaderAt, bytes int64) (h Header, _ error) {
	var footer [footerBytes]byte
	end := bytes - int64(footerBytes)
	if _, err := file.ReadAt(footer[:], end); err != nil {
		return h, err
	}
	start := end - int64(binary.LittleEndian.Uint32(footer[:]))
	if string(footer[4:]) != mark || start < 0 || start == end {
		return h, piece.ErrDamaged
	}
	frames := make(piece.Frames, end-start)
	if _, err := file.ReadAt(frames, start); err != nil {
		return h, err
	}
	if err := frames.Check(frames.PlainLen()); err != nil {
		return h, err
	}
	encoded, _, _ := frames.Cut()
	if _, err := h.UnmarshalMsg(encoded); err != nil {
		return h, err
	}
	if len(h.Ends) != int(regions) || h.Ends[0] < 0 || !slices.IsSorted(h.Ends) || h.Ends[regions-1] != start {
		return h, piece.ErrDamaged
	}
	return h, nil
}
