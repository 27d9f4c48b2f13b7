package sorted

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Bins is some frames of a sorted batch, which have passed their check, and what to do with their rows.
type Bins struct {
	Frames piece.Frames
	Keep   func(schema.Row) (bool, error)
	Yield  func(schema.Row) error
}

// Reader unpacks bins. It keeps its memory from call to call, and its zero value is ready.
type Reader struct{ own, standing layer }

// layer is the rows that are wanted of one batch.
type layer struct {
	unpacked []byte
	kept     []numbered
}

type numbered struct {
	number int64
	row    schema.Row
}

// Read yields, in key order, the rows that are kept of an instant's batch, and of the standing batch that it is folded onto, if any.
func (r *Reader) Read(own, standing Bins, fold Fold) error {
	defer r.forget()
	if err := r.own.read(own, func(number int64) (int64, bool) { return number, true }); err != nil {
		return err
	}
	if err := r.standing.read(standing, fold.keptBefore); err != nil {
		return err
	}
	for a, b := r.own.kept, r.standing.kept; len(a)+len(b) > 0; {
		var err error
		if len(b) == 0 || len(a) > 0 && fold.inherited.before(a[0].number) <= b[0].number {
			a, err = a[1:], own.Yield(a[0].row)
		} else {
			b, err = b[1:], standing.Yield(b[0].row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadNumbered yields, in key order, the rows of some frames that have a number from one up to another.
func (r *Reader) ReadNumbered(frames piece.Frames, from, to int64, yield func(schema.Row) error) error {
	defer r.forget()
	all := Bins{Frames: frames, Keep: func(schema.Row) (bool, error) { return true, nil }}
	err := r.own.read(all, func(number int64) (int64, bool) { return number, from <= number && number < to })
	for i := 0; i < len(r.own.kept) && err == nil; i++ {
		err = yield(r.own.kept[i].row)
	}
	return err
}

// forget lets go of the callers' frames.
func (r *Reader) forget() {
	clear(r.own.kept)
	clear(r.standing.kept)
}

func (l *layer) read(from Bins, renumber func(int64) (_ int64, wanted bool)) error {
	l.unpacked, l.kept = l.unpacked[:0], l.kept[:0]
	for frames := from.Frames; len(frames) > 0; {
		bin, err := l.unpack(frames)
		if err != nil {
			return err
		}
		_, _, frames = frames.Cut()
		for len(bin) > 0 {
			stored, n := binary.Uvarint(bin)
			row, rest := cut(bin[n:])
			bin = rest
			number, wanted := renumber(int64(stored))
			if !wanted {
				continue
			}
			if kept, err := from.Keep(row); err != nil {
				return err
			} else if kept {
				l.kept = append(l.kept, numbered{number, row})
			}
		}
	}
	slices.SortFunc(l.kept, func(x, y numbered) int { return cmp.Compare(x.number, y.number) })
	return nil
}

// unpack returns the bin in the first of some frames.
func (l *layer) unpack(frames piece.Frames) ([]byte, error) {
	packed, length, _ := frames.Cut()
	if int64(len(packed)) >= length {
		return packed, nil
	}
	if len(l.unpacked) == 0 { // all at once, since earlier rows would keep any memory that it had outgrown
		l.unpacked = slices.Grow(l.unpacked, int(frames.PlainLen()))
	}
	bin, err := s2.Decode(l.unpacked[len(l.unpacked):][:length], packed)
	if err != nil {
		return nil, piece.ErrDamaged
	}
	l.unpacked = l.unpacked[:len(l.unpacked)+int(length)]
	return bin, nil
}
