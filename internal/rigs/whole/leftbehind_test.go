package whole

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/server/rescue"
)

// rescued returns the rows of a table that an operator can get from what a machine has kept, besides its present data.
func (c *Cluster) rescued(m *Machine, table string) (rows string) { //nolint:unparam // stories name their own tables
	files, out := newDisk(m.Image()), Dir+"/rescued"
	must.Do(files.MkdirAll(out, 0o700))
	for _, name := range must.Get(files.List(Dir)) {
		if strings.HasPrefix(name, "outgrown-") || name == "data" && !m.Running() {
			if err := rescue.Folder(context.Background(), files, files.PathJoin(Dir, name), out, func(rescue.Replica) {}); err != nil {
				c.Fatalf("rescue %s: %v", name, err)
			}
		}
	}
	for _, path := range filesUnder(files, out) {
		if strings.HasPrefix(files.PathBase(path), table+".") {
			file := must.Get(files.Open(path))
			rows += string(must.Get(io.ReadAll(file)))
			must.Do(file.Close())
		}
	}
	return rows
}

func (c *Cluster) mustHaveKeptFive(m *Machine) {
	if rows := c.rescued(m, "counter"); rows != countRow(1, 5) {
		c.Fatalf("%v has kept %q, and only it had counted to 5", m, rows)
	}
}

func (c *Cluster) count(through []*Machine, name string, times int) {
	for i := range times {
		if _, err := commitOnce(through, fmt.Sprint(name, i), addOne("counter")); err != nil {
			c.Fatalf("count: %v", err)
		}
	}
}

// mustOnlyRead ends the story if some machine gives another count within a time.
func (c *Cluster) mustOnlyRead(count int, length time.Duration) {
	Await(length, func() bool {
		for _, m := range slices.DeleteFunc(c.Machines(), func(m *Machine) bool { return !m.Running() }) {
			var read struct{ Row struct{ N int } }
			if m.Call(http.MethodGet, "/v1/tables/counter/row?id=1", "", &read) == nil && read.Row.N != count {
				c.Fatalf("%v reads %d, and the cluster has counted to %d", m, read.Row.N, count)
			}
		}
		return false
	})
}

// forgetCounts has two of three storage nodes count to 5. The first then goes away, and the second's disk is put back. No storage node runs afterwards, unless away lets it.
func (c *Cluster) forgetCounts(away func(*Machine), running bool) (witness *Machine, others []*Machine) {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	time.Sleep(30 * time.Second) // so that the image lacks nothing of the clients'
	witness, others = c.Storage[0], slices.Clone(c.Storage[1:])
	forgetful, absent := others[0], others[1]
	absent.PowerOff()
	if !running {
		forgetful.Kill()
	}
	image := forgetful.Image()
	if !running { // both histories then begin with an election for the same term
		witness.Restart()
		forgetful.Start()
		time.Sleep(3 * time.Second)
		c.Vouch()
	}
	c.count(c.Storage[:2], "lost", 5)
	time.Sleep(2 * time.Second)
	away(witness)
	forgetful.PutBack(image)
	for _, m := range append(slices.Clone(c.Export), witness) {
		m.Harmed = true
	}
	return witness, others
}

func (c *Cluster) goOnByAVouch(machines []*Machine) {
	for _, m := range machines {
		m.Start()
	}
	time.Sleep(3 * time.Second)
	if err := c.vouchAt(machines[0]); err != nil {
		c.Fatalf("vouch: %v", err)
	}
}

func TestAWitnessThatReturnsAfterAWrongVouchKeepsItsWrites(t *testing.T) {
	for _, how := range []string{"off", "paused", "cut"} {
		for _, running := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", image of a running node: ", running), func(t *testing.T) {
				if running || how == "cut" {
					needLongStories(t)
				}
				eachSeed(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
					witness, others := c.forgetCounts(map[string]func(*Machine){
						"off": (*Machine).PowerOff, "paused": (*Machine).Pause, "cut": func(m *Machine) { c.Isolate(m, c.Export[0]) },
					}[how], running)
					c.goOnByAVouch(others)
					if how != "cut" { // the export node has shown the loss, so that word only accepts it
						c.mustOnlyRead(5, 5*time.Second)
						c.goOnByAVouch(others)
					}
					c.count(others, "later", 2)
					c.Mend()
					c.mustOnlyRead(2, 20*time.Second)
					c.count(others, "last", 6)
					c.AwaitWhole()
					c.mustOnlyRead(8, time.Second)
					c.mustHaveKeptFive(witness)
					c.mustHaveKeptFive(c.Export[0])
					c.awaitLogged("'tidemark ranges rescue' reads its rows")
				})
			})
		}
	}
}

// Each of these would otherwise replace the witness's replicas without comparing a single entry.
func TestAWitnessKeepsItsWritesHoweverFarTheClusterHasGone(t *testing.T) {
	needLongStories(t)
	for name, meanwhile := range map[string]func(c *Cluster, witness *Machine){
		"the logs are cut": func(c *Cluster, _ *Machine) { time.Sleep(c.DeadAfter); c.CutLogs(outageTime) },
		"the others restart": func(c *Cluster, _ *Machine) {
			time.Sleep(outageTime)
			cutPower(time.Second, c.Storage[1:]...)
		},
		"its replicas are rebuilt, and the old disk's node is off": func(c *Cluster, _ *Machine) {
			c.Add(meta.StorageNode).Start()
			time.Sleep(c.DeadAfter + outageTime)
			c.Storage[1].PowerOff()
		},
		"it meets only nodes that have joined since": func(c *Cluster, witness *Machine) {
			for range 4 {
				c.Add(meta.StorageNode).Start()
			}
			time.Sleep(20 * time.Second)
			c.Cut(witness, c.Storage[1], c.Storage[2])
		},
		"it has lost its identity": func(_ *Cluster, witness *Machine) {
			witness.EditDisk(func(files vfs.FS) { must.Do(files.Remove(Dir + "/data/identity.json")) })
		},
		"it has a bad block": func(_ *Cluster, witness *Machine) { witness.EditDisk(markBadBlock) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
				witness, others := c.forgetCounts((*Machine).PowerOff, true)
				c.goOnByAVouch(others)
				c.count(others, "later", 2)
				meanwhile(c, witness)
				witness.Start()
				c.mustOnlyRead(2, 20*time.Second)
				c.Mend()
				c.AwaitWhole()
				time.Sleep(5 * time.Second) // for any sweep
				c.mustHaveKeptFive(witness)
			})
		})
	}
}

func trustDisks(cfg *node.Config) { cfg.TrustDisks = true }

func TestAWitnessKeepsItsWritesFromNodesThatTrustTheirDisks(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Tune: trustDisks}, func(c *Cluster) {
		witness, others := c.forgetCounts((*Machine).PowerOff, false)
		cutPower(0, others...)
		c.count(others, "later", 2)
		witness.Start()
		c.mustOnlyRead(2, 20*time.Second)
		c.AwaitWhole()
		c.mustHaveKeptFive(witness)
	})
}

func TestAnExportNodeKeepsATrustedOldDiskFromMakingAMajority(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 1, Tune: trustDisks}, func(c *Cluster) {
		witness, others := c.forgetCounts((*Machine).PowerOff, true)
		cutPower(0, others...)
		c.mustOnlyRead(5, 20*time.Second)
		witness.Start()
		c.count(c.Storage, "later", 1)
		c.mustOnlyRead(6, time.Second)
	})
}

func TestAWitnessThatJoinedAfterAnImageIsAsked(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Tune: trustDisks}, func(c *Cluster) {
		c.restWithCounter()
		witness, others := c.Storage[0], c.Storage[1:]
		others[1].PowerOff()
		putBack := imagesOf(others[0])
		c.Add(meta.ExportNode).Start()
		c.count(c.Storage[:2], "lost", 5)
		c.mustCount(c.Export, 5)
		time.Sleep(3 * time.Second) // for the marks to spread
		witness.PowerOff()
		putBack()
		cutPower(0, others...)
		c.mustOnlyRead(5, 20*time.Second)
		witness.Start()
		c.mustCount(c.Machines(), 5)
	})
}

// No cluster has gone on from that vouch, so the witness must not be left behind.
func TestAWrongVouchForOneNodeLapsesIfTheWitnessComesFirst(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		witness, others := c.forgetCounts((*Machine).PowerOff, true)
		witness.Harmed = false
		c.goOnByAVouch(others[:1])
		time.Sleep(10 * time.Second)
		c.Mend()
		c.count(c.Storage, "later", 1)
		c.mustOnlyRead(6, time.Second)
	})
}

func TestANodeThatMissedATrueVouchReturnsWithItsData(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1, DeadAfter: neverDead}, func(c *Cluster) {
		late := c.Storage[2]
		id := c.ID(late)
		for _, m := range c.Machines() {
			m.PowerOff()
		}
		c.goOnByAVouch(c.Storage[:2])
		c.MustServe(failoverTime)
		c.Mend()
		c.AwaitWhole()
		if c.ID(late) != id {
			c.Fatalf("node %d has been rebuilt", id)
		}
	})
}

func TestTwoVouchesInARowOutvoteNoRunningReplica(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		var third *Machine
		c.twoOldDisks(func(m *Machine) { third = m })
		c.Mend()
		time.Sleep(10 * time.Second)
		third.SetDelay(50 * time.Millisecond)
		c.Vouch()
		c.Vouch()
		c.mustCountOne()
	})
}

// recoverWithout has two members of a counter's range count to 5 alone and go away, and recovers the range from the third.
func (c *Cluster) recoverWithout(away func(*Machine)) (pair []*Machine) {
	c.Clients.Rest(true)
	c.addCounter("counter")
	c.AwaitWhole()
	time.Sleep(15 * time.Second)
	holders := c.holdersOf("counter")
	pair = holders[:2]
	holders[2].PowerOff()
	c.count(pair, "lost", 5)
	for _, m := range pair {
		away(m)
	}
	c.goOnByAVouch(holders[2:])
	time.Sleep(c.DeadAfter + 10*time.Second)
	c.recoverAll(func() {})
	c.count(Without(c.Storage, pair...), "later", 2)
	return pair
}

func TestAMemberThatReturnsAfterARecoveryKeepsItsWrites(t *testing.T) {
	eachSeed(t, Options{Storage: 5, DeadAfter: 30 * time.Second}, func(c *Cluster) {
		pair := c.recoverWithout((*Machine).PowerOff)
		c.Mend()
		c.mustOnlyRead(2, 10*time.Second)
		for _, m := range pair {
			c.mustHaveKeptFive(m)
		}
		c.awaitLogged("its rows are kept in a file")
		for _, m := range Without(c.Storage, pair...) {
			if rows := c.rescued(m, "counter"); rows != "" {
				c.Fatalf("%v took part in the recovery, and has kept %q", m, rows)
			}
		}
	})
}

func TestAMemberThatMissedARecoveryKeepsItsWritesThoughItIsDamagedOrGivenUp(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 5, DeadAfter: 30 * time.Second}, func(c *Cluster) {
		pair := c.recoverWithout((*Machine).PowerOff)
		pair[0].EditDisk(markBadBlock)
		c.GiveUp(c.ID(pair[1]))
		c.Mend()
		c.mustOnlyRead(2, outageTime)
		c.Retire(pair[1])
		c.Add(meta.StorageNode).Start()
		c.AwaitWhole()
		for _, m := range pair {
			c.mustHaveKeptFive(m)
		}
	})
}

// discards returns the lines that a machine has kept of the entries that it has discarded.
func discards(m *Machine) (lines string) {
	files := newDisk(m.Image())
	for _, path := range filesUnder(files, Dir) {
		if strings.HasPrefix(path, Dir+"/discards/") && strings.HasSuffix(path, ".ndjson") {
			file := must.Get(files.Open(path))
			lines += string(must.Get(io.ReadAll(file)))
			must.Do(file.Close())
		}
	}
	return lines
}

// putFive stands in the place of a fifth count, so that no earlier count can pass for it.
const putFive = `{"op":"put","table":"counter","row":{"id":1,"n":5}}`

// hasDiscardedFive reports whether a machine has, or soon gets, a copy of putFive.
func hasDiscardedFive(m *Machine) bool {
	return Await(failoverTime, func() bool {
		return strings.Contains(discards(m), `{"op":"put","table":"counter","key":{"id":1},"row":{"id":1,"n":5}`)
	})
}

// forgetLastCount has the cluster go on without the count of 5, which only a witness that is off has.
func (c *Cluster) forgetLastCount() *Machine {
	c.restWithCounter()
	witness, forgetful := c.Storage[0], c.Storage[1]
	c.Storage[2].PowerOff()
	c.count(c.Storage[:2], "kept", 4)
	image := forgetful.Image()
	if _, err := commitOnce(c.Storage[:2], "lost0", putFive); err != nil {
		c.Fatalf("count: %v", err)
	}
	witness.PowerOff()
	forgetful.PutBack(image)
	witness.Harmed = true
	c.goOnByAVouch(c.Storage[1:])
	c.count(c.Storage[1:], "later", 2)
	return witness
}

// fivePending is what a witness keeps if the last count took two phases, and its power went before the verdict was in its log.
var fivePending = regexp.MustCompile(`^\{"id":1,"n":4}\n\{"transaction":"[\d-]+","known_committed":false,"key":\{"id":1},"row":\{"id":1,"n":5}}\n$`)

// The witness stops before it has saved any mark that the image lacks, unless some other write happens to come in between.
func TestAWitnessKeepsEvenAWriteThatWasTheOnlyOneSinceTheImage(t *testing.T) {
	needLongStories(t)
	for name, meanwhile := range map[string]func(*Cluster){
		"its entry is replaced": func(*Cluster) {},
		"it is sent a snapshot": func(c *Cluster) { time.Sleep(c.DeadAfter); c.CutLogs(outageTime) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed, unmarked := uint64(1), false; !unmarked && !t.Failed(); seed++ {
				if seed > 16 {
					t.Fatal("the witness always had a mark")
				}
				Run(t, Options{Seed: seed, Storage: 3}, func(c *Cluster) {
					witness := c.forgetLastCount()
					meanwhile(c)
					c.Mend()
					c.AwaitWhole()
					rows := c.rescued(witness, "counter")
					unmarked = rows == ""
					if !unmarked {
						if !fivePending.MatchString(rows) {
							c.mustHaveKeptFive(witness)
						}
						return
					}
					if !hasDiscardedFive(witness) {
						c.Fatalf("the witness has overwritten the count of 5, and kept %q", discards(witness))
					}
					c.awaitLogged("kept a copy of discarded log entries")
				})
			}
		})
	}
}

// untilUnmarked runs a story with one seed after another, until the witness has had no telling mark.
func untilUnmarked(t *testing.T, options Options, story func(*Cluster) (unmarked bool)) {
	needLongStories(t)
	for unmarked := false; !unmarked && !t.Failed(); {
		options.Seed++
		if options.Seed > 32 {
			t.Fatal("the witness always had a mark")
		}
		Run(t, options, func(c *Cluster) { unmarked = story(c) })
	}
}

func TestAWitnessKeepsItsLastWriteThoughItCannotWriteItOut(t *testing.T) {
	for name, story := range map[string]struct {
		paths string
		next  func(*Machine)
	}{
		"it is given room":                  {"discards", func(*Machine) {}},
		"it restarts, with no note of this": {`discards|identity\.json`, (*Machine).Stop},
		"it is rebuilt":                     {"discards", func(m *Machine) { m.EditDisk(markBadBlock) }},
	} {
		t.Run(name, func(t *testing.T) {
			untilUnmarked(t, Options{Storage: 3}, func(c *Cluster) bool {
				witness := c.forgetLastCount()
				witness.LeaveNoRoomFor(regexp.MustCompile(story.paths))
				c.Mend()
				c.mustOnlyRead(6, 20*time.Second)
				c.count(c.Storage[1:3], "meanwhile", 1)
				unmarked := c.Logged("could not keep the files of discarded log entries") > 0
				story.next(witness)
				witness.LeaveNoRoomFor(nil)
				witness.Start()
				c.AwaitWhole()
				if kept := c.rescued(witness, "counter"); !strings.Contains(kept, strings.TrimSpace(countRow(1, 5))) && !hasDiscardedFive(witness) {
					c.Fatalf("the witness has overwritten the count of 5, and kept %q", kept+discards(witness))
				}
				return unmarked
			})
		})
	}
}

// forgetLastKey has three of the meta group's five voters make a key. The disks of two then go back, and no node runs.
func (c *Cluster) forgetLastKey() (witness *Machine, others []*Machine) {
	c.restWithCounter()
	witness = c.Oracle()
	others = Without(c.Storage, witness)
	others[2].PowerOff()
	others[3].PowerOff()
	putBack := imagesOf(others[:2]...)
	c.check(witness.Change(http.MethodPost, "/v1/keys", `{"name":"forgotten","role":"reader"}`, nil))
	witness.PowerOff()
	putBack()
	witness.Harmed = true
	return witness, others
}

const forgottenKey = `"Name":"forgotten"`

func TestAWitnessKeepsTheLastChangeOfTheCatalogThatTwoDisksForgotWithNoVouch(t *testing.T) {
	untilUnmarked(t, Options{Storage: 5}, func(c *Cluster) bool {
		witness, others := c.forgetLastKey()
		cutPower(0, others...)
		time.Sleep(20 * time.Second)
		c.addCounter("later")
		witness.Start()
		time.Sleep(20 * time.Second)
		if c.Logged("this node does not serve") > 0 { // it has marks, and shows the rollback
			for range 3 { // for the waiver, for the doubt, and for the ranges that need the witness
				c.Vouch()
				time.Sleep(10 * time.Second)
			}
			return false
		}
		c.AwaitWhole()
		time.Sleep(2 * time.Second) // for the file
		hasKey := func(line string) bool { return strings.Contains(line, forgottenKey) && json.Valid([]byte(line)) }
		if kept := discards(witness); !slices.ContainsFunc(strings.Split(kept, "\n"), hasKey) {
			c.Fatalf("the witness has overwritten the key, and kept %q", kept)
		}
		return true
	})
}

// No waiver awaits a node that has answered, and the other four can elect a leader without it.
func TestAWitnessThatRestartsBesideTwoOldDisksKeepsItsLastWrite(t *testing.T) {
	needLongStories(t)
	for seed := range uint64(32) { // in some runs it has a mark, or wins the election
		Run(t, Options{Seed: 1 + seed, Storage: 5}, func(c *Cluster) {
			witness, _ := c.forgetLastKey()
			witness.SetDelay(100 * time.Millisecond)
			c.cutPowerAndStart(c.Storage...)
			var keys json.RawMessage
			time.Sleep(20 * time.Second)
			if c.Logged("this node's disk has gone back") > 1 {
				c.Vouch()
				return
			}
			c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/keys", "", &keys) })
			if !strings.Contains(string(keys), "forgotten") && !strings.Contains(discards(witness), forgottenKey) {
				c.Fatalf("the witness has overwritten the only copy of a key")
			}
		})
	}
}

// No vouch is made, so nothing but its tail tells that its store may have an acknowledged write.
func TestAWitnessThatIsRebuiltBeforeItReturnsKeepsItsLastWrite(t *testing.T) {
	untilUnmarked(t, Options{Storage: 5}, func(c *Cluster) bool {
		witness, others := c.forgetLastKey()
		cutPower(0, others...)
		time.Sleep(20 * time.Second)
		witness.EditDisk(markBadBlock)
		witness.Start()
		time.Sleep(20 * time.Second)
		if c.Logged("this node does not serve") > 0 { // it has marks, and shows the rollback
			for range 3 {
				c.Vouch()
				time.Sleep(10 * time.Second)
			}
			return false
		}
		c.AwaitWhole()
		if !Await(outageTime, func() bool { return strings.Contains(discards(witness), forgottenKey) }) {
			c.Fatalf("the witness has deleted the key, and kept %q", discards(witness))
		}
		return true
	})
}

func TestANodeThatMissedATrueVouchKeepsNoFileOfWritesThatTheClusterHas(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.restWithCounter()
		c.count(c.Storage, "kept", 5)
		late := Without(c.Storage, c.Oracle())[0] // which logs nothing that the meta leader lacks
		time.Sleep(time.Second)
		late.PowerOff()
		time.Sleep(time.Second)
		cutPower(0, Without(c.Storage, late)...)
		c.goOnByAVouch(Without(c.Storage, late))
		c.count(Without(c.Storage, late), "later", 2)
		c.Mend()
		c.AwaitWhole()
		time.Sleep(failoverTime)
		if discards(late) != "" {
			c.Fatalf("it has kept %q", discards(late))
		}
	})
}
