package recordsum

import (
	"bytes"
	"crypto/sha256"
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

// The candidates come from a whole history, and the sum from some moment of it.
func TestCandidatesGiveTheRecordsOfTheSumsMomentOrNone(t *testing.T) {
	for seed := range uint64(50) {
		rng, now, m := rand.New(rand.NewPCG(seed, 0)), records{}, machine{sum: Of(records{}, everything)}
		store, moment := Store{now, m}, 100+rng.IntN(200)
		var then records
		var sum Sum
		var candidates []Candidate
		for step := range 300 {
			switch key := fmt.Sprint(rng.IntN(100)); rng.IntN(8) {
			case 0:
				store.Delete(key)
			case 1:
				store.DeleteRange(key, key+"5")
			default:
				store.Set(key, fmt.Append(nil, step))
				candidates = append(candidates, Candidate{key, now[key]})
			}
			if step == moment {
				then, sum = maps.Clone(now), Of(now, everything)
				must.Equal(t, "whether the store has kept the sum", m.sum.Equal(sum), true)
			}
		}
		gone, gathered := candidates[rng.IntN(len(candidates))], CandidateSet{}
		for _, c := range candidates {
			if bytes.Equal(c.Value, gone.Value) {
				c.Value = nil
			}
			gathered.Add(c)
		}
		got, solved := gathered.Solve(sum)
		must.Equal(t, "whether it is solved", solved, !bytes.Equal(then[gone.Key], gone.Value))
		if solved {
			must.Equal(t, "the records", records(got), then)
		}
	}
}

func TestTheRecordsAreFoundHoweverManyCandidatesAreWrong(t *testing.T) {
	want, gathered := records{}, CandidateSet{}
	for i := range 200_000 {
		key := fmt.Sprint(i / 2)
		value := []byte{byte(i % 2)}
		gathered.Add(Candidate{key, value})
		if i%3 == 0 {
			want[key] = value
		}
	}
	got, solved := gathered.Solve(Of(want, everything))
	must.Equal(t, "whether it is solved", solved && maps.EqualFunc(got, want, bytes.Equal), true)
}

func TestAFingerprintThatMatchesByChanceSolvesNothing(t *testing.T) {
	sum, gathered := Of(records{"key": {1}}, everything), CandidateSet{}
	sum[lanes][sha256.Size-1]++ // as for another record, whose digest begins alike
	gathered.Add(Candidate{"key", []byte{1}})
	_, solved := gathered.Solve(sum)
	must.Equal(t, "whether it is solved", solved, false)
}

func BenchmarkAChangeAmongAMillionRecords(b *testing.B) {
	sum, value, i := empty(), make([]byte, 200), 0
	for ; i < 1_000_000; i++ {
		sum.toggle(fmt.Sprint(i), value)
	}
	for ; b.Loop(); i++ {
		sum.toggle(fmt.Sprint(i/2), value)
	}
}
