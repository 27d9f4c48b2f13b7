package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	nodes   []string
	table   *schema.Table
	copies  [][]byte // of the snapshots, as NDJSON
	lasting []string // the columns that all snapshots have; nil if they have no others
}

func (c *Cluster) newChanging() *changing {
	s := &changing{sliced: &sliced{Cluster: c, client: c.connect(c.key), def: slicetest.Definition("mixed", c.Rand)}}
	s.nodes, s.table = c.urls(), must.Get(schema.Compile(s.def))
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
	formats := []string{"ndjson", "csv", "ndjson", "csv", "parquet", "csv.zst"}
	failures := make([]error, 4*len(s.copies))
	for i := range failures {
		later, format, slice := i/4, formats[s.Rand.IntN(len(formats))], schema.Slice{}
		earlier := max(0, later-1)
		if i%4 >= 2 {
			earlier = s.Rand.IntN(later + 1)
		}
		if i%2 == 1 {
			slice = slicetest.Slice(s.def, s.Rand)
		}
		if slice.Columns == nil {
			slice.Columns = s.lasting
		}
		req := client.ExportRequest{Snapshot: fmt.Sprint(later), Since: fmt.Sprint(earlier), Format: format, Columns: slice.Columns, Where: slice.Where}
		e := s.begin(req)
		pulls.Go(func() {
			if err := s.leadsTo(e, slicetest.Filter(s.def, slice, s.copies[earlier]), slicetest.Filter(s.def, slice, s.copies[later])); err != nil {
				failures[i] = fmt.Errorf("%s: %w", must.Get(json.Marshal(req)), err)
			}
		})
	}
	during()
	pulls.Wait()
	s.check(errors.Join(failures...))
	if s.Logged("does not match its totals") > 0 {
		s.Fatalf("changes were right only at a later try")
	}
}

func (s *changing) text(e client.Export) ([]byte, error) {
	if _, err := base.ParseFormat(e.Format); err == nil {
		return s.fetch(e)
	}
	text, _, err := s.decoded(s.nodes, e)
	return text, err
}

// leadsTo downloads an export of changes, and checks that those turn one copy into another.
func (s *changing) leadsTo(e client.Export, earlier, later []byte) error {
	changes, err := s.text(e)
	if err != nil {
		return err
	}
	if table := must.Get(schema.Compile(*e.Schema)); strings.HasPrefix(e.Format, "csv") {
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
	seeds, rows := 1, 1500
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds, rows = 2, 3000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			Run(t, Options{Seed: uint64(seed), Storage: 3, Export: (2 + seed) % 3}, func(c *Cluster) {
				s := c.newChanging()
				defer s.client.Close()
				s.live(rows)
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

func TestChangesGoOnWhileOtherColumnsComeAndGo(t *testing.T) {
	Run(t, Options{Seed: 4, Storage: 3, Export: 1}, func(c *Cluster) {
		s := c.newChanging()
		defer s.client.Close()
		s.put(2000)
		s.snapshot()
		s.write(s.some(300), s.update)
		s.write(s.some(100), s.remove)
		c.Must(func(m *Machine) error {
			return m.Change("PATCH", "/v1/tables/mixed", `{"add_columns":[{"name":"new","type":"int64"}],"drop_columns":["json"]}`, nil)
		})
		s.def.Columns = slices.DeleteFunc(s.def.Columns, func(c schema.Column) bool { return c.Name == "json" })
		for _, column := range s.def.Columns {
			s.lasting = append(s.lasting, column.Name)
		}
		s.put(200)
		s.snapshot()
		s.write(s.some(10), s.update)
		s.snapshot()

		_, err := s.client.CreateExport(context.Background(), client.ExportRequest{Table: "mixed", Snapshot: "2", Since: "0"})
		if client.CodeOf(err) != client.BadRequest || !strings.Contains(err.Error(), `have changed since snapshot "0"`) {
			c.Fatalf("the changes of all columns got %v", err)
		}
		s.pullChanges(s.deleteSnapshots)
	})
}

func TestChangesScanOnlyThePiecesWithInsertsThatNoNodeRemembers(t *testing.T) {
	Run(t, Options{Seed: 5, Storage: 1}, func(c *Cluster) {
		s := c.newChanging()
		defer s.client.Close()
		s.put(8000)
		s.snapshot()
		// Two neighbours take turns, so their piece has as many rows at both instants.
		rows := s.rows()
		s.write(rows[:1], s.remove)
		s.snapshot()
		s.write(s.some(30), s.update)
		s.write(rows[:1], rewrite)
		s.write(rows[1:2], s.remove)
		s.snapshot()
		c.Storage[0].Stop()
		c.Storage[0].Start()
		c.AwaitWhole()

		c.check(s.leadsTo(s.begin(client.ExportRequest{Snapshot: "2", Since: "1"}), s.copies[1], s.copies[2]))
		metric := regexp.MustCompile(`(?m)^tidemark_export_surveyed_bytes_total (.*)`).FindSubmatch(must.Get(s.client.Metrics(context.Background())))
		if scanned := must.Get(strconv.ParseFloat(string(metric[1]), 64)); scanned > float64(len(s.whole)/10) || s.Logged("does not match its totals") > 0 {
			c.Fatalf("finding 32 changes counted as scanning %.0f bytes, of a table of %d, or needed a second try", scanned, len(s.whole))
		}
		s.deleteSnapshots()
	})
}
