package whole

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var metaStateKey = string(binary.BigEndian.AppendUint64([]byte(statemachine.StateSpace), uint64(base.MetaRange)))

type storedRecord struct{ key, value string }

// dataBlock is a block of a file in a machine's store.
type dataBlock struct {
	machine *Machine
	path    string
	end     int64
	records []storedRecord
}

func (b dataBlock) spoil() { b.machine.EditDisk(func(fs vfs.FS) { flipBit(fs, b.path, b.end-10) }) }

func blocksOf(m *Machine) (blocks []dataBlock) {
	m.EditDisk(func(fs vfs.FS) {
		dir := fs.PathJoin(Dir, "data", "store")
		for _, name := range slices.Sorted(slices.Values(must.Get(fs.List(dir)))) {
			if strings.HasSuffix(name, ".sst") {
				blocks = append(blocks, blocksOfFile(m, fs, fs.PathJoin(dir, name))...)
			}
		}
	})
	return blocks
}

func blocksOfFile(m *Machine, fs vfs.FS, path string) (blocks []dataBlock) {
	file := must.Get(sstable.NewSimpleReadable(must.Get(fs.Open(path))))
	table, err := sstable.NewReader(context.Background(), file, sstable.ReaderOptions{})
	if err != nil { // the node stopped while it was writing this one
		must.Do(file.Close())
		return nil
	}
	defer table.Close()
	records := must.Get(table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
	defer records.Close()
	for kv := records.First(); kv != nil; kv = records.Next() {
		value, _, err := kv.Value(nil)
		must.Do(err)
		if end := int64(must.Get(table.EstimateDiskUsage(nil, kv.K.UserKey, sstable.NoReadEnv))); blocks == nil || blocks[len(blocks)-1].end != end {
			blocks = append(blocks, dataBlock{machine: m, path: path, end: end})
		}
		last := &blocks[len(blocks)-1]
		last.records = append(last.records, storedRecord{string(kv.K.UserKey), string(value)})
	}
	return blocks
}

func flipBit(fs vfs.FS, path string, at int64) {
	file, b := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), []byte{0}
	must.Get(file.ReadAt(b, at))
	must.Get(file.WriteAt([]byte{b[0] ^ 1}, at))
	must.Do(file.Sync(), file.Close())
}

// wideTable creates a table whose definition, and so its range's state, takes blocks of its own. It returns a text that is in that definition alone.
func (c *Cluster) wideTable(name string) (mark string) {
	columns := `{"name":"id","type":"int64"},{"name":"n","type":"int64"}`
	for range 200 {
		mark = fmt.Sprintf("c%016x%016x%016x", c.Rand.Uint64(), c.Rand.Uint64(), c.Rand.Uint64())
		columns += fmt.Sprintf(`,{"name":%q,"type":"int64","nullable":true}`, mark)
	}
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/tables", fmt.Sprintf(`{"name":%q,"primary_key":["id"],"columns":[%s]}`, name, columns), nil)
	})
	return mark
}

func (c *Cluster) commit(ops ...string) {
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(ops, ",")+`]}`, nil)
	})
}

func putOp(table string, id, n int) string {
	return fmt.Sprintf(`{"op":"put","table":%q,"row":{"id":%d,"n":%d}}`, table, id, n)
}

// column returns n of a table's first three rows, with zero for one that is absent.
func (c *Cluster) column(table string) (values [3]int) {
	for id := range values {
		var got struct{ Row struct{ N int } }
		c.Must(func(m *Machine) error {
			if err := m.Call(http.MethodGet, fmt.Sprintf("/v1/tables/%s/row?id=%d", table, id), "", &got); err != nil && !strings.Contains(err.Error(), "row_not_found") {
				return err
			}
			return nil
		})
		values[id] = got.Row.N
	}
	return values
}

// The node drops each bad block by itself, and so counts as sound by the time of the recovery.
func TestStatesThatAreLostInTurnAreRecoveredWithTheirLatestRows(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		only, serving, marks := c.Storage[0], []string{"w0", "w1", "w2", "w3"}, map[string]string{}
		for _, table := range serving {
			marks[table] = c.wideTable(table)
			c.commit(putOp(table, 0, 1), putOp(table, 1, 1))
		}
		loseState := func(table string) { // and maybe those beside it
			only.Stop()
			for _, b := range blocksOf(only) {
				if slices.ContainsFunc(b.records, func(r storedRecord) bool {
					return strings.Contains(r.value, marks[table]) && !strings.HasPrefix(r.key, metaStateKey)
				}) {
					b.spoil()
				}
			}
			only.Start()
			time.Sleep(outageTime)
			for _, o := range c.Status().Outages {
				serving = slices.DeleteFunc(serving, func(name string) bool { return name == o.Table && len(o.LostState) == 1 })
			}
			if slices.Contains(serving, table) {
				c.Fatalf("the status does not name the lost state of %s", table)
			}
		}
		c.CutLogs(outageTime) // or the ranges would be founded again
		c.Clients.Rest(true)  // a state takes its locks with it
		time.Sleep(outageTime)
		loseState("w0")
		second := serving[0]
		c.commit(putOp(second, 0, 2), fmt.Sprintf(`{"op":"delete","table":%q,"key":{"id":1}}`, second), putOp(second, 2, 2))
		loseState(second)
		c.recoverAll(func() {})
		c.Clients.Rest(false)
		if got := fmt.Sprint(c.column("w0"), c.column(second)); got != "[1 1 0] [2 0 2]" {
			c.Fatalf("the tables have %s", got)
		}
	})
}

func TestARecoveryWithoutAStateServesNoRowThatItsLogHasChangedAndKeepsThoseWrites(t *testing.T) {
	for _, flushed := range []bool{true, false} {
		eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
			c.Clients.Rest(true)
			only, mark, other := c.Storage[0], c.wideTable("wide"), c.wideTable("other")
			c.commit(`{"op":"delete","table":"wide","key":{"id":0}}`)
			var want [3]int
			if flushed {
				c.commit(putOp("wide", 0, 1), putOp("wide", 1, 1))
				want[0] = 1
			}
			c.CutLogs(outageTime)
			c.commit(putOp("wide", 1, 7001))
			c.commit(putOp("wide", 2, 7002), putOp("other", 2, 1))
			time.Sleep(500 * time.Millisecond) // for the commit to reach the log
			only.Kill()
			for _, b := range blocksOf(only) {
				if slices.ContainsFunc(b.records, func(r storedRecord) bool { return strings.Contains(r.value, mark) && !strings.Contains(r.value, other) }) {
					b.spoil()
				}
			}
			only.Start()
			time.Sleep(outageTime)
			c.recoverAll(func() {})
			kept := c.rescued(only, "wide")
			if got := c.column("wide"); got != want || !strings.Contains(kept, `"n":7001`) || !strings.Contains(kept, `"n":7002`) {
				c.Fatalf("the table has %v, and the files %d lines", got, strings.Count(kept, "\n"))
			}
		})
	}
}

// spoilState spoils the blocks that have the state of a wide table's range, but not those of the meta group, which has another's mark too.
func spoilState(m *Machine, mark, other string) {
	for _, b := range blocksOf(m) {
		if slices.ContainsFunc(b.records, func(r storedRecord) bool { return strings.Contains(r.value, mark) && !strings.Contains(r.value, other) }) {
			b.spoil()
		}
	}
}

func TestAReplicaThatLagsOutranksNoneThatHasOnlyLostItsState(t *testing.T) {
	const ifNew, firstDeleted = `{"op":"put","table":"wide","row":{"id":1,"n":2},"if_version":"0"}`, `{"op":"delete","table":"wide","key":{"id":0}}`
	for name, s := range map[string]struct {
		Options
		flushed bool
		want    [3]int
	}{
		"a voter":                  {Options{Storage: 3}, true, [3]int{0, 2, 1}},
		"an observer":              {Options{Storage: 1, Export: 1}, true, [3]int{0, 2, 1}},
		"an observer, and the log": {Options{Storage: 1, Export: 1}, false, [3]int{0, 0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, s.Options, func(c *Cluster) {
				c.Clients.Rest(true)
				mark, other := c.wideTable("wide"), c.wideTable("other")
				c.AwaitWhole()
				c.CutLogs(outageTime)
				c.commit(putOp("wide", 0, 1), putOp("wide", 2, 1))
				time.Sleep(10 * time.Second)
				lagging := c.Machines()[len(c.Machines())-1]
				ahead := Without(c.Storage, lagging)
				lagging.Stop()
				time.Sleep(20 * time.Second)
				_, err := commitOnce(ahead, "last", firstDeleted, ifNew)
				c.check(err)
				if s.flushed {
					c.CutLogs(outageTime)
				}
				for _, m := range ahead {
					if s.flushed {
						m.Stop()
					} else {
						m.Kill()
					}
					spoilState(m, mark, other)
				}
				for _, m := range c.Machines() {
					m.Start()
				}
				time.Sleep(outageTime)
				lost := c.recoverTable("wide", func() {})
				c.recoverTables(func() {})
				if got := c.column("wide"); got != s.want || len(lost) != 1 || len(lost[0].Unreadable) == 0 {
					c.Fatalf("the table has %v, after the recovery %+v", got, lost)
				}
				if _, err := commitOnce(c.Storage, "last", firstDeleted, ifNew); s.flushed && err != nil {
					c.Fatalf("a retry: %v", err)
				} else if !s.flushed && !strings.Contains(c.rescued(ahead[0], "wide"), `"n":2`) {
					c.Fatalf("no file has the logged write")
				}
			})
		})
	}
}
