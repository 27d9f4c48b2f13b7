package pull

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
)

const (
	copyBufferBytes = 1 << 20
	// lockGrace is for a run that has just been killed: it holds its lock until its last sync returns.
	lockGrace = 2 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// file is the part of [os.File] that is written through.
type file interface {
	io.WriteCloser
	Sync() error
	Truncate(size int64) error
}

// open opens a file that may become the target. It is no more readable than the one that it replaces.
func (r *run) open(path string, flag int) (file, error) {
	if r.openFile != nil {
		return r.openFile(path, flag)
	}
	mode := os.FileMode(0o666)
	if old, err := os.Stat(r.paths.target); err == nil {
		mode = old.Mode().Perm() | 0o600
	}
	return os.OpenFile(path, flag, mode)
}

// digest identifies the bytes of a local file. Unlike an export's checksum it depends on their
// order, and it can be carried on from one run to the next.
type digest struct {
	Size int64  `json:"size"`
	CRC  uint32 `json:"crc32c"`
}

func (d *digest) Write(p []byte) (int, error) {
	d.Size += int64(len(p))
	d.CRC = crc32.Update(d.CRC, castagnoli, p)
	return len(p), nil
}

// digestOf reads at most the first size bytes of a file.
func digestOf(ctx context.Context, path string, size int64) (digest, error) {
	f, err := os.Open(path)
	if err != nil {
		return digest{}, err
	}
	defer f.Close()
	var d digest
	_, err = io.CopyBuffer(&d, contextReader{ctx, io.LimitReader(f, size)}, make([]byte, copyBufferBytes))
	return d, err
}

// matches reports whether path is a file with just these bytes.
func (d *digest) matches(ctx context.Context, path string) (bool, error) {
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || (err == nil && info.Size() != d.Size) {
		return false, nil
	}
	got, err := digestOf(ctx, path, d.Size)
	return got == *d, err
}

// contextReader lets an interrupt stop the reading of a huge file.
type contextReader struct {
	ctx context.Context
	r   io.Reader
}

func (r contextReader) Read(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	return r.r.Read(p)
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil || runtime.GOOS == "windows" { // which cannot sync a folder
		return err
	}
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// lock keeps other runs away from a target. The system drops it if the process dies.
func lock(p paths) (unlock func(), err error) {
	l := flock.New(p.lock)
	ctx, cancel := context.WithTimeout(context.Background(), lockGrace)
	defer cancel()
	locked, err := l.TryLockContext(ctx, lockGrace/100)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("cannot write beside %s: %w", p.target, err)
	}
	// The last holder removes the file, and a lock on a removed file keeps nobody out.
	if locked {
		held, _ := l.Stat()
		named, _ := os.Stat(p.lock)
		locked = os.SameFile(held, named)
	}
	if !locked {
		_ = l.Unlock()
		return nil, fmt.Errorf("another tidemark pull is writing %s", p.target)
	}
	return func() {
		_ = os.Remove(p.lock) // if it stays, the next run uses it again
		_ = l.Unlock()
	}, nil
}
