package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/system/bucket"
)

var errLocked = errors.New("another process has the lock")

// store is a folder on a disk or in a bucket. A name that ends with a slash is that of a folder in it.
// A file appears whole or not at all, and is durable once its write has returned. A missing one gives [fs.ErrNotExist].
type store interface {
	URL(name string) string
	Sub(folder string) store

	Open(ctx context.Context, name string) (io.ReadCloser, error)
	Size(ctx context.Context, name string) (int64, error)
	// Has takes a file or a folder.
	Has(ctx context.Context, name string) (bool, error)
	// List returns, in order, the files at any depth of a folder whose names come after one. The folder need not exist.
	List(ctx context.Context, folder, after string) ([]string, error)
	// Sizes is like List, and gives the size of each.
	Sizes(ctx context.Context, folder, after string) (map[string]int64, error)

	// Prepare comes before any write. Files are drafted in the folder that it names, and writes fail once that has gone.
	Prepare(ctx context.Context, drafts string) error
	Write(ctx context.Context, name string, write func(io.Writer) error) error
	// Create fails with [fs.ErrExist] if there is such a file.
	Create(ctx context.Context, name string, data []byte) error
	// Remove takes files and folders, which need not exist.
	Remove(ctx context.Context, names ...string) error
	// DiscardDrafts frees what writers that were killed have left of a folder's files. No write may be under way that still matters.
	DiscardDrafts(ctx context.Context, folder string) error
	// Lock fails with errLocked once ctx has ended. A store without locks keeps nobody out.
	Lock(ctx context.Context, name string) (unlock func(), _ error)
}

func openStore(ctx context.Context, location string) (store, error) {
	if !bucket.IsURL(location) {
		return diskAt(location), nil
	}
	b, err := bucket.Open(ctx, location)
	return inBucket{b}, err
}

func readAll(ctx context.Context, s store, name string) ([]byte, error) {
	r, err := s.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func writeAll(ctx context.Context, s store, name string, data []byte) error {
	return s.Write(ctx, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// isUnreachable tells the errors that say nothing of a file.
func isUnreachable(err error) bool {
	return errors.Is(err, bucket.ErrUnavailable) || isRefusal(err) || errors.Is(err, context.Canceled)
}

// isRefusal tells the errors of a store that no later try would mend.
func isRefusal(err error) bool {
	return errors.Is(err, bucket.ErrDenied) || errors.Is(err, bucket.ErrNoBucket) || errors.Is(err, bucket.ErrUnconditional) || errors.Is(err, fs.ErrPermission)
}

type inBucket struct{ *bucket.Bucket }

func (b inBucket) Sub(folder string) store { return inBucket{b.Bucket.Sub(folder)} }

func (b inBucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return b.Read(ctx, name, 0, -1)
}

func (b inBucket) Size(ctx context.Context, name string) (int64, error) {
	object, err := b.Stat(ctx, name)
	return object.Size, err
}

func (b inBucket) Has(ctx context.Context, name string) (bool, error) {
	if strings.HasSuffix(name, "/") {
		names, err := b.List(ctx, name, "")
		return len(names) > 0, err
	}
	_, err := b.Stat(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (b inBucket) List(ctx context.Context, folder, after string) (names []string, _ error) {
	objects, err := b.ListAfter(ctx, folder, after)
	for _, o := range objects {
		names = append(names, o.Name)
	}
	return names, err
}

func (b inBucket) Sizes(ctx context.Context, folder, after string) (map[string]int64, error) {
	objects, err := b.ListAfter(ctx, folder, after)
	sizes := map[string]int64{}
	for _, o := range objects {
		sizes[o.Name] = o.Size
	}
	return sizes, err
}

func (b inBucket) Prepare(ctx context.Context, _ string) error { return b.CheckConditions(ctx) }

func (b inBucket) Write(ctx context.Context, name string, write func(io.Writer) error) error {
	upload := b.Upload(ctx, name)
	defer upload.Abort()
	if err := write(upload); err != nil {
		return err
	}
	return upload.Close()
}

func (b inBucket) Remove(ctx context.Context, names ...string) error {
	var objects []string
	for _, name := range names {
		if !strings.HasSuffix(name, "/") {
			objects = append(objects, name)
			continue
		}
		within, err := b.List(ctx, name, "")
		if err != nil {
			return err
		}
		objects = append(objects, within...)
	}
	return b.Delete(ctx, objects...)
}

func (b inBucket) DiscardDrafts(ctx context.Context, folder string) error {
	return b.AbortUploads(ctx, folder, time.Now().AddDate(100, 0, 0))
}

func (inBucket) Lock(context.Context, string) (func(), error) { return func() {}, nil }
