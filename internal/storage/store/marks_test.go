package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestFromVersionFiveAFlushKeepsTheMarksBesideItsRows(t *testing.T) {
	for version, want := range map[base.Version]string{4: "", 5: "later"} {
		fs, marks := vfs.NewMem(), make(chan string, 1)
		cfg := quietConfig(fs)
		cfg.Version = func() base.Version { return version }
		cfg.Marks = func() []byte { now := <-marks; marks <- now; return []byte(now) }
		marks <- "first"
		s := must.Get(Open(cfg))
		<-marks
		marks <- "later"
		b := s.NewBuffer()
		b.Set("c1", []byte("row"))
		b.Commit()
		s.Flush()
		must.Equal(t, "the marks", string(ReadMarks(fs, "store")), want)
		must.Do(s.Close())

		file := must.Get(fs.OpenReadWrite("store/"+marksName, vfs.WriteCategoryUnspecified))
		must.Get(file.WriteAt([]byte("x"), 1))
		must.Do(file.Close())
		must.Equal(t, "marks that are damaged", string(ReadMarks(fs, "store")), "")
	}
}
