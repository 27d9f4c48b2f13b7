package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

// changing is a table with every type of column, and snapshots of it, which are named by their numbers.
type changing struct {
	*sliced
	table  *schema.Table
	copies [][]byte // of the snapshots, as NDJSON
}

func (c *Cluster) newChanging() *changing {
	s := &changing{sliced: &sliced{Cluster: c, client: c.connect(c.key), def: slicetest.Definition("mixed", c.Rand)}}
	s.table = must.Get(schema.Compile(s.def))
	c.check(s.client.CreateTable(context.Background(), s.def))
	return s
}

func (s *changing) snapshot() {
	time.Sleep(10 * time.Second) // for its ranges to split
	name := fmt.Sprint(len(s.copies))
	_, err := s.client.CreateSnapshot(context.Background(), client.SnapshotRequest{Name: name, Tables: []string{"mixed"}})
	s.check(err)
	s.whole, err = s.fetch(s.begin(client.ExportRequest{Snapshot: name}))
	s.check(err)
	s.copies = append(s.copies, s.whole)
}

func (s *changing) begin(req client.ExportRequest) client.Export {
	req.Table = "mixed"
	e, err := s.client.StartExport(context.Background(), client.NewIdempotencyKey(), req)
	s.check(err)
	return e
}

func (s *changing) rows() [][]byte { return slices.Collect(bytes.Lines(s.whole)) }

// some returns random rows of the last snapshot.
func (s *changing) some(count int) [][]byte {
	rows := s.rows()
	s.Rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows[:min(count, len(rows))]
}

func (s *changing) write(rows [][]byte, op func(row []byte) client.Op) {
	for chunk := range slices.Chunk(rows, 200) {
		var ops []client.Op
		for _, row := range chunk {
			ops = append(ops, op(row))
		}
		_, err := s.client.Commit(context.Background(), ops...)
		s.check(err)
	}
}

func rewrite(row []byte) client.Op { return client.Op{Op: "put", Table: "mixed", Row: row} }

func (s *changing) remove(row []byte) client.Op {
	return client.Op{Op: "delete", Table: "mixed", Key: must.Get(s.table.AppendKeyJSON(nil, must.Get(s.table.RoutingKey(row))))}
}

// update draws new values for a few of a row's columns.
func (s *changing) update(row []byte) client.Op {
	var cells, others map[string]json.RawMessage
	s.check(errors.Join(json.Unmarshal(row, &cells), json.Unmarshal(slicetest.Row(s.def, s.Rand), &others)))
	for range 1 + s.Rand.IntN(4) {
		if name := s.def.Columns[s.Rand.IntN(len(s.def.Columns))].Name; !slices.Contains(s.def.PrimaryKey, name) {
			cells[name] = others[name]
		}
	}
	return rewrite(must.Get(json.Marshal(cells)))
}

// live takes snapshots, with writes of each kind in between. The table then grows, so that its ranges are not those of any snapshot.
func (s *changing) live(rows int) {
	days := []func(){
		func() {},
		func() { s.write(s.some(8), s.update); s.write(s.some(8), s.remove) },
		func() { s.write(s.some(4), s.remove); s.write([][]byte{slicetest.Row(s.def, s.Rand)}, rewrite) },
		func() { s.write(s.some(rows/3), s.update); s.write(s.some(rows/10), s.remove); s.put(rows / 10) },
		func() {
			back := s.some(50)
			s.write(back[:25], s.update)
			s.write(back[20:40], s.remove)
			s.write(back, rewrite)
		},
		func() { s.write(s.rows()[s.Rand.IntN(rows/4):][:rows/2], s.remove); s.put(rows / 2) },
	}
	s.snapshot()
	s.put(rows / 10)
	s.snapshot()
	s.put(rows)
	s.snapshot()
	for _, i := range s.Rand.Perm(len(days)) {
		days[i]()
		s.snapshot()
	}
	s.write(s.rows(), s.remove)
	s.snapshot()
	s.put(rows * 3 / 2)
}

// pullChanges starts exports of the changes up to each snapshot, and downloads them while during runs.
func (s *changing) pullChanges(during func()) {
	var pulls sync.WaitGroup
	failures := make([]error, 4*len(s.copies))
	for i := range failures {
		later, format, slice := i/4, base.Format(s.Rand.IntN(2)), schema.Slice{}
		earlier := max(0, later-1)
		if i%4 >= 2 {
			earlier = s.Rand.IntN(later + 1)
		}
		if i%2 == 1 {
			slice = slicetest.Slice(s.def, s.Rand)
		}
		req := client.ExportRequest{Snapshot: fmt.Sprint(later), Since: fmt.Sprint(earlier), Format: format.String(), Columns: slice.Columns, Where: slice.Where}
		e := s.begin(req)
		pulls.Go(func() {
			if err := s.leadsTo(e, slicetest.Filter(s.def, slice, s.copies[earlier]), slicetest.Filter(s.def, slice, s.copies[later])); err != nil {
				failures[i] = fmt.Errorf("%s: %w", must.Get(json.Marshal(req)), err)
			}
		})
	}
	during()
	pulls.Wait()
	if s.check(errors.Join(failures...)); s.Logged("does not match its totals") > 0 {
		s.Fatalf("changes were right only at a later try")
	}
}

// leadsTo downloads an export of changes, and checks that those turn one copy into another.
func (s *changing) leadsTo(e client.Export, earlier, later []byte) error {
	changes, err := s.fetch(e)
	if err != nil {
		return err
	}
	if table := must.Get(schema.Compile(*e.Schema)); e.Format == "csv" {
		csv := bytes.TrimPrefix(changes, table.Header(base.CSV))
		for changes = nil; len(csv) > 0; csv = csv[schema.RowLen(base.CSV, csv):] {
			changes = table.AppendLine(changes, base.NDJSON, must.Get(table.ParseLine(base.CSV, csv[:schema.RowLen(base.CSV, csv)])))
		}
	}
	got, err := slicetest.Apply(s.def, earlier, changes)
	if err == nil && !bytes.Equal(got, later) {
		err = fmt.Errorf("the changes lead to %d bytes, which are not the later copy's %d", len(got), len(later))
	}
	return err
}

func (s *changing) deleteSnapshots() {
	for i := range s.copies {
		s.check(s.client.DeleteSnapshot(context.Background(), fmt.Sprint(i)))
	}
}

func TestChangesTurnTheEarlierCopyIntoTheLater(t *testing.T) {
	seeds := 1
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			Run(t, Options{Seed: uint64(seed), Storage: 3, Export: 2 - seed%3}, func(c *Cluster) {
				s := c.newChanging()
				defer s.client.Close()
				s.live(3000)
				s.pullChanges(func() {})

				for _, m := range c.Machines() {
					m.Restart() // so that it has no cache, and does not remember which keys were written
					c.AwaitWhole()
				}
				for _, m := range c.Export {
					m.SetDelay(200 * time.Millisecond) // so that the faults come while the changes are being measured and sent
				}
				s.pullChanges(func() { s.deleteSnapshots(); c.Storm(6, c.Machines()); c.Mend() })
			})
		})
	}
}
