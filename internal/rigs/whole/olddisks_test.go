package whole

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// twoOldDisks puts back two disks of a counter's range after it has counted to 1. They stay off, and their latest images are returned.
func (c *Cluster) twoOldDisks(beforehand func(third *Machine)) (pair []*Machine, latest []Image) {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	time.Sleep(30 * time.Second) // so that the images lack nothing of the clients'
	holders := c.holdersOf("counter")
	pair = holders[:2]
	beforehand(holders[2])
	images := []Image{pair[0].Image(), pair[1].Image()}
	if _, err := commitOnce(pair, "one", addOne("counter")); err != nil {
		c.Fatalf("count: %v", err)
	}
	time.Sleep(4 * time.Second)
	for i, m := range pair {
		m.PowerOff()
		latest = append(latest, m.Image())
		m.PutBack(images[i])
	}
	return pair, latest
}

// mustWaitFor checks that the counter cannot be read, and that the status names the two disks.
func (c *Cluster) mustWaitFor(pair []*Machine) {
	time.Sleep(20 * time.Second)
	for _, m := range c.Storage {
		if m.Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", nil) == nil {
			c.Fatalf("the range serves")
		}
	}
	var status client.Status
	c.Must(func(m *Machine) error { return m.callWithSecret(http.MethodGet, "/v1/status", "", &status) })
	var ids []uint32
	for _, n := range status.Nodes {
		if pair[0].advertises(n) || pair[1].advertises(n) {
			ids = append(ids, n.ID)
		}
	}
	if !slices.ContainsFunc(status.Outages, func(o client.Outage) bool {
		return o.Table == "counter" && len(ids) == 2 && slices.Equal(o.WentBack, ids)
	}) {
		c.Fatalf("the outages do not name nodes %v: %+v", ids, status.Outages)
	}
}

// mustWaitForLatest is mustWaitFor, and then checks that the first disk's latest image brings the count back.
func (c *Cluster) mustWaitForLatest(pair []*Machine, latest Image) {
	c.mustWaitFor(pair)
	pair[0].PutBack(latest)
	c.Mend()
	time.Sleep(10 * time.Second)
	c.Vouch()
	c.mustCountOne()
}

func (c *Cluster) mustCountOne() {
	if read, err := countIn(c.Storage, "counter", 1); err != nil || read != 1 {
		c.Fatalf("the count is %d, after 1 was acknowledged: %v", read, err)
	}
}

// runUnasked starts two old disks where only the range's third member hears them, and stops them. That member then briefs the others as the meta leader.
func (c *Cluster) runUnasked(pair, outsiders []*Machine) {
	c.Heal()
	c.Isolate(outsiders...)
	for _, m := range Without(c.Storage, outsiders...) {
		m.Start()
	}
	time.Sleep(5 * time.Second)
	for _, m := range pair {
		m.PowerOff()
	}
	c.Heal()
	time.Sleep(5 * time.Second)
	c.Cut(outsiders[0], outsiders[1]) // so that only the third can lead
	time.Sleep(15 * time.Second)
}

// The range's third member missed the write. The two nodes that have no replica of it saw the others' logs go further.
func TestNodesOutsideARangeNoticeThatTwoOfItsDisksWentBack(t *testing.T) {
	needLongStories(t)
	for name, start := range map[string]func(c *Cluster, pair, outsiders []*Machine){
		"they answer at once": func(c *Cluster, _, _ []*Machine) { c.Mend() },
		"they are paused at first": func(c *Cluster, _, outsiders []*Machine) {
			for _, m := range outsiders {
				m.Pause()
			}
			for _, m := range Without(c.Storage, outsiders...) {
				m.Start()
			}
			time.Sleep(10 * time.Second)
			c.Mend()
		},
		"all restart once they have answered": func(c *Cluster, _, _ []*Machine) {
			c.Mend()
			time.Sleep(5 * time.Second)
			cutPower(time.Second, c.Storage...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 5}, func(c *Cluster) {
				pair, latest := c.twoOldDisks((*Machine).PowerOff)
				start(c, pair, slices.DeleteFunc(Without(c.Storage, pair...), func(m *Machine) bool { return !m.Running() }))
				c.mustWaitForLatest(pair, latest[0])
			})
		})
	}
}

// The third member was only cut off, so it is confirmed, and can lead the meta group with the two witnesses.
func TestAWitnessStillKnowsOfTwoOldDisksAfterItHasHeardOfTheirNewRuns(t *testing.T) {
	needLongStories(t)
	for name, start := range map[string]func(c *Cluster, pair, outsiders []*Machine){
		"they are briefed on the new runs first": func(c *Cluster, pair, outsiders []*Machine) {
			c.runUnasked(pair, outsiders)
			c.Mend()
		},
		"they are briefed, and lose power": func(c *Cluster, pair, outsiders []*Machine) {
			c.runUnasked(pair, outsiders)
			cutPower(time.Second, outsiders...)
			time.Sleep(10 * time.Second)
			c.Mend()
		},
		"they are briefed on three new runs of each": func(c *Cluster, pair, outsiders []*Machine) {
			for range 3 {
				c.runUnasked(pair, outsiders)
			}
			c.Mend()
		},
		"the old disks lose power in each sync of a start": func(c *Cluster, pair, _ []*Machine) {
			c.Isolate(pair...)
			for nth := range 10 {
				for _, m := range pair {
					m.Start()
					time.Sleep(time.Millisecond) // it now waits for answers
					m.PowerOffInSync(1+nth, 5*time.Second)
				}
			}
			c.Mend()
		},
		"the old disks start many times first": func(c *Cluster, pair, _ []*Machine) {
			c.Isolate(pair...)
			for range base.KeptGaps + 2 {
				cutPower(0, pair...)
				time.Sleep(1500 * time.Millisecond)
			}
			c.Mend()
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) {
				var others []*Machine
				pair, latest := c.twoOldDisks(func(third *Machine) { c.Isolate(third); others = Without(c.Storage, third) })
				start(c, pair, Without(others, pair...))
				c.mustWaitForLatest(pair, latest[0])
			})
		})
	}
}

func TestAVouchForTwoOldDisksGoesOnFromTheThirdCopy(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			Run(t, Options{Storage: nodes}, func(c *Cluster) {
				pair, _ := c.twoOldDisks(func(*Machine) {})
				c.Mend()
				c.mustWaitFor(pair)
				c.Vouch()
				c.mustCountOne()
			})
		})
	}
}

// Its copy has counted meanwhile, so what it had learnt about its disk no longer holds.
func TestANodeThatYieldsToALaterRunLeavesNoCarryover(t *testing.T) {
	outcome := Run(t, Options{Storage: 3}, func(c *Cluster) {
		original, twin := c.Storage[1], c.Add(meta.StorageNode)
		twin.PutBack(original.Image())
		original.Harmed = true
		c.Isolate(original)
		c.unlist(twin)
		name := original.Name()
		twin.TakeName(name)
		time.Sleep(5 * time.Second)
		twin.Start()
		time.Sleep(10 * time.Second)
		twin.PowerOff()
		time.Sleep(5 * time.Second)
		original.TakeName(name)
		c.Heal()
		c.awaitLogged("starts itself again")
	})
	if outcome.Logged.Of("starting again") == 0 || outcome.Logged.Of("with a carryover") > 0 {
		t.Error("the original did not yield, or left a carryover")
	}
}

// cutFromTwo cuts one of some outsiders from two of three holders. It passes over three nodes that a range is on,
// since that outsider would be absent from its own range, which then waits for it after a power cut.
func (c *Cluster) cutFromTwo(outsiders, holders []*Machine) {
	var all []client.Range
	for _, table := range c.lastingTables()[:2] {
		all = append(all, c.rangesOf(table)...)
	}
	for _, outsider := range outsiders {
		for _, spared := range slices.Backward(holders) {
			two := Without(holders, spared)
			if !slices.ContainsFunc(all, func(r client.Range) bool { return len(Without(c.machinesOf(r), outsider, two[0], two[1])) == 0 }) {
				c.Cut(outsider, two...)
				return
			}
		}
	}
	c.Fatalf("every such cut would leave a range without a member")
}

// Both ends of a cut link would stay doubted if their questions did not go round it.
func TestAClusterWithACutLinkServesAfterAPowerCut(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			Run(t, Options{Storage: nodes}, func(c *Cluster) {
				c.addCounter("counter")
				c.AwaitWhole()
				holders := c.holdersOf("counter")
				if outsiders := Without(c.Storage, holders...); len(outsiders) > 0 {
					c.cutFromTwo(outsiders, holders)
				} else {
					c.Cut(holders[0], holders[1])
				}
				cutPower(time.Second, c.Storage...)
				c.MustServe(failoverTime)
				if _, err := commitOnce(c.Storage, "one", addOne("counter")); err != nil {
					c.Fatalf("count: %v", err)
				}
			})
		})
	}
}
