package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

const (
	// maxXattrBytes is Linux's limit on an extended attribute, and on the list of their names.
	maxXattrBytes = 64 << 10
	aclXattr      = "system.posix_acl_access"
)

// finished is a working file that holds all that the target is to hold.
type finished struct {
	path    string
	info    fs.FileInfo // of the file that was written, whatever is at path now
	content fingerprint
}

// isAt reports whether the file at path is f, or has the same bytes.
func (f finished) isAt(ctx context.Context, path string) (bool, error) {
	if info, err := os.Stat(path); err == nil && os.SameFile(info, f.info) {
		return info.Size() == f.content.Size, nil
	}
	return f.content.matches(ctx, path)
}

// publish gives the target the finished file's bytes, and leaves its owner and permissions as they were.
// A rename does that in one step. If the target cannot be replaced like that, as when it is a mount point
// or belongs to another user, it is overwritten as cp would do it. scratch is a free name beside the finished file.
func (f finished) publish(ctx context.Context, target, scratch string) error {
	if err := f.mustBeAt(ctx, f.path); err != nil {
		return err
	}
	old, err := os.Stat(target)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.imitateNew(scratch)
		err = durable.Rename(f.path, target)
	case err != nil:
	case f.imitate(target, old) != nil:
		err = overwrite(ctx, target, f.path)
	default:
		if err = durable.Rename(f.path, target); renameRefused(err) {
			err = overwrite(ctx, target, f.path)
		}
	}
	if err != nil {
		return err
	}
	// Of a target that may be written but not read, only the length can be checked.
	if err := f.mustBeAt(context.WithoutCancel(ctx), target); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// renameRefused tells a rename that is not allowed from a disk that fails, on which the old file is better left alone.
func renameRefused(err error) bool {
	refusals := []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EBUSY, syscall.EXDEV, syscall.EROFS, syscall.EEXIST}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (f finished) mustBeAt(ctx context.Context, path string) error {
	there, err := f.isAt(ctx, path)
	if err == nil && !there {
		return errChanged(path)
	}
	return err
}

func errChanged(path string) error { return fmt.Errorf("%s was changed by another program", path) }

// imitate gives f the owner, the permissions and the extended attributes of the file that it replaces.
// It asks only for what differs, since some file systems refuse all such calls.
func (f finished) imitate(target string, old fs.FileInfo) error {
	if has, want := f.info.Sys().(*syscall.Stat_t), old.Sys().(*syscall.Stat_t); has.Uid != want.Uid || has.Gid != want.Gid {
		if err := os.Chown(f.path, int(want.Uid), int(want.Gid)); err != nil {
			return err
		}
	}
	if err := copyXattrs(f.path, target); err != nil {
		return err
	}
	if now, err := os.Stat(f.path); err != nil || now.Mode().Perm() == old.Mode().Perm() {
		return err
	}
	return os.Chmod(f.path, old.Mode().Perm())
}

// imitateNew gives f the permissions of a new file, since f is private if it was begun beside a target that has gone since.
// Only making a file shows what the umask and the folder's default access control list come to. If that fails, f stays as it is.
func (f finished) imitateNew(scratch string) {
	blank, err := os.OpenFile(scratch, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return
	}
	defer func() { _ = errors.Join(blank.Close(), os.Remove(scratch)) }()
	if info, err := blank.Stat(); err == nil {
		_ = f.imitate(scratch, info)
	}
}

// copyXattrs fails only if the access control list cannot be copied. Only the system may set some of the other attributes.
func copyXattrs(to, from string) error {
	_ = unix.Removexattr(to, aclXattr) // it has one only if it inherited its folder's
	buffer := make([]byte, maxXattrBytes)
	n, err := unix.Listxattr(from, buffer)
	if err != nil {
		n = 0 // the file system has none
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:n]), func(r rune) bool { return r == 0 }) {
		n, err := unix.Getxattr(from, name, buffer)
		if err == nil {
			err = unix.Setxattr(to, name, buffer[:n], 0)
		}
		if err != nil && name == aclXattr {
			return err
		}
	}
	return nil
}

// overwrite copies a file into an existing one. Once it has begun, an interrupt does not stop it, since that would leave half a file.
func overwrite(ctx context.Context, to, from string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, durable.Sync(target), target.Close())
}

// changedIfGone names the cause of a failure to open a file that this run has open already.
func changedIfGone(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errChanged(path)
	}
	return err
}
