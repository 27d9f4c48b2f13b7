package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The memtable's key is in the excised span, and outside the bounds of the new file.
func TestAnImportThatExcisesAnUnflushedRecordOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for range 20 { // Pebble begins a flush by itself, which may win
		disk := vfs.NewCrashableMem()
		s := must.Get(Open(quietConfig(disk)))
		files := s.NewImport()
		must.Do(files.Set([]byte("r5"), []byte("new")), files.Finish())
		b := s.NewBuffer()
		b.Set("r9", []byte("old"))
		b.Commit()
		files.commit(&pebble.KeyRange{Start: []byte("r"), End: []byte("s")})
		after := must.Get(Open(quietConfig(disk.CrashClone(vfs.CrashCloneCfg{}))))
		got := string(after.load("r5"))
		must.Do(s.Close(), after.Close())
		must.Equal(t, "the imported record", got, "new")
	}
}
