package whole

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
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

// The first block of the rows that were written again spans nearly all of the others.
func TestARecoveryShowsNoOlderVersionFromBeneathABadBlock(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		m, table := c.Storage[0], newMemos(c, 120)
		c.CutLogs(outageTime)
		older := table.may[5][0]
		for _, id := range []int{5, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119} { // the last keep the range's state out of the first block
			c.Must(func(m *Machine) error { return table.put(m, id) })
		}
		m.Stop()
		table.spoil(m, 5)
		m.EditDisk(markBadBlock)
		m.Start()
		time.Sleep(10 * time.Second)
		c.recoverAll(func() {})
		var missing []int
		for id, may := range table.may {
			var got struct{ Row struct{ Memo string } }
			if err := m.Call(http.MethodGet, fmt.Sprint("/v1/tables/memos/row?id=", id), "", &got); strings.Contains(fmt.Sprint(err), "row_not_found") {
				missing = append(missing, id)
			} else if got.Row.Memo != may[0] {
				c.Fatalf("row %d is %.20q, and was last %.20q: %v", id, got.Row.Memo, may[0], err)
			}
		}
		if kept := c.rescued(m, "memos"); len(missing) > 10 || strings.Count(kept, "\n") != len(missing) || !strings.Contains(kept, older) {
			c.Fatalf("the rows %v are missing, and the node has kept %.100q", missing, kept)
		}
	})
}

// logAlone has the counter's leader count to 2, and then log 99 while it is cut off from the other two.
func (c *Cluster) logAlone() (leader *Machine, pair []*Machine) {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	for time.Sleep(30 * time.Second); slices.Contains(c.holdersOf("counter"), c.Oracle()); time.Sleep(10 * time.Second) { // the leader must still get a timestamp
		cutPower(3*time.Second, c.Oracle())
	}
	leader = c.machinesOf(client.Range{Replicas: []string{c.rangesOf("counter")[0].Leader}})[0]
	pair = Without(c.holdersOf("counter"), leader)
	c.count([]*Machine{leader}, "kept", 2)
	c.Cut(leader, pair...)
	go leader.Change(http.MethodPost, "/v1/txn", `{"ops":[`+putCount("counter", 1, 99)+`]}`, nil) //nolint:errcheck // it cannot commit
	time.Sleep(100 * time.Millisecond)
	return leader, pair
}

// recoverFromDeposedLeader recovers the counter from such a leader, once the other two have gone on. It counts once more afterwards.
func (c *Cluster) recoverFromDeposedLeader(meanwhile func(leader *Machine)) *Machine {
	leader, pair := c.logAlone()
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
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		c.recoverFromDeposedLeader(func(leader *Machine) {
			time.Sleep(time.Minute) // for the meta group to do without the pair
			cutPower(time.Second, leader)
			time.Sleep(20 * time.Second)
		})
		if count := c.column("counter")[1]; count != 3 {
			c.Fatalf("the count is %d, by a write that was never committed", count)
		}
	})
}

// The other two are lost before they elect a leader, so nothing says whether they had the write.
func TestARecoveryNamesAWriteWhoseFateNobodyKnows(t *testing.T) {
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		leader, pair := c.logAlone()
		c.loseForGood(pair)
		c.Heal()
		named := c.recoverAndName("counter").Unconfirmed
		var read struct {
			Row     struct{ N int }
			Version client.Timestamp `json:",string"`
		}
		c.Must(func(*Machine) error { return leader.Call(http.MethodGet, counterRow, "", &read) })
		if read.Row.N != 99 || len(named) != 1 || named[0].TS != read.Version || string(named[0].FirstKey) != `{"id":1}` {
			c.Fatalf("the row is %+v, and the recovery named %+v", read, named)
		}
	})
}

// recoverAndName recovers every table, and returns the record of one that has a single range. That must say what its plan said.
func (c *Cluster) recoverAndName(table string) client.LostRange {
	var before, after client.Recovery
	c.Must(func(m *Machine) error {
		if err := m.Call(http.MethodGet, "/v1/tables/"+table+"/recovery", "", &before); err != nil || before.Plan != "" {
			return err
		}
		return fmt.Errorf("%s has lost no range", table)
	})
	c.recoverAll(func() {})
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables/"+table+"/recovery", "", &after) })
	planned, done := before.Lost[0], after.Recovered[0]
	planned.Plan, planned.Done = done.Plan, true
	if !reflect.DeepEqual(planned, done) {
		c.Fatalf("the plan was %+v, and the record is %+v", planned, done)
	}
	return done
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

// One of a transaction's two ranges is recovered from a replica that never heard of it. An earlier transaction is whole.
func TestARecoveryLeavesEachTransactionWholeOrNamesIt(t *testing.T) {
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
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
		_, err := commitOnce(holders[:2], "prepared", addOne("counter"), addOne(tables[0]))
		c.check(err)
		time.Sleep(50 * time.Millisecond) // every replica has its prepare, and none has logged its commit
		holders[2].PowerOff()
		ts, err := commitOnce(holders[:2], "both", addOne("counter"), addOne(tables[0]))
		time.Sleep(2 * time.Second)
		if err != nil {
			c.Fatalf("count: %v", err)
		}
		holders[0].PowerOff()
		holders[1].PowerOff()
		c.goOnByAVouch(holders[2:])
		c.loseForGood(holders[:2])
		named := c.recoverAndName("counter")
		here, there := c.column("counter")[1], c.column(tables[0])[1]
		if here != 1 || there != 2 || named.TornAfter != nil || len(named.Torn) != 1 || fmt.Sprint(named.Torn[0].TS) != ts {
			c.Fatalf("the counts are %d and %d after transaction %s, and the recovery says %+v", here, there, ts, named)
		}
	})
}

// A saved state has its range's locks, and the log cannot be applied without it. The other range has the transaction.
func TestATransactionThatIsInFlightWhenAStateIsLostIsWholeOrNamed(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		only, marks := c.Storage[0], map[string]string{}
		var first, second []string
		for _, table := range []string{"w0", "w1", "w2", "w3", "w4"} {
			marks[table], first, second = c.wideTable(table), append(first, putOp(table, 1, 1)), append(second, putOp(table, 1, 2))
		}
		c.commit(first...)
		c.CutLogs(outageTime)
		ts, err := commitOnce(c.Storage, "second", second...)
		c.check(err)
		only.Kill()
		for _, b := range blocksOf(only) {
			if slices.ContainsFunc(b.records, func(r storedRecord) bool {
				return strings.Contains(r.value, marks["w0"]) && !strings.Contains(r.value, marks["w1"]) // the meta group's has both
			}) {
				b.spoil()
			}
		}
		only.Start()
		time.Sleep(outageTime)
		lost := c.recoverTables(func() {})
		torn, naming := 0, 0
		for table := range marks {
			if c.column(table)[1] != 2 {
				torn++
			}
		}
		for _, r := range lost {
			if slices.ContainsFunc(r.Torn, func(t client.NamedTransaction) bool { return fmt.Sprint(t.TS) == ts }) {
				naming++
			}
		}
		if naming < torn {
			c.Fatalf("%d tables lack transaction %s, and the recoveries say %+v", torn, ts, lost)
		}
		t.Logf("%d of 5 tables lack it", torn)
	})
}
