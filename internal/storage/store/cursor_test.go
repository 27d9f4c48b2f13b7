package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Load passes the row cache by, which would otherwise hide a cursor that is out of date.
func TestACursorSeesEveryKindOfChange(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), open(t, vfs.NewMem())
	b, want, fromFiles := s.NewBuffer(), model{}, 0
	for step := range 600 {
		key := fmt.Sprint("c", 10+random.IntN(20))
		switch n := random.IntN(100); {
		case n < 60:
			want[key] = fmt.Sprint(step)
			b.Set(key, []byte(want[key]))
		case n < 80:
			delete(want, key)
			b.Delete(key)
		case n < 82:
			delete(want, key)
			b.DeleteRange(key, key+"\x00")
		case n < 84:
			want[key] = fmt.Sprint("imported at ", step)
			files := s.NewImport()
			must.Do(files.Set([]byte(key), []byte(want[key])), files.Finish())
			files.Commit()
		case n < 90:
			s.Flush()
		default:
			b = s.NewBuffer() // with a cursor that has yet to open
		}
		b.Commit()
		for i := range 20 {
			key := fmt.Sprint("c", 10+i)
			must.Equal(t, fmt.Sprint(key, " at step ", step), string(must.Get(b.Load(key))), want[key])
			if s.fresh.needs(key) <= b.cursor.flushed {
				fromFiles++
			}
		}
	}
	if fromFiles < 2000 {
		t.Errorf("cursors gave only %d of the rows", fromFiles)
	}
}

func TestAMarkIsDurableOnlyAfterAFlush(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	write := func() {
		b.Set("c1", []byte("row"))
		b.Commit()
	}
	write()
	s.Flush()
	write()
	durable := s.Mark()
	write()
	must.Equal(t, "durable before a flush", durable(), false)
	s.Flush()
	must.Equal(t, "durable after one", durable(), true)
}
