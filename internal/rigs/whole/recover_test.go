package whole

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// holders returns the machines of the first range of some table.
func (c *Cluster) holders() []*Machine { return c.holdersOf(c.lastingTables()[c.Rand.IntN(2)]) }

func (c *Cluster) rangesOf(table string) []client.Range {
	var of struct{ Ranges []client.Range }
	c.Must(func(m *Machine) error {
		return m.Call(http.MethodGet, "/v1/tables/"+table+"/ranges", "", &of)
	})
	return of.Ranges
}

func (c *Cluster) machinesOf(r client.Range) []*Machine {
	return slices.DeleteFunc(slices.Clone(c.Storage), func(m *Machine) bool { return !slices.Contains(r.Replicas, "http://"+addrOf(m.Name())) })
}

func (c *Cluster) holdersOf(table string) []*Machine {
	holders := c.machinesOf(c.rangesOf(table)[0])
	c.Rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

// lastingTables returns the clients' tables, with the two that they never delete first.
func (c *Cluster) lastingTables() (names []string) {
	var list struct{ Tables []client.Table }
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables", "", &list) })
	for _, table := range list.Tables {
		names = append(names, table.Name)
	}
	return names
}

// recoverAll is recoverTables for a story that must have lost a range.
func (c *Cluster) recoverAll(begun func()) []client.LostRange {
	lost := c.recoverTables(begun)
	if len(lost) == 0 {
		c.Fatalf("no range was lost")
	}
	return lost
}

// recoverTables recovers every table, as the command does. It calls begun after each plan has begun, and returns what was lost.
func (c *Cluster) recoverTables(begun func()) (lost []client.LostRange) {
	defer c.Clients.Recovering()()
	for _, table := range c.lastingTables() {
		lost = append(lost, c.recoverTable(table, begun)...)
	}
	return lost
}

func (c *Cluster) recoverTable(table string, begun func()) (lost []client.LostRange) {
	path := "/v1/tables/" + table + "/recovery"
	c.Must(func(m *Machine) error {
		var state client.Recovery
		if err := m.Call(http.MethodGet, path, "", &state); err != nil && strings.Contains(err.Error(), "table_not_found") {
			return nil
		} else if err != nil {
			return err
		}
		if state.Plan != "" {
			if err := m.Change(http.MethodPost, path, fmt.Sprintf(`{"plan":%q}`, state.Plan), nil); err != nil {
				return err
			}
			lost = append(lost, state.Lost...)
			begun()
		}
		if state.Plan != "" || slices.ContainsFunc(state.Recovered, func(r client.LostRange) bool { return !r.Done }) {
			return fmt.Errorf("%s is not yet recovered: %+v", table, state)
		}
		return nil
	})
	return lost
}

// loseInTurn cuts two members of a range off, the second before the first has lost its vote. So the third has every write that was acknowledged,
// if only in its log, and a recovery that lost or tore any would break a promise.
func (c *Cluster) loseInTurn(lose func(*Machine)) []*Machine {
	pair := c.holders()[:2]
	lose(pair[0])
	c.MustServe(failoverTime)
	var burst sync.WaitGroup
	burst.Go(func() { c.Clients.Burst(c.Seed) })
	time.Sleep(time.Duration(c.Rand.IntN(30)) * time.Millisecond)
	lose(pair[1])
	return pair
}

func (c *Cluster) loseForGood(together []*Machine) {
	for _, m := range together {
		m.PowerOff()
	}
	for _, m := range together {
		c.giveUpNode(c.ID(m))
		c.Retire(m)
	}
}

func eachSeed(t *testing.T, o Options, story func(*Cluster)) {
	for o.Seed = *firstSeed; o.Seed < *firstSeed+max(*lives, 1); o.Seed++ {
		t.Run(fmt.Sprint(o.Seed), func(t *testing.T) { Run(t, o, story) })
	}
}

func TestOldMembersThatReturnAfterARecoveryFormNoSecondGroup(t *testing.T) {
	eachSeed(t, Options{Storage: 5, Export: 1, DeadAfter: 30 * time.Second}, func(c *Cluster) {
		var apart []*Machine
		c.loseInTurn(func(m *Machine) { apart = append(apart, m); c.Isolate(m) })
		time.Sleep(c.DeadAfter + 5*time.Second)
		c.recoverAll(func() {})
		c.MustServe(failoverTime)
		c.Heal()
		c.Isolate(apart...) // the two find each other first
		time.Sleep(5 * time.Second)
		c.Heal()
		c.Clients.Burst(c.Seed)
		c.MustServe(failoverTime)
	})
}

func TestARecoveryOutlastsPowerCuts(t *testing.T) {
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		c.loseForGood(c.loseInTurn((*Machine).PowerOff))
		time.Sleep(outageTime)
		c.recoverAll(func() {
			var cuts sync.WaitGroup
			for _, m := range c.Storage {
				nth := 1 + c.Rand.IntN(15)
				cuts.Go(func() { m.PowerOffInSync(nth, time.Second); m.Start() })
			}
			cuts.Wait()
		})
	})
}

func TestARangeWithNoVoterLeftIsRecoveredFromItsObserver(t *testing.T) {
	eachSeed(t, Options{Storage: 6, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		time.Sleep(15 * time.Second)
		for together := range slices.Chunk(c.holders(), 2) {
			c.loseForGood(together)
			time.Sleep(outageTime) // for the meta group to replace them
		}
		c.Clients.Rest(false)
		observer := c.ID(c.Export[0])
		if lost := c.recoverAll(func() {}); !slices.ContainsFunc(lost, func(r client.LostRange) bool { return slices.Equal(r.Sources, []uint32{observer}) }) {
			c.Fatalf("no range came from node %d: %+v", observer, lost)
		}
	})
}

func TestTheLostRangeOfAReplacedTableLeavesTheClusterWholeAndHoldsUpNoDrain(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.Clients.Rest(true)
		newMemos(c, 1)
		time.Sleep(15 * time.Second)
		holders := c.holdersOf("memos")
		pair, survivor := holders[:2], holders[2]
		var load client.Load
		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, "/v1/loads", `{"table":"memos","replace":true}`, &load)
		})
		c.Must(func(*Machine) error { return fillLoad(c.Storage, load, "") })
		c.Must(func(m *Machine) error { return m.Change(http.MethodPost, "/v1/loads/"+load.ID+"/finish", "", nil) })
		time.Sleep(5 * time.Second)
		c.loseForGood(pair)
		c.recoverTables(func() {})
		c.Clients.Rest(false)
		c.AwaitWhole()
		c.Add(meta.StorageNode).Start()
		c.AwaitWhole()
		c.Remove(c.ID(survivor))
		if !Await(HealTime, func() bool { return !survivor.Running() }) {
			c.Fatalf("the drain has not ended")
		}
		c.Retire(survivor)
	})
}
