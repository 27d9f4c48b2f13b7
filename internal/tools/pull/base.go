package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
)

// openBase returns the text of the earlier copy, or nil. One that cannot be used costs only time, so that is no failure.
// A missing one is not even mentioned, because the first night of a cron job has none.
func (t *transfer) openBase(ctx context.Context) (_ io.Reader, closeBase func()) {
	if t.Base == "" {
		return t.baseText, func() {}
	}
	format, _ := base.ParseFormat(t.export.Format)
	text, err := OpenBase(ctx, t.Base, format)
	if err == nil {
		return text, func() { _ = text.Close() } // it was only read
	}
	if !errors.Is(err, fs.ErrNotExist) && !t.BaseIfQuicker {
		t.Notify(fmt.Sprintf("fetching every row, because the base cannot be used: %v", err))
	}
	return nil, func() {}
}

// OpenBase returns the text of an earlier copy, for [client.DownloadOptions.Base]. The copy is a file, which is plain, in zstd or Parquet,
// or else a folder of Parquet files whose names are in key order. Parquet is given in a format, and whatever of it cannot be read is left out.
func OpenBase(ctx context.Context, path string, format base.Format) (io.ReadCloser, error) {
	if entries, err := listFolder(path); err == nil {
		paths := parquetFilesAmong(path, entries)
		if len(paths) == 0 {
			return nil, fmt.Errorf("%s is not a regular file, nor a folder of Parquet files", path)
		}
		return salvage(ctx, paths, format), nil
	}
	f, _, err := openRegular(path)
	if err != nil {
		return nil, err
	}
	start := make([]byte, zstd.HeaderMaxSize)
	n, _ := f.ReadAt(start, 0) // a file that cannot be read is an empty base
	if parquet, _ := asParquet(f); parquet != nil {
		return salvage(ctx, []string{path}, format), f.Close()
	}
	if isZstd := new(zstd.Header).Decode(start[:n]) == nil; !isZstd {
		return f, nil
	}
	decoder, err := zstd.NewReader(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return closing{decoder, func() error { decoder.Close(); return f.Close() }}, nil
}

// instantOfBase returns the instant that an earlier copy is labelled with, or zero. It is only a hint, so the copy is not checked against its label.
func instantOfBase(path string) client.Timestamp {
	entries, _ := listFolder(path) // a file has none
	if files := parquetFilesAmong(path, entries); len(files) > 0 {
		path = files[0]
	}
	label, _ := labelOf(path)
	return label.SnapshotTS
}

// BaseIn returns the path of a job's earlier copy in a folder: the file that the job would write there, or else the table's parts.
func BaseIn(dir string, j Job) string {
	file, parts := dir+"/"+j.FileName(), dir+"/"+j.Request.Table
	if isAbsent(file) && !isAbsent(parts) {
		return parts
	}
	return file
}

// listFolder opens nothing but a folder, since opening a pipe could wait for ever.
func listFolder(path string) ([]os.DirEntry, error) { return os.ReadDir(path + "/") }

func openRegular(path string) (_ *os.File, size int64, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	} else if !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("%s is not a regular file", path)
	}
	f, err := os.Open(path)
	return f, info.Size(), err
}

func parquetFilesAmong(dir string, entries []os.DirEntry) (paths []string) {
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".parquet" && !strings.HasPrefix(name, ".") {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// salvage returns the text of some Parquet files.
func salvage(ctx context.Context, paths []string, format base.Format) io.ReadCloser {
	return salvageFrom(ctx, format, func(ctx context.Context, s *parquetfile.Salvager) {
		for i := 0; i < len(paths) && s.Err() == nil && ctx.Err() == nil; i++ {
			if f, size, err := openRegular(paths[i]); err == nil {
				_ = s.Add(ctx, f, size, func() { _ = f.Close() }) // the next file may be sound
			}
		}
	})
}

// Salvage returns, as a base, the NDJSON of the Parquet files that source adds in key order. Adding fails once the base is no longer wanted.
func Salvage(ctx context.Context, source func(ctx context.Context, add func(parquet []byte) error)) io.ReadCloser {
	return salvageFrom(ctx, base.NDJSON, func(ctx context.Context, s *parquetfile.Salvager) {
		source(ctx, func(parquet []byte) error {
			_ = s.Add(ctx, bytes.NewReader(parquet), int64(len(parquet)), func() {}) // the next file may be sound
			return s.Err()
		})
	})
}

// salvageFrom returns the text of the files that source adds. It begins only once that is read, since it may not be needed.
func salvageFrom(ctx context.Context, format base.Format, source func(context.Context, *parquetfile.Salvager)) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	r, w := io.Pipe()
	var running sync.WaitGroup
	start := sync.OnceFunc(func() {
		running.Go(func() {
			s := parquetfile.NewSalvager(w, format)
			source(ctx, s)
			w.CloseWithError(s.Wait())
		})
	})
	read := func(p []byte) (int, error) {
		start()
		return r.Read(p)
	}
	return closing{base.ReaderFunc(read), func() error {
		defer running.Wait()
		cancel()
		return r.Close()
	}}
}

type closing struct {
	io.Reader
	close func() error
}

func (c closing) Close() error { return c.close() }
