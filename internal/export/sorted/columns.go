package sorted

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// leastColumnBytes is the shortest bin that is packed. Each column of a block has a cost, however few its rows.
const leastColumnBytes = 8 << 10

// columnPacker is the memory in which bins are packed as columns, and checked.
type columnPacker struct {
	encoder columns.Encoder
	numbers []byte
	check   layer
}

// FinishAsColumns is [Builder.Finish] for rows of a table. They then take under half of the room, but far longer to pack and to read.
// A bin that its block would not shorten, or would not give back, is left as it is.
func (b *Builder) FinishAsColumns(table *schema.Table, out *piece.Buffer, giveWay func(), worked func(bytes int) error) error {
	decoder := columns.NewRowDecoder(table)
	return b.finish(out, func(dst []byte, rows []placed) []byte {
		length := 0
		for _, row := range rows {
			length += int(row.end - row.start)
		}
		if length < leastColumnBytes {
			return b.appendRows(dst, rows)
		}
		packed, err := contain.Value(func() ([]byte, error) { return b.appendColumns(dst, table, rows, giveWay), nil })
		if err != nil || len(packed)-len(dst) >= length || !b.givesBack(decoder, packed[len(dst):], length, rows) {
			return b.appendRows(dst, rows)
		}
		return packed
	}, worked)
}

func (b *Builder) row(at placed) schema.Row {
	_, n := binary.Uvarint(b.data[at.start:])
	row, _ := cut(b.data[int(at.start)+n:])
	return row
}

func (b *Builder) appendColumns(dst []byte, table *schema.Table, rows []placed, giveWay func()) []byte {
	p, last := &b.packer, int32(0)
	p.encoder.Reset(table)
	p.numbers = p.numbers[:0]
	for _, row := range rows {
		p.encoder.Add(b.row(row))
		p.numbers, last = binary.AppendVarint(p.numbers, int64(row.number-last)), row.number
	}
	dst = append(binary.AppendUvarint(dst, uint64(len(p.numbers))), p.numbers...)
	return p.encoder.AppendBlock(dst, func(int) { giveWay() })
}

func (b *Builder) givesBack(decoder *columns.RowDecoder, packed []byte, length int, rows []placed) bool {
	check := &b.packer.check
	check.unpacked, check.rows = check.unpacked[:0], check.rows[:0]
	same := func(got numbered, want placed) bool {
		return got.number == int64(want.number) && bytes.Equal(got.row, b.row(want))
	}
	return check.unpackColumns(packed, length, decoder) == nil && slices.EqualFunc(check.rows, rows, same)
}

func (l *layer) unpackColumns(packed []byte, length int, decoder *columns.RowDecoder) (err error) {
	numbers, block := cut(packed)
	start, number := len(l.unpacked), int64(0)
	if l.unpacked, l.ends, err = decoder.AppendRows(l.unpacked, l.ends[:0], block, length); err != nil {
		return piece.ErrDamaged
	}
	for _, end := range l.ends {
		step, n := binary.Varint(numbers)
		numbers, number = numbers[n:], number+step
		l.rows, start = append(l.rows, numbered{number, l.unpacked[start:end]}), end
	}
	return nil
}
