package whole

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// In these stories, the only store that can show a rollback will never run as a member again.

func losing(names ...string) func(vfs.FS) {
	return func(files vfs.FS) {
		for _, name := range names {
			must.Do(files.RemoveAll(Dir + "/data/" + name))
		}
	}
}

func spoilFirstLogRecord(files vfs.FS) {
	names := must.Get(files.List(Dir + "/data/log"))
	file := must.Get(files.OpenReadWrite(Dir+"/data/log/"+slices.Min(names), vfs.WriteCategoryUnspecified))
	must.Get(file.WriteAt([]byte("spoilt"), 50))
	must.Do(file.Sync(), file.Close())
}

// undoCountsBehind has the storage nodes go on without five counts that only the export node has, which it leaves stopped.
func (c *Cluster) undoCountsBehind(leave func(witness *Machine)) *Machine {
	c.restWithCounter()
	witness, putBack := c.Export[0], imagesOf(c.Storage...)
	witness.Harmed = true
	c.count(c.Storage, "lost", 5)
	time.Sleep(time.Second)
	leave(witness)
	putBack()
	cutPower(0, c.Storage...)
	c.mustCount(c.Storage, 0)
	return witness
}

// mustRejoinAndKeepFive gives the kept store an empty log, since a rescue reports one that it cannot read. An observer has no entries there.
func (c *Cluster) mustRejoinAndKeepFive(witness *Machine) {
	c.AwaitWhole()
	time.Sleep(5 * time.Second) // for any sweep
	witness.Stop()
	witness.EditDisk(func(files vfs.FS) {
		for _, name := range must.Get(files.List(Dir)) {
			if log := files.PathJoin(Dir, name, "log"); strings.HasPrefix(name, "outgrown-") {
				must.Do(files.RemoveAll(log), must.Get(raftlog.Open(files, log, 1<<16)).Close())
			}
		}
	})
	witness.Start()
	c.mustHaveKeptFive(witness)
}

func TestAWitnessThatIsTooDamagedToStartStillShowsARollback(t *testing.T) {
	for name, harm := range map[string]func(vfs.FS){"no identity": losing("identity.json"), "no log": losing("log"), "a bad log": spoilFirstLogRecord} {
		for _, nodes := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", nodes, " nodes"), func(t *testing.T) {
				if nodes != 1 || name != "no identity" {
					needLongStories(t)
				}
				Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
					witness := c.undoCountsBehind((*Machine).Stop)
					witness.EditDisk(harm)
					witness.Start()
					time.Sleep(6 * time.Second)
					c.mustAskForAVouch(witness)
					c.Vouch()
					c.mustCount(c.Storage, 0)
					witness.Start()
					c.mustRejoinAndKeepFive(witness)
				})
			})
		}
	}
}

func TestAWitnessThatHasLostEveryMarkKeepsItsRows(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 1, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
		witness := c.undoCountsBehind((*Machine).Stop)
		witness.EditDisk(losing("identity.json", "log"))
		witness.Start()
		c.mustRejoinAndKeepFive(witness)
	})
}

func TestADamagedStorageNodeShowsThatTheOtherFourWentBack(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.restWithCounter()
		witness := c.holdersOf("counter")[0]
		others := Without(c.Storage, witness)
		putBack := imagesOf(others...)
		c.count(c.Storage, "lost", 5)
		time.Sleep(4 * time.Second)
		witness.PowerOff()
		witness.EditDisk(losing("identity.json"))
		putBack()
		cutPower(0, others...)
		c.mustOnlyRead(5, 10*time.Second)
		witness.Start()
		c.awaitLogged("this node does not serve")
		for range 2 { // to accept the loss, and to go on without that node
			c.Vouch()
			time.Sleep(5 * time.Second)
		}
		c.AwaitWhole()
		c.mustHaveKeptFive(witness)
	})
}

func TestAWitnessThatWasRemovedStillShowsARollback(t *testing.T) {
	needLongStories(t)
	for _, before := range []bool{true, false} {
		t.Run(fmt.Sprint("before the rollback: ", before), func(t *testing.T) {
			Run(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				id := c.ID(c.Export[0])
				witness := c.undoCountsBehind(func(m *Machine) {
					if before {
						c.Remove(id)
						c.awaitLogged("has been drained and removed")
					}
					m.Stop()
				})
				if !before {
					time.Sleep(5 * time.Second)
					c.GiveUp(id)
					time.Sleep(5 * time.Second)
				}
				witness.Start()
				time.Sleep(6 * time.Second)
				c.mustAskForAVouch(witness)
				c.Vouch()
				c.mustCount(c.Storage, 0)
				witness.Start()
				c.awaitLogged("it is kept until you delete it")
				if c.Retire(witness); before {
					c.Remove(id)
				}
			})
		})
	}
}

func joining(m *Machine) func(*node.Config) {
	return func(cfg *node.Config) { cfg.Join = []string{addrOf(m.Name())} }
}

// The nodes that joined the founder's old disk have a quorum without it, and so have those of its first history.
func TestStraysAreHeardOutWhereverTheyReachTheOtherHistory(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 1, DeadAfter: neverDead}, func(c *Cluster) {
		c.restWithCounter()
		founder, putBack := c.Storage[0], imagesOf(c.Storage...)
		grow := func() (added []*Machine) {
			for range 2 {
				m := c.Add(meta.StorageNode)
				m.Start()
				added = append(added, m)
			}
			time.Sleep(20 * time.Second)
			return added
		}
		sound := grow()
		c.count(c.Storage, "lost", 5)
		for _, m := range sound {
			m.Kill()
			c.unlist(m)
			m.Tune = joining(founder)
		}
		putBack()
		founder.Start()
		strays := grow()
		strays[0].Tune = joining(sound[0])
		strays[0].Restart()
		time.Sleep(10 * time.Second)
		founder.Kill()
		time.Sleep(5 * time.Minute) // by when no dial of the restart is repeated
		c.mustCount(strays, 0)
		sound[0].Start()
		time.Sleep(15 * time.Second)
		for _, m := range strays {
			if m.Call(http.MethodGet, counterRow, "", nil) == nil {
				c.Fatalf("%v serves without the counts", m)
			}
		}
		sound[0].Kill()
		c.Vouch()
	})
}
