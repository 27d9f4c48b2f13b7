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
	"github.com/quarrytide/tidemark/internal/rigs/known"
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

// mustRejoinAndKeepFive gives the kept store an empty log if the story has harmed that, since a rescue reports one that it cannot read. An observer has no entries there.
func (c *Cluster) mustRejoinAndKeepFive(witness *Machine, harmedLog bool) {
	c.AwaitWhole()
	time.Sleep(5 * time.Second) // for any sweep
	if harmedLog {
		witness.Stop()
		witness.EditDisk(func(files vfs.FS) {
			for _, name := range must.Get(files.List(Dir)) {
				if log := files.PathJoin(Dir, name, "log"); strings.HasPrefix(name, "outgrown-") {
					must.Do(files.RemoveAll(log), must.Get(raftlog.Open(files, log, 1<<16)).Close())
				}
			}
		})
		witness.Start()
	}
	c.mustHaveKeptFive(witness)
}

// stopUnnoted leaves a machine as a crash just after a flush would: the store has its rows, and the identity has no copy of their marks.
func stopUnnoted(m *Machine) {
	const path = Dir + "/data/identity.json"
	before := newDisk(m.Image())
	m.Stop()
	m.EditDisk(func(files vfs.FS) { must.Do(vfs.CopyAcrossFS(before, path, files, path)) })
}

func TestAWitnessThatIsTooDamagedToStartStillShowsARollback(t *testing.T) {
	for name, fault := range map[string]struct {
		leave    func(*Machine)
		harm     func(vfs.FS)
		harmsLog bool
	}{
		"no identity":            {(*Machine).Stop, losing("identity.json"), false},
		"no log":                 {(*Machine).Stop, losing("log"), true},
		"a bad log":              {(*Machine).Stop, spoilFirstLogRecord, true},
		"no log after a crash":   {stopUnnoted, losing("log"), true},
		"no log and no identity": {(*Machine).Stop, losing("identity.json", "log"), true},
	} {
		for _, nodes := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", nodes, " nodes"), func(t *testing.T) {
				if nodes != 1 || name != "no identity" {
					needLongStories(t)
				}
				Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
					witness := c.undoCountsBehind(fault.leave)
					witness.EditDisk(fault.harm)
					witness.Start()
					time.Sleep(6 * time.Second)
					c.mustAskForAVouch(witness)
					c.Vouch()
					c.mustCount(c.Storage, 0)
					witness.Start()
					c.mustRejoinAndKeepFive(witness, fault.harmsLog)
				})
			})
		}
	}
}

// stopsServing is the promise that a cluster does not go on once a witness of its rollback runs.
func (c *Cluster) stopsServing() error {
	time.Sleep(10 * time.Second)
	if c.Storage[0].Call(http.MethodGet, counterRow, "", nil) == nil {
		return known.Broken("the cluster serves without five counts, beside a node that has them")
	}
	return nil
}

func TestAWitnessShowsARollbackToImagesOfVersionFour(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead, Tune: func(cfg *node.Config) { cfg.Release = 4 }}, func(c *Cluster) {
		witness := c.undoCountsBehind((*Machine).Stop)
		witness.EditDisk(losing("identity.json"))
		witness.Start()
		known.Bug(t, "witness-unheard", c.stopsServing)
		c.mustRejoinAndKeepFive(witness, false)
	})
}

func TestAWitnessThatHasLostEveryMarkKeepsItsRows(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 1, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
		witness := c.undoCountsBehind((*Machine).Stop)
		witness.EditDisk(losing("identity.json", "log", "store/marks"))
		witness.Start()
		known.Bug(t, "witness-unheard", c.stopsServing)
		c.mustRejoinAndKeepFive(witness, true)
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

func TestAWitnessWhoseLogIsCutShortStillShowsThatTheOtherTwoWentBack(t *testing.T) {
	needLongStories(t)
	for name, leave := range map[string]func(*Machine){
		"by the store's marks": stopUnnoted,
		"by the identity's":    func(m *Machine) { m.Stop(); m.EditDisk(losing("store/marks")) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 3, DeadAfter: neverDead}, func(c *Cluster) {
				c.restWithCounter()
				witness, others := c.Storage[0], c.Storage[1:]
				cut, putBack := logEnd(witness), imagesOf(others...)
				c.count(c.Storage, "lost", 5)
				time.Sleep(time.Second)
				leave(witness)
				cut()
				putBack()
				cutPower(0, others...)
				witness.Start()
				time.Sleep(20 * time.Second)
				if others[0].Call(http.MethodGet, counterRow, "", nil) == nil {
					c.Fatalf("the cluster serves, though all three of its disks have gone back")
				}
				c.Vouch()
			})
		})
	}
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
				c.Retire(witness)
				if before {
					c.Remove(id)
				}
			})
		})
	}
}

func TestARemovedWitnessWaitsForAClusterThatIsDown(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			Run(t, Options{Storage: nodes, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
				id := c.ID(c.Export[0])
				witness := c.undoCountsBehind(func(m *Machine) {
					c.Remove(id)
					c.awaitLogged("has been drained and removed")
					m.Stop()
				})
				for _, m := range c.Storage {
					m.Stop()
				}
				witness.Start()
				if Await(20*time.Second, func() bool { return !witness.Running() }) {
					c.Fatalf("the removed node has ended unheard, and only a supervisor would start it again")
				}
				for _, m := range c.Storage {
					m.Start()
				}
				if !Await(time.Minute, func() bool { return !witness.Running() }) {
					c.Fatalf("the removed node does not end")
				}
				witness.Stop()
				c.mustAskForAVouch(witness)
				c.Vouch()
				c.mustCount(c.Storage, 0)
				c.awaitLogged("it is kept until you delete it")
				c.Retire(witness)
				c.Remove(id)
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
