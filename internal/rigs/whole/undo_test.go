package whole

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// dossier is a wide row, of which most writes change a cell or two.
type dossier struct {
	n     int
	texts [6]string // the last is long
}

func (d dossier) line(id int) string {
	line := fmt.Sprintf(`{"id":%d,"n":%d`, id, d.n)
	for i, text := range d.texts {
		line += fmt.Sprintf(`,"t%d":%q`, i, text)
	}
	return line + "}\n"
}

// dossiers is a table of those with some snapshots, and a model of each.
type dossiers struct {
	*mixture
	rows   map[int]dossier
	held   []string // the snapshots, oldest first
	rowsAt map[string]map[int]dossier
}

const dossierRows = 40

func newDossiers(c *Cluster) *dossiers {
	t := &dossiers{mixture: newMixture(c), rows: map[int]dossier{}, rowsAt: map[string]map[int]dossier{}}
	def := modelTable{}.definition(mixedTable)
	for i := range len(dossier{}.texts) {
		def.Columns = append(def.Columns, client.Column{Name: fmt.Sprint("t", i), Type: "string"})
	}
	c.check(t.admin.CreateTable(t.ctx, def))
	t.change(dossierRows)
	return t
}

func dossierKey(id int) []byte { return fmt.Appendf(nil, `{"id":%d}`, id) }

func (t *dossiers) textFor(column int) (text string) {
	words := 1
	if column == len(dossier{}.texts)-1 {
		words = 100
	}
	for range words {
		text += fmt.Sprintf("%x", t.Rand.Uint64())
	}
	return text
}

// change writes to some rows in one transaction.
func (t *dossiers) change(rows int) {
	var ops []client.Op
	for _, id := range t.Rand.Perm(dossierRows)[:rows] {
		row, exists := t.rows[id]
		switch {
		case exists && t.oneIn(12):
			delete(t.rows, id)
			ops = append(ops, client.Delete(mixedTable, dossierKey(id)))
			continue
		case exists && t.oneIn(2):
			ops = append(ops, client.Add(mixedTable, dossierKey(id), "n", 70))
			row.n += 70
		default:
			for i := range row.texts {
				if !exists || t.oneIn(8) {
					row.texts[i] = t.textFor(i)
				}
			}
			row.n++
			ops = append(ops, client.Put(mixedTable, []byte(row.line(id))))
		}
		t.rows[id] = row
	}
	t.commit(ops...)
}

func (t *dossiers) pin() {
	t.step++
	name := fmt.Sprint("step-", t.step)
	_, err := t.admin.CreateSnapshot(t.ctx, client.SnapshotRequest{Name: name, Tables: []string{mixedTable}})
	t.check(err)
	t.held, t.rowsAt[name] = append(t.held, name), maps.Clone(t.rows)
}

func (t *dossiers) unpin() {
	i := t.Rand.IntN(len(t.held))
	t.check(t.untilSure(func() error { return t.admin.DeleteSnapshot(t.ctx, t.held[i]) }))
	t.held = slices.Delete(t.held, i, i+1)
}

func (t *dossiers) end() {
	for len(t.held) > 0 {
		t.unpin()
	}
	t.admin.Close()
}

// compareAll exports each snapshot, and its changes since each earlier one.
func (t *dossiers) compareAll() {
	for i, name := range t.held {
		var want strings.Builder
		for _, id := range slices.Sorted(maps.Keys(t.rowsAt[name])) {
			want.WriteString(t.rowsAt[name][id].line(id))
		}
		t.wantExport(t.admin, client.ExportRequest{Snapshot: name}, want.String())
		for _, earlier := range t.held[:i] {
			t.wantExport(t.admin, client.ExportRequest{Snapshot: name, Since: earlier}, dossierChanges(t.rowsAt[earlier], t.rowsAt[name]))
		}
	}
}

func dossierChanges(earlier, later map[int]dossier) string {
	var changes strings.Builder
	for id := range dossierRows {
		now, exists := later[id]
		switch {
		case now == earlier[id]:
		case exists:
			changes.WriteString(`{"_op":"upsert",` + now.line(id)[1:])
		default:
			fmt.Fprintf(&changes, `{"_op":"delete","id":%d,"n":null,"t0":null,"t1":null,"t2":null,"t3":null,"t4":null,"t5":null}`+"\n", id)
		}
	}
	return changes.String()
}

func (t *dossiers) split() {
	t.check(t.admin.SplitTable(t.ctx, mixedTable, []json.RawMessage{dossierKey(t.Rand.IntN(dossierRows))}))
}

// wipe has a node's replicas made again, from Raft snapshots.
func (t *dossiers) wipe() {
	t.AwaitWhole()
	victim := t.Pick(t.Machines())
	victim.Kill()
	victim.Wipe()
	victim.Start()
	t.AwaitWhole()
}

func TestInstantsOfWideRowsAreRightThroughFaults(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		table := newDossiers(c)
		defer table.end()
		table.pin()
		deck := []func(){table.pin, table.pin, table.unpin, table.split, table.restart, table.restart, table.wipe}
		for range 3 {
			for _, i := range c.Rand.Perm(len(deck)) {
				deck[i]()
				table.change(15)
				table.change(15)
			}
			table.compareAll()
		}
	})
}

// The nodes stop in turn, so their replicas are of different entries, and a row's undo records may come from another than the row.
func TestInstantsOfWideRowsAreMendedFromSeveralReplicas(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		table := newDossiers(c)
		defer table.end()
		for _, m := range c.Storage {
			m.Restart() // so that their files differ
			c.AwaitWhole()
			table.pin()
			table.change(30)
		}
		for i, m := range c.Shuffled(c.Storage) {
			m.Stop()
			if i == 0 {
				table.change(30)
			}
			time.Sleep(2 * time.Second)
		}
		c.spoilRecords(12)
		c.Mend()
		c.MustServe(outageTime)
		c.check(c.WholeWithin(4 * outageTime))
		table.change(dossierRows)
		table.compareAll()
	})
}
