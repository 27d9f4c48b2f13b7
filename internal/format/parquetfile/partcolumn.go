package parquetfile

import (
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// partPageBytes completes a page of a part. With one more batch of rows it is still one block of zstd, and it is compressed while it is in the processor's cache.
const partPageBytes = 128<<10 - batchBytes

// widths has the length of a plain value, as a column keeps it. Strings have none.
var widths = map[format.Type]int{format.Boolean: 1, format.Int32: 4, format.Int64: 8, format.Double: 8, format.FixedLenByteArray: fixedBytes}

// partPages makes and keeps the pages of a row group's columns.
type partPages struct {
	pageWriter
	giveWay func()
	closed  []byte
}

// partColumn is one column of a part's row group. It holds only its open page uncompressed.
type partColumn struct {
	column // the open page
	chunk  format.ColumnMetaData
	pages  [][2]int // where each lies among those of all columns
	nulls  int64
	choice choice
	// extremes has, as plain values, the least and the greatest of the pages that are not in the dictionary.
	extremes []byte

	dictionary interner
	interning  bool // so far every page has used the dictionary
}

func (c *partColumn) begin(def schema.Column) {
	c.Column, c.physical = def, physicalTypes[def.Type]
	c.reset()
	c.dictionary.reset()
	c.chunk, c.pages, c.nulls, c.choice, c.extremes, c.interning = newChunk(&c.column), c.pages[:0], 0, choice{}, c.extremes[:0], c.physical != format.Boolean
}

// take moves a vector's cells to the open page, and reports whether that is complete.
func (c *partColumn) take(v *schema.Vector) (full bool) {
	for _, null := range v.Nulls {
		c.levels = append(c.levels, byte(1-null))
	}
	c.end.rows, c.end.values = c.end.rows+max(len(v.Nulls), len(v.Low)), c.end.values+len(v.Low)
	c.plain = appendPlain(c.plain, c.physical, v)
	v.Reset()
	return len(c.plain)+len(c.levels) >= partPageBytes
}

func appendPlain(plain []byte, physical format.Type, v *schema.Vector) []byte {
	switch order := binary.LittleEndian; physical {
	case format.ByteArray:
		return appendPlainStrings(plain, v)
	case format.FixedLenByteArray:
		for i, low := range v.Low {
			plain = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(plain, uint64(v.High[i]+low>>63)), uint64(low))
		}
	case format.Int32:
		for _, low := range v.Low {
			plain = order.AppendUint32(plain, uint32(low))
		}
	case format.Boolean:
		for _, low := range v.Low {
			plain = append(plain, byte(low))
		}
	default:
		for _, low := range v.Low {
			plain = order.AppendUint64(plain, uint64(low))
		}
	}
	return plain
}

func appendPlainStrings(plain []byte, v *schema.Vector) []byte {
	const move = 16 // a string of up to so many bytes is copied without a call, along with whatever follows it
	at, start, length := len(plain), int64(0), len(v.Text)+lengthBytes*len(v.Low)
	plain, v.Text = slices.Grow(plain, length+move)[:at+length], slices.Grow(v.Text, move)
	for _, end := range v.Low {
		binary.LittleEndian.PutUint32(plain[at:], uint32(end-start))
		at += lengthBytes
		if end-start <= move {
			*(*[move]byte)(plain[at : at+move]) = [move]byte(v.Text[start : start+move])
		} else {
			copy(plain[at:], v.Text[start:end])
		}
		at, start = at+int(end-start), end
	}
	return plain
}

// closePage encodes and compresses the open page, if it has rows.
func (c *partColumn) closePage(w *partPages) error {
	if c.end.rows == 0 {
		return nil
	}
	if c.interning {
		c.plain = slices.Grow(c.plain, keyBytes)
		w.indexes, c.interning = c.dictionary.appendIndexes(w.indexes[:0], c.plain, widths[c.physical])
		if !c.interning {
			c.choice = choice{} // values are nothing like indexes
		}
	}
	encoding, nulls := format.RLEDictionary, int64(c.end.rows-c.end.values)
	c.end.bytes = len(c.plain)
	if !c.interning {
		encoding = format.Plain
		c.noteExtremes(c.plain)
	}
	body, err := w.dataPage(&c.column, encoding, place{}, c.end)
	if err != nil {
		return err
	}
	c.chunk.NumValues, c.nulls = c.chunk.NumValues+int64(c.end.rows), c.nulls+nulls
	start := len(w.closed)
	w.giveWay()
	w.closed, err = w.appendPage(w.closed, &c.chunk, &c.choice, dataHeader(encoding, int32(c.end.rows), nulls), body)
	c.pages = append(c.pages, [2]int{start, len(w.closed)})
	c.reset()
	return err
}

func (c *partColumn) noteExtremes(plain []byte) {
	if len(plain) == 0 {
		return
	}
	least, most := c.bounds(plain)
	for _, value := range [][]byte{least, most} {
		if c.physical == format.ByteArray { // a string that is too long to be named need only stay so
			value = value[:min(len(value), maxBoundBytes+1)]
			c.extremes = binary.LittleEndian.AppendUint32(c.extremes, uint32(len(value)))
		}
		c.extremes = append(c.extremes, value...)
	}
}

// appendChunk ends the column's row group. The offsets in its description count from the start of dst.
func (c *partColumn) appendChunk(dst []byte, w *partPages) (_ []byte, _ format.ColumnMetaData, err error) {
	if err = c.closePage(w); err == nil && c.dictionary.len() > 0 {
		c.noteExtremes(c.dictionary.plain)
		dst, err = w.appendDictionary(dst, &c.chunk, c.dictionary.len(), c.dictionary.plain)
	}
	c.chunk.Statistics, c.chunk.DataPageOffset = c.statistics(c.extremes), int64(len(dst))
	c.chunk.Statistics.NullCount = c.nulls
	for _, page := range c.pages {
		dst = append(dst, w.closed[page[0]:page[1]]...)
	}
	return dst, c.chunk, err
}
