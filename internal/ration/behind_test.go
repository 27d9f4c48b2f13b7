package ration

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestAppendsAreWrittenOnceUnlessTheirFileHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, path := NewDisk(), filepath.Join(t.TempDir(), "file")
		go d.WriteBehind(t.Context())
		written := func() int {
			time.Sleep(2 * writeBehindAfter)
			d.mu.Lock()
			defer d.mu.Unlock()
			defer func() { d.allowance.writes, d.allowance.bytes = nil, 0 }()
			return d.allowance.bytes
		}
		must.Do(os.WriteFile(path, make([]byte, 3*Step), 0o600))
		d.Appended(path, 100)
		d.Appended(path, Step)
		d.Appended(path+".gone", 0)
		must.Equal(t, "bytes written", written(), 3*Step-100)
		must.Equal(t, "bytes written later", written(), 0)
	})
}
