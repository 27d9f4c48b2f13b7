package pull

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"

	"github.com/quarrytide/tidemark/internal/base"
)

const copyBufferBytes = 1 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// file is the part of [os.File] that is written through.
type file interface {
	io.WriteCloser
	io.Seeker
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

// open opens a file that may become the target. If it is to replace a file, it is private until it gets that one's permissions.
func (r *run) open(path string, flag int) (file, error) {
	if r.openFile != nil {
		return r.openFile(path, flag)
	}
	mode := os.FileMode(0o666)
	if _, err := os.Stat(r.paths.target); err == nil {
		mode = 0o600
	}
	return os.OpenFile(path, flag, mode)
}

// fingerprint identifies the bytes of a local file. Unlike an export's checksum it depends on their
// order, and it can be carried on from one run to the next.
type fingerprint struct {
	Size int64  `json:"size"`
	CRC  uint32 `json:"crc32c"`
}

func (d *fingerprint) Write(p []byte) (int, error) {
	d.Size += int64(len(p))
	d.CRC = crc32.Update(d.CRC, castagnoli, p)
	return len(p), nil
}

// fingerprintOf reads at most the first size bytes of a file.
func fingerprintOf(ctx context.Context, path string, size int64) (d fingerprint, err error) {
	err = readInto(ctx, &d, path, size)
	return d, err
}

func readInto(ctx context.Context, w io.Writer, path string, size int64) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.CopyBuffer(w, base.ContextReader(ctx, io.LimitReader(f, size)), make([]byte, copyBufferBytes))
	return err
}

// matches reports whether path is a file with just these bytes.
func (d *fingerprint) matches(ctx context.Context, path string) (bool, error) {
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || (err == nil && info.Size() != d.Size) {
		return false, nil
	}
	got, err := fingerprintOf(ctx, path, d.Size)
	return err == nil && got == *d, err
}
