package txn

import (
	"fmt"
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
	ageOf := func(repeat string) ranges.Age {
		_, err := c.commit(repeat, transfer...)
		must.Equal(t, "code", base.CodeOf(err), base.Conflict)
		return age
	}
	first := ageOf("r")
	must.Equal(t, "another is younger", ageOf("s") > first, true)
	must.Equal(t, "its repeats' ages", []ranges.Age{ageOf("r"), ageOf("r")}, []ranges.Age{first, first})
}

func TestAnAgeGoesToOneCopyAndIsForgottenInTheEnd(t *testing.T) {
	var s seniority
	s.keep("r", 1)
	s.keep("r", 2)
	must.Equal(t, "two copies' ages", []ranges.Age{s.take("r", 8), s.take("r", 9)}, []ranges.Age{1, 9})

	for i := range 2*seniorsKept + 1 {
		s.keep(fmt.Sprint(i), 1)
	}
	must.Equal(t, "an early one", s.take("0", 9), 9)
	must.Equal(t, "one of the last", s.take(fmt.Sprint(seniorsKept), 9), 1)
}

func TestAClaimDoesNotLingerForAsLongAsAnOutage(t *testing.T) {
	c := newCluster(t)
	var lingers []time.Duration
	c.network = func(command ranges.Command) Reply {
		if command.Prepare != nil && command.Key == key(away) {
			if lingers = append(lingers, command.Prepare.Linger); len(lingers) == 1 {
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
