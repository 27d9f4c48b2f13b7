package bootfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func dirInMemory(t testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "bootfile")
	if err != nil || makePrivate(dir) != nil {
		t.Skip("this machine has no tmpfs at /dev/shm")
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// replace returns what a file held, and leaves a text in it.
func replace(dir, name, boot, text string) string {
	f := must.Get(openIn(dir, name, boot))
	defer f.Close()
	held := must.Get(io.ReadAll(io.NewSectionReader(f, 0, 100)))
	must.Get(f.WriteAt([]byte(text), 0))
	return string(held)
}

func TestAFileLastsForOneBootAndIsNoCopy(t *testing.T) {
	dir := dirInMemory(t)
	must.Equal(t, "a new file", replace(dir, "a", "first", "one"), "")
	must.Equal(t, "the same boot", replace(dir, "a", "first", "two"), "one")
	must.Equal(t, "another boot", replace(dir, "a", "second", "six"), "")
	must.Do(os.WriteFile(filepath.Join(dir, "b"), must.Get(os.ReadFile(filepath.Join(dir, "a"))), 0o600))
	must.Do(os.Rename(filepath.Join(dir, "b"), filepath.Join(dir, "a")))
	must.Equal(t, "a copy in its place", replace(dir, "a", "second", "ten"), "")
}

func TestAFileIsRefusedWhereAnotherCouldWriteIt(t *testing.T) {
	dir := dirInMemory(t)
	opens := func(dir, name string) bool {
		f, err := openIn(dir, name, "boot")
		if err == nil {
			t.Cleanup(func() { f.Close() })
		}
		return err == nil
	}
	must.Equal(t, "once, and again", []bool{opens(dir, "a"), opens(dir, "a")}, []bool{true, false})
	link := filepath.Join(dir, "link")
	must.Do(os.Symlink(dir, link))
	must.Equal(t, "through a link", opens(link, "b"), false)
	must.Do(os.Chmod(dir, 0o777))
	must.Equal(t, "in a directory that anybody can write", opens(dir, "b"), false)
}

func TestOnlyOldFilesThatNoProcessHasAreRemoved(t *testing.T) {
	dir, old := dirInMemory(t), time.Now().Add(-2*keptFor)
	replace(dir, "old", "boot", "")
	replace(dir, "recent", "boot", "")
	defer must.Get(openIn(dir, "held", "boot")).Close()
	must.Do(os.Chtimes(filepath.Join(dir, "old"), old, old))
	must.Do(os.Chtimes(filepath.Join(dir, "held"), old, old))
	sweep(dir)
	must.Equal(t, "the files", must.Get(filepath.Glob(dir+"/*")), []string{dir + "/held", dir + "/recent"})
}

func BenchmarkWriteAt(b *testing.B) {
	f := must.Get(openIn(dirInMemory(b), "a", "boot"))
	defer f.Close()
	for seq := make([]byte, 8); b.Loop(); {
		must.Get(f.WriteAt(seq, 0))
	}
}
