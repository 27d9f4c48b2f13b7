package parquetfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	magic = "PAR1"
	// trailerEndBytes is the CRC and the length.
	trailerEndBytes = 8
)

var errTrailer = errors.New("the unfinished Parquet file is damaged")

// emptyFooter has the library write a file without rows, and so describe the columns.
func emptyFooter(table schema.Definition, labels map[string]string) (format.FileMetaData, error) {
	columns, err := schemaOf(table)
	if err != nil {
		return format.FileMetaData{}, err
	}
	options := []parquet.WriterOption{columns}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		options = append(options, parquet.KeyValueMetadata(name, labels[name]))
	}
	var empty bytes.Buffer
	if err := parquet.NewGenericWriter[any](&empty, options...).Close(); err != nil {
		return format.FileMetaData{}, err
	}
	file, err := parquet.OpenFile(bytes.NewReader(empty.Bytes()), int64(empty.Len()))
	if err != nil {
		return format.FileMetaData{}, err
	}
	return *file.Metadata(), nil
}

func appendThrift(dst []byte, value any) ([]byte, error) {
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), value)
	return append(dst, encoded...), err
}

func appendFooter(dst []byte, footer *format.FileMetaData) ([]byte, error) {
	start := len(dst)
	dst, err := appendThrift(dst, footer)
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(dst)-start)), magic...), err
}

func appendTrailer(dst []byte, entry *format.RowGroup) ([]byte, error) {
	start := len(dst)
	dst, err := appendThrift(dst, entry)
	encoded := dst[start:]
	dst = binary.LittleEndian.AppendUint32(dst, crc32.ChecksumIEEE(encoded))
	return binary.LittleEndian.AppendUint32(dst, uint32(len(encoded))), err
}

// readTrailers returns the entries of the row groups below an offset. Each entry says where the trailer before it ends.
func readTrailers(file io.ReaderAt, end int64) (entries []format.RowGroup, _ error) {
	for end > int64(len(magic)) {
		var last [trailerEndBytes]byte
		if _, err := file.ReadAt(last[:], end-trailerEndBytes); err != nil {
			return nil, err
		}
		length := int64(binary.LittleEndian.Uint32(last[4:]))
		start := end - trailerEndBytes - length
		if start < 0 || length > schema.MaxColumns*maxChunkEntryBytes {
			return nil, errTrailer
		}
		encoded := make([]byte, length)
		if _, err := file.ReadAt(encoded, start); err != nil {
			return nil, err
		}
		var entry format.RowGroup
		if crc32.ChecksumIEEE(encoded) != binary.LittleEndian.Uint32(last[:]) ||
			thrift.Unmarshal(new(thrift.CompactProtocol), encoded, &entry) != nil || entry.FileOffset+entry.TotalCompressedSize != start {
			return nil, errTrailer
		}
		entries, end = append(entries, entry), entry.FileOffset
	}
	slices.Reverse(entries)
	return entries, nil
}
