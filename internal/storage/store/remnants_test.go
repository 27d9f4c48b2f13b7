package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// filesHave reports whether a value that does not compress is in any of a store's files.
func filesHave(disk vfs.FS, value []byte) bool {
	return slices.ContainsFunc(must.Get(disk.List("store")), func(name string) bool {
		data, _ := readFile(disk, disk.PathJoin("store", name)) // it may have been deleted since
		return strings.HasSuffix(name, ".sst") && bytes.Contains(data, value)
	})
}

func TestExcisedValuesLeaveTheDiskAfterARestart(t *testing.T) {
	t.Parallel()
	for _, bottom := range []bool{false, true} {
		t.Run(fmt.Sprint("in the lowest level: ", bottom), func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			s := must.Get(Open(quietConfig(disk)))
			b := s.NewBuffer()
			b.Set("r", []byte{}) // all that the excision leaves on that side
			b.Commit()
			scatter(s, 0)
			if bottom {
				must.Do(s.db.Compact(t.Context(), []byte("r"), []byte("s"), false))
			}
			secret, deleted := s.load("ra0100/000"), statemachine.Interval{Start: "ra", End: "ra0130"}
			b.DeleteRange(deleted.Start, deleted.End)
			b.Commit()
			must.Equal(t, "excised, and still in a file", []bool{s.exciseIfEmpty(deleted), filesHave(disk, secret)}, []bool{true, true})
			want := scanStore(s)
			must.Do(s.Close())

			s = must.Get(Open(quietConfig(disk)))
			defer func() { must.Do(s.Close()) }()
			eventually(t, "the value to leave the disk", func() bool { return !filesHave(disk, secret) })
			must.Equal(t, "the records", scanStore(s), want)
		})
	}
}

func TestExcisedValuesLeaveAnIdleDiskOnceItHasRoom(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	disk := disktest.NewSmall(vfs.NewMem(), 64<<20, syscall.ENOSPC)
	s := must.Get(Open(quietConfig(disk)))
	defer func() { must.Do(s.Close()) }()
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	key := func(i int) string { return fmt.Sprintf("r%04d", i) }
	for i := range 5000 {
		value := make([]byte, 1000)
		must.Get(random.Read(value))
		b.Set(key(i), value)
	}
	b.Commit()
	s.Flush()
	first, last := s.load(key(1)), s.load(key(4998))
	disk.Size.Store(disk.Used() + 100<<10)
	b.DeleteRange(key(1), key(4999))
	b.Commit()
	eventually(t, "an excision", func() bool { return s.DiskBytes('r') < 1<<20 })
	disk.Size.Store(64 << 20)
	eventually(t, "the values to leave the disk", func() bool { return !filesHave(disk, first) && !filesHave(disk, last) })
	must.Equal(t, "records", len(scanStore(s)), 2)
}
