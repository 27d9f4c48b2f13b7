package recordsum

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// records is a store whose scans are in no order, which a sum does not need.
type records map[string][]byte

var everything = statemachine.Interval{End: "\xff"}

func (r records) Get(key string) []byte        { return r[key] }
func (r records) Set(key string, value []byte) { r[key] = value }
func (r records) Delete(key string)            { delete(r, key) }
func (r records) DeleteRange(start, end string) {
	r.Scan(start, end, func(key, _ []byte) bool { r.Delete(string(key)); return true })
}

func (r records) Scan(start, end string, yield func(key, value []byte) bool) {
	for key, value := range r {
		if start <= key && key < end {
			yield([]byte(key), value)
		}
	}
}

type machine struct {
	statemachine.Machine
	sum Sum
}

func (m machine) RecordSum() Sum { return m.sum }

// The clues come from a whole history, and the sum from some moment of it.
func TestAPuzzleGivesTheRecordsOfItsMomentOrNone(t *testing.T) {
	for seed := range uint64(50) {
		rng, now, m := rand.New(rand.NewPCG(seed, 0)), records{}, machine{sum: Of(records{}, everything)}
		store, moment := Store{now, m}, 100+rng.IntN(200)
		var then records
		var sum Sum
		var clues []Clue
		for step := range 300 {
			switch key := fmt.Sprint(rng.IntN(100)); rng.IntN(8) {
			case 0:
				store.Delete(key)
			case 1:
				store.DeleteRange(key, key+"5")
			default:
				store.Set(key, fmt.Append(nil, step))
				clues = append(clues, Clue{key, now[key], Source(rng.IntN(3))})
			}
			if step == moment {
				then, sum = maps.Clone(now), bytes.Clone(m.sum)
			}
		}
		gone, puzzle := clues[rng.IntN(len(clues))], Puzzle{}
		for _, c := range clues {
			if bytes.Equal(c.Value, gone.Value) {
				c.Value = nil
			}
			puzzle.Add(c)
		}
		got, solved := puzzle.Solve(sum, records{})
		if must.Equal(t, "whether it is solved", solved, !bytes.Equal(then[gone.Key], gone.Value)); solved {
			must.Equal(t, "the records", records(got), then)
		}
	}
}

func TestAPuzzleOfMoreRecordsThanChoicesQuestionsThoseThatALogNames(t *testing.T) {
	want, puzzle := records{}, Puzzle{}
	for i := range 2 * lanes * mostChoices {
		key := fmt.Sprint(i)
		if puzzle.Add(Clue{key, []byte{1}, Current}); i%100 == 0 {
			puzzle.Add(Clue{key, nil, Replayed})
		} else {
			want[key] = []byte{1}
		}
	}
	got, solved := puzzle.Solve(Of(want, everything), records{})
	must.Equal(t, "whether it is solved", solved && maps.EqualFunc(got, want, bytes.Equal), true)
}
