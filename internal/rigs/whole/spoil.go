package whole

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// filesUnder returns the paths of the files in a folder and those below it, in order.
func filesUnder(files vfs.FS, dir string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(must.Get(files.List(dir)))) {
		if path := files.PathJoin(dir, name); must.Get(files.Stat(path)).IsDir() {
			paths = append(paths, filesUnder(files, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// spoil flips a bit of one of a node's files, zeroes a block, cuts the file short or deletes it. It says what it has done.
func spoil(files vfs.FS, rng *rand.Rand) string {
	paths := filesUnder(files, files.PathJoin(Dir, "data"))
	path := paths[rng.IntN(len(paths))]
	old := must.Get(files.Open(path))
	data := must.Get(io.ReadAll(old))
	must.Do(old.Close(), files.Remove(path))
	used := len(bytes.TrimRight(data, "\x00")) // a segment of the log ends with room for more
	if used == 0 || rng.IntN(6) == 0 {
		return "deleted " + path
	}
	at, how := rng.IntN(used), ""
	switch rng.IntN(4) {
	case 0:
		how, data = "cut", data[:at]
	case 1:
		how = "zeroed a block of"
		clear(data[at:min(at+4096, len(data))])
	default:
		how = "flipped a bit of"
		data[at] ^= 1 << rng.IntN(8)
	}
	spoilt := must.Get(files.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(spoilt.Write(data))
	must.Do(spoilt.Close())
	return fmt.Sprintf("%s %s at byte %d of %d", how, path, at, used)
}
