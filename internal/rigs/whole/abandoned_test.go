package whole

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// replaceLostCounter loses two disks of the counter's range, and replaces its table. It returns the machine that has the third.
func (c *Cluster) replaceLostCounter() *Machine {
	var list struct{ Tables []struct{ Name string } }
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables", "", &list) })
	for _, table := range list.Tables {
		if table.Name != "counter" { // or it could lose a range too
			c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/tables/"+table.Name, "", nil) })
		}
	}
	time.Sleep(time.Minute)
	holders := c.holdersOf("counter")
	ids := []uint32{c.ID(holders[0]), c.ID(holders[1])}
	holders[0].PowerOff()
	holders[1].PowerOff()
	time.Sleep(10 * time.Second)
	for i, id := range ids {
		c.GiveUp(id)
		holders[i].Wipe()
		holders[i].Start()
	}
	c.check(swapCounter(c.Storage, 1))
	c.check(c.WholeWithin(2 * time.Minute))
	return holders[2]
}

func TestALostRangeOfAReplacedTableKeepsNoNewDiskOut(t *testing.T) {
	must.Equal(t, "the failure", shownBy(t, Options{Storage: 5}, func(c *Cluster) error {
		last := c.replaceLostCounter()
		last.PowerOff()
		last.Wipe()
		last.Start()
		return serves(last, counterRow)
	})(), nil)
}

func TestTheLastReplicaOfAReplacedTableIsNeededForAsLongAsItsSnapshot(t *testing.T) {
	must.Equal(t, "the failure", shownBy(t, Options{Storage: 5}, func(c *Cluster) error {
		c.check(c.Storage[0].Call(http.MethodPost, "/v1/snapshots", `{"name":"kept","tables":["counter"]}`, nil))
		last := c.replaceLostCounter()
		id := c.ID(last)
		for _, m := range c.Storage {
			must.Equal(t, "whether "+m.String()+" can stop", c.CanStop(c.ID(m)), m != last)
		}
		last.PowerOff()
		time.Sleep(10 * time.Second)
		must.Equal(t, "the outages", c.Status().Outages, []client.Outage{{Table: "counter (deleted)", Ranges: 1, WaitingFor: []uint32{id}}})
		last.Wipe()
		last.Start()
		time.Sleep(20 * time.Second)
		must.Equal(t, "whether the old disk is still awaited", len(c.Status().Outages), 1)
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/snapshots/kept", "", nil) })
		return serves(last, counterRow)
	})(), nil)
}

func TestALostRangeOfAReplacedTableShowsInTheStatusAndIsRecoveredWithItsOutcomes(t *testing.T) {
	must.Equal(t, "the failure", shownBy(t, Options{Storage: 5}, func(c *Cluster) error {
		first, err := commitOnce(c.Storage, "before", addOne("counter"))
		c.check(err)
		last := c.replaceLostCounter()
		must.Equal(t, "the tables that lack outcomes", c.Status().LostOutcomes, []string{"counter"})
		lost := c.recoverTable("counter", func() {})
		must.Equal(t, "whether just the replaced range was lost", len(lost) == 1 && lost[0].Replaced, true)
		var again string
		c.Must(func(*Machine) (err error) {
			again, err = commitOnce(c.Storage, "before", addOne("counter"))
			return err
		})
		_, err = commitOnce(c.Storage, "after", addOne("counter"))
		c.check(err)
		must.Equal(t, "the retry's timestamp, and those tables", []any{again, c.Status().LostOutcomes}, []any{first, []string(nil)})
		c.check(c.WholeWithin(HealTime))
		return serves(last, counterRow)
	})(), nil)
}

func TestRowsThatNoReplicaCanReadShowInTheStatusAndGoWithTheirTable(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		table := newMemos(c, 30)
		for _, m := range c.Storage {
			m.Stop()
		}
		for _, m := range c.Storage {
			table.spoil(m, 15)
			m.EditDisk(markBadBlock)
			m.Start()
		}
		if !Await(HealTime, func() bool { return slices.Equal(c.Status().LostRows, []string{"memos"}) }) {
			c.Fatalf("the status is %+v", c.Status())
		}
		if table.put(c.Storage[0], 15) == nil {
			c.Fatalf("a write to the row has not stalled its range")
		}
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/tables/memos", "", nil) })
		c.AwaitWhole()
	})
}
