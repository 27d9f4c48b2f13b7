package whole

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/server/node"
)

const (
	// outageTime is how long a node must have been down before another may restart with no operator.
	outageTime = 30 * time.Second
	// neverDead keeps a silent node's replicas from being rebuilt, so that only its votes change.
	neverDead = time.Hour
)

// listRuns returns the body of a vouch for the processes that run now.
func (c *Cluster) listRuns() string {
	var runs json.RawMessage
	c.Must(func(m *Machine) error { return m.callWithSecret(http.MethodGet, "/v1/nodes/vouch", "", &runs) })
	return string(runs)
}

func (c *Cluster) vouchFor(runs string) error {
	return c.Any(func(m *Machine) error { return m.callWithSecret(http.MethodPost, "/v1/nodes/vouch", runs, nil) })
}

func (c *Cluster) giveUpNode(id uint32) (given client.GivenUp) {
	c.Must(func(m *Machine) error {
		return m.callWithSecret(http.MethodPost, fmt.Sprintf("/v1/nodes/%d/give-up", id), "", &given)
	})
	return given
}

// mustWait ends the story if the cluster serves, or if its status does not name the first outage as wanted.
func (c *Cluster) mustWait(want client.Outage) {
	if c.Clients.Write(outageTime) {
		c.Fatalf("a transaction has committed, where the cluster should wait: %+v", want)
	}
	var status client.Status
	c.Must(func(m *Machine) error { return m.callWithSecret(http.MethodGet, "/v1/status", "", &status) })
	if len(status.Outages) == 0 || fmt.Sprint(status.Outages[0].WaitingFor, status.Outages[0].Vouch, status.Outages[0].GiveUp) != fmt.Sprint(want.WaitingFor, want.Vouch, want.GiveUp) {
		c.Fatalf("the outages are %+v, and the first should be like %+v", status.Outages, want)
	}
}

// fewestVoters returns the least number of voters among the ranges of all tables.
func (c *Cluster) fewestVoters() int {
	var list struct{ Tables []client.Table }
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables", "", &list) })
	fewest := len(c.Storage)
	for _, table := range list.Tables {
		var of struct{ Ranges []client.Range }
		_ = c.Any(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables/"+table.Name+"/ranges", "", &of) }) // the clients delete one table now and then
		for _, r := range of.Ranges {
			fewest = min(fewest, len(r.Replicas))
		}
	}
	return fewest
}

func (c *Cluster) cutPowerAndStart(machines ...*Machine) {
	for _, m := range c.Machines() {
		m.PowerOff()
	}
	for _, m := range machines {
		m.Start()
	}
	time.Sleep(5 * time.Second)
}

func TestOnlyANodeThatStaysDownLosesItsVotes(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		away := c.Storage[2]
		away.Kill()
		time.Sleep(12 * time.Second)
		if c.fewestVoters() != 3 {
			c.Fatalf("a range has lost a voter whose node may only be restarting")
		}
		time.Sleep(outageTime - 12*time.Second)
		if status := c.Status(); c.fewestVoters() != 2 || status.UnderReplicated != status.Ranges+1 || status.Unavailable != 0 {
			c.Fatalf("some range has %d voters, and the status is %+v", c.fewestVoters(), status)
		}
		for _, m := range c.Storage[:2] {
			m.PowerOff()
			m.Start()
			c.MustServe(failoverTime)
		}
		c.cutPowerAndStart(c.Storage[:2]...)
		c.MustServe(failoverTime)

		away.Start()
		c.AwaitWhole()
		c.Storage[0].Kill()
		c.MustServe(failoverTime)
	})
}

func TestATableThatIsCreatedInAnOutageGivesTheSilentNodeNoVote(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Storage[2].PowerOff()
		time.Sleep(outageTime)
		const definition = `{"name":"late","primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`
		c.Must(func(m *Machine) error { return m.Change(http.MethodPost, "/v1/tables", definition, nil) })
		c.Storage[1].PowerOff()
		c.Storage[1].Start()
		c.Must(func(m *Machine) error {
			return m.Call(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"late","row":{"id":1}}]}`, nil)
		})
	})
}

func TestAfterAPowerCutThatKillsANodeTheRestWaitForAVouch(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		dead, waits := c.ID(c.Storage[2]), client.Outage{Vouch: true}
		waits.WaitingFor = []uint32{dead}
		earlier := c.listRuns()
		c.cutPowerAndStart(c.Storage[:2]...)
		if err := c.vouchFor(earlier); err == nil || !strings.Contains(err.Error(), "412") {
			c.Fatalf("a late copy of a vouch got %v", err)
		}
		c.mustWait(waits)
		if c.giveUpNode(dead).Recorded {
			c.Fatalf("a give-up has been recorded by a meta group that has no quorum")
		}
		c.mustWait(waits) // the dead node may have the only copy of a write, if another's disk has gone back
		c.Vouch()
		c.MustServe(failoverTime)
		c.replaceGivenUp(c.Storage[2], dead)
	})
}

// replaceGivenUp checks that a node which has been given up stays out, and adds another.
func (c *Cluster) replaceGivenUp(old *Machine, id uint32) {
	listed := func() bool {
		return slices.ContainsFunc(c.Status().Nodes, func(n client.Node) bool { return n.ID == id })
	}
	if !Await(failoverTime, func() bool { return !listed() }) {
		c.Fatalf("node %d is still a member", id)
	}
	old.Start()
	time.Sleep(failoverTime)
	if listed() || old.Call(http.MethodGet, "/healthz", "", nil) == nil {
		c.Fatalf("node %d has been given up, and serves again", id)
	}
	c.MustServe(failoverTime)
	c.Retire(old)
	c.Add(old.Role).Start()
}

func TestAGiveUpThatNobodyCouldRecordHoldsUnlessTheNodeIsNeeded(t *testing.T) {
	for _, needed := range []bool{false, true} {
		Run(t, Options{Storage: 3}, func(c *Cluster) {
			given, third := c.Storage[1], c.Storage[2]
			id := c.ID(given)
			given.Kill()
			third.Kill()
			if c.giveUpNode(id).Recorded {
				c.Fatalf("a give-up has been recorded by a meta group that has no quorum")
			}
			given.Start()
			if !needed {
				third.Start()
				c.replaceGivenUp(given, id)
				return
			}
			time.Sleep(time.Second)
			c.Vouch()
			time.Sleep(outageTime)
			c.MustServe(failoverTime)
			if c.ID(given) != id || c.fewestVoters() != 2 {
				c.Fatalf("node %d does not count, although the cluster needs it: %+v", id, c.Status())
			}
			given.Pause()
			if c.Clients.Write(outageTime) {
				c.Fatalf("the other node has gone on alone")
			}
		})
	}
}

func TestNodesThatTrustTheirDisksNeedNoVouch(t *testing.T) {
	Run(t, Options{Storage: 3, Tune: func(cfg *node.Config) { cfg.TrustDisks = true }}, func(c *Cluster) {
		c.cutPowerAndStart(c.Storage[:2]...)
		c.MustServe(failoverTime)
	})
}

func TestAPairThatLosesAMemberGoesOnByItself(t *testing.T) {
	Run(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) {
		for _, m := range c.Storage[:3] { // of any three, two share a range
			m.PowerOff()
			time.Sleep(outageTime)
			c.MustServe(failoverTime)
		}
		if status := c.Status(); status.Unavailable != 0 || c.Logged("go on without the one that is silent") == 0 {
			c.Fatalf("no voter has been expelled, or the status is %+v", status)
		}
	})
}

func TestAMetaGroupOfTwoGoesOnOnceItsDeadMemberIsGivenUp(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		survivor, partner, demoted := c.Storage[0], c.Storage[1], c.Storage[2]
		dead := c.ID(partner)
		demoted.PowerOff()
		time.Sleep(outageTime)
		c.MustServe(failoverTime)
		if err := survivor.callWithSecret(http.MethodPost, fmt.Sprintf("/v1/nodes/%d/give-up", dead), "", nil); err == nil || !strings.Contains(err.Error(), "is running") {
			c.Fatalf("giving up a node that runs got %v", err)
		}
		partner.PowerOff()
		demoted.Start()
		c.mustWait(client.Outage{WaitingFor: []uint32{dead}, GiveUp: true})
		if !c.giveUpNode(dead).Recorded {
			c.Fatalf("the give-up has not been recorded")
		}
		c.MustServe(failoverTime)
		if !Await(failoverTime, func() bool { return c.fewestVoters() == 2 }) {
			c.Fatalf("some range keeps its writes on one disk")
		}
		c.replaceGivenUp(partner, dead)
	})
}
