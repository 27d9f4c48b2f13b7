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

// namedTable returns the table of which the input says that it is a copy, or "".
func (in *input) namedTable() string {
	if in.file == nil {
		return ""
	}
	start := make([]byte, zstdfile.MaxHeadBytes)
	n, _ := in.file.ReadAt(start, 0) // these bytes have been read before
	head, _ := zstdfile.ParseHead(start[:n])
	return head.Table
}

// isListed reports whether the input is a file with the text of one of the wanted exports that the cluster lists.
func (j *job) isListed(ctx context.Context, wanted func(client.Export) bool) (bool, error) {
	if j.input.file == nil {
		return false, nil
	}
	listed, err := j.cluster.Exports(ctx)
	if client.CodeOf(err) == client.Forbidden {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("asking whether the file is an export: %w", err)
	}
	// An empty file is the export of any empty table, and says nothing.
	if listed = slices.DeleteFunc(listed, func(e client.Export) bool { return e.Rows == 0 || !wanted(e) }); len(listed) == 0 {
		return false, nil
	}
	var sum schema.Summer
	var length int64
	text, err := j.input.reread()
	if err == nil {
		length, err = io.Copy(&sum, base.ContextReader(ctx, text))
	}
	if err != nil {
		return false, readError(err)
	}
	return slices.ContainsFunc(listed, func(e client.Export) bool {
		checksum, err := client.ParseChecksum(e.Checksum)
		return err == nil && e.Bytes == length && checksum == sum.Sum64()
	}), nil
}
