package host

import (
	"io/fs"
	"math"
	"path/filepath"
	"syscall"
)

// OpenFileLimit returns how many files the process may have open.
func OpenFileLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int(min(files.Cur, math.MaxInt32))
}

// FileBytes returns the sizes of the files under each of some folders. A file with several hard links,
// or in folders that lie inside one another, counts for the first folder that has it.
// Files that vanish or cannot be read meanwhile are left out.
func FileBytes(folders ...string) []int64 {
	sizes := make([]int64, len(folders))
	walked, linked := map[string]bool{}, map[uint64]bool{}
	for i, folder := range folders {
		_ = filepath.WalkDir(folder+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error { // the separator follows a symbolic link
			if err == nil && entry.IsDir() && walked[filepath.Clean(path)] {
				return fs.SkipDir
			}
			if err == nil && entry.Type().IsRegular() {
				sizes[i] += sizeOnce(entry, linked)
			}
			return nil
		})
		walked[filepath.Clean(folder)] = true
	}
	return sizes
}

// sizeOnce returns 0 for a file whose inode has been seen.
func sizeOnce(entry fs.DirEntry, seen map[uint64]bool) int64 {
	info, err := entry.Info()
	if err != nil {
		return 0
	}
	inode := info.Sys().(*syscall.Stat_t).Ino
	if seen[inode] {
		return 0
	}
	seen[inode] = true
	return info.Size()
}
