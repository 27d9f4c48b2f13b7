package sorted

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Bins is some frames of a sorted batch, which have passed their check, and what to do with their rows.
type Bins struct {
	Frames piece.Frames
	// Columns is set if the batch was finished as columns.
	Columns *columns.RowDecoder
	// Passes says which rows are wanted. If BySortKey is set, it is asked once for a bin whose rows all have one sort key.
	Passes    func(schema.Row) bool
	BySortKey bool
	// Compare, unless it is nil, says whether a row is before, among or after the keys that are wanted.
	Compare func(schema.Row) int
	Yield   func(schema.Row) error
}

// Reader unpacks bins. It keeps its memory from call to call, and its zero value is ready.
type Reader struct{ own, standing layer }

// layer is the rows that are wanted of one batch.
type layer struct {
	unpacked []byte
	ends     []int // of a block's rows
	rows     []numbered
	wanted   []numbered // a part of those
}

type numbered struct {
	number int64
	row    schema.Row
}

// Load finds the wanted rows of an instant's batch, and of the standing batch that it is folded onto, if any.
// It tells worked of each bin's length, and stops at its error. It returns about how many bytes the rows take with their lengths.
func (r *Reader) Load(own, standing Bins, fold Fold, worked func(bytes int) error) (bytes int, _ error) {
	if err := r.own.read(own, nil, worked); err != nil {
		return 0, err
	}
	if err := r.standing.read(standing, &fold, worked); err != nil {
		return 0, err
	}
	for _, rows := range [...][]numbered{r.own.wanted, r.standing.wanted} {
		for i := range rows {
			bytes += len(rows[i].row) + binary.MaxVarintLen16
		}
	}
	return bytes, nil
}

// Merge yields, in key order, the rows that were loaded with the same arguments.
func (r *Reader) Merge(own, standing Bins, fold Fold) error {
	defer r.forget()
	inherited := r.standing.wanted
	inheritUpTo := func(end int64) (err error) {
		for ; err == nil && len(inherited) > 0 && inherited[0].number < end; inherited = inherited[1:] {
			err = standing.Yield(inherited[0].row)
		}
		return err
	}
	for _, next := range r.own.wanted {
		if len(inherited) > 0 {
			if err := inheritUpTo(fold.standingEnd(next.number)); err != nil {
				return err
			}
		}
		if err := own.Yield(next.row); err != nil {
			return err
		}
	}
	return inheritUpTo(math.MaxInt64)
}

// ReadNumbered yields, in key order, the rows of some frames that have a number from one up to another.
func (r *Reader) ReadNumbered(frames piece.Frames, from, to int64, yield func(schema.Row) error) error {
	defer r.forget()
	err := r.own.read(Bins{Frames: frames, Passes: func(schema.Row) bool { return true }}, nil, func(int) error { return nil })
	for _, next := range r.own.wanted {
		if err == nil && from <= next.number && next.number < to {
			err = yield(next.row)
		}
	}
	return err
}

// forget lets go of the callers' frames.
func (r *Reader) forget() {
	clear(r.own.rows)
	clear(r.standing.rows)
}

// read takes the wanted rows of some bins. If there is a fold, those are only the rows that it keeps.
func (l *layer) read(from Bins, fold *Fold, worked func(bytes int) error) error {
	l.unpacked, l.rows, l.wanted = l.unpacked[:0], l.rows[:0], nil
	for frames := from.Frames; len(frames) > 0; {
		content, length, rest := frames.Cut()
		if int64(len(content)-1) < length && len(l.unpacked) == 0 { // all at once, since earlier rows would keep any memory that it had outgrown
			l.unpacked = slices.Grow(l.unpacked, int(frames.PlainLen()))
		}
		had := len(l.rows)
		if err := l.unpack(content[1:], int(length), from.Columns); err != nil {
			return err
		}
		l.rows = l.rows[:had+len(sift(l.rows[had:], from, fold, from.BySortKey && content[0] == oneSortKey))]
		if err := worked(int(length)); err != nil {
			return err
		}
		frames = rest
	}
	l.wanted = l.rows
	for i := 1; i < len(l.rows); i++ {
		if l.rows[i].number < l.rows[i-1].number {
			slices.SortFunc(l.rows, func(x, y numbered) int { return cmp.Compare(x.number, y.number) })
			break
		}
	}
	if from.Compare != nil {
		first := sort.Search(len(l.rows), func(i int) bool { return from.Compare(l.rows[i].row) >= 0 })
		end := sort.Search(len(l.rows), func(i int) bool { return from.Compare(l.rows[i].row) > 0 })
		l.wanted = l.rows[first:end]
	}
	return nil
}

// sift moves a bin's wanted rows to its front, and returns them.
func sift(bin []numbered, from Bins, fold *Fold, alike bool) []numbered {
	wanted := bin[:0]
	if !alike || from.Passes(bin[0].row) {
		for _, next := range bin {
			if (fold == nil || fold.kept.has(next.number)) && (alike || from.Passes(next.row)) {
				wanted = append(wanted, next)
			}
		}
	}
	clear(bin[len(wanted):])
	return wanted
}

// unpack adds the rows of a bin that has a length.
func (l *layer) unpack(bin []byte, length int, decoder *columns.RowDecoder) (err error) {
	switch {
	case len(bin) >= length:
	case decoder != nil:
		return l.unpackColumns(bin, length, decoder)
	default:
		if bin, err = s2.Decode(l.unpacked[len(l.unpacked):][:length], bin); err != nil {
			return piece.ErrDamaged
		}
		l.unpacked = l.unpacked[:len(l.unpacked)+length]
	}
	for len(bin) > 0 {
		number, n := binary.Uvarint(bin)
		row, rest := cut(bin[n:])
		l.rows, bin = append(l.rows, numbered{int64(number), row}), rest
	}
	return nil
}
