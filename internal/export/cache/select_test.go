package cache

import (
	"os"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestFilesAreKeptOpenOnlyUpToAnEighthOfTheLimit(t *testing.T) {
	var usual syscall.Rlimit
	must.Do(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must.Do(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	c := newTestCache(t, nil)
	must.Do(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	for range 200 {
		file := &cacheFile{path: os.DevNull, users: 1}
		c.keepOpen(file)
		t.Cleanup(file.closeKept)
	}
	must.Equal(t, "files kept open", keptOpen.Load(), 128)
}
