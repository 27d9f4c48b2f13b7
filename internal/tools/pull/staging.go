package pull

// A table's folder holds its parts and nothing else, because many readers take every file in it, hidden or not.
// So new parts and a run's working files are in a staging folder beside it, under names that do not end with ".parquet".

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

const (
	stagedPrefix, stagedSuffix = ".", ".part"
	// runStem begins the names of a run's working files.
	runStem = ".parts"
	// maxStagingTries bounds how often a staging folder is made again after another shard has removed it.
	maxStagingTries = 10
)

// stagingOf returns the staging folder of a table. It is beside the folder that any links lead to, and so on its file system, unless that cannot be.
func stagingOf(dir, table string) string {
	if place, err := realFolder(dir + table + "/"); err == nil && !isMountPoint(place) && unix.Access(filepath.Dir(place), unix.W_OK) == nil {
		dir, table = filepath.Split(place)
	}
	return dir + "." + shortStem(table) + ".staged/"
}

func (f partsFolder) staged(name string) string {
	return f.staging + stagedPrefix + name + stagedSuffix
}

// stagedPart returns the name of the part that a file holds, if that is a staged one.
func stagedPart(file string) (name string, ok bool) {
	name = strings.TrimSuffix(strings.TrimPrefix(file, stagedPrefix), stagedSuffix)
	return name, file == stagedPrefix+name+stagedSuffix && isPartName(name)
}

// inStaging makes the staging folder, and calls enter, which is to put a file in it or lock it. Any run removes one that is empty, so this may take several tries.
func (f partsFolder) inStaging(enter func() error) (err error) {
	for range maxStagingTries {
		if err = f.makeStaging(); err == nil {
			err = enter()
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// makeStaging also takes over what releases up to 0.5 staged, which they did in the table's folder and under the same names.
func (f partsFolder) makeStaging() error {
	if err := os.Mkdir(f.staging, 0o700); err == nil {
		_ = imitateFolder(f.staging, f.path) // some file systems have no permissions
		if err := durable.SyncFolder(f.staging + "../"); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := os.ReadDir(f.path)
	for _, e := range entries {
		if _, isPart := stagedPart(e.Name()); isPart || strings.HasPrefix(e.Name(), runStem+".") {
			err = errors.Join(err, move(f.placed(e.Name()), f.staging+e.Name()))
		}
	}
	return err
}

// lockStaging keeps other shards from exchanging the table's folder, and from removing the staging folder, until [unlockStaging].
// The error is [errors.ErrUnsupported] where folders cannot be locked, as on NFS.
func (f partsFolder) lockStaging(how int) (*os.File, error) {
	folder, err := os.Open(f.staging)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(folder.Fd()), how)
	}
	held, _ := folder.Stat()
	named, _ := os.Stat(f.staging)
	switch {
	case errors.Is(err, syscall.EWOULDBLOCK):
	case err != nil:
		err = errors.ErrUnsupported
	case !os.SameFile(held, named):
		err = fs.ErrNotExist
	default:
		return folder, nil
	}
	return nil, errors.Join(err, folder.Close())
}

// unlockStaging does more than close the file, since a child that is just being started shares the lock.
func unlockStaging(lock *os.File) {
	_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) // it then ends with the child's copy
	_ = lock.Close()                                   // nothing was written
}

// tidy removes the staging folder if it is empty and not in use.
func (f partsFolder) tidy() {
	if lock, err := f.lockStaging(syscall.LOCK_EX | syscall.LOCK_NB); err == nil {
		defer unlockStaging(lock)
	} else if !errors.Is(err, errors.ErrUnsupported) {
		return
	}
	_ = syscall.Rmdir(f.staging) // another shard may have files in it
}

// sweep removes the staged parts that are stale. It leaves all other files.
func (f partsFolder) sweep(stale func(name string) bool) error {
	entries, err := os.ReadDir(f.staging)
	for _, e := range entries {
		if name, ok := stagedPart(e.Name()); ok && stale(name) {
			err = errors.Join(err, removeIfThere(f.staged(name)))
		}
	}
	return err
}

// move renames a file, or copies it to another file system. The file is whole at one of the two places at every moment, and several runs may move it at once.
func move(from, to string) error {
	if err := os.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, info.Mode().Perm())
	if err != nil {
		return err
	}
	dir, _ := filepath.Split(to)
	if err := errors.Join(copyAll(target, source), target.Truncate(info.Size()), durable.Sync(target), target.Close(), durable.SyncFolder(dir)); err != nil {
		return err
	}
	return removeIfThere(from)
}
