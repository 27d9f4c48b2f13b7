package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func (c *cluster) loseAnchor() {
	c.network = func(command ranges.Command) Reply {
		if command.Key < key(away) {
			return Reply{Err: errLost}
		}
		return c.apply(command)
	}
}

func TestAnAddWaitsForNeitherTheCoordinatorNorTheOtherRangesOfAHolder(t *testing.T) {
	for _, committed := range []bool{false, true} {
		c := newCluster(t)
		holder := meta.VerdictRequest{Txn: c.begin(), Commit: true}
		for _, op := range transfer {
			must.Equal(t, "the holder's status", c.prepare(ranges.Prepare{Txn: holder.Txn, Anchor: key(anchor), Joint: true, Judged: true}, op), ranges.OK)
		}
		want := "1,100 9,101"
		if committed {
			c.hear(holder)
			want = "1,100 9,131"
		}
		c.loseAnchor()
		began := c.now
		added := must.Get(c.commit("", add(away, 1)))
		must.Equal(t, "the time that the add took", c.now.Sub(began), 0)
		c.wantBalances(want)

		must.Equal(t, "the holder comes first", c.hear(holder).TS < added, committed)
		c.network = nil
		c.settle(away)
		c.wantNothingInFlight()
		c.wantBalances("1,70 9,131")
	}
}

// The other tests in this file are of attempts that a release before disk format 4 has left.

// withAnOldDecision returns a cluster whose transfer was committed by its anchor, which the other range has not heard.
func withAnOldDecision(t *testing.T) *cluster {
	c := newCluster(t)
	id := c.begin()
	for _, op := range transfer {
		c.prepare(ranges.Prepare{Txn: id, Anchor: key(anchor), Wary: true}, op)
	}
	c.ts++
	c.Post(ranges.Command{Key: key(anchor), Decide: &ranges.Decide{Txn: id, TS: c.ts, Participants: []ranges.Bounds{{First: key(away), Last: key(away)}}}})
	return c
}

func TestAnAddBehindAnOldHolderIsRefusedAndWritesNothing(t *testing.T) {
	c := withAnOldDecision(t)
	c.deadline = c.now.Add(10 * time.Second)
	_, err := c.Commit(t.Context(), Request{Ops: []Op{add(away, 1)}, LockWait: 3 * time.Second})
	must.Equal(t, "code", base.CodeOf(err), base.Busy)

	c.settle(away)
	c.wantBalances("1,70 9,130")
	must.Get(c.commit("", add(away, 1)))
	c.wantBalances("1,70 9,131")
	c.wantNothingInFlight()
}

func TestAnOldLogsPrepareSharesWithAStalledHolderUnlessItWasWary(t *testing.T) {
	c := withAnOldDecision(t)
	try := func(wary bool) ranges.Status {
		return c.prepare(ranges.Prepare{Txn: c.begin(), Anchor: key(away), Wary: wary}, add(away, 1))
	}
	must.Equal(t, "a wary one, at first", try(true), ranges.OK)
	c.now = c.now.Add(2 * time.Second)
	must.Equal(t, "a wary one and another, later", []ranges.Status{try(true), try(false)}, []ranges.Status{ranges.Die, ranges.OK})
}

func TestAClosedRangeStaysUntilItsDecisionsAreKnown(t *testing.T) {
	c := withAnOldDecision(t)
	must.Equal(t, "finished while a participant is in doubt", c.closeAnchor(), false)
	c.settle(anchor)
	must.Equal(t, "finished once it knows", c.closeAnchor(), true)
	c.wantBalances("1,70 9,130")
}

func TestAnOldJointAttemptIsSettledByItsVotes(t *testing.T) {
	for votes, want := range []string{"1,100 9,100", "1,100 9,100", "1,70 9,130"} {
		c := newCluster(t)
		id := c.begin()
		for i, op := range transfer {
			c.prepare(ranges.Prepare{Txn: id, Anchor: key(anchor), Joint: true}, op)
			if i < votes {
				c.Post(ranges.Command{Key: op.Key, Vote: &ranges.Vote{Txn: id, TS: 5}})
			}
		}
		c.settle(away)
		c.wantNothingInFlight()
		c.wantBalances(want)
	}
}
