package whole

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// cards is a table of wide rows, of which each write changes only a few cells. A row's versions can be found in blocks by their random texts.
type cards struct {
	*Cluster
	rows     []card
	tagWords int
}

type card struct {
	ID   int    `json:"id"`
	N    int    `json:"n"`
	Memo string `json:"memo"`
	Tag  string `json:"tag"`
}

func (c *Cluster) randomText(words int) string {
	var text strings.Builder
	for range words {
		fmt.Fprintf(&text, "%016x", c.Rand.Uint64())
	}
	return text.String()
}

func newCards(c *Cluster, rows int) *cards {
	t := &cards{Cluster: c, tagWords: 16}
	c.change(http.MethodPost, "/v1/tables", `{"name":"cards","primary_key":["id"],"columns":[{"name":"id","type":"int64"},`+
		`{"name":"n","type":"int64"},{"name":"memo","type":"string"},{"name":"tag","type":"string"}]}`, nil)
	for id := range rows {
		t.rows = append(t.rows, card{ID: id, Memo: c.randomText(200)})
	}
	t.retag()
	return t
}

// retag puts every row with a new tag, and then adds to it.
func (t *cards) retag() {
	var ops []string
	for i := range t.rows {
		row := &t.rows[i]
		row.Tag = t.randomText(t.tagWords)
		ops = append(ops, fmt.Sprintf(`{"op":"put","table":"cards","row":{"id":%d,"n":%d,"memo":%q,"tag":%q}}`, row.ID, row.N, row.Memo, row.Tag))
	}
	t.change(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(ops, ",")+`]}`, nil)
	t.addToAll()
}

func (t *cards) addToAll() {
	var ops []string
	for i := range t.rows {
		t.rows[i].N += 100
		ops = append(ops, fmt.Sprintf(`{"op":"add","table":"cards","key":{"id":%d},"column":"n","delta":100}`, i))
	}
	t.change(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(ops, ",")+`]}`, nil)
}

// flush ends each node's files, so that the next versions go to others.
func (t *cards) flush() {
	for _, m := range t.Storage {
		time.Sleep(time.Second)
		m.Stop()
		m.Start()
		t.AwaitWhole()
	}
}

// layered returns rows that have three versions in three files, and the first two of those.
func layered(c *Cluster) (_ *cards, first, second []card) {
	c.Clients.Rest(true)
	t := newCards(c, 60)
	t.flush()
	first = slices.Clone(t.rows)
	t.retag()
	t.flush()
	second = slices.Clone(t.rows)
	t.addToAll()
	time.Sleep(time.Second)
	for _, m := range c.Storage {
		m.Stop()
	}
	return t, first, second
}

// blocksWith returns a machine's blocks in which one row or patch has all of some texts.
func blocksWith(m *Machine, texts ...string) []dataBlock {
	return slices.DeleteFunc(blocksOf(m), func(b dataBlock) bool {
		return !slices.ContainsFunc(b.records, func(r storedRecord) bool {
			lacks := func(text string) bool { return !strings.Contains(r.value, text) }
			return strings.HasPrefix(r.key, statemachine.RowSpace) && !slices.ContainsFunc(texts, lacks)
		})
	})
}

// spoil spoils the blocks of a machine's rows that have a text.
func (t *cards) spoil(m *Machine, text string) {
	blocks := blocksWith(m, text)
	if len(blocks) == 0 {
		t.Fatalf("%v has no block with %.20q", m, text)
	}
	for _, b := range blocks {
		b.spoil()
	}
}

// missing checks that each row is absent or as it was last written, and returns those that are absent.
func (t *cards) missing() (ids []int) {
	for id, want := range t.rows {
		var got struct{ Row card }
		t.Must(func(m *Machine) error {
			err := m.Call(http.MethodGet, fmt.Sprint("/v1/tables/cards/row?id=", id), "", &got)
			if strings.Contains(fmt.Sprint(err), "row_not_found") {
				ids, got.Row = append(ids, id), want
				return nil
			}
			return err
		})
		if got.Row != want {
			t.Fatalf("row %d is %.20v, and not %.20v", id, got.Row, want)
		}
	}
	return ids
}

// mustHeal ends with every row on every node, each of which has dropped its bad blocks.
func (t *cards) mustHeal() {
	t.Mend()
	t.addToAll()
	t.check(t.WholeWithin(4 * outageTime))
	if missing := t.missing(); len(missing) > 0 {
		t.Fatalf("the rows %v are missing", missing)
	}
}

func TestRowsThatChangeInAFewCellsOutlastABadBlockOnEveryReplica(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		eachSeed(t, Options{Storage: nodes}, func(c *Cluster) {
			table, first, second := layered(c)
			for i, text := range []string{first[55].Memo, second[5].Tag, first[35].Memo}[:nodes] {
				table.spoil(c.Storage[i], text)
			}
			table.mustHeal()
		})
	}
}

func TestARecoveryServesNoRowThatLacksSomeOfItsChanges(t *testing.T) {
	for _, lost := range []string{"memo", "tag"} {
		eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
			table, first, second := layered(c)
			m := c.Storage[0]
			table.spoil(m, map[string]string{"memo": first[30].Memo, "tag": second[30].Tag}[lost])
			m.EditDisk(markBadBlock)
			m.Start()
			time.Sleep(10 * time.Second)
			named := c.recoverAll(func() {})[0].Unreadable
			missing := table.missing()
			if len(missing) == len(table.rows) || slices.ContainsFunc(missing, func(id int) bool { return !within(named, id) }) {
				c.Fatalf("the rows %v are missing, and the recovery named %s", missing, named)
			}
		})
	}
}

func TestADroppedValueLeavesTheDiskThoughLaterWritesChangedOnlyIt(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		table, first, second := layered(c)
		c.Mend()
		c.change(http.MethodPatch, "/v1/tables/cards", `{"drop_columns":["tag"]}`, nil)
		table.addToAll()
		time.Sleep(3 * time.Minute)
		for _, b := range blocksOf(c.Storage[0]) {
			for _, r := range b.records {
				if strings.Contains(r.value, first[7].Tag) || strings.Contains(r.value, second[7].Tag) {
					c.Fatalf("three minutes after the drop, %s has a value", b.path)
				}
			}
		}
		for i := range table.rows {
			table.rows[i].Tag = ""
		}
		table.mustHeal()
	})
}

// editStore writes to a stopped machine's store.
func editStore(m *Machine, edit func(*store.Buffer)) {
	m.EditDisk(func(fs vfs.FS) {
		db := must.Get(store.Open(store.Config{
			FS: fs, Dir: fs.PathJoin(Dir, "data", "store"), CacheBytes: 8 << 20, Version: func() base.Version { return base.LatestVersion },
			Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
		}))
		b := db.NewBuffer()
		edit(b)
		b.Commit()
		db.Flush()
		must.Do(db.Close())
	})
}

// breakRow leaves a stopped machine with a row whose last patch has a wrong base, although all of its blocks are sound.
func (t *cards) breakRow(m *Machine, id int) {
	editStore(m, func(b *store.Buffer) {
		anyRows := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))
		key, record, memo := "", []byte(nil), []byte(t.rows[id].Memo)
		b.Scan(statemachine.RowSpace, statemachine.RowSpace+"\xff", func(found, value []byte) bool {
			if bytes.Contains(value, memo) {
				key, record = string(found), bytes.Clone(value)
			}
			return true
		})
		b.Set(key, bytes.Replace(record, memo, bytes.ToUpper(memo), 1))
		b.Commit()
		head, _, _ := bytes.Cut(record, memo)
		row := record[len(head):]
		b.Patch(key, record, statemachine.Change{Table: anyRows, Base: base.Timestamp(binary.BigEndian.Uint64(record)), Old: row, New: row})
	})
}

func TestARowWhosePatchDoesNotFitIsMendedFromAPeer(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		eachSeed(t, Options{Storage: nodes}, func(c *Cluster) {
			table, _, _ := layered(c)
			for i, m := range c.Storage {
				table.breakRow(m, 10*i)
			}
			c.Mend()
			table.missing()
			c.awaitLogged("the node cannot go on")
			table.mustHeal()
			for _, m := range c.Storage { // with no row left in any cache
				m.Restart()
				table.mustHeal()
			}
		})
	}
}

func TestALoneNodeGivesUpOnlyTheRowWhosePatchDoesNotFit(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		table, _, _ := layered(c)
		m := c.Storage[0]
		table.breakRow(m, 30)
		m.Start()
		time.Sleep(5 * time.Second)
		if m.Call(http.MethodGet, "/v1/tables/cards/row?id=30", "", nil) == nil {
			c.Fatalf("the row was served")
		}
		c.awaitLogged("the store cannot drop its bad blocks yet")
		c.recoverAll(func() {})
		if missing := table.missing(); !slices.Equal(missing, []int{30}) || !strings.Contains(c.rescued(m, "cards"), strings.ToUpper(table.rows[30].Memo)) {
			c.Fatalf("the rows %v are missing, and the node has kept %.100q", missing, c.rescued(m, "cards"))
		}
	})
}

func TestARowIsMendedFromOneReplicasBaseAndAnothersPatch(t *testing.T) {
	eachSeed(t, Options{Storage: 2}, func(c *Cluster) {
		c.Clients.Rest(true)
		table := newCards(c, 60)
		table.flush()
		table.retag()
		time.Sleep(time.Second)
		for _, m := range c.Storage {
			m.Stop()
		}
		table.spoil(c.Storage[0], table.rows[30].Memo)
		table.spoil(c.Storage[1], table.rows[30].Tag)
		table.mustHeal()
	})
}

// The only base that is left is older than that of the only patch, and its tag has another length.
func TestARowIsMendedFromAnOlderBaseWhoseCellsHaveOtherLengths(t *testing.T) {
	eachSeed(t, Options{Storage: 2}, func(c *Cluster) {
		c.Clients.Rest(true)
		table := newCards(c, 60)
		first := table.rows[30]
		table.flush()
		table.tagWords++
		table.retag()
		second := table.rows[30]
		table.flush()
		c.Storage[0].Stop()
		for range 2 { // The fourth layer of files sets off a compaction. That must come now, or it would take in the last patch too.
			editStore(c.Storage[0], func(b *store.Buffer) {
				b.Scan(statemachine.RowSpace, statemachine.RowSpace+"\xff", func(key, value []byte) bool {
					b.Set(string(key), bytes.Clone(value))
					return true
				})
			})
		}
		c.Storage[0].Start()
		c.AwaitWhole()
		table.retag()
		time.Sleep(time.Second)
		for _, m := range c.Storage {
			m.Stop()
		}
		if len(blocksWith(c.Storage[0], first.Tag)) > 0 || len(blocksWith(c.Storage[0], second.Memo, table.rows[30].Tag)) > 0 {
			c.Fatalf("the first machine should have only the second version, and a patch from that to the third")
		}
		table.spoil(c.Storage[0], second.Memo)
		table.spoil(c.Storage[1], second.Tag)
		table.spoil(c.Storage[1], table.rows[30].Tag)
		table.mustHeal()
	})
}
