package parquetfile

import (
	"io"

	"github.com/parquet-go/parquet-go"
)

// FirstColumn returns the name of the first column of a Parquet file. It reads only the footer.
func FirstColumn(file io.ReaderAt, size int64) (name string, err error) {
	defer blameFile(&err)
	opened, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return "", err
	}
	return opened.Schema().Fields()[0].Name(), nil
}
