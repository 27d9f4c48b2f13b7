package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// A ring may forget, but never gives anything other than a key's last value.
func TestARingGivesTheLastValueOrNone(t *testing.T) {
	for name, hash := range map[string]func([]byte) uint64{
		"spread":    xxhash.Sum64,
		"colliding": func(key []byte) uint64 { return xxhash.Sum64(key) & (1<<32 | 1<<31) },
	} {
		random, r := rand.New(rand.NewPCG(1, 0)), newRing(make([]byte, 8*indexShare*bucketLen), hash)
		want, hits := map[string][]byte{}, 0
		for step := range 200_000 {
			key := fmt.Sprint("c", random.IntN(150))
			h := hash([]byte(key))
			switch n := random.IntN(10); {
			case n == 0:
				r.delete(h, key)
				want[key] = nil
			case n < 5:
				want[key] = bytes.Repeat(fmt.Append(nil, step), 1+random.IntN(1<<random.IntN(8)))
				copy(r.put(h, key, len(want[key])), want[key])
				if got := r.get(h, key); !bytes.Equal(got, want[key]) {
					t.Fatalf("%s, step %d: %s is %q just after it was put", name, step, key, got)
				}
			case r.get(h, key) != nil:
				hits++
				if !bytes.Equal(r.get(h, key), want[key]) {
					t.Fatalf("%s, step %d: %s is %q, want %q", name, step, key, r.get(h, key), want[key])
				}
			}
		}
		if hits < 10_000 || !r.lapped {
			t.Errorf("%s: only %d hits, lapped %v", name, hits, r.lapped)
		}
	}
}

func TestRowsThatFitStayHoweverOftenOthersAreWritten(t *testing.T) {
	const rows = 3000
	r := newRing(make([]byte, 512<<10), xxhash.Sum64)
	for i := range 50 * rows {
		key := "c0"
		if i < rows {
			key = fmt.Sprint("c", i)
		}
		r.put(xxhash.Sum64String(key), key, 140-i%3)
	}
	for i := range rows {
		if key := fmt.Sprint("c", i); r.get(xxhash.Sum64String(key), key) == nil {
			t.Fatalf("%s is gone", key)
		}
	}
}

func TestRowsThatAreReadOutlastThoseThatAreNot(t *testing.T) {
	const hot, coldPerRound = 100, 100 // the ring has room for 480
	random, r := rand.New(rand.NewPCG(2, 0)), newRing(make([]byte, 512<<10), xxhash.Sum64)
	put := func(key string) { copy(r.put(xxhash.Sum64String(key), key, 1000+random.IntN(20)), key) }
	has := func(key string) bool { return bytes.HasPrefix(r.get(xxhash.Sum64String(key), key), []byte(key)) }
	for i := range hot {
		put(fmt.Sprint("hot", i))
		put(fmt.Sprint("once", i))
		has(fmt.Sprint("once", i))
		put(fmt.Sprint("never", i))
	}
	for round := range 50 {
		for i := range hot {
			if !has(fmt.Sprint("hot", i)) {
				t.Fatalf("row %d is gone in round %d", i, round)
			}
		}
		for i := range coldPerRound {
			put(fmt.Sprint("cold", round, "/", i))
		}
	}
	for i := range hot {
		if has(fmt.Sprint("once", i)) || has(fmt.Sprint("never", i)) {
			t.Fatalf("row %d is still there, though nobody reads it", i)
		}
	}
}
