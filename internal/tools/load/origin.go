package load

// The text of an export looks like any other file. But a .zst file from pull names its table,
// and the cluster lists the length and the checksum of its latest exports.

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

// fileHead returns what the input says of itself, which is nothing unless it is a .zst file from pull.
func (in *input) fileHead() zstdfile.Head {
	if in.file == nil {
		return zstdfile.Head{}
	}
	start := make([]byte, zstdfile.MaxHeadBytes)
	n, _ := in.file.ReadAt(start, 0) // these bytes have been read before
	if head, length := zstdfile.ParseHead(start[:n]); length > 0 || !isZstd(start[:4]) {
		return head
	}
	end := start[:n]
	if _, err := in.file.ReadAt(end, in.file.Size()-int64(n)); err != nil {
		return zstdfile.Head{} // the load fails when it comes to these bytes
	}
	return zstdfile.ParseTail(end)
}

// areExports reports whether every file is known to be an export.
func (j *job) areExports(ctx context.Context) (bool, error) {
	for _, p := range j.parts {
		if is, err := j.isExport(ctx, p.input); !is {
			return false, p.blame(err)
		}
	}
	return true, nil
}

// isExport reports whether the input is known to be one export, with nothing joined to it.
func (j *job) isExport(ctx context.Context, in *input) (bool, error) {
	if in.fileHead().Table != "" {
		return in.isFromPull(ctx)
	}
	return j.isListed(ctx, in)
}

// isFromPull reports whether the input is zstd that pull wrote, and has just the text that it states.
func (in *input) isFromPull(ctx context.Context) (bool, error) {
	head := in.fileHead()
	if head.Table == "" {
		return false, nil
	}
	size, err := in.measure(ctx)
	return err == nil && size.Bytes == head.TextBytes, err
}

// measure reads all of a file's text.
func (in *input) measure(ctx context.Context) (size base.Size, _ error) {
	var sum schema.Summer
	text, err := in.reread()
	if err == nil {
		size.Bytes, err = io.Copy(&sum, base.ContextReader(ctx, text))
	}
	if err != nil {
		return size, readError(err)
	}
	size.Checksum = sum.Sum64()
	return size, nil
}

// isListed reports whether the input is a file with the text of one of the exports that the cluster lists.
func (j *job) isListed(ctx context.Context, in *input) (bool, error) {
	if in.file == nil {
		return false, nil
	}
	listed, err := j.cluster.Exports(ctx)
	if client.CodeOf(err) == client.Forbidden {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("asking whether the file is an export: %w", err)
	}
	// An empty file is the export of any empty table, and says nothing.
	listed = slices.DeleteFunc(listed, func(e client.Export) bool { return e.Rows == 0 })
	if len(listed) == 0 {
		return false, nil
	}
	size, err := in.measure(ctx)
	return err == nil && slices.ContainsFunc(listed, func(e client.Export) bool {
		return e.Bytes == size.Bytes && e.Checksum == client.FormatChecksum(size.Checksum)
	}), err
}
