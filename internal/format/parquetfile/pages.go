package parquetfile

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// pageWriter encodes and compresses the pages of column chunks.
type pageWriter struct {
	compressor *compressor
	dictionary dictionary
	pace       func(bytes int) error // may be nil

	body, runs, packed []byte // kept for their room
}

// appendChunk appends a column's pages. The offsets in their description count from the start of dst.
func (w *pageWriter) appendChunk(dst []byte, c *column) (_ []byte, chunk format.ColumnMetaData, err error) {
	chunk = format.ColumnMetaData{
		Type: c.physical, Encoding: []format.Encoding{format.Plain, format.RLE}, PathInSchema: []string{c.Name},
		Codec: format.Zstd, NumValues: int64(c.end.rows),
	}
	w.compressor.startChunk()
	encoding, distinct := format.Plain, c.plain
	if c.physical == format.ByteArray && w.dictionary.build(c.plain) {
		encoding, distinct = format.RLEDictionary, w.dictionary.plain
		chunk.Encoding, chunk.DictionaryPageOffset = append(chunk.Encoding, encoding), int64(len(dst))
		dst, err = w.appendPage(dst, &chunk, dictionaryHeader(int32(w.dictionary.len())), distinct)
		if err != nil {
			return nil, chunk, err
		}
		w.compressor.startChunk() // indexes are nothing like strings
	}
	chunk.Statistics, chunk.DataPageOffset = c.statistics(distinct), int64(len(dst))
	var from place
	for _, to := range c.pages {
		body, err := w.dataPage(c, encoding, from, to)
		if err != nil {
			return nil, chunk, err
		}
		header := dataHeader(encoding, int32(to.rows-from.rows), int64(to.rows-from.rows-(to.values-from.values)))
		if dst, err = w.appendPage(dst, &chunk, header, body); err != nil {
			return nil, chunk, err
		}
		from = to
	}
	return dst, chunk, nil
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
		if w.runs, err = new(rle.DictionaryEncoding).EncodeInt32(w.runs, w.dictionary.indexes[from.values:to.values]); err != nil {
			return nil, err
		}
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

// appendPage compresses a page, completes its header, and counts it in its chunk.
func (w *pageWriter) appendPage(dst []byte, chunk *format.ColumnMetaData, header format.PageHeader, body []byte) (_ []byte, err error) {
	if w.pace != nil {
		if err := w.pace(len(body)); err != nil {
			return nil, err
		}
	}
	w.packed = w.compressor.compress(w.packed, body)
	header.UncompressedPageSize, header.CompressedPageSize, header.CRC = int32(len(body)), int32(len(w.packed)), int32(crc32.ChecksumIEEE(w.packed))
	start := len(dst)
	dst, err = appendThrift(dst, &header)
	chunk.TotalUncompressedSize += int64(len(dst) - start + len(body))
	chunk.TotalCompressedSize += int64(len(dst) - start + len(w.packed))
	return append(dst, w.packed...), err
}
