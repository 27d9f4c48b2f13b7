package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestLargeBatchesDoNotPileUpInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		reader, writer, memTable := s.NewBuffer(), s.NewBuffer(), s.options.MemTableSize
		for i := range 6 {
			must.Get(reader.Load("c0")) // which opens a cursor
			for part := range 8 {
				writer.Set(fmt.Sprint("c", i+1, part), make([]byte, memTable/4))
			}
			writer.Commit()
			if most := int64(4*memTable + memTable/8); s.MemTableBytes() > most { // one batch, and a memtable on each side of it
				t.Fatalf("after batch %d, %d bytes wait for a flush", i, s.MemTableBytes())
			}
		}
		s.Flush()
		synctest.Wait()
		must.Equal(t, "a cursor keeps flushed batches", s.Metrics().MemTable.ZombieSize > memTable, false)
	})
}

func TestAViewThatFollowsLightenKeepsNoLargeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem())
		b := s.NewBuffer()
		b.Set("c1", make([]byte, 2*s.options.MemTableSize))
		b.Commit()
		s.Lighten()
		view := s.View()
		defer view.Close()
		s.Flush()
		must.Equal(t, "it keeps the batch", s.Metrics().MemTable.ZombieSize > 2*s.options.MemTableSize, false)
	})
}
