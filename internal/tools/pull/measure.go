package pull

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

// Measurement describes a copy. Its size is that of the export that the copy holds.
type Measurement struct {
	base.Size
	SHA256 Sums
	// SnapshotTS is the instant that a Parquet copy is labelled with. It is empty for any other copy.
	SnapshotTS string
	// exportID is set for a Parquet file that a pull made of a whole export. One of an export's parts has none.
	exportID string
}

// Wanted says which of a copy's [Sums] to compute. Each limits the speed to what one core can hash.
type Wanted struct{ File, Export bool }

// Measure reads a copy, and writes the export that it holds to text, from another goroutine. The copy may be plain or in zstd,
// or Parquet if it is a file that can be read at any offset.
func Measure(ctx context.Context, stored io.Reader, text io.Writer, wanted Wanted) (m Measurement, err error) {
	buffered := bufio.NewReader(base.ContextReader(ctx, stored))
	start, err := buffered.Peek(zstd.HeaderMaxSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return m, err
	}
	isZstd := new(zstd.Header).Decode(start) == nil
	parquet, parquetBytes := asParquet(stored)
	ofFile, ofExport := newOptionalHash(wanted.File), newOptionalHash(wanted.Export)
	if !isZstd && parquet == nil {
		ofExport = newOptionalHash(wanted.File || wanted.Export)
		ofFile = ofExport
	}
	var checksum schema.Summer
	var length counter
	export := newFanOut(ofExport, io.MultiWriter(&checksum, &length), text)
	switch {
	case isZstd:
		err = unpackZstd(export, buffered, ofFile)
	case parquet != nil:
		var hashing errgroup.Group
		if wanted.File {
			hashing.Go(func() error { return copyAll(ofFile, buffered) })
		}
		labels, failure := parquetfile.Unpack(ctx, export, parquet, parquetBytes)
		m.exportID = labels[exportLabel]
		m.SnapshotTS, err = cmp.Or(labels[snapshotLabel], "none"), cmp.Or(failure, hashing.Wait())
	default:
		err = copyAll(export, buffered)
	}
	err = cmp.Or(err, export.Flush())
	m.Size, m.SHA256 = base.Size{Bytes: int64(length), Checksum: checksum.Sum64()}, Sums{File: hexSum(ofFile.hash), Export: hexSum(ofExport.hash)}
	return m, err
}

// optionalHash discards what it is given unless it has a hash.
type optionalHash struct {
	io.Writer
	hash hash.Hash
}

func newOptionalHash(wanted bool) optionalHash {
	if !wanted {
		return optionalHash{Writer: io.Discard}
	}
	h := sha256.New()
	return optionalHash{h, h}
}

func copyAll(w io.Writer, r io.Reader) error {
	_, err := io.CopyBuffer(w, struct{ io.Reader }{r}, make([]byte, copyBufferBytes)) // r's own WriteTo may use a short buffer
	return err
}

// sumsOf reads a file back, for a run that does not know its sums.
func sumsOf(ctx context.Context, path string) (Sums, error) {
	f, err := os.Open(path)
	if err != nil {
		return Sums{}, err
	}
	defer f.Close()
	m, err := Measure(ctx, f, io.Discard, Wanted{File: true, Export: true})
	return m.SHA256, err
}

// unpackZstd writes the stored bytes to one writer, and their text to another.
func unpackZstd(text io.Writer, stored io.Reader, asStored io.Writer) error {
	file := newFanOut(asStored)
	r, err := zstdfile.NewReader(bufio.NewReaderSize(io.TeeReader(stored, file), copyBufferBytes))
	if err == nil {
		_, err = io.Copy(text, r)
	}
	return cmp.Or(err, file.Flush())
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
