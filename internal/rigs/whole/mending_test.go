package whole

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// spoilRecords spoils some blocks of the tables' records on each node, but leaves each record readable on some node.
// The first keeps its outcomes. Nothing can tell whether bad blocks that overlap have hidden one, so they would stay until those expire.
func (c *Cluster) spoilRecords(each int) {
	const spaces = statemachine.RowSpace + statemachine.HistorySpace + statemachine.PieceSpace
	var blocks []dataBlock
	readers, spoilt := map[storedRecord][]*Machine{}, map[*Machine]int{}
	for i, m := range c.Storage {
		for _, b := range blocksOf(m) {
			if space := b.records[0].key[:1]; strings.Contains(spaces, space) || i > 0 && space == statemachine.RepeatSpace {
				blocks = append(blocks, b)
				for _, r := range b.records {
					readers[r] = append(readers[r], m)
				}
			}
		}
	}
	for _, i := range c.Rand.Perm(len(blocks)) {
		b, after := blocks[i], ""
		if i > 0 && blocks[i-1].machine == b.machine && blocks[i-1].path == b.path {
			after = blocks[i-1].records[len(blocks[i-1].records)-1].key
		}
		hidden := slices.DeleteFunc(slices.Collect(maps.Keys(readers)), func(r storedRecord) bool {
			return r.key < cmp.Or(after, b.records[0].key) || r.key > b.records[len(b.records)-1].key
		})
		if spoilt[b.machine] < each && !slices.ContainsFunc(hidden, func(r storedRecord) bool { return len(Without(readers[r], b.machine)) == 0 }) {
			for _, r := range hidden {
				readers[r] = Without(readers[r], b.machine)
			}
			b.spoil()
			spoilt[b.machine]++
		}
	}
	c.Note(fmt.Sprint("bad blocks on each node: ", slices.Collect(maps.Values(spoilt))))
}

// The nodes stop in turn under load, so their copies are of different entries.
func TestRangesWithBadBlocksOnEveryReplicaComeBackByThemselves(t *testing.T) {
	needLongStories(t)
	for _, nodes := range []int{2, 3} {
		eachSeed(t, Options{Storage: nodes}, func(c *Cluster) {
			table := newMemos(c, 40)
			for _, m := range c.Storage {
				m.Restart() // so that their files differ
				c.AwaitWhole()
				for range 10 {
					c.Must(func(m *Machine) error { return table.put(m, c.Rand.IntN(40)) })
				}
			}
			for _, i := range c.Rand.Perm(nodes) {
				c.Storage[i].Stop()
				time.Sleep(2 * time.Second)
			}
			c.spoilRecords(12)
			c.Mend()
			c.MustServe(outageTime)
			c.check(c.WholeWithin(4 * outageTime))
		})
	}
}

func TestAMendedPairOutlastsItsSecondNode(t *testing.T) {
	must.Equal(t, "the failure", shownBy(t, Options{Storage: 2}, func(c *Cluster) error {
		first, table := c.Oracle(), newMemos(c, 30)
		c.check(c.WholeWithin(2 * time.Minute))
		first.Stop()
		table.spoil(first, 15)
		first.Start()
		c.check(serves(first, "/v1/tables/memos/row?id=15"))
		time.Sleep(time.Minute)
		c.check(c.WholeWithin(2 * time.Minute))
		Without(c.Storage, first)[0].Stop()
		time.Sleep(5 * time.Second)
		return serves(first, counterRow)
	})(), nil)
}

// spoilWithFilter also spoils the filter of the block's file, which then rules out no key.
func (b dataBlock) spoilWithFilter() {
	b.machine.EditDisk(func(fs vfs.FS) {
		table := must.Get(sstable.NewReader(context.Background(), must.Get(sstable.NewSimpleReadable(must.Get(fs.Open(b.path)))), sstable.ReaderOptions{}))
		filter := must.Get(table.Layout()).Filter[0]
		must.Do(table.Close())
		flipBit(fs, b.path, int64(filter.Offset))
	})
	b.spoil()
}

// The first node cannot read a row. The second has it beneath a bad block that has only the first row and the last.
func TestARowIsMendedFromBeneathABadBlockThatNeverHadIt(t *testing.T) {
	hideBeneath(t, nil, func(c *Cluster, isCurrent func()) {
		c.check(serves(c.Storage[0], hiddenRow))
		isCurrent()
		c.check(c.WholeWithin(4 * outageTime))
	})
}

// The range has deleted rows since that version, so its sums cannot show that this row was not among them.
func TestARowBeneathABadBlockIsNotServedIfItMayHaveBeenDeleted(t *testing.T) {
	hideBeneath(t, []int{14, 16}, func(c *Cluster, _ func()) {
		if serves(c.Storage[0], hiddenRow) == nil {
			c.Fatalf("the row was served")
		}
		if named := c.recoverAll(func() {})[0].Unreadable; !within(named, 15) {
			c.Fatalf("the recovery named only %s", named)
		}
	})
}

const hiddenRow = "/v1/tables/memos/row?id=15"

func hideBeneath(t *testing.T, deleted []int, then func(c *Cluster, isCurrent func())) {
	eachSeed(t, Options{Storage: 2}, func(c *Cluster) {
		c.Clients.Rest(true)
		table := newMemos(c, 0)
		c.AwaitWhole() // or a new replica's flush could put the row in one block with another table's, which has deletions
		table.may = make([][]string, 30)
		for id := range table.may {
			c.Must(func(m *Machine) error { return table.put(m, id) })
		}
		memo, version := table.current(15)
		for _, m := range c.Storage {
			m.Stop() // which flushes the rows
			m.Start()
			c.AwaitWhole()
		}
		for _, id := range []int{0, 29} {
			c.Must(func(m *Machine) error { return table.put(m, id) })
		}
		for _, id := range deleted {
			c.change(http.MethodPost, "/v1/txn", fmt.Sprintf(`{"ops":[{"op":"delete","table":"memos","key":{"id":%d}}]}`, id), nil)
		}
		time.Sleep(time.Second)
		for _, m := range c.Storage {
			m.Stop()
		}
		table.spoil(c.Storage[0], 15)
		for _, b := range blocksOf(c.Storage[1]) {
			if slices.ContainsFunc(b.records, func(r storedRecord) bool { return strings.Contains(r.value, table.may[29][0]) }) {
				b.spoilWithFilter()
			}
		}
		c.Mend()
		then(c, func() {
			if got, at := table.current(15); got != memo || at != version {
				c.Fatalf("the row is %.20q at version %s, and was %.20q at %s", got, at, memo, version)
			}
		})
	})
}
