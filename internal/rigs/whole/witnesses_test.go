package whole

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// In these stories, the only node that can show a rollback is an export node, or comes late.

// restWithCounter leaves the counter as all that a rollback can undo.
func (c *Cluster) restWithCounter() {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	time.Sleep(30 * time.Second)
}

func (c *Cluster) mustCount(through []*Machine, want int) {
	var read struct{ Row struct{ N int } }
	for _, m := range through {
		if !Await(HealTime, func() bool { return m.Call(http.MethodGet, counterRow, "", &read) == nil }) || read.Row.N != want {
			c.Fatalf("%v does not read %d, but %d or nothing", m, want, read.Row.N)
		}
	}
}

// mustAskForAVouch checks that no count but 5 is served, even once the witness is off and the others have restarted, and that the status says why.
func (c *Cluster) mustAskForAVouch(witness *Machine) {
	c.mustOnlyRead(5, 10*time.Second)
	witness.Stop()
	cutPower(time.Second, Without(c.Storage, witness)...)
	c.mustOnlyRead(5, 20*time.Second)
	c.mustTellOfARollback()
}

func (c *Cluster) mustTellOfARollback() {
	var status client.Status
	c.Must(func(m *Machine) error { return m.callWithSecret(http.MethodGet, "/v1/status", "", &status) })
	if !slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return len(o.WentBack) > 1 }) &&
		!slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return strings.Contains(n.Waiting, "without those writes") }) {
		c.Fatalf("the status does not tell of the rollback: %+v", status)
	}
}

// goOnWithout has an operator accept the loss, after which an export node must rejoin, and keep its count.
func (c *Cluster) goOnWithout(witness *Machine) {
	c.Vouch()
	c.mustCount(c.Storage, 0)
	c.count(c.Storage, "later", 7)
	c.Mend()
	c.mustOnlyRead(7, 10*time.Second)
	c.AwaitWhole()
	c.mustHaveKeptFive(witness)
}

func TestAnExportNodeShowsThatTheDisksWentBack(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 5} {
		for _, how := range []string{"runs", "is off", "is paused"} {
			t.Run(fmt.Sprint(nodes, " nodes, and it ", how), func(t *testing.T) {
				if nodes != 3 || how == "is paused" {
					needLongStories(t)
				}
				Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
					c.restWithCounter()
					witness, putBack := c.Export[0], imagesOf(c.Storage...)
					witness.Harmed = true
					c.count(c.Storage, "lost", 5)
					time.Sleep(time.Second)
					map[string]func(){"runs": func() {}, "is off": witness.Stop, "is paused": witness.Pause}[how]()
					putBack()
					cutPower(0, c.Storage...)
					if how != "runs" {
						c.mustCount(c.Storage, 0) // nothing that they have differs from a power cut
						time.Sleep(20 * time.Second)
						c.Mend()
						time.Sleep(6 * time.Second)
					}
					c.mustAskForAVouch(witness)
					c.goOnWithout(witness)
				})
			})
		}
	}
}

// The third member missed the writes, and has gone nowhere.
func TestAnExportNodeShowsThatTwoDisksWentBack(t *testing.T) {
	needLongStories(t)
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("it comes late: ", late), func(t *testing.T) {
			Run(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				c.restWithCounter()
				c.Storage[2].PowerOff()
				witness, putBack := c.Export[0], imagesOf(c.Storage[:2]...)
				witness.Harmed = true
				c.count(c.Storage[:2], "lost", 5)
				time.Sleep(4 * time.Second)
				if late {
					witness.Pause()
				}
				putBack()
				cutPower(0, c.Storage...)
				if late {
					c.mustCount(c.Storage, 0)
					c.Mend()
					time.Sleep(6 * time.Second)
				}
				c.mustAskForAVouch(witness)
				c.goOnWithout(witness)
			})
		})
	}
}

func TestAVouchAfterARollbackAnswersForAWitnessThatIsStillAway(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				c.restWithCounter()
				witness, putBack := c.Export[0], imagesOf(c.Storage...)
				witness.Harmed = true
				c.count(c.Storage, "lost", 5)
				time.Sleep(time.Second)
				witness.Stop()
				putBack()
				cutPower(0, c.Storage...)
				c.mustCount(c.Storage, 0)
				c.Vouch()
				witness.Start()
				c.Clients.Rest(false)
				c.keepsServing(10*time.Second, c.Storage...)
				c.AwaitWhole()
				c.mustHaveKeptFive(witness)
			})
		})
	}
}

// The time that is undone is so short that no briefing need have told the export node of it.
func TestAnExportNodeNoticesTheRollbackOfAShortRun(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			eachSeed(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				c.restWithCounter()
				witness, putBack := c.Export[0], imagesOf(c.Storage...)
				witness.Harmed = true
				c.count(c.Storage, "lost", 5)
				time.Sleep(450 * time.Millisecond) // for one fetch
				putBack()
				c.Mend()
				c.mustAskForAVouch(witness)
				c.goOnWithout(witness)
			})
		})
	}
}

func TestANodeThatJoinedAfterTheImagesShowsThatTheDisksWentBack(t *testing.T) {
	needLongStories(t)
	for _, role := range []meta.NodeRole{meta.StorageNode, meta.ExportNode} {
		for _, nodes := range []int{1, 3} {
			t.Run(fmt.Sprint(nodes, " nodes, role ", role), func(t *testing.T) {
				Run(t, Options{Storage: nodes}, func(c *Cluster) {
					c.restWithCounter()
					putBack, witness := imagesOf(c.Storage...), c.Add(role)
					witness.Start()
					c.check(c.WholeWithin(HealTime))
					c.count(c.Storage, "lost", 5)
					time.Sleep(4 * time.Second)
					witness.Stop()
					c.unlist(witness)
					putBack()
					cutPower(0, c.Storage...)
					c.mustCount(c.Storage, 0)
					witness.Start()
					time.Sleep(4 * time.Second)
					c.mustAskForAVouch(witness)
					time.Sleep(2 * c.DeadAfter)
					c.Vouch()
					c.mustCount(c.Storage, 0)
				})
			})
		}
	}
}

func TestAWitnessOfALoneVoterStopsTheClusterThatHasGrownSince(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 1, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
		c.restWithCounter()
		witness, putBack := c.Export[0], imagesOf(c.Storage...)
		witness.Harmed = true
		c.count(c.Storage, "lost", 5)
		time.Sleep(time.Second)
		witness.Stop()
		putBack()
		c.Storage[0].Start()
		for range 2 {
			c.Add(meta.StorageNode).Start()
		}
		time.Sleep(20 * time.Second)
		c.mustCount(c.Storage, 0)
		witness.Start()
		time.Sleep(4 * time.Second)
		c.mustAskForAVouch(witness)
		c.goOnWithout(witness)
	})
}

func TestAnExportNodeThatFollowsAMoveShowsThatTheDisksWentBack(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				c.restWithCounter()
				witness, putBack := c.Export[0], imagesOf(c.Storage...)
				witness.Harmed = true
				c.count(c.Storage, "lost", 5)
				time.Sleep(time.Second)
				witness.Stop()
				putBack()
				for _, m := range c.Storage {
					m.TakeName("new-" + m.Name())
				}
				c.Publish()
				cutPower(0, c.Storage...)
				c.mustCount(c.Storage, 0)
				witness.Start()
				time.Sleep(6 * time.Second)
				c.mustAskForAVouch(witness)
				c.goOnWithout(witness)
			})
		})
	}
}

func TestAWitnessCountsThoughItsIDHasBeenGivenOutAgain(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.restWithCounter()
		putBack, witness := imagesOf(c.Storage...), c.Add(meta.ExportNode)
		witness.Start()
		c.count(c.Storage, "lost", 5)
		time.Sleep(5 * time.Second)
		witness.Stop()
		c.unlist(witness)
		putBack()
		cutPower(0, c.Storage...)
		c.Add(meta.ExportNode).Start()
		c.mustCount(c.Machines(), 0)
		witness.Start()
		time.Sleep(6 * time.Second)
		c.mustAskForAVouch(witness)
		c.Vouch()
		c.mustCount(c.Machines(), 0)
	})
}

func TestAnExportNodeThatIsKilledJustAfterASeedStillShowsARollback(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
		witness := c.Export[0]
		c.Clients.Rest(true)
		witness.Harmed = true
		witness.Stop()
		c.addCounter("counter")
		time.Sleep(30 * time.Second)
		putBack := imagesOf(c.Storage...)
		c.count(c.Storage, "lost", 5)
		installed, began := c.Logged("installed a replica"), time.Now()
		for witness.Start(); c.Logged("installed a replica") == installed; time.Sleep(time.Millisecond) {
			if time.Since(began) > HealTime {
				c.Fatalf("the export node takes no seed")
			}
		}
		witness.Kill()
		putBack()
		c.Mend()
		c.mustAskForAVouch(witness)
		c.Vouch()
	})
}

func TestALateStorageNodeShowsThatTheOtherFourWentBack(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 5}, func(c *Cluster) {
		c.restWithCounter()
		witness := c.holdersOf("counter")[0]
		others := Without(c.Storage, witness)
		putBack := imagesOf(others...)
		witness.Harmed = true
		c.count(c.Storage, "lost", 5)
		time.Sleep(4 * time.Second)
		witness.PowerOff()
		putBack()
		cutPower(0, others...)
		c.mustOnlyRead(5, 10*time.Second)
		witness.Start()
		c.mustOnlyRead(5, 10*time.Second)
		c.awaitLogged("this node does not serve")
		for range 2 { // to accept the loss, and to go on without that node
			c.Vouch()
			time.Sleep(5 * time.Second)
		}
		c.AwaitWhole()
		c.mustHaveKeptFive(witness)
	})
}

// Each range has had one old disk at a time, and so has lost nothing.
func TestAnExportNodeThatMissedDisksGoingBackInTurnStopsNothing(t *testing.T) {
	needLongStories(t)
	for name, next := range map[string]func(c *Cluster, putBackSecond func()){
		"a second goes back": func(c *Cluster, putBackSecond func()) {
			putBackSecond()
			c.Storage[1].Start()
			time.Sleep(20 * time.Second)
		},
		"the others are replaced": func(c *Cluster, _ func()) {
			for _, m := range c.Storage[1:] {
				m.Wipe()
				m.Start()
				time.Sleep(40 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
				c.restWithCounter()
				putBackFirst, putBackSecond := imagesOf(c.Storage[0]), imagesOf(c.Storage[1])
				c.count(c.Storage, "kept", 5)
				time.Sleep(4 * time.Second)
				c.Export[0].Stop()
				c.Export[0].Harmed = true
				putBackFirst()
				cutPower(0, c.Storage...)
				time.Sleep(20 * time.Second)
				next(c, putBackSecond)
				c.Export[0].Start()
				c.Clients.Rest(false)
				c.keepsServing(10*time.Second, c.Storage...)
				c.mustCount(c.Machines(), 5)
			})
		})
	}
}
