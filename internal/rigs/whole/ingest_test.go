package whole

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// bulkLoad is a load of counters that all have one value.
type bulkLoad struct {
	*client.Client
	c     *Cluster
	load  client.Load
	parts []client.LoadPart
	text  string
	reads atomic.Int64 // how often a part's rows have been asked for
}

const rowsPerPart = 50

// beginBulkLoad gives each part a pause that is a little longer than the last one's, so that a fault finds them at different steps.
func (c *Cluster) beginBulkLoad(value, parts int, pause time.Duration) *bulkLoad {
	b := &bulkLoad{c: c, Client: must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial}))}
	def := client.Table{Name: "bulk", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}}}
	var err error
	b.load, err = b.BeginLoad(context.Background(), client.LoadRequest{Table: def.Name, Definition: &def, Replace: true, LeaseSeconds: new(3600.0)})
	b.must("beginning a load", err)
	for i := range parts {
		var rows string
		for id := range rowsPerPart {
			rows += countRow(i*rowsPerPart+id, value)
		}
		b.text += rows
		b.parts = append(b.parts, client.LoadPart{From: []byte(countRow(i*rowsPerPart, 0)), To: []byte(countRow((i+1)*rowsPerPart, 0)), Write: func(w io.Writer) error {
			b.reads.Add(1)
			time.Sleep(time.Duration(i) * pause)
			_, err := io.WriteString(w, rows)
			return err
		}})
	}
	b.parts[0].From, b.parts[parts-1].To = nil, nil
	return b
}

func (b *bulkLoad) must(what string, err error) {
	if err != nil {
		b.c.Fatalf("%s: %v", what, err)
	}
}

func (b *bulkLoad) send(parts ...client.LoadPart) error {
	return b.SendParts(context.Background(), b.load, parts, nil)
}

func (b *bulkLoad) finish() error { return b.FinishLoad(context.Background(), b.load) }

func (b *bulkLoad) run() error {
	if err := b.send(b.parts...); err != nil {
		return err
	}
	return b.finish()
}

// check has every range take a write that changes nothing, and then compares an export, which is checked against the ranges' totals.
func (b *bulkLoad) check() {
	ctx := context.Background()
	var ops []client.Op
	for i := range b.parts {
		ops = append(ops, client.Add("bulk", fmt.Appendf(nil, `{"id":%d}`, i*rowsPerPart), "n", 0))
	}
	_, err := b.Commit(ctx, ops...)
	b.must("a write to every range", err)
	e, err := b.CreateExport(ctx, client.ExportRequest{Table: "bulk"})
	b.must("an export", err)
	var got strings.Builder
	b.must("its download", errors.Join(b.Download(ctx, e, &got, client.DownloadOptions{}), b.DeleteExport(ctx, e.ID)))
	if got.String() != b.text {
		b.c.Fatalf("the table has %d bytes, which are not the %d that were loaded", got.Len(), len(b.text))
	}
}

func partOf(from, to, rows string) client.LoadPart {
	return client.LoadPart{From: []byte(from), To: []byte(to), Write: func(w io.Writer) error { _, err := io.WriteString(w, rows); return err }}
}

func (c *Cluster) replicas() (all int) {
	for _, n := range c.Status().Nodes {
		all += n.Replicas
	}
	return all
}

func TestALoadGivesEveryReplicaAndObserverItsRowsWithoutASnapshot(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 2}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.AwaitWhole()
		const parts, copied = 6, "installed a replica"
		replicas, snapshots := c.replicas(), c.Logged(copied)
		b := c.beginBulkLoad(1, parts, 0)
		defer b.Close()
		b.must("half of the parts", b.send(b.parts[3:]...))
		c.mustFail("a finish", b.finish(), `no part has been stored from the table's start to {"id":150}`)
		time.Sleep(time.Second)
		b.must("all of the parts", b.run())
		if b.reads.Load() != parts {
			c.Fatalf("%d parts were sent", b.reads.Load())
		}
		b.check()
		if !Await(5*time.Second, func() bool { return c.replicas() == replicas+5*parts }) || c.Logged(copied) != snapshots {
			c.Fatalf("there are %d more copies, after %d snapshots", c.replicas()-replicas, c.Logged(copied)-snapshots)
		}
	})
}

func TestABadPartIsRefusedAndStoresNothing(t *testing.T) {
	Run(t, Options{Storage: 1, Export: 1}, func(c *Cluster) {
		b := c.beginBulkLoad(1, 2, 0)
		defer b.Close()
		b.must("a part", b.send(b.parts[1]))
		const from, to = `{"id":1}`, `{"id":9}`
		for why, part := range map[string]client.LoadPart{
			`line 3 of the part: column "n" takes an integer`:          partOf(from, to, countRow(1, 0)+"\n"+`{"id":2,"n":"x"}`),
			`line 2 of the part: the key {"id":1} does not come after`: partOf(from, to, countRow(2, 0)+countRow(1, 0)),
			`line 2 of the part: the key {"id":2} does not come after`: partOf(from, to, countRow(2, 0)+countRow(2, 0)),
			`the key {"id":0} is not between`:                          partOf(from, to, countRow(0, 0)),
			`the key {"id":9} is not between`:                          partOf(from, to, countRow(9, 0)),
			`another part with some of these keys, from {"id":50} to`:  partOf(from, `{"id":51}`, countRow(1, 0)),
			"the file is cut short": {To: []byte(to), Write: func(w io.Writer) error {
				return errors.Join(partOf("", "", countRow(1, 0)).Write(w), errors.New("the file is cut short"))
			}},
		} {
			c.mustFail("a bad part", b.send(part), why)
		}
		b.must("the good parts", b.run())
		b.check()
	})
}

func TestARepeatedBatchCountsOnceAndAMissingOneIsNoticed(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		b, m := c.beginBulkLoad(1, 1, 0), c.Storage[0]
		defer b.Close()
		var part struct{ ID string }
		b.must("beginning a part", m.Call(http.MethodPost, "/v1/loads/"+b.load.ID+"/parts", "{}", &part))
		post := func(step, body string) error {
			return m.Call(http.MethodPost, "/v1/loads/"+b.load.ID+"/parts/"+part.ID+step, body, nil)
		}
		c.mustFail("a batch out of turn", post("/rows?batch=1", b.text), "next batch is number 0")
		b.must("a batch, twice", errors.Join(post("/rows?batch=0", b.text), post("/rows?batch=0", b.text)))
		b.must("the part's end, twice", errors.Join(post("/finish", ""), post("/finish", "")))
		c.mustFail("a batch after that", post("/rows?batch=1", countRow(99, 1)), "takes no more rows")
		b.must("the load's end", b.finish())
		b.check()
	})
}

func TestALoadKeepsItsLeaseWhileItsPartsAreSlow(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		b := c.beginBulkLoad(1, 2, 10*time.Second)
		defer b.Close()
		b.must("an empty table", errors.Join(b.send(partOf("", "", "")), b.finish()))
		b.load = must.Get(b.BeginLoad(context.Background(), client.LoadRequest{Table: "bulk", Replace: true, LeaseSeconds: new(2.0)}))
		b.must("the load", b.run())
		b.check()
	})
}

const loadDir = Dir + "/data/store/import"

// loadFiles counts the files that a node has for parts that are not yet in its store.
func (m *Machine) loadFiles() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(must.Get(m.process.disk.List(loadDir)))
}

func TestAnAbandonedLoadLeavesNoReplicaAndNoFile(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.AwaitWhole()
		held := func() (count [2]int) {
			for _, m := range c.Machines() {
				count[0] += m.loadFiles()
			}
			count[1] = c.replicas()
			return count
		}
		before, b := held(), c.beginBulkLoad(1, 3, 0)
		defer b.Close()
		b.must("two parts", b.send(b.parts[1:]...))
		var part struct{ ID string }
		path := "/v1/loads/" + b.load.ID + "/parts"
		b.must("beginning the third", c.Storage[0].Call(http.MethodPost, path, `{"to":{"id":50}}`, &part))
		b.must("its first row", c.Storage[0].Call(http.MethodPost, path+"/"+part.ID+"/rows?batch=0", countRow(0, 1), nil))
		if !Await(5*time.Second, func() bool { return held() == [2]int{1, before[1] + 8} }) {
			c.Fatalf("the files and the copies have gone from %v to %v", before, held())
		}
		b.must("abandoning it", b.AbandonLoad(context.Background(), b.load.ID))
		if !Await(5*time.Second, func() bool { return held() == before }) {
			c.Fatalf("the files and the copies are %v, and were %v", held(), before)
		}
		c.mustFail("a late part", b.send(b.parts[0]), "there is no load")
	})
}

func (m *Machine) setFreeBytes(free uint64) {
	m.do("fill or empty the disk", func() { m.process.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: free}) })
}

func TestALoadLeavesADisksReserveToLiveWrites(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		b := c.beginBulkLoad(1, 2, 0)
		defer b.Close()
		c.Clients.Rest(true)
		c.Storage[1].setFreeBytes(diskBytes / 6)
		time.Sleep(time.Second)
		c.mustFail("a load", b.send(b.parts...), fmt.Sprintf("the disk is too full for a load on nodes [%d]", c.ID(c.Storage[1])))
		c.MustServe(time.Second)
		c.Storage[1].setFreeBytes(freeBytes)
		b.must("the load, once there is room", b.run())
		b.check()
	})
}

func TestAPartMovesOnFromABuilderWhoseDiskFills(t *testing.T) {
	Run(t, Options{Storage: 1, Export: 1}, func(c *Cluster) {
		b, done := c.beginBulkLoad(1, 5, time.Second), make(chan error, 1)
		defer b.Close()
		go func() { done <- b.run() }()
		time.Sleep(time.Second / 2)
		c.Export[0].setFreeBytes(diskBytes / 6)
		b.must("the load", <-done)
		if b.reads.Load() == 5 {
			c.Fatalf("no part had to be sent again")
		}
		c.Export[0].setFreeBytes(freeBytes)
		b.check()
	})
}

// flipLoadFiles flips a bit near the start of each file that [Machine.loadFiles] counts, and returns how many had come so far.
func (m *Machine) flipLoadFiles() (flipped int) {
	m.do("flip a bit in the files of a load", func() {
		for _, path := range filesUnder(m.process.disk, loadDir) {
			const at = 100
			file, b := must.Get(m.process.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), []byte{0}
			if _, err := file.ReadAt(b, at); err == nil {
				flipped += must.Get(file.WriteAt([]byte{b[0] ^ 1}, at))
			}
			must.Do(file.Close())
		}
	})
	return flipped
}

func TestABadBitOnABuildersDiskReachesNoReplica(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		b, flipped := c.beginBulkLoad(1, 1, 0), 0
		defer b.Close()
		var rows strings.Builder
		for id := range 50_000 {
			rows.WriteString(countRow(id, c.Rand.Int()))
		}
		b.text = rows.String()
		b.parts[0].Write = func(w io.Writer) error {
			_, err := io.WriteString(w, b.text)
			if b.reads.Add(1) == 1 {
				for _, m := range c.Machines() {
					flipped += m.flipLoadFiles()
				}
			}
			return err
		}
		b.must("the load", b.run())
		b.check()
		if flipped != 1 || b.reads.Load() != 2 {
			c.Fatalf("%d files were spoilt, and the part was sent %d times", flipped, b.reads.Load())
		}
	})
}

func TestANodeThatMissedALoadIsSentItsRows(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.AwaitWhole()
		b, copies := c.beginBulkLoad(1, 1, 0), c.Logged("installed a replica")
		defer b.Close()
		absent := Without(c.Storage, c.Oracle())[0]
		absent.Kill()
		b.must("the load", b.run())
		absent.Start()
		c.AwaitWhole()
		if c.Logged("installed a replica") == copies {
			c.Fatalf("the node has a replica that nobody has sent it")
		}
		b.check()
	})
}

func TestALoadSurvivesTheLossOfAnyNode(t *testing.T) {
	for _, storage := range []int{3, 5} {
		eachSeed(t, Options{Storage: storage, Export: 1}, func(c *Cluster) {
			for _, m := range c.Machines() {
				m.SetDelay(5 * time.Millisecond) // so that each step takes time
			}
			for value, victim := range append(c.Shuffled(c.Machines())[:2], nil) {
				b, done := c.beginBulkLoad(value, 20, 7*time.Millisecond), make(chan error, 1)
				defer b.Close()
				if victim == nil {
					victim = c.Oracle()
				}
				go func() { done <- b.run() }()
				c.Linger(600 * time.Millisecond)
				lose := []func(){victim.Kill, victim.PowerOff, victim.Pause}[c.Rand.IntN(3)]
				lose()
				b.must("the load", <-done)
				b.check()
				victim.Resume()
				victim.Start()
				c.AwaitWhole()
			}
		})
	}
}

func TestALoadedTableSurvivesAPowerCutAndAnOldDisk(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.AwaitWhole()
		b, order := c.beginBulkLoad(1, 6, 0), c.Shuffled(c.Storage)
		defer b.Close()
		old := order[0].Image()
		c.Isolate(order[1])
		b.must("the load", b.run())
		for _, m := range c.Machines() {
			m.PowerOff()
		}
		order[0].PutBack(old)
		c.Mend()
		c.AwaitWhole()
		b.check()
	})
}

func TestPowerCutsDuringALoadAndAtItsEndNeedNoOperator(t *testing.T) {
	needLongTests(t)
	for _, storage := range []int{1, 2, 3, 5} {
		eachSeed(t, Options{Storage: storage, Export: 1}, func(c *Cluster) {
			b, done := c.beginBulkLoad(1, 20, 7*time.Millisecond), make(chan error, 1)
			defer b.Close()
			for _, m := range c.Machines() {
				m.SetDelay(10 * time.Millisecond)
			}
			go func() { done <- b.send(b.parts...) }()
			time.Sleep(time.Duration(30+c.Rand.IntN(400)) * time.Millisecond)
			cutPower(time.Second, c.Machines()...)
			b.must("the load", errors.Join(<-done, b.finish()))
			cutPower(time.Second, c.Machines()...)
			c.AwaitWhole()
			b.check()
		})
	}
}

func TestLoadsInAStormResumeAndAreWhole(t *testing.T) {
	needLongTests(t)
	for _, storage := range []int{1, 3, 5} {
		eachSeed(t, Options{Storage: storage, Export: 1}, func(c *Cluster) {
			b, done := c.beginBulkLoad(1, 60, 100*time.Millisecond), make(chan error, 1)
			defer b.Close()
			all := c.Machines()
			for _, m := range all {
				m.SetDelay(20 * time.Millisecond)
			}
			var calm atomic.Bool
			go func() {
				for !calm.Load() && b.send(b.parts...) != nil {
					time.Sleep(time.Second)
				}
				done <- nil
			}()
			c.Storm(10, all)
			c.Mend()
			c.AwaitWhole()
			calm.Store(true)
			c.check(<-done)
			b.must("the load, after the storm", b.run())
			b.check()
		})
	}
}

func TestADamagedStoreTakesALoad(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		only, table := c.Storage[0], newMemos(c, 30)
		only.Stop()
		table.spoil(only, 15)
		only.Start()
		c.awaitLogged("the store cannot drop its bad blocks yet")
		b := c.beginBulkLoad(1, 3, 0)
		defer b.Close()
		b.must("the load", b.run())
		b.check()
		c.recoverAll(func() {})
	})
}
