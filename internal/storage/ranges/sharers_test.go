package ranges

import (
	"fmt"
	"math"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestAddsThatHaveGoneLeaveRoomForOthers(t *testing.T) {
	const third = math.MaxInt64 / 3
	r := newRig(t)
	r.write(1, put(1, 0))
	r.expect(OK, prepare(1, add(1, third)))
	for n := uint64(2); n < 10; n++ {
		r.expect(OK, prepare(n, add(1, third)))
		r.expect(OK, Command{Abort: new(attempt(n))})
	}
	r.expect(OK, prepare(10, add(1, third)))
	r.expect(OK, prepare(11, add(1, third)))
	r.expect(Die, prepare(12, add(1, third)))
}

// BenchmarkHotKey times one add to a key that so many others hold, half of them committed but behind a straggler.
func BenchmarkHotKey(b *testing.B) {
	for _, holders := range []uint64{10, 1000, 10_000} {
		b.Run(fmt.Sprint(holders), func(b *testing.B) {
			r, w := newRig(b), add(1, 1)
			r.write(1, put(1, 0))
			for n := uint64(1); n <= holders || b.Loop(); n++ {
				c := prepare(n, w)
				c.Prepare.Above = base.Timestamp(n)
				r.apply(c)
				if early := n - holders/2; n > holders/2 && early%10 != 0 {
					r.apply(commit(early, base.Timestamp(early+1)))
				}
				if late := n - holders; n > holders && late%10 == 0 {
					r.apply(commit(late, base.Timestamp(late+1)))
				}
			}
		})
	}
}
