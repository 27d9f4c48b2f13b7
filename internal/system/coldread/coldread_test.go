package coldread

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFileOfAnyLengthIsReadWholeAndPacedOnce(t *testing.T) {
	for _, size := range []int{0, 1, 4096, Step - 1, Step, 3*Step + 77} {
		path, data := filepath.Join(t.TempDir(), "f"), make([]byte, size)
		must.Get(rand.NewChaCha8([32]byte{}).Read(data))
		must.Do(os.WriteFile(path, data, 0o600))
		paced := 0
		f := must.Get(Open(vfs.Default, path, func(bytes int) error { paced += bytes; return nil }))
		read := must.Get(io.ReadAll(io.NewSectionReader(f, 0, 1<<30)))
		must.Equal(t, "the same bytes", bytes.Equal(read, data), true)
		must.Equal(t, "bytes paced", paced, size)
		must.Do(f.Close())
	}
}
