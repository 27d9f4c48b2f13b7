package ranges

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func atLeast(least int64, w Write) Write {
	w.Adds[0].Min = &schema.Number{Hi: least >> 63, Lo: uint64(least)}
	return w
}

func TestDebitsShareAnAccountAsFarAsItsBalanceGoes(t *testing.T) {
	r := newRig(t)
	r.write(1, put(1, 100))
	for n := range uint64(9) {
		r.expect(OK, prepare(1+n, atLeast(0, add(1, -10))))
	}
	r.expect(OK, prepare(10, add(1, 50))) // it may yet abort, so it covers nothing
	r.expect(Die, prepare(11, atLeast(0, add(1, -11))))
	r.expect(Die, prepare(12, add(1, -11))) // it could take another below its minimum
	r.expect(Die, prepare(13, put(1, 89)))
	r.expect(Die, prepare(14, atLeast(0, add(1, -150))))
	hopeless := r.expect(Failed, prepare(15, atLeast(0, add(1, -151)))).Failure
	must.Equal(t, "the refusal", hopeless, base.Errorf(base.ConditionFailed, `cannot add to column "n" of row {"id":1} of t: the sum would be below its "min"`))
	r.expect(OK, prepare(16, atLeast(0, add(1, -10))))
}

// The range panics if a prepared add fails, so this need only show that each refusal and each sum is right.
func TestAMinimumIsExactInAnyOrder(t *testing.T) {
	type held struct {
		n            uint64
		delta, least int64
	}
	random, r, twin := rand.New(rand.NewPCG(1, 0)), newRig(t), newRig(t)
	apply := func(c Command) Status {
		r.now = r.now.Add(claimTime)
		twin.now, twin.Range = r.now, must.Get(Open(twin.AppendState(nil), twin.buffer)) // it works each reach out afresh
		result := r.apply(c).Reply.(*Result)
		must.Equal(t, "the other replica's answer", twin.apply(c).Reply.(*Result), result)
		return result.Status
	}
	apply(onePhase(1, put(1, 0)))
	var holders []held
	var balance int64
	amongSharers := map[Status]int{}
	for n := uint64(2); n < 5000; n++ {
		if len(holders) > 0 && random.IntN(5) < 2 {
			i := random.IntN(len(holders))
			h, verdicts := holders[i], make([]Verdict, len(holders))
			for j := range holders {
				verdicts[j].Txn = attempt(holders[j].n)
			}
			holders, verdicts[i].TS = slices.Delete(holders, i, i+1), base.Timestamp(n)
			if random.IntN(5) == 0 {
				apply(Command{Abort: new(attempt(h.n))})
				continue
			}
			apply(Command{Findings: &Findings{Verdicts: verdicts, Highest: base.Timestamp(n)}})
			balance += h.delta
			r.wantRow(1, fmt.Sprintf("1,%d@%d", balance, n))
			must.Equal(t, "the sum is below its minimum", balance < h.least, false)
			continue
		}
		h, most := held{n, random.Int64N(21) - 12, random.Int64N(20) - 30}, balance
		for _, other := range holders {
			most += max(other.delta, 0)
		}
		status := apply(prepare(n, atLeast(h.least, add(1, h.delta))))
		if status == Failed || len(holders) == 0 {
			must.Equal(t, "it is refused", status == Failed, most+h.delta < h.least)
		}
		if len(holders) > 0 {
			amongSharers[status]++
		}
		if status == OK {
			holders = append(holders, h)
		}
	}
	if amongSharers[OK] < 100 || amongSharers[Die] < 100 {
		t.Errorf("the answers among sharers were %v", amongSharers)
	}
}
