package whole

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node"
)

const thisRelease, nextRelease = base.LatestVersion, base.LatestVersion + 1

func (m *Machine) install(release base.Version) {
	m.Stop()
	m.Tune = func(cfg *node.Config) { cfg.Release = release }
	m.Start()
}

func (c *Cluster) rollTo(release base.Version, machines ...*Machine) {
	for _, m := range machines {
		m.install(release)
		c.AwaitWhole()
	}
}

func (m *Machine) finishUpgrade() (upgrade client.Upgrade, err error) {
	err = m.Change(http.MethodPost, "/v1/upgrade/finish", "", &upgrade)
	return upgrade, err
}

func (c *Cluster) mustNotFinish(why string) {
	if _, err := c.Storage[0].finishUpgrade(); err == nil || !strings.Contains(err.Error(), why) || c.Status().ClusterVersion != int(thisRelease) {
		c.Fatalf("the finish should be refused, since %s: %w", why, err)
	}
}

func (c *Cluster) mustFinish(want client.Upgrade) {
	if got, err := c.Storage[0].finishUpgrade(); err != nil || got != want {
		c.Fatalf("the finish gave %+v, and not %+v: %w", got, want, err)
	}
}

func (c *Cluster) mustRunAt(version base.Version) {
	if s := c.Status(); s.ClusterVersion != int(version) || slices.ContainsFunc(s.Nodes, func(n client.Node) bool { return n.Version != int(version) }) {
		c.Fatalf("not every node runs at version %d", version)
	}
}

func (c *Cluster) mustBeKeptOut(m *Machine, logged string) {
	before := c.Logged(logged)
	time.Sleep(5 * time.Second)
	if m.Call(http.MethodGet, "/healthz", "", nil) == nil || c.Logged(logged) == before {
		c.Fatalf("%v serves, or nobody has logged %q", m, logged)
	}
}

func TestAnyNodeCanGoBackUntilAnUpgradeIsFinishedAndNoneAfterwards(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		last, image := c.Storage[2], c.Storage[2].Image()
		c.mustFinish(client.Upgrade{ClusterVersion: int(thisRelease)})
		c.rollTo(nextRelease, c.Storage...)
		c.mustNotFinish(fmt.Sprintf("the nodes [%d] run a release that does not know version %d", c.ID(c.Export[0]), nextRelease))
		c.rollTo(nextRelease, c.Export...)
		id := c.ID(last)
		last.Kill()
		c.mustNotFinish(fmt.Sprintf("the nodes [%d] are down", id))
		c.rollTo(thisRelease, last)
		c.rollTo(nextRelease, last)
		c.mustRunAt(thisRelease)

		c.mustFinish(client.Upgrade{ClusterVersion: int(nextRelease), Raised: true})
		c.mustRunAt(nextRelease)
		last.PowerOff()
		last.Harmed = true
		last.install(thisRelease)
		c.mustBeKeptOut(last, "the node has failed")
		last.PutBack(image)
		last.Start()
		c.mustBeKeptOut(last, "refused a peer")
		c.rollTo(nextRelease, last)

		added := c.Add(meta.StorageNode)
		added.Start()
		c.mustBeKeptOut(added, "refused a peer")
		c.rollTo(nextRelease, added)
		c.mustRunAt(nextRelease)
	})
}

// Packets take a while, so the fault comes before, between or after the roll call, the commit and the nodes' hearing of it.
func TestAFinishThatMeetsAFaultHappensEverywhereOrNowhere(t *testing.T) {
	needLongTests(t)
	outcomes := map[int]int{}
	for seed := range uint64(6) {
		Run(t, Options{Seed: seed, Storage: 3}, func(c *Cluster) {
			c.rollTo(nextRelease, c.Storage...)
			leader := c.Oracle()
			other := Without(c.Storage, leader)[0]
			for _, m := range c.Storage {
				m.SetDelay(20 * time.Millisecond)
			}
			answered := make(chan error, 1)
			go func() { _, err := leader.finishUpgrade(); answered <- err }()
			time.Sleep(time.Duration(seed*seed) * 30 * time.Millisecond)
			other.Harmed = true
			other.PowerOff()
			if seed%2 == 0 {
				leader.PowerOff()
			}
			other.install(thisRelease)
			c.Mend()
			err := <-answered
			time.Sleep(5 * time.Second)
			c.rollTo(nextRelease, other)
			version := c.Status().ClusterVersion
			c.mustRunAt(base.Version(version))
			if err == nil && version != int(nextRelease) {
				c.Fatalf("a finish that was answered has been undone")
			}
			outcomes[version]++
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("the versions in the end were %v, so the faults missed the finish", outcomes)
	}
}

func (c *Cluster) describe(id uint32) client.Node {
	nodes := c.Status().Nodes
	return nodes[slices.IndexFunc(nodes, func(n client.Node) bool { return n.ID == id })]
}

func (c *Cluster) cordon(id uint32, length time.Duration) {
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, fmt.Sprintf("/v1/nodes/%d/cordon", id), fmt.Sprintf(`{"for_s":%g}`, length.Seconds()), nil)
	})
}

func (c *Cluster) awaitNode(id uint32, limit time.Duration, what string, holds func(client.Node) bool) {
	if !Await(limit, func() bool { return holds(c.describe(id)) }) {
		c.Fatalf("waited in vain until node %d %s", id, what)
	}
}

func TestACordonedNodeLeadsNothingAndKeepsItsReplicasForThatLong(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 4, DeadAfter: 6 * time.Second}, func(c *Cluster) {
		m := c.Oracle()
		id, leadsNothing := c.ID(m), func(n client.Node) bool { return n.Leaders == 0 && !n.Oracle && n.Yielding == "cordoned" }
		c.cordon(id, time.Hour)
		c.awaitNode(id, 3*time.Second, "leads nothing", leadsNothing)
		c.Clients.Rest(true)
		time.Sleep(10 * time.Second) // for the splits and moves that were under way
		replicas := c.describe(id).Replicas
		m.Stop()
		time.Sleep(3 * c.DeadAfter)
		if c.describe(id).Replicas != replicas || c.Status().Repair.Replicas != 0 {
			c.Fatalf("its %d replicas were not kept", replicas)
		}
		c.Clients.Rest(false)
		m.Start()
		c.AwaitWhole()
		time.Sleep(5 * time.Second)
		c.awaitNode(id, 0, "still leads nothing", leadsNothing)

		c.Must(func(m *Machine) error {
			return m.Change(http.MethodPost, fmt.Sprintf("/v1/nodes/%d/uncordon", id), "", nil)
		})
		c.awaitNode(id, 15*time.Second, "leads again", func(n client.Node) bool { return n.Leaders > 0 && n.CordonLeftSeconds == 0 })

		c.cordon(id, 2*c.DeadAfter)
		m.Stop()
		c.awaitNode(id, HealTime, "has been replaced", func(n client.Node) bool { return n.Replicas == 0 && n.Yielding == "" })
	})
}

func TestStatusShowsWhatRepairHasLeftToCopy(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, DeadAfter: 6 * time.Second}, func(c *Cluster) {
		dead := Without(c.Storage, c.Oracle())[0]
		c.Retire(dead)
		if !Await(3*c.DeadAfter, func() bool { s := c.Status(); return s.Repair.Replicas == s.Ranges+1 && s.Repair.Bytes > 0 }) {
			c.Fatalf("every range and the meta group should lack a replica")
		}
		time.Sleep(10 * time.Second)
		if repair := c.Status().Repair; repair.SecondsLeft != 0 {
			c.Fatalf("the replicas have nowhere to go, and yet there is a forecast: %+v", repair)
		}
		c.Add(meta.StorageNode).Start()
		c.AwaitWhole()
		if c.Status().Repair != (client.Repair{}) {
			c.Fatalf("a whole cluster has a backlog")
		}
	})
}
