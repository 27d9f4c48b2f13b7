package pull

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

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
}

// Measure reads a copy, and writes the export that it holds to text. The copy may be plain or in zstd,
// or Parquet if it is a file that can be read at any offset.
func Measure(ctx context.Context, stored io.Reader, text io.Writer) (m Measurement, err error) {
	buffered := bufio.NewReaderSize(base.ContextReader(ctx, stored), copyBufferBytes)
	start, err := buffered.Peek(zstd.HeaderMaxSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return m, err
	}
	container, unpack := Plain, func(w io.Writer, stored io.Reader) error {
		_, err := io.CopyBuffer(w, stored, make([]byte, copyBufferBytes))
		return err
	}
	if new(zstd.Header).Decode(start) == nil {
		container, unpack = Zstd, unpackZstd
	} else if file, size := asParquet(stored); file != nil {
		container, unpack = Parquet, func(w io.Writer, stored io.Reader) error {
			if _, err := io.Copy(io.Discard, stored); err != nil { // for the file's own hash
				return err
			}
			labels, err := parquetfile.Unpack(ctx, w, file, size)
			m.SnapshotTS = cmp.Or(labels[snapshotLabel], "none")
			return err
		}
	}
	var checksum schema.Summer
	var length counter
	hashes := newHashes(container)
	err = unpack(hashes.ofExport(io.MultiWriter(&checksum, &length, text)), io.TeeReader(buffered, hashes.ofFile(io.Discard)))
	m.Size, m.SHA256 = base.Size{Bytes: int64(length), Checksum: checksum.Sum64()}, hashes.sums()
	return m, err
}

// sumsOf reads a file back, for a run that does not know its sums.
func sumsOf(ctx context.Context, path string) (Sums, error) {
	f, err := os.Open(path)
	if err != nil {
		return Sums{}, err
	}
	defer f.Close()
	m, err := Measure(ctx, f, io.Discard)
	return m.SHA256, err
}

func unpackZstd(w io.Writer, stored io.Reader) error {
	text, err := zstdfile.NewReader(stored)
	if err == nil {
		_, err = io.CopyBuffer(w, text, make([]byte, copyBufferBytes))
	}
	return err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
