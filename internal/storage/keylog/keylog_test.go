package keylog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Writes arrive a little out of order, as they do around a pin, and the log overflows again and again.
func TestLogIsRightOrSaysThatItDoesNotKnow(t *testing.T) {
	type write struct {
		key base.Key
		ts  base.Timestamp
	}
	random, span := rand.New(rand.NewPCG(1, 2)), base.Span{Start: "key 2", End: "key 7"}
	var log Log
	var writes []write
	var instants []base.Timestamp
	versions := map[base.Key]base.Timestamp{}
	answers := map[bool]int{}
	for now := base.Timestamp(1000); now < 200_000; now += 1000 {
		log.Begin(now, base.Extent{Span: base.Span{Start: "key", End: "key~"}})
		instants = append(instants, now)
		for range random.IntN(1 << random.IntN(11)) {
			w := write{base.Key(fmt.Sprint("key ", random.IntN(1<<random.IntN(14)), " and so on")), now - 2 + base.Timestamp(random.IntN(1<<random.IntN(10)))}
			if w.ts > versions[w.key] {
				log.Add(w.key, versions[w.key], w.ts)
				writes, versions[w.key] = append(writes, w), w.ts
			}
		}
		if log.used.bytes > leastBytes {
			t.Fatalf("the log has %d bytes", log.used.bytes)
		}
		recent := instants[max(0, len(instants)-12):]
		a, b := recent[random.IntN(len(recent))], recent[random.IntN(len(recent))]
		want := map[base.Key]bool{}
		for _, w := range writes {
			if w.ts > min(a, b) && w.ts <= max(a, b) && span.Contains(w.key) {
				want[w.key] = true
			}
		}
		clone := log.Clone()
		got, known := clone.Between(a, b, span)
		answers[known]++
		if known {
			must.Equal(t, fmt.Sprint("the keys between ", a, " and ", b), got, slices.Sorted(maps.Keys(want)))
		}
	}
	if answers[true] < 20 || answers[false] < 20 {
		t.Errorf("it knew the keys %d times, and did not %d times", answers[true], answers[false])
	}
}

// In production a hundredth of the rows are written in 3.3 minutes.
func TestHowLongALogLasts(t *testing.T) {
	const rows, width = 150_000, 1667
	for keyBytes, wantPercent := range map[int]int{8: 25, 36: 17} {
		var log Log
		var of base.Extent
		of.Totals.Rows, of.Totals.In[base.NDJSON].Bytes = rows, rows*width
		written := 0
		for log.Begin(1, of); len(log.gaps) > 0; written++ {
			log.Add(base.Key(fmt.Sprintf("%0*d", keyBytes, written)), 0, 2)
		}
		must.Equal(t, fmt.Sprint("percent of the rows, with keys of ", keyBytes, " bytes"), 100*written/rows, wantPercent)
	}
}

func TestAHotKeyFillsNoLog(t *testing.T) {
	var log Log
	log.Begin(1, base.Extent{})
	for ts := range base.Timestamp(leastBytes) {
		log.Add("hot", ts+1, ts+2)
	}
	log.Begin(2*leastBytes, base.Extent{})
	got, _ := log.Between(1, 2*leastBytes, base.Span{End: "z"})
	must.Equal(t, "the keys", got, []base.Key{"hot"})
}
