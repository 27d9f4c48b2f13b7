package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeletedRecordsLeaveAnIdleDisk(t *testing.T) {
	const records, valueBytes = 8000, 1000
	s, random := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
	b := s.NewBuffer()
	key := func(i int) string { return fmt.Sprintf("h%05d", i) }
	for i := range records {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		b.Set(key(i), value)
	}
	b.Commit()
	s.Flush()

	for i := 0; i < records; i += 100 { // no file is covered whole
		b.DeleteRange(key(i), key(i+90))
	}
	b.Commit()
	for deadline := time.Now().Add(20 * time.Second); s.DiskBytes('h') > records*valueBytes/8; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a tenth of the records take %d bytes", s.DiskBytes('h'))
		}
	}
	for i := range records {
		if kept := b.Get(key(i)) != nil; kept != (i%100 >= 90) {
			t.Fatalf("record %d: kept is %v", i, kept)
		}
	}
}
