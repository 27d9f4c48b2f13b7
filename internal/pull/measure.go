package pull

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Measure returns the length and checksum of the export that a copy holds, plain or in zstd.
func Measure(ctx context.Context, stored io.Reader) (base.Size, error) {
	buffered := bufio.NewReaderSize(contextReader{ctx, stored}, copyBufferBytes)
	start, err := buffered.Peek(zstd.HeaderMaxSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return base.Size{}, err
	}
	var content io.Reader = buffered
	if new(zstd.Header).Decode(start) == nil {
		decoder, err := zstd.NewReader(buffered)
		if err != nil {
			return base.Size{}, err
		}
		defer decoder.Close()
		content = decoder
	}
	var sum schema.Summer
	n, err := io.Copy(&sum, content)
	return base.Size{Bytes: n, Checksum: sum.Sum64()}, err
}
