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
	footerEndBytes  = 4 + len(magic)
)

var (
	errTrailer = errors.New("the Parquet file is damaged, or was not written by pull")
	errFooter  = errors.New("the Parquet file's footer is damaged: it does not describe the file's row groups and columns")
)

// emptyFooter has the library write a file without rows, and so describe the columns.
func emptyFooter(table schema.Definition, labels map[string]string) (format.FileMetaData, error) {
	table.Columns = retyped(table.Columns, labels[documentsLabel], schema.JSON, schema.String)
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

// Open opens a file that may be damaged. The library takes as much memory as a length in the footer asks for, which would end the process.
// So the footer is first skipped through, which fails unless it has all that its lengths promise.
func Open(file io.ReaderAt, size int64, options ...parquet.FileOption) (*parquet.File, error) {
	stored, err := readFooter(file, size)
	if err != nil {
		return nil, err
	} else if thrift.Unmarshal(new(thrift.CompactProtocol), stored[:len(stored)-footerEndBytes], &struct{}{}) != nil {
		return nil, errFooter
	}
	return parquet.OpenFile(file, size, options...)
}

// readFooter returns it with its length and the magic bytes.
func readFooter(file io.ReaderAt, size int64) ([]byte, error) {
	var end [footerEndBytes]byte
	if size < int64(len(magic)+len(end)) {
		return nil, errFooter
	} else if _, err := file.ReadAt(end[:], size-int64(len(end))); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(end[:])) + int64(len(end))
	if length > size || string(end[4:]) != magic {
		return nil, errFooter
	}
	stored := make([]byte, length)
	_, err := file.ReadAt(stored, size-length)
	return stored, err
}

// describe makes a footer describe a file's row groups.
func describe(footer *format.FileMetaData, groups []format.RowGroup) {
	footer.RowGroups, footer.NumRows = groups, 0
	for i := range groups {
		groups[i].Ordinal = int16(i)
		footer.NumRows += groups[i].NumRows
	}
}

// checkFooter makes a file's footer again from its trailers, which have checksums, and compares the two. It returns the labels.
// Those, and the names of the table and the writer, are stored only in the footer, and so are taken as they are.
func checkFooter(file *parquet.File, columns []schema.Column) (labels map[string]string, _ error) {
	stored, err := readFooter(file, file.Size())
	if err != nil {
		return nil, err
	}
	groups, err := readTrailers(file, file.Size()-int64(len(stored)))
	if err != nil {
		return nil, err
	}
	labels = map[string]string{}
	for _, label := range file.Metadata().KeyValueMetadata {
		labels[label.Key] = label.Value
	}
	footer, err := emptyFooter(schema.Definition{Name: file.Schema().Name(), Columns: columns}, labels)
	if err != nil {
		return nil, err
	}
	footer.CreatedBy = file.Metadata().CreatedBy
	describe(&footer, groups)
	want, err := appendFooter(nil, &footer)
	if err == nil && !bytes.Equal(stored, want) {
		err = errFooter
	}
	return labels, err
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
