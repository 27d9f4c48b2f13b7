package whole

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// queue is a table that is appended to and purged, with some snapshots, and a model of each. Its writes have no idempotency keys, whose records would keep its ranges.
type queue struct {
	*mixture
	rows map[int]int
	end  int // above every id so far
	held []queueInstant
}

type queueInstant struct {
	name string
	rows map[int]int
}

const rowsInRange = 4

func newQueue(c *Cluster) *queue {
	q := &queue{mixture: newMixture(c), rows: map[int]int{}}
	c.check(q.admin.CreateTable(q.ctx, modelTable{}.definition(mixedTable)))
	return q
}

func (q *queue) close() {
	q.keepInstants(0)
	q.admin.Close()
}

func queueLine(id, n int) string { return fmt.Sprintf(`{"id":%d,"n":%d}`+"\n", id, n) }

func (q *queue) put(ids ...int) {
	q.step++
	var ops []string
	for _, id := range ids {
		q.rows[id], ops = q.step, append(ops, fmt.Sprintf(`{"op":"put","table":%q,"row":%s}`, mixedTable, queueLine(id, q.step)))
	}
	q.Must(func(m *Machine) error {
		return m.Call(http.MethodPost, "/v1/txn", `{"ops":[`+strings.Join(ops, ",")+`]}`, nil)
	})
}

func (q *queue) splitAt(ids ...int) {
	var keys []json.RawMessage
	for _, id := range ids {
		keys = append(keys, dossierKey(id))
	}
	q.Must(func(*Machine) error { return q.admin.SplitTable(q.ctx, mixedTable, keys) })
}

// grow appends so many ranges of rows.
func (q *queue) grow(ranges int) {
	var ids, starts []int
	for id := q.end; id < q.end+ranges*rowsInRange; id++ {
		ids = append(ids, id)
		if id%rowsInRange == 0 {
			starts = append(starts, id)
		}
	}
	q.end += len(ids)
	q.put(ids...)
	q.splitAt(starts...)
}

func (q *queue) purge(from, end int) {
	where := []client.Condition{{Column: "id", Op: ">=", Value: fmt.Append(nil, from)}, {Column: "id", Op: "<", Value: fmt.Append(nil, end)}, {Column: "n", Op: ">", Value: []byte("0")}}
	q.Must(func(*Machine) error {
		_, err := q.admin.DeleteRows(q.ctx, client.DeleteRowsRequest{Table: mixedTable, Where: where})
		return err
	})
	maps.DeleteFunc(q.rows, func(id, _ int) bool { return from <= id && id < end })
}

func (q *queue) pin() {
	q.step++
	name := fmt.Sprint("queue-", q.step)
	q.Must(func(*Machine) error {
		_, err := q.admin.CreateSnapshot(q.ctx, client.SnapshotRequest{Name: name, Tables: []string{mixedTable}})
		return err
	})
	q.held = append(q.held, queueInstant{name, maps.Clone(q.rows)})
}

func (q *queue) keepInstants(count int) {
	for ; len(q.held) > count; q.held = q.held[1:] {
		q.check(q.untilSure(func() error { return q.admin.DeleteSnapshot(q.ctx, q.held[0].name) }))
	}
}

// compareAll exports the table and each snapshot: whole, in a slice, and as the changes since each earlier one.
func (q *queue) compareAll() {
	for i, at := range append(slices.Clone(q.held), queueInstant{"", q.rows}) {
		var want strings.Builder
		for _, id := range slices.Sorted(maps.Keys(at.rows)) {
			want.WriteString(queueLine(id, at.rows[id]))
		}
		q.wantExport(q.admin, client.ExportRequest{Snapshot: at.name}, want.String())
		q.wantExport(q.admin, client.ExportRequest{Snapshot: at.name, Where: []client.Condition{{Column: "n", Op: ">", Value: []byte("0")}}}, want.String())
		for j := 0; j < i && at.name != ""; j++ {
			q.wantExport(q.admin, client.ExportRequest{Snapshot: at.name, Since: q.held[j].name}, q.changes(q.held[j].rows, at.rows))
		}
	}
}

func (q *queue) changes(earlier, later map[int]int) string {
	var changes strings.Builder
	for id := range q.end {
		switch {
		case earlier[id] == later[id]:
		case later[id] != 0:
			changes.WriteString(`{"_op":"upsert",` + queueLine(id, later[id])[1:])
		default:
			fmt.Fprintf(&changes, `{"_op":"delete","id":%d,"n":null}`+"\n", id)
		}
	}
	return changes.String()
}

// probe reads a key at every node that answers.
func (q *queue) probe(id int) {
	for _, m := range q.Machines() {
		var got struct{ Row struct{ N int } }
		err := m.Call(http.MethodGet, fmt.Sprintf("/v1/tables/%s/row?id=%d", mixedTable, id), "", &got)
		if (err == nil || strings.Contains(err.Error(), "row_not_found")) && got.Row.N != q.rows[id] {
			q.Fatalf("%v gives %d for row %d, and the model %d", m, got.Row.N, id, q.rows[id])
		}
	}
}

// wantRanges waits for a minute until the table has so many ranges. The cluster must then become whole.
func (q *queue) wantRanges(count int) {
	if !Await(time.Minute, func() bool { return len(q.rangesOf(mixedTable)) == count }) {
		q.Fatalf("the table has %d ranges, and should have %d", len(q.rangesOf(mixedTable)), count)
	}
	q.AwaitWhole()
}

func (q *queue) wantRangesToStay(count int) {
	time.Sleep(30 * time.Second)
	if got := len(q.rangesOf(mixedTable)); got != count {
		q.Fatalf("the table has %d ranges, and should still have %d", got, count)
	}
}

func TestEmptyRangesAreRetiredOnceNoInstantSeesTheirRows(t *testing.T) {
	eachSeed(t, Options{Storage: 4, Export: 2}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		q.grow(12)
		q.pin()
		q.purge(0, 34)
		q.splitAt(1000, 2000, 3000)
		q.wantRangesToStay(16)

		q.pin()
		q.splitAt(33) // so that a piece with rows begins in a range that is retired
		q.put(33)
		q.purge(33, 34)
		q.compareAll()
		q.keepInstants(1)
		q.wantRanges(9) // the first, which has never had a row, the successor, four with rows, and three that were split off on purpose
		q.put(3, 17, 32)
		q.pin()
		q.compareAll()
		q.probe(17)

		q.keepInstants(0)
		q.put(1000, 2000)
		q.purge(0, 5000)
		q.wantRanges(3)
		q.compareAll()
	})
}

func TestAnIdempotencyRecordKeepsItsRangeUntilItExpires(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		q.commit(client.Put(mixedTable, []byte(queueLine(9, 1))))
		q.grow(5)
		q.purge(0, q.end)
		q.wantRanges(4)
		q.retry()
		q.probe(9)
		time.Sleep(24 * time.Minute)
		q.wantRanges(2)
	})
}

// The faults and the writes come at about the moment at which the ranges freeze.
func TestRetiringSurvivesFaultsAndRaces(t *testing.T) {
	eachSeed(t, Options{Storage: 4, Export: 1}, func(c *Cluster) {
		q := newQueue(c)
		defer q.close()
		for range 3 {
			q.grow(6)
			q.keepInstants(0)
			q.purge(0, q.end-rowsInRange)
			q.pin()
			retired := c.Logged("freezing empty ranges")
			for began := time.Now(); c.Logged("freezing empty ranges") == retired && time.Since(began) < time.Minute; {
				time.Sleep(time.Millisecond)
			}
			c.Linger(100 * time.Millisecond)
			id := c.Rand.IntN(q.end)
			oneOf(c,
				func() { q.put(id) },
				q.pin,
				func() { q.splitAt(id); q.put(id) },
				func() { c.End(c.Oracle()) },
				func() { c.Silence(c.Pick(c.Storage)) },
				func() { c.Storm(3, c.Storage) },
				func() {
					for _, m := range c.Machines() {
						m.PowerOff()
					}
				},
			)
			q.probe(id)
			c.Linger(10 * time.Second)
			c.Mend()
			c.AwaitWhole()
			q.put(id)
			q.probe(id)
			q.compareAll()
		}
		q.keepInstants(0)
		q.purge(0, q.end)
		q.wantRanges(2)
	})
}

// One node comes back with rows of retired ranges, and with a replica that has yet to split into both retired and living ones.
func TestAnOldDiskBringsNoRetiredRangeBack(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		q := newQueue(c)
		defer q.close()
		q.grow(3)
		c.AwaitWhole()
		victim := c.Pick(c.Machines())
		old := victim.Image()
		q.grow(3)
		q.purge(0, 20)
		q.wantRanges(3)
		q.put(5)
		victim.PutBack(old)
		victim.Start()
		for range 10 {
			q.probe(c.Rand.IntN(q.end))
			c.Linger(time.Second)
		}
		q.wantRanges(3)
		c.End(c.Pick(Without(c.Storage, victim)))
		q.put(6, 21)
		q.compareAll()
	})
}

func TestSuccessorsAndFrozenRangesCanBeRecovered(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		defer c.Clients.Recovering()()
		q := newQueue(c)
		defer q.close()
		q.grow(6)
		q.purge(0, 20)
		for c.Logged("freezing empty ranges") == 0 {
			time.Sleep(time.Millisecond)
		}
		c.Linger(5 * time.Second)
		lost := c.Shuffled(c.Storage)[:2]
		ids := c.idsOf(lost)
		for _, m := range lost {
			m.PowerOff()
		}
		c.recoverMeta(ids...)
		c.replaceAndHeal(lost)
		q.compareAll()
		q.put(1, 9)
		q.grow(2)
		q.purge(0, q.end)
		q.put(7)
		q.compareAll()
	})
}

// purge deletes the table's last rows, and waits for two ranges that it has emptied to become one.
func (m *mixture) purge() {
	(&queue{mixture: m, rows: map[int]int{}}).putInRangesOfTheirOwn(100, 101)
	from, ranges := 1+m.Rand.IntN(modelRows), len(m.rangesOf(mixedTable))
	_, err := m.admin.DeleteRows(m.ctx, client.DeleteRowsRequest{Table: mixedTable, Where: []client.Condition{{Column: "id", Op: ">=", Value: fmt.Append(nil, from)}}})
	m.check(err)
	for id := from; id < modelRows; id++ {
		m.table.remove(id)
	}
	if !Await(time.Minute, func() bool { return len(m.rangesOf(mixedTable)) == ranges-1 }) {
		m.Fatalf("step %d: the table still has %d ranges", m.step, ranges)
	}
}

func (q *queue) putInRangesOfTheirOwn(ids ...int) {
	q.put(ids...)
	q.splitAt(ids...)
}

func TestNoStepOfAPurgeThatComesAgainDeletesALaterWrite(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		take := func(after string) (step client.RowsDeleted) {
			body := fmt.Sprintf(`{"where":[{"column":"id","op":">=","value":0}],"after":%q}`, after)
			c.check(c.Storage[0].Call(http.MethodPost, "/v1/tables/"+mixedTable+"/delete-rows", body, &step))
			return step
		}
		q.put(1, 2, 3)
		first := take("")
		must.Equal(t, "the second step", take(first.Next), client.RowsDeleted{Matched: 3, Deleted: 3, Done: true})
		q.put(1, 2, 3)
		must.Equal(t, "what the first deletes when it comes again", take("").Deleted, int64(0))
		must.Equal(t, "the second, when it does", take(first.Next), client.RowsDeleted{Matched: 3, Busy: 3, Done: true})
	})
}

func TestAPurgeWaitsForAnExportWithABudget(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		var ids []int
		for id := range 2000 {
			ids = append(ids, id)
		}
		q.put(ids...)
		e, err := q.admin.CreateExport(q.ctx, client.ExportRequest{Table: mixedTable, StorageBudgetBytes: new(int64(8000))})
		c.check(err)
		var step client.RowsDeleted
		for range 2 { // the first step deletes nothing
			body := fmt.Sprintf(`{"where":[{"column":"id","op":">=","value":0}],"after":%q}`, step.Next)
			c.check(c.Export[0].Call(http.MethodPost, "/v1/tables/"+mixedTable+"/delete-rows", body, &step))
		}
		waits := 0
		done, err := q.admin.DeleteRows(q.ctx, client.DeleteRowsRequest{
			Table: mixedTable, Where: []client.Condition{{Column: "id", Op: ">=", Value: []byte("0")}}, After: step.Next,
			Progress: func(now client.RowsDeleted) {
				if now.WaitingFor != "" {
					waits++
				}
				if waits == 5 {
					waits++
					var rows strings.Builder
					c.check(errors.Join(q.admin.Download(q.ctx, e, &rows, client.DownloadOptions{Renew: client.NoRenewal}), q.admin.DeleteExport(q.ctx, e.ID)))
				}
			},
		})
		if err != nil || waits < 5 || step.Deleted == 0 || step.Deleted+done.Deleted != 2000 || c.Logged("rows deleted") == 0 {
			c.Fatalf("the purge gives %+v and then %+v, %v, after %d waits", step, done, err, waits)
		}
		q.wantExport(q.admin, client.ExportRequest{}, "")
	})
}
