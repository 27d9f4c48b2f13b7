package parquetfile

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// pageWriter encodes and compresses the pages of column chunks.
type pageWriter struct {
	compressor *compressor
	dictionary dictionary
	indexes    []int32 // into the dictionary, of the column's values

	body, runs, packed []byte // kept for their room
}

// appendChunk appends a column's pages. The offsets in their description count from the start of dst.
func (w *pageWriter) appendChunk(dst []byte, c *column) (_ []byte, chunk format.ColumnMetaData, err error) {
	chunk = newChunk(c)
	encoding, distinct := format.Plain, c.plain
	if c.physical == format.ByteArray && w.dictionary.build(c.plain) {
		encoding, distinct, w.indexes = format.RLEDictionary, w.dictionary.plain, w.dictionary.indexes
		if dst, err = w.appendDictionary(dst, &chunk, w.dictionary.len(), distinct); err != nil {
			return nil, chunk, err
		}
	}
	chunk.Statistics, chunk.DataPageOffset = c.statistics(distinct), int64(len(dst))
	var from place
	var run choice
	for _, to := range c.pages {
		body, err := w.dataPage(c, encoding, from, to)
		if err != nil {
			return nil, chunk, err
		}
		header := dataHeader(encoding, int32(to.rows-from.rows), int64(to.rows-from.rows-(to.values-from.values)))
		if dst, err = w.appendPage(dst, &chunk, &run, header, body); err != nil {
			return nil, chunk, err
		}
		from = to
	}
	return dst, chunk, nil
}

func newChunk(c *column) format.ColumnMetaData {
	return format.ColumnMetaData{
		Type: c.physical, Encoding: []format.Encoding{format.Plain, format.RLE}, PathInSchema: []string{c.Name},
		Codec: format.Zstd, NumValues: int64(c.end.rows),
	}
}

// appendDictionary begins a chunk with a page of so many distinct values.
func (w *pageWriter) appendDictionary(dst []byte, chunk *format.ColumnMetaData, values int, plain []byte) ([]byte, error) {
	chunk.Encoding, chunk.DictionaryPageOffset = append(chunk.Encoding, format.RLEDictionary), int64(len(dst))
	return w.appendPage(dst, chunk, new(choice), dictionaryHeader(int32(values)), plain)
}

func dictionaryHeader(values int32) format.PageHeader {
	return format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: values, Encoding: format.Plain})}
}

func dataHeader(encoding format.Encoding, rows int32, nulls int64) format.PageHeader {
	return format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(format.DataPageHeader{
		NumValues: rows, Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		Statistics: format.Statistics{NullCount: nulls},
	})}
}

func hasDictionary(chunk *format.ColumnMetaData) bool {
	return slices.Contains(chunk.Encoding, format.RLEDictionary)
}

// dataPage returns a page's levels and values, which are valid until the next call.
func (w *pageWriter) dataPage(c *column, encoding format.Encoding, from, to place) (_ []byte, err error) {
	values := c.plain[from.bytes:to.bytes]
	switch {
	case encoding == format.RLEDictionary:
		w.runs = appendIndexRuns(w.runs[:0], w.indexes[from.values:to.values])
		values = w.runs
	case c.physical == format.Boolean:
		w.runs = append(w.runs[:0], make([]byte, (len(values)+7)/8)...)
		for i, bit := range values {
			w.runs[i/8] |= bit << (i % 8)
		}
		values = w.runs
	}
	if !c.Nullable {
		return values, nil
	}
	if w.packed, err = (&rle.Encoding{BitWidth: 1}).EncodeLevels(w.packed, c.levels[from.rows:to.rows]); err != nil {
		return nil, err
	}
	w.body = append(append(binary.LittleEndian.AppendUint32(w.body[:0], uint32(len(w.packed))), w.packed...), values...)
	return w.body, nil
}

// appendIndexRuns appends a page's indexes as their width, and then runs that repeat one index or pack groups of eight.
// The library's encoder ends its runs in other places on a processor with AVX2, and every node must make the same bytes.
func appendIndexRuns(dst []byte, indexes []int32) []byte {
	const group, overrun = 8, 32 // the packer may write so many bytes past its end
	var used int32
	for _, index := range indexes {
		used |= index
	}
	width := bits.Len32(uint32(used))
	for dst = append(dst, byte(width)); len(indexes) > 0; {
		n := 0
		for n+group <= len(indexes) && !slices.Equal(indexes[n:n+group-1], indexes[n+1:n+group]) {
			n += group
		}
		if length := n / group * width; n > 0 {
			dst = slices.Grow(binary.AppendUvarint(dst, uint64(n/group<<1|1)), length+overrun)
			bitpack.Pack(dst[len(dst):][:length+overrun], indexes[:n], uint(width))
			dst = dst[:len(dst)+length]
		} else {
			for n < len(indexes) && indexes[n] == indexes[0] {
				n++
			}
			dst = binary.AppendUvarint(dst, uint64(n<<1))
			dst = binary.LittleEndian.AppendUint32(dst, uint32(indexes[0]))[:len(dst)+(width+7)/8]
		}
		indexes = indexes[n:]
	}
	return dst
}

// appendPage compresses a page, completes its header, and counts it in its chunk.
func (w *pageWriter) appendPage(dst []byte, chunk *format.ColumnMetaData, run *choice, header format.PageHeader, body []byte) (_ []byte, err error) {
	w.packed = w.compressor.compress(w.packed, body, run)
	header.UncompressedPageSize, header.CompressedPageSize, header.CRC = int32(len(body)), int32(len(w.packed)), int32(crc32.ChecksumIEEE(w.packed))
	start := len(dst)
	dst, err = appendThrift(dst, &header)
	chunk.TotalUncompressedSize += int64(len(dst) - start + len(body))
	chunk.TotalCompressedSize += int64(len(dst) - start + len(w.packed))
	return append(dst, w.packed...), err
}
