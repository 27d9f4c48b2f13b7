package whole

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func needLongStories(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
}

// unlist leaves a machine running, but nothing starts it, calls it or waits for it any more.
func (c *Cluster) unlist(m *Machine) {
	c.Storage, c.Export = Without(c.Storage, m), Without(c.Export, m)
	c.Publish()
}

// keepsServing ends the story unless some machines answer, and writes commit, throughout a time.
func (c *Cluster) keepsServing(length time.Duration, machines ...*Machine) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		c.MustServe(2 * time.Second)
		for _, m := range machines {
			if err := m.Call(http.MethodGet, "/healthz", "", nil); err != nil {
				c.Fatalf("%v has stopped serving: %w", m, err)
			}
		}
	}
}

func (c *Cluster) neverLogged(texts ...string) {
	for _, text := range texts {
		if c.Logged(text) > 0 {
			c.Fatalf("%q was logged", text)
		}
	}
}

func (c *Cluster) awaitLogged(text string) {
	if !Await(time.Minute, func() bool { return c.Logged(text) > 0 }) {
		c.Fatalf("%q was not logged", text)
	}
}

func advertising(name string) func(*node.Config) {
	return func(cfg *node.Config) { cfg.Addr = addrOf(name) }
}

func TestAReplacedMachineThatWakesStopsNobody(t *testing.T) {
	for _, how := range []string{"cut", "pause"} {
		t.Run(how, func(t *testing.T) {
			Run(t, Options{Storage: 3}, func(c *Cluster) {
				old, sound := c.Storage[2], slices.Clone(c.Storage[:2])
				old.Restart() // so that its log has come further than its successor's
				c.AwaitWhole()
				successor := c.Add(meta.StorageNode)
				if how == "cut" {
					c.Isolate(old)
				} else {
					old.Pause()
				}
				time.Sleep(4 * time.Second)
				successor.TakeName(old.Name())
				c.unlist(old)
				successor.Start()
				c.AwaitWhole()
				time.Sleep(30 * time.Second) // until the old connections are closed
				c.Heal()
				old.Resume()
				c.keepsServing(15*time.Second, c.Storage...)
				c.awaitLogged("setting this node's data aside")
				if ids := []uint32{c.ID(sound[0]), c.ID(sound[1]), c.ID(successor)}; slices.Max(ids) != 4 || ids[2] != 4 {
					c.Fatalf("the members have the ids %v", ids)
				}
			})
		})
	}
}

func TestACopyDoesNotDisturbItsRunningOriginal(t *testing.T) {
	for _, how := range []string{"its own name", "the original's name", "the original's name, and no network at first"} {
		t.Run(how, func(t *testing.T) {
			Run(t, Options{Storage: 3}, func(c *Cluster) {
				original, twin := c.Storage[1], c.Add(meta.StorageNode)
				twin.PutBack(original.Image())
				if how != "its own name" {
					twin.Tune = advertising(original.Name())
				}
				if how == "the original's name, and no network at first" {
					c.Isolate(twin)
				}
				c.unlist(twin)
				twin.Start()
				time.Sleep(5 * time.Second)
				c.Heal()
				c.keepsServing(15*time.Second, c.Storage...)
				if twin.Call(http.MethodGet, "/healthz", "", nil) == nil {
					c.Fatalf("the copy serves")
				}
			})
		})
	}
}

// Each of the two has one of the other nodes on its side, and clients call both.
func TestACopyAndItsOriginalNeverBothCount(t *testing.T) {
	needLongStories(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			Run(t, Options{Seed: seed, Storage: 3}, func(c *Cluster) {
				a, original, b := c.Storage[seed], c.Storage[(seed+1)%3], c.Storage[(seed+2)%3]
				twin := c.Add(meta.StorageNode)
				twin.PutBack(original.Image())
				original.Harmed = true // its copy takes its place
				c.Cut(original, a, twin)
				c.Cut(twin, b)
				time.Sleep(3 * time.Second)
				twin.Start()
				if !Await(time.Minute, func() bool { return twin.Call(http.MethodGet, "/healthz", "", nil) == nil }) {
					c.Fatalf("the copy has not taken the place of an original that it cannot hear")
				}
				c.Linger(2 * time.Second)
				c.Cut(a, b)
				time.Sleep(20 * time.Second)
				c.Clients.Read()
				c.Retire(original)
			})
		})
	}
}

func TestAMoveThatIsGivenUpLeavesTheOriginalFreeToStart(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		a, b, dead := c.Storage[0], c.Storage[1], c.Storage[2]
		dead.PowerOff()
		a.Stop()
		time.Sleep(6 * time.Second)
		moved := c.Add(meta.StorageNode)
		moved.PutBack(a.Image())
		moved.Start()
		c.awaitLogged("waiting for peers")
		b.Restart() // with a --join that names the copy
		time.Sleep(8 * time.Second)
		c.Retire(moved)
		c.Mend()
		c.AwaitWhole()
	})
}

func TestMistypedAddressesStrandNoExportNode(t *testing.T) {
	for _, storage := range []int{1, 3} {
		t.Run(fmt.Sprint(storage), func(t *testing.T) {
			Run(t, Options{Storage: storage, Export: 1}, func(c *Cluster) {
				for _, tune := range []func(*Machine){func(m *Machine) { m.Tune = advertising(m.Name() + "x") }, func(m *Machine) { m.Tune = nil }} {
					for _, m := range c.Storage {
						m.Stop()
						tune(m)
					}
					c.Mend()
					time.Sleep(5 * time.Second)
				}
				c.AwaitWhole()
				c.neverLogged("the cluster has moved")
			})
		})
	}
}

func TestAWholeClusterMovesAndItsExportNodeFollowsItsJoin(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		for _, m := range c.Machines() {
			m.PowerOff()
		}
		for _, m := range c.Storage {
			m.TakeName("new-" + m.Name())
		}
		c.Publish()
		for _, m := range c.Storage {
			m.Start()
		}
		c.MustServe(HealTime)
		c.Mend()
		c.AwaitWhole()
		if moves := c.Logged("the cluster has moved"); moves != 4 {
			c.Fatalf("%d nodes have taken a new lineage", moves)
		}
		c.neverLogged("rejoining with none")
	})
}

func TestANodeThatHeldNothingFollowsAMoveThatDidNotWaitForIt(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 4, DeadAfter: 10 * time.Second}, func(c *Cluster) {
		c.Storage[3].PowerOff()
		time.Sleep(outageTime)
		for _, m := range c.Storage {
			m.PowerOff()
			m.TakeName("new-" + m.Name())
		}
		c.Publish()
		for _, m := range c.Storage[:3] {
			m.Start()
		}
		c.MustServe(HealTime)
		c.Mend()
		c.AwaitWhole()
		if moves := c.Logged("the cluster has moved"); moves != 4 {
			c.Fatalf("%d nodes have taken a new lineage", moves)
		}
	})
}

// The meta leader has just failed to dial that address, and waits a moment before it tries again.
func TestAnEmptiedNodeIsNotToldToCheckARightAddress(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		m := c.Export[0]
		for _, sponsor := range slices.Repeat(c.Storage, 2) {
			m.Kill()
			time.Sleep(2 * time.Second)
			m.Wipe()
			m.Tune = func(cfg *node.Config) { cfg.Join = []string{addrOf(sponsor.name)} }
			m.Start()
			time.Sleep(3 * time.Second)
		}
		c.neverLogged("waiting to be let into the cluster")
	})
}

func TestANodeReturnsToAClusterOfWhichItKnowsNobody(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3, DeadAfter: 3 * time.Second}, func(c *Cluster) {
		founders, absent := slices.Clone(c.Storage[:2]), c.Storage[2]
		id := c.ID(absent)
		absent.PowerOff()
		absent.Tune = func(cfg *node.Config) { cfg.Join = []string{addrOf(founders[0].Name()), addrOf(founders[1].Name())} }
		for range 3 {
			c.Add(meta.StorageNode).Start()
		}
		time.Sleep(10 * time.Second)
		for _, m := range founders {
			c.Remove(c.ID(m))
			if !Await(HealTime, func() bool { return !m.Running() }) {
				c.Fatalf("%v has not been removed", m)
			}
			c.Retire(m)
		}
		absent.Start()
		if flaw := c.WholeWithin(20 * time.Second); flaw != nil || c.ID(absent) != id {
			c.Fatalf("node %d has not returned: %w", id, flaw)
		}
	})
}

func TestAClusterRecoversThoughEveryNewConnectionTakesSeconds(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 5, Export: 1}, func(c *Cluster) {
		c.Tune = func(cfg *node.Config) {
			dial := cfg.Dial
			cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if err := wait.For(ctx, 6*time.Second); err != nil {
					return nil, &net.OpError{Op: "dial", Net: network, Err: err}
				}
				return dial(ctx, network, addr)
			}
		}
		for _, m := range c.Machines() {
			m.PowerOff()
		}
		c.Mend()
		c.MustServe(45 * time.Second)
		c.Storage[0].Wipe() // and a rebuild needs many more connections
	})
}

// All storage nodes are put back on purpose. One that joined after their images is left over, and an export node knows it.
func TestALeftoverOfARollbackIsNeverAdmitted(t *testing.T) {
	for _, running := range []bool{false, true} {
		t.Run(fmt.Sprint("it runs throughout: ", running), func(t *testing.T) {
			Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
				c.Clients.Rest(true) // so that the rollback undoes nothing of theirs
				time.Sleep(30 * time.Second)
				founders, exporter := slices.Clone(c.Storage), c.Export[0]
				var images []Image
				for _, m := range founders {
					images = append(images, m.Image())
				}
				leftover := c.Add(meta.StorageNode)
				leftover.Start()
				time.Sleep(30 * time.Second)
				c.unlist(leftover)
				exporter.Harmed = true
				for i, m := range founders {
					m.PutBack(images[i])
				}
				if !running {
					leftover.Restart()
					exporter.Restart()
				}
				for _, m := range founders {
					m.Start()
					if !running {
						time.Sleep(4 * time.Second)
					}
				}
				time.Sleep(5 * time.Second)
				answers := func(m *Machine) bool { return m.Call(http.MethodGet, "/v1/tables", "", nil) == nil }
				if Await(10*time.Second, func() bool { return slices.ContainsFunc(c.Machines(), answers) }) {
					c.Fatalf("the cluster serves before any vouch")
				}
				c.mustTellOfARollback()
				c.Vouch()
				c.Clients.Rest(false)
				c.AwaitWhole()
				c.keepsServing(5*time.Second, c.Machines()...)
				if leftover.Call(http.MethodGet, "/healthz", "", nil) == nil {
					c.Fatalf("the leftover serves")
				}
				c.awaitLogged("it is kept until you delete it")
			})
		})
	}
}

func TestFoldersLeftBehindByMovesOfSingleNodesMakeNoCluster(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		stale := slices.Clone(c.Storage)
		var join []string
		for _, old := range stale {
			join = append(join, addrOf(old.Name()))
			old.Stop()
			old.Harmed, old.Tune = true, func(cfg *node.Config) { cfg.Join = join }
			moved := c.Add(meta.StorageNode)
			moved.PutBack(old.Image())
			c.unlist(old)
			moved.Start()
			c.AwaitWhole()
		}
		for _, m := range c.Storage {
			m.PowerOff()
		}
		for _, old := range stale {
			old.Start()
			time.Sleep(3 * time.Second)
		}
		if Await(20*time.Second, func() bool { return stale[0].Call(http.MethodGet, "/healthz", "", nil) == nil }) {
			c.Fatalf("the folders that were left behind serve")
		}
		c.Mend()
		c.AwaitWhole()
		c.keepsServing(5*time.Second, c.Storage...)
	})
}

// The copy is from an older image, and its clock is behind. Its peers have lost power before they saved the original's run in their identities.
func TestARunThatWasConfirmedOutranksAnEarlierNumberForGood(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		original := c.Storage[0]
		if c.ID(original) == 1 { // an early image of the founder is of a lone voter, which waits for another reason
			original = c.Storage[1]
		}
		peers := Without(c.Storage, original)
		const identity = Dir + "/data/identity.json"
		image, saved := original.Image(), map[*Machine]Image{}
		for _, m := range peers {
			saved[m] = m.Image()
		}
		cutPower(0, original) // so that it begins a line, and is confirmed anew
		c.AwaitWhole()
		twin := c.Add(meta.StorageNode)
		twin.PutBack(image)
		twin.SetSkew(-time.Hour)
		twin.TakeName(original.Name())
		c.Isolate(original)
		c.Isolate(twin) // so that nobody tells it how high to number its run
		original.Harmed = true
		for _, m := range peers {
			m.EditDisk(func(fs vfs.FS) { must.Do(vfs.CopyAcrossFS(newDisk(saved[m]), identity, fs, identity)) })
			m.Start()
		}
		twin.Start()
		time.Sleep(5 * time.Second)
		c.Heal()
		c.Isolate(original)
		c.awaitLogged("starting again")
		c.unlist(original)
		c.AwaitWhole()
		c.Heal()
		c.keepsServing(10*time.Second, c.Storage...)
	})
}
