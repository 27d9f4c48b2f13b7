package store

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func openDamaged(t *testing.T) *Store {
	s := must.Get(Open(Config{FS: vfs.NewMem(), Dir: "store", CacheBytes: 1 << 20, Damaged: true, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}))
	t.Cleanup(func() { must.Do(s.Close()) })
	return s
}

func TestChangesLeadFromTheRecordsAtOneMomentToThoseAtAnother(t *testing.T) {
	s, random := openDamaged(t), rand.New(rand.NewPCG(1, 1))
	key := func() string { return fmt.Sprintf("c%02d", random.IntN(40)) }
	in := statemachine.Interval{Start: "c10", End: "c30"}
	states := []map[string]string{{}}
	for commit := range 60 {
		b := s.NewBuffer()
		for range 8 {
			switch k := key(); random.IntN(10) {
			case 0:
				b.DeleteRange(k, max(k, key())+"!")
			case 1, 2:
				b.Delete(k)
			default:
				b.Set(k, fmt.Append(nil, commit))
			}
		}
		b.Commit()
		state := map[string]string{}
		b.Scan(in.Start, in.End, func(key, value []byte) bool { state[string(key)] = string(value); return true })
		states = append(states, state)
	}
	for from := range states {
		for to := from; to < len(states); to++ {
			changes, known := s.Changes(in, Moment(from), Moment(to))
			must.Equal(t, "whether they are known", known, true)
			got := maps.Clone(states[from])
			maps.DeleteFunc(got, func(key, _ string) bool { return covers(changes.Cleared, key) })
			for key, set := range changes.Written {
				if delete(got, key); set {
					got[key] = states[to][key]
				}
			}
			must.Equal(t, fmt.Sprint("the records from ", from, " to ", to), got, states[to])
		}
	}
}

func TestChangesThatAreForgottenAreNotKnown(t *testing.T) {
	s := openDamaged(t)
	for _, key := range []string{"ca", "cb", "cc"} {
		s.recent.note(nil, []keyedWrite{{key: key}}, 5*noteOverhead)
	}
	first, last := s.Remembered()
	must.Equal(t, "the moments", []Moment{first, last}, []Moment{1, 3})
	_, known := s.Changes(spaceOf('c'), 0, last)
	must.Equal(t, "whether all are known", known, false)
	changes, _ := s.Changes(spaceOf('c'), first, last)
	must.Equal(t, "the later ones", changes.Written, map[string]bool{"cb": false, "cc": false})
}
