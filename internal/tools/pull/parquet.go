package pull

import (
	"fmt"
	"io"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
)

const exportLabel, snapshotLabel = "tidemark.export_id", "tidemark.snapshot_ts"

// newParquetWriter goes on after the first size bytes of a file.
func (j Job) newParquetWriter(w io.Writer, export client.Export, size int64) (*parquetfile.Writer, error) {
	if export.Schema == nil {
		return nil, fmt.Errorf("export %s does not describe its columns", export.ID)
	}
	labels := map[string]string{exportLabel: export.ID, snapshotLabel: export.SnapshotTS.String()}
	source := parquetfile.Export{Table: *export.Schema, Rows: export.Rows, Bytes: export.Bytes, Labels: labels}
	if j.PlainTypes {
		source = source.WithPlainTypes()
	}
	return parquetfile.NewWriter(w, source, size)
}

// asParquet returns a stream as a file with its size, if it is a file that ends as Parquet does. An export ends with a line feed.
func asParquet(stream io.Reader) (_ io.ReaderAt, size int64) {
	file, ok := stream.(*os.File)
	if !ok {
		return nil, 0
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0
	}
	var end [4]byte
	if n, _ := file.ReadAt(end[:], info.Size()-int64(len(end))); string(end[:n]) != "PAR1" {
		return nil, 0
	}
	return file, info.Size()
}
