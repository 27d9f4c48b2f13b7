package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestOnlyEmptyGapsAreCoalesced(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	deleted := []statemachine.Interval{
		{Start: "h1", End: "h2"}, {Start: "h3", End: "h4"}, // h4 remains
		{Start: "h5", End: "h6"}, // h55 is written again
		{Start: "h7", End: "h8"}, {Start: "h8", End: "h9"},
		{Start: "p1", End: "p2"}, // another kind of record
	}
	for _, in := range deleted {
		b.Set(in.Start, []byte("gone"))
		b.DeleteRange(in.Start, in.End)
	}
	b.Set("h4", []byte("kept"))
	b.Set("h55", []byte("again"))
	b.Commit()

	must.Equal(t, "the deletions", s.coalesce(deleted, 0), []statemachine.Interval{
		{Start: "h1", End: "h4"}, {Start: "h5", End: "h6"}, {Start: "h7", End: "h9"}, {Start: "p1", End: "p2"},
	})
	must.Equal(t, "the records", scanStore(s), []string{"h4=kept", "h55=again"})
}

func TestARecordThatArrivesDuringTheSearchIsNotDeleted(t *testing.T) {
	s := open(t, vfs.NewMem())
	for name, write := range map[string]func(key string){
		"commit": func(key string) {
			b := s.NewBuffer()
			b.Set(key, []byte("v"))
			b.Commit()
		},
		"import": func(key string) {
			im := s.NewImport()
			must.Do(im.Set([]byte(key), []byte("v")), im.Finish())
			im.Commit()
		},
	} {
		for i := range 200 {
			key := fmt.Sprintf("h%s%03d", name, i)
			var writer sync.WaitGroup
			writer.Go(func() { write(key) })
			for n := 0; n < 20 && s.deleteIfEmpty(statemachine.Interval{Start: key, End: key + "~"}); n++ {
				continue
			}
			writer.Wait()
			if s.load(key) == nil {
				t.Fatalf("%s was deleted", key)
			}
		}
	}
}

func TestFilesUnderManyDeletionsGoWithoutBeingRead(t *testing.T) {
	t.Parallel()
	fs := smallDisk{vfs.NewMem()}
	s := open(t, fs)
	storeRecords(t, s)
	before, b := s.Metrics().Total().TableBytesRead, s.NewBuffer()
	for i := range records * 9 / 10 {
		b.DeleteRange(recordKey(i), recordKey(i)+"~")
	}
	b.Commit()
	awaitTenth(t, s, func(i int) bool { return i >= records*9/10 })
	if read := s.Metrics().Total().TableBytesRead - before; read > records*recordBytes/4 {
		t.Fatalf("compactions read %d of %d bytes", read, records*recordBytes)
	}
}

// smallDisk makes the store's files small.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 128 << 20, AvailBytes: 128 << 20}, nil
}
