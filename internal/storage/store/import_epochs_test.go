package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestImportedOutcomesOfTwoEpochsForceNoFlush(t *testing.T) {
	const earlier, later = statemachine.RepeatSpace + "\x00\x00\x00\x01", statemachine.RepeatSpace + "\x00\x00\x00\x02"
	s := open(t, vfs.NewMem())
	neighbour := s.NewBuffer()
	neighbour.Set(later+"a", []byte("1"))
	neighbour.Commit()

	files := s.NewImport()
	defer files.Discard()
	must.Do(files.Set([]byte(earlier+"m"), []byte("2")))
	must.Do(files.Set([]byte(later+"m"), []byte("3")))
	must.Do(files.Finish())
	files.Commit()
	must.Equal(t, "flushes", s.Metrics().Flush.Count, 0)
	must.Equal(t, "the outcomes", string(s.load(later+"a"))+string(s.load(earlier+"m"))+string(s.load(later+"m")), "123")
}
