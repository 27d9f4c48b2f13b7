package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestARepeatKeepsItsPlace(t *testing.T) {
	c := newCluster(t)
	var age ranges.Age
	c.network = func(command ranges.Command) Reply {
		age = command.Prepare.Age
		return Reply{Result: ranges.Result{Status: ranges.Die}}
	}
	ageOf := func(waited time.Duration) ranges.Age {
		c.deadline = c.now.Add(time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: transfer, Repeat: "r", Waited: waited})
		must.Equal(t, "code", base.CodeOf(err), base.Conflict)
		return age
	}
	began := c.now
	first := ageOf(0)
	must.Equal(t, "another is younger", ageOf(0) > first+ageNoise, true)
	must.Equal(t, "its repeat's age, but for noise", ageOf(c.now.Sub(began))+ageNoise-first < 2*ageNoise, true)
	must.Equal(t, "one that is older than the cluster's clock is the oldest", ageOf(time.Duration(c.now)+time.Hour) <= ageNoise, true)
}

func TestAClaimDoesNotLingerForAsLongAsAnOutage(t *testing.T) {
	c := newCluster(t)
	var lingers []time.Duration
	c.network = func(command ranges.Command) Reply {
		if command.Prepare != nil && command.Key == key(away) {
			lingers = append(lingers, command.Prepare.Linger)
			if len(lingers) == 1 {
				c.now = c.now.Add(900 * time.Millisecond)
				return Reply{Result: ranges.Result{Status: ranges.Wait}}
			}
		}
		return c.apply(command)
	}
	must.Get(c.commit("", transfer...))
	must.Equal(t, "what each prepare asked for", lingers, []time.Duration{0, longestLinger})
}

func TestAClaimOutlastsASlowRound(t *testing.T) {
	const round = 400 * time.Millisecond
	c := newCluster(t)
	adder := func(serial uint64) ranges.Status {
		return c.apply(ranges.Command{Key: key(away), Now: c.now, Prepare: &ranges.Prepare{
			Txn: ranges.TxnID{Serial: serial}, Age: ranges.Age(time.Hour), Anchor: key(away),
			Writes: []ranges.Write{{Key: key(away), Adds: []ranges.Add{{Column: 1}}}},
		}}).Status
	}
	// While each answer is on its way, a younger add takes the last one's place if it can.
	holder := uint64(1)
	adder(holder)
	c.network = func(command ranges.Command) Reply {
		reply := c.apply(command)
		if reply.Status == ranges.Wait && command.Prepare != nil {
			c.now, c.deadline = c.now.Add(round), c.deadline.Add(round)
			c.apply(ranges.Command{Key: key(away), Abort: &ranges.TxnID{Serial: holder}})
			holder++
			adder(holder)
		}
		return reply
	}
	must.Get(c.commit("", put(anchor, 1), Op{Kind: Delete, Table: table, Key: key(away)}))
	must.Equal(t, "adds that tried", holder, 3)
}
