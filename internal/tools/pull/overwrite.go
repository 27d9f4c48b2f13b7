package pull

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

// unfinishedHead begins a file while it is being overwritten. Readers of every format refuse it.
const unfinishedHead = ndjsonMarker + csvBadBytes

// renameRefused tells a rename that is not allowed from a disk that fails, on which the old file is better left alone.
func renameRefused(err error) bool {
	refusals := []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EBUSY, syscall.EXDEV, syscall.EROFS, syscall.EEXIST}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// overwrite copies a file into one that no rename can replace, such as a mount point.
// It changes no byte until the disk has room for all, and writes the first bytes last, so that half a file cannot pass for a copy.
func overwrite(to, from string) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if err := reserve(target, size); err != nil {
		return fmt.Errorf("%s can only be overwritten, and is left as it was, since there is no room for %d bytes: %w", to, size, err)
	}
	write := func(offset int64, bytes io.Reader) error {
		return errors.Join(copyAll(io.NewOffsetWriter(target, offset), bytes), durable.Sync(target))
	}
	head := min(size, int64(len(unfinishedHead)))
	if err := write(0, strings.NewReader(unfinishedHead[:head])); err != nil {
		return err
	}
	if err := target.Truncate(size); err != nil {
		return err
	}
	if err := write(head, io.NewSectionReader(source, head, size-head)); err != nil {
		return err
	}
	return write(0, io.NewSectionReader(source, 0, head))
}

// checkRoom returns an error if a file's disk says that the file cannot grow to a size.
func checkRoom(f *os.File, size int64) error {
	var disk syscall.Statfs_t
	info, err := f.Stat()
	if err == nil && syscall.Fstatfs(int(f.Fd()), &disk) == nil && disk.Blocks > 0 && float64(size-info.Size()) > float64(disk.Bavail)*float64(disk.Bsize) {
		return syscall.ENOSPC
	}
	return err
}
