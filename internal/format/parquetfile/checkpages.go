package parquetfile

// A page's CRC covers only its body. Other readers trust fields of its header that the library here does not use.

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

var errPage = errors.New("the Parquet file is damaged: a page's header does not describe its page")

// checkPages fails unless every page has the header that a [Writer] gives it. The footer must have been checked.
func checkPages(file io.ReaderAt, group *format.RowGroup) error {
	var stored []byte
	at := group.FileOffset
	for i := range group.Columns {
		chunk := &group.Columns[i].MetaData
		stored = slices.Grow(stored[:0], int(chunk.TotalCompressedSize))[:chunk.TotalCompressedSize]
		if _, err := file.ReadAt(stored, at); err != nil {
			return err
		}
		if err := checkChunk(chunk, stored); err != nil {
			return err
		}
		at += chunk.TotalCompressedSize
	}
	return nil
}

// checkChunk makes each header again. It takes a page's counts as they are, and compares their sums with the footer's.
func checkChunk(chunk *format.ColumnMetaData, stored []byte) error {
	encoding, dictionaryNext := format.Plain, hasDictionary(chunk)
	if dictionaryNext {
		encoding = format.RLEDictionary
	}
	var rows, nulls, size int64
	for ; len(stored) > 0; dictionaryNext = false {
		var got format.PageHeader
		rest := bytes.NewReader(stored)
		if thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(rest)).Decode(&got) != nil || got.CompressedPageSize < 0 || int(got.CompressedPageSize) > rest.Len() {
			return errPage
		}
		header := stored[:len(stored)-rest.Len()]
		body := stored[len(header):][:got.CompressedPageSize]
		if int32(crc32.ChecksumIEEE(body)) != got.CRC {
			return errPage
		}
		data := &got.DataPageHeader.V
		want := dataHeader(encoding, data.NumValues, data.Statistics.NullCount)
		if dictionaryNext {
			values, err := countStrings(body)
			if err != nil {
				return err
			}
			want = dictionaryHeader(values)
		}
		want.UncompressedPageSize, want.CompressedPageSize, want.CRC = got.UncompressedPageSize, got.CompressedPageSize, got.CRC
		if again, err := appendThrift(nil, &want); err != nil || !bytes.Equal(again, header) {
			return errPage
		}
		rows, nulls, size = rows+int64(data.NumValues), nulls+data.Statistics.NullCount, size+int64(len(header))+int64(got.UncompressedPageSize)
		stored = stored[len(header)+len(body):]
	}
	if rows != chunk.NumValues || nulls != chunk.Statistics.NullCount || size != chunk.TotalUncompressedSize {
		return errPage
	}
	return nil
}

// countStrings returns how many values a dictionary's page has.
func countStrings(body []byte) (count int32, _ error) {
	plain, err := parquet.Zstd.Decode(nil, body)
	if err != nil {
		return 0, err
	}
	for range plainStrings(plain) {
		count++
	}
	return count, nil
}
