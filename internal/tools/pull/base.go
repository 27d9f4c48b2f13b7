package pull

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/klauspost/compress/zstd"
)

// openBase returns the text of the earlier copy, or nil. One that cannot be used costs only time, so that is no failure.
// A missing one is not even mentioned, because the first night of a cron job has none.
func (j Job) openBase() (text io.Reader, closeBase func()) {
	if j.Base == "" {
		return nil, func() {}
	}
	text, closeBase, err := j.readBase()
	if err == nil {
		return text, closeBase
	}
	if !errors.Is(err, fs.ErrNotExist) {
		j.Notify(fmt.Sprintf("fetching every row, because the base cannot be used: %v", err))
	}
	return nil, func() {}
}

func (j Job) readBase() (text io.Reader, closeBase func(), err error) {
	if info, err := os.Stat(j.Base); err != nil {
		return nil, nil, err
	} else if !info.Mode().IsRegular() { // opening a pipe could wait for ever
		return nil, nil, fmt.Errorf("%s is not a regular file", j.Base)
	}
	if j.Container == Parquet {
		return nil, nil, errors.New("only NDJSON and CSV are compared, not Parquet")
	}
	f, err := os.Open(j.Base)
	if err != nil {
		return nil, nil, err
	}
	closeFile := func() { _ = f.Close() } // it was only read
	if j.Container == Plain {
		return f, closeFile, nil
	}
	decoder, err := zstd.NewReader(f)
	if err != nil {
		closeFile()
		return nil, nil, err
	}
	return decoder, func() { decoder.Close(); closeFile() }, nil
}
