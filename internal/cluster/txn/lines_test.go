package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestAWaitForLockedRowsEndsInARefusal(t *testing.T) {
	const lockWait, deadline = 3 * time.Second, 10 * time.Second
	hot := ranges.LockConflict{Key: key(away), Mode: ranges.Exclusive}
	for name, test := range map[string]struct {
		ahead  int // older transactions in the line
		answer Reply
		round  time.Duration
		want   base.Code
		after  time.Duration // to within a pause or a round
	}{
		"behind others":                   {ahead: 1, answer: conflict(ranges.Die, hot), want: base.Busy, after: lockWait},
		"at the front":                    {answer: conflict(ranges.Die, hot), want: base.Busy, after: lockWait + frontGrace},
		"in the middle of an attempt":     {answer: conflict(ranges.Wait, hot), round: 300 * time.Millisecond, want: base.Busy, after: lockWait + frontGrace},
		"with slow rounds":                {answer: conflict(ranges.Wait, hot), round: 1500 * time.Millisecond, want: base.Busy, after: frontRounds * 1500 * time.Millisecond},
		"with a full line":                {ahead: maxLine, answer: conflict(ranges.Die, hot), want: base.Busy},
		"but not a wait for a new leader": {answer: Reply{Err: ErrNotApplied}, want: base.Unavailable, after: deadline},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for range test.ahead {
				c.lines.join(&place{LockConflict: hot})
			}
			c.network = func(command ranges.Command) Reply {
				if command.Prepare == nil || command.Key != hot.Key {
					return c.apply(command)
				}
				c.now = c.now.Add(test.round)
				return test.answer
			}
			began := c.now
			c.deadline = began.Add(deadline)
			_, err := c.Commit(t.Context(), Request{Ops: transfer, Repeat: "r", LockWait: lockWait})
			must.Equal(t, "code", base.CodeOf(err), test.want)
			if took := c.now.Sub(began); took < test.after || took > test.after+test.round+longestPause {
				t.Errorf("the answer took %v, want %v", took, test.after)
			}
			must.Equal(t, "places left in the line", len(c.lines.byKey[hot.Key]), test.ahead)

			c.network, c.deadline = nil, c.now.Add(time.Second)
			must.Get(c.commit("r", transfer...))
			c.wantBalances("1,70 9,130")
		})
	}
}

func conflict(status ranges.Status, at ranges.LockConflict) Reply {
	return Reply{Result: ranges.Result{Status: status, LockConflict: at}}
}

func TestATransactionInDoubtIsNotRefused(t *testing.T) {
	c := newCluster(t)
	c.network = func(command ranges.Command) Reply {
		if command.OnePhase != nil {
			return Reply{Err: errLost}
		}
		return conflict(ranges.Die, ranges.LockConflict{Key: key(anchor)})
	}
	c.deadline = c.now.Add(5 * time.Second)
	_, err := c.Commit(t.Context(), Request{Ops: transfer[:1], Repeat: "r", LockWait: time.Second})
	must.Equal(t, "code", base.CodeOf(err), base.OutcomeUnknown)
	must.Equal(t, "it tried until its deadline", c.now > c.deadline, true)
}

func TestATransactionThatWaitsForARangeKeepsNoPlaceInALine(t *testing.T) {
	hot := ranges.LockConflict{Key: key(anchor), Mode: ranges.Exclusive}
	for _, downFrom := range []int{1, 2} { // the try at which the other range first fails
		c, tries, places := newCluster(t), 0, 0
		c.network = func(command ranges.Command) Reply {
			switch {
			case command.Prepare == nil:
			case command.Key == hot.Key && tries == 0:
				return conflict(ranges.Die, hot)
			case command.Key != hot.Key:
				tries++
				if tries > downFrom {
					places += len(c.lines.byKey[hot.Key])
				}
				if tries >= downFrom {
					return Reply{Err: ErrNotApplied}
				}
			}
			return c.apply(command)
		}
		c.deadline = c.now.Add(time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: transfer, LockWait: 3 * time.Second})
		must.Equal(t, "code", base.CodeOf(err), base.Unavailable)
		must.Equal(t, "tries that kept a place at the healthy row", places, 0)
	}
}
