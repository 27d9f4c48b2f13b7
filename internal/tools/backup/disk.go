package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

const private = 0o700

// disk is a [store] that only its owner can read. Its paths end with a slash.
type disk struct {
	root, drafts string
	making       sync.Mutex // so that no write returns while its folder is not durable
}

func diskAt(dir string) *disk { return &disk{root: strings.TrimSuffix(dir, "/") + "/"} }

func (d *disk) URL(name string) string  { return d.root + name }
func (d *disk) Sub(folder string) store { return diskAt(d.root + folder) }

func (d *disk) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.root + name)
}

func (d *disk) Size(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(d.root + name)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d *disk) Has(_ context.Context, name string) (bool, error) {
	_, err := os.Lstat(d.root + name)
	return err == nil, nil
}

func (d *disk) List(_ context.Context, folder, after string) (names []string, _ error) {
	err := fs.WalkDir(os.DirFS(d.root), strings.TrimSuffix(folder, "/"), func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && name > after {
			names = append(names, name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	slices.Sort(names)
	return names, err
}

func (d *disk) Sizes(ctx context.Context, folder, after string) (map[string]int64, error) {
	names, err := d.List(ctx, folder, after)
	sizes := map[string]int64{}
	for _, name := range names {
		size, failed := d.Size(ctx, name)
		if failed == nil {
			sizes[name] = size
		} else if !errors.Is(failed, fs.ErrNotExist) {
			return nil, failed
		}
	}
	return sizes, err
}

func (d *disk) Prepare(_ context.Context, drafts string) error {
	d.drafts = d.root + drafts
	if err := os.MkdirAll(d.drafts, private); err != nil {
		return err
	}
	return errors.Join(durable.SyncFolder(d.root), durable.SyncFolder(d.root+"../"))
}

// makeFolderOf makes the folders in a file's name.
func (d *disk) makeFolderOf(name string) error {
	d.making.Lock()
	defer d.making.Unlock()
	parent := d.root
	for folder := range strings.SplitSeq(path.Dir(name), "/") {
		err := os.Mkdir(parent+folder, private)
		if err == nil {
			err = durable.SyncFolder(parent)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		parent += folder + "/"
	}
	return nil
}

func (d *disk) Write(_ context.Context, name string, write func(io.Writer) error) error {
	return durable.Write(d.root+name, d.drafts, func(w io.Writer) error {
		if err := write(w); err != nil || strings.HasPrefix(d.root+name, d.drafts) {
			return err
		}
		return d.makeFolderOf(name)
	})
}

func (d *disk) Create(_ context.Context, name string, data []byte) error {
	if err := d.makeFolderOf(name); err != nil {
		return err
	}
	return durable.Create(d.root+name, d.drafts, data)
}

func (d *disk) Remove(_ context.Context, names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.FromSlash(d.root+name)))
	}
	return err
}

func (d *disk) DiscardDrafts(context.Context, string) error {
	drafts, err := os.ReadDir(d.drafts)
	for _, draft := range drafts {
		err = errors.Join(err, os.RemoveAll(d.drafts+draft.Name()))
	}
	return err
}

func (d *disk) Lock(ctx context.Context, name string) (func(), error) {
	lock := flock.New(d.root + name)
	unlock := func() { _ = lock.Close() }
	_, err := lock.TryLockContext(ctx, lockGrace/100)
	if err != nil && ctx.Err() != nil { // any other error is that of a file system without locks
		return unlock, errLocked
	}
	return unlock, nil
}
