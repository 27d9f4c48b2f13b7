package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// EmptyFolder deletes everything in a node's folder, which may be a mount point.
func EmptyFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
	}
	return err
}

// CopyFolder copies a node's files over those in another folder. Like a naive backup, it passes
// over files that vanish meanwhile.
func CopyFolder(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, name)
		if err == nil && entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		if err == nil {
			var data []byte
			if data, err = os.ReadFile(filepath.Join(from, name)); err == nil {
				err = os.WriteFile(target, data, 0o600)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// Restore replaces a node's folder with an earlier copy.
// As with an image of the disk, nothing shows the files to be copies.
func Restore(dir, backup string) error {
	return errors.Join(EmptyFolder(dir), CopyFolder(dir, backup), os.RemoveAll(filepath.Join(dir, "data", "origin")))
}

// The files that [Corrupt] can damage.
const (
	StoreFiles = "data/store/*.sst"
	RunFiles   = "data/store/runs/*"
	LogFiles   = "data/log/*"
)

// Corrupt flips a few bytes, in place, in each of a node's files of one kind. It returns how many files.
func Corrupt(dir, pattern string, rng *rand.Rand) (files int, err error) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	for _, path := range paths {
		switch failure := flip(path, rng); {
		case failure == nil:
			files++
		case !errors.Is(failure, fs.ErrNotExist):
			err = errors.Join(err, failure)
		}
	}
	return files, err
}

func flip(path string, rng *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	used := len(data)
	for used > 0 && data[used-1] == 0 { // a log segment is longer than what it holds
		used--
	}
	if used == 0 {
		return fs.ErrNotExist
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for range 4 {
		at := rng.IntN(used)
		_, failure := file.WriteAt([]byte{^data[at]}, int64(at))
		err = errors.Join(err, failure)
	}
	return errors.Join(err, file.Close())
}

// smallDisks are the folders that have file systems of their own.
type smallDisks []string

// mount adds one. That takes the right to mount.
func (d *smallDisks) mount(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("mount: %w: %s", err, out)
	}
	*d = append(*d, dir)
	return nil
}

func (d *smallDisks) unmount() (err error) {
	for _, dir := range *d {
		err = errors.Join(err, exec.Command("umount", "--lazy", dir).Run())
	}
	return err
}

// fill appends to a file until its disk is full.
func fill(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}
