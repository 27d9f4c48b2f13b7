package whole

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestARecoveryKeepsTheLoggedWritesThatFollowOneToABadBlock(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		m.Stop()
		m.Start()
		stored := table.may[50]
		for _, id := range []int{50, 5, 100, 101} {
			c.Must(func(m *Machine) error { return table.put(m, id) })
		}
		m.Kill()
		table.may[50], stored = stored, table.may[50]
		table.spoil(m, 50)
		table.may[50] = stored
		m.EditDisk(markBadBlock)
		m.Start()
		time.Sleep(10 * time.Second)
		lost := c.recoverAll(func() {})
		for _, id := range []int{50, 5, 100, 101} {
			var got struct{ Row struct{ Memo string } }
			c.Must(func(m *Machine) error {
				return m.Call(http.MethodGet, fmt.Sprint("/v1/tables/memos/row?id=", id), "", &got)
			})
			if got.Row.Memo != table.may[id][0] || within(lost[0].Unreadable, id) != (id == 50) {
				c.Fatalf("row %d is %.20q, and the recovery named %s", id, got.Row.Memo, lost[0].Unreadable)
			}
		}
	})
}

// recoverFromDeposedLeader recovers the counter from a leader that counted to 2, and then logged 99 alone. It counts once more afterwards.
func (c *Cluster) recoverFromDeposedLeader(meanwhile func(leader *Machine)) *Machine {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	for time.Sleep(30 * time.Second); slices.Contains(c.holdersOf("counter"), c.Oracle()); time.Sleep(10 * time.Second) { // the leader must still get a timestamp
		cutPower(3*time.Second, c.Oracle())
	}
	leader := c.machinesOf(client.Range{Replicas: []string{c.rangesOf("counter")[0].Leader}})[0]
	pair := Without(c.holdersOf("counter"), leader)
	c.count([]*Machine{leader}, "kept", 2)
	c.Cut(leader, pair...)
	go leader.Change(http.MethodPost, "/v1/txn", `{"ops":[`+putCount("counter", 1, 99)+`]}`, nil) //nolint:errcheck // it cannot commit
	time.Sleep(100 * time.Millisecond)
	c.Isolate(leader)
	end := time.Now().Add(14 * time.Second) // the leader's request ends by then, and it keeps its vote for 15 s
	c.count(pair, "lost", 1)
	time.Sleep(time.Until(end))
	for _, m := range pair {
		m.PowerOff()
	}
	c.Heal()
	c.loseForGood(pair)
	meanwhile(leader)
	c.recoverAll(func() {})
	c.count(c.Storage, "later", 1)
	return leader
}

func TestARecoveryAppliesNoWriteThatARestartedLeaderLoggedAlone(t *testing.T) {
	needLongStories(t)
	known.Bug(t, "recovery-invents", func() error {
		count := 0
		outcome := Try(t, Options{Seed: 1, Storage: 5}, func(c *Cluster) {
			c.recoverFromDeposedLeader(func(leader *Machine) {
				time.Sleep(time.Minute) // for the meta group to do without the pair
				cutPower(time.Second, leader)
				time.Sleep(20 * time.Second)
			})
			count = c.column("counter")[1]
			c.Fatalf("the story has its verdict")
		})
		switch count {
		case 0:
			return outcome.Err
		case 3:
			return nil
		}
		return known.Broken("the count is %d, by a write that was never committed", count)
	})
}

func TestARecoveryAppliesNoWriteThatADeposedLeaderLoggedAlone(t *testing.T) {
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		leader := c.recoverFromDeposedLeader(func(*Machine) {})
		c.mustOnlyRead(3, 5*time.Second)
		if rows := c.rescued(leader, "counter"); rows != countRow(1, 99) {
			c.Fatalf("the leader has kept %q of its log", rows)
		}
	})
}

// One of a transaction's two ranges is recovered from a replica that never heard of it.
func TestARecoveryLeavesEachTransactionWholeOrNamesIt(t *testing.T) {
	needLongStories(t)
	known.Bug(t, "recovery-tears", func() (torn error) {
		outcome := Try(t, Options{Storage: 5}, func(c *Cluster) {
			c.Clients.Rest(true)
			tables := []string{"counter", "a", "b", "c", "d"}
			for _, table := range tables {
				c.addCounter(table)
			}
			c.AwaitWhole()
			time.Sleep(30 * time.Second)
			holders := c.holdersOf("counter")
			for len(Without(c.holdersOf(tables[0]), holders[:2]...)) < 2 {
				tables = tables[1:]
			}
			holders[2].PowerOff()
			ts, err := commitOnce(holders[:2], "both", addOne("counter"), addOne(tables[0]))
			if time.Sleep(2 * time.Second); err != nil {
				c.Fatalf("count: %v", err)
			}
			holders[0].PowerOff()
			holders[1].PowerOff()
			c.goOnByAVouch(holders[2:])
			c.loseForGood(holders[:2])
			named := fmt.Sprintf("%+v", c.recoverAll(func() {}))
			here, _ := countIn(c.Storage, "counter", 1)
			if there, _ := countIn(c.Storage, tables[0], 1); here != there && !strings.Contains(named, ts) {
				torn = known.Broken("transaction %s has counted to %d and to %d", ts, here, there)
			}
		})
		if err := outcome.Failure(); err != nil {
			return err
		}
		return torn
	})
}
