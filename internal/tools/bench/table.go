package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

const (
	// Each range is a part of the load, unless that would make many tiny parts. Those ranges are split off afterwards.
	leastPartBytes, leastPartsPerNode = 1 << 20, 8

	// A new table's ranges start at half of the size that splits them, or smaller to reach every node.
	rangeBytes    = 128 << 20
	rangesPerNode = 4
	minRangeRows  = 1000

	splitKeys = 10_000 // the most in one request
)

// table is one of a night's tables. All have the same ids, and different values.
type table struct {
	*ledger.Ledger
	name   string
	index  uint8
	schema *schema.Table
	narrow *ledger.Ledger // without one column
}

// tables returns at least one.
func (c Config) tables() (tables []*table, err error) {
	if c.Tables < 1 || c.Tables > maxTables {
		return nil, fmt.Errorf("the number of tables must be from 1 to %d, not %d", maxTables, c.Tables)
	}
	for i := range c.Tables {
		t, spec := &table{name: c.Table, index: uint8(i)}, c.Ledger
		if i > 0 {
			t.name = fmt.Sprintf("%s_%d", c.Table, i+1)
		}
		spec.Rows, spec.Seed = spec.Rows/int64(c.Tables), spec.Seed+uint64(i)<<32
		spec.SkewedTenants = max(spec.SkewedTenants, c.Partners.Slices)
		if t.Ledger, err = ledger.New(spec); err != nil {
			return nil, err
		}
		if t.schema, err = schema.Compile(t.Table(t.name)); err != nil {
			return nil, err
		}
		columns := t.Table(t.name).Columns
		t.narrow = t.Without(columns[len(columns)-2].Name)
		tables = append(tables, t)
	}
	return tables, nil
}

// accountsBefore returns how many accounts come before the start of a range.
func (t *table) accountsBefore(start []byte) int64 {
	return int64(sort.Search(int(t.Accounts()), func(n int) bool {
		key, _ := t.schema.RoutingKey(keyOf(t.Ledger, t.Account(int64(n)))) // the ledger's own keys are valid
		return bytes.Compare(key, start) >= 0
	}))
}

// setUpTable returns once all workers have a table ready, and reports whether they had to load it.
func (w *worker) setUpTable(ctx context.Context, t *table, nodes int64) (loaded bool, err error) {
	var ranges int64
	if w.index == 0 {
		if ranges, err = w.prepareTable(ctx, t, nodes); err != nil {
			return false, err
		}
	}
	if ranges, err = w.team.barrier(ranges); err != nil || ranges == 0 {
		return false, err
	}
	if err := w.loadTable(ctx, t, ranges, nodes); err != nil {
		return false, err
	}
	if _, err := w.team.barrier(0); err != nil {
		return false, err
	}
	if w.index == 0 {
		if err := w.publishTable(ctx, t, ranges, nodes); err != nil {
			return false, err
		}
	}
	_, err = w.team.barrier(0)
	return true, err
}

// rangesFor returns how many ranges a new table is split into.
func (c Config) rangesFor(t *table, nodes int64) int64 {
	switch {
	case c.Ranges > 0:
		return min(int64(c.Ranges), t.Rows)
	case c.Replicas > 0:
		return min(max(1, int64(c.Replicas)*nodes/min(nodes, replicas)/int64(c.Tables)), t.Rows)
	}
	return max(1, t.Rows*int64(t.Width)/rangeBytes, min(nodes*rangesPerNode, t.Rows/minRangeRows))
}

// prepareTable is worker 0's first step. It returns the number of ranges to load,
// which is 0 if it has taken over the table of an earlier run.
func (w *worker) prepareTable(ctx context.Context, t *table, nodes int64) (ranges int64, err error) {
	name, l := t.name, t.Ledger
	if w.cfg.Reload {
		if err := w.client.DeleteTable(ctx, name); err != nil && client.CodeOf(err) != client.TableNotFound {
			return 0, err
		}
	}
	_, err = w.client.Table(ctx, name)
	exists := err == nil
	if !exists && client.CodeOf(err) != client.TableNotFound {
		return 0, err
	}
	if exists {
		if err := w.client.CreateTable(ctx, l.Table(name)); err != nil { // to see that it is the same
			return 0, err
		}
		w.env.Logf("Reading table %s as an earlier run left it", name)
		return 0, w.adoptTable(ctx, t)
	}
	ranges = w.cfg.rangesFor(t, nodes)
	w.env.Logf("Loading %s rows into %d ranges", grouped(l.Rows), ranges)
	_, err = w.client.BeginLoad(ctx, client.LoadRequest{Table: name, Definition: new(l.Table(name))})
	return ranges, err
}

// loadOf returns the load that worker 0 has begun. An earlier run may have left one too.
func (w *worker) loadOf(ctx context.Context, t *table) (client.Load, error) {
	loads, err := w.client.Loads(ctx)
	for _, load := range slices.Backward(loads) {
		if load.Table == t.name {
			return load, nil
		}
	}
	return client.Load{}, cmp.Or(err, errors.New("its load has ended"))
}

func (t *table) partsFor(ranges, nodes int64) int64 {
	return min(ranges, max(t.Rows*int64(t.Width)/leastPartBytes, nodes*leastPartsPerNode))
}

// boundAt returns the key of the nth row, or nil at either end of the table.
func (t *table) boundAt(n int64) json.RawMessage {
	if n == 0 || n == t.Rows {
		return nil
	}
	return keyOf(t.Ledger, t.ID(n))
}

// loadTable sends this worker's share of the parts.
func (w *worker) loadTable(ctx context.Context, t *table, ranges, nodes int64) error {
	load, err := w.loadOf(ctx, t)
	if err != nil {
		return err
	}
	var own []client.LoadPart
	parts := t.partsFor(ranges, nodes)
	firstRow := func(part int64) int64 { return part * ranges / parts * t.Rows / ranges }
	for p := int64(w.index); p < parts; p += int64(w.cfg.Workers) {
		from, end := firstRow(p), firstRow(p+1)
		own = append(own, client.LoadPart{From: t.boundAt(from), To: t.boundAt(end), Write: func(to io.Writer) error { return t.writeRows(to, from, end) }})
	}
	return w.client.SendParts(ctx, load, own, nil)
}

func (t *table) writeRows(to io.Writer, from, end int64) (err error) {
	var line []byte
	for n := from; n < end && err == nil; n++ {
		line = append(t.AppendJSON(line[:0], t.Row(t.ID(n), 0)), '\n')
		_, err = to.Write(line)
	}
	return err
}

// publishTable is worker 0's last step.
func (w *worker) publishTable(ctx context.Context, t *table, ranges, nodes int64) error {
	load, err := w.loadOf(ctx, t)
	if err == nil {
		err = w.client.FinishLoad(ctx, load)
	}
	if err != nil || t.partsFor(ranges, nodes) == ranges {
		return err
	}
	return w.splitTable(ctx, t, ranges)
}

func (w *worker) splitTable(ctx context.Context, t *table, ranges int64) error {
	var keys []json.RawMessage
	for r := int64(1); r < ranges; r++ {
		keys = append(keys, t.boundAt(r*t.Rows/ranges))
	}
	for some := range slices.Chunk(keys, splitKeys) {
		if err := w.client.SplitTable(ctx, t.name, some); err != nil {
			return err
		}
	}
	return nil
}

// exportTo downloads the table as it is now.
func (w *worker) exportTo(ctx context.Context, t *table, sink io.Writer) (client.Export, error) {
	export, err := w.client.CreateExport(ctx, client.ExportRequest{Table: t.name})
	if err != nil {
		return export, err
	}
	err = w.client.Download(ctx, export, sink, client.DownloadOptions{Parallel: 16, Idle: partnerPatience})
	ctx, cancel := tidyContext(ctx)
	defer cancel()
	return export, errors.Join(err, w.client.DeleteExport(ctx, export.ID))
}

func (w *worker) adoptTable(ctx context.Context, t *table) error {
	a := &recordRebuilder{ledger: t, writes: &w.rec.Writes}
	if _, err := w.exportTo(ctx, t, a); err != nil {
		return err
	}
	a.skipTo(t.End())
	w.nextID = max(w.nextID, a.next)
	return a.err
}

// recordRebuilder rebuilds the record of an earlier run from an export: every way in which
// the table differs from a fresh ledger becomes a write at timestamp 0.
type recordRebuilder struct {
	ledger *table
	writes *chunks[write]
	lines  lineSplitter
	next   int64 // the id after the last one seen
	buf    []byte
	err    error
}

// spotCheckEvery is how often a row is compared in full. That only makes a wrong seed or width
// fail early: every copy of the night is compared in full anyway.
const spotCheckEvery = 64

func (a *recordRebuilder) Write(p []byte) (int, error) {
	err := a.lines.split(p, a.row)
	return len(p), errors.Join(err, a.err)
}

func (a *recordRebuilder) row(line []byte) {
	row, err := ledger.ParseJSON(line)
	if err != nil || row.ID < a.next || row.ID > ledger.MaxRows*2 || row.Revision == 0 && !a.ledger.Initial(row.ID) {
		a.refuse("it has the row %.80q", line)
		return
	}
	if row.ID%spotCheckEvery == 0 {
		a.buf = a.ledger.AppendJSON(a.buf[:0], row)
		if !bytes.Equal(a.buf, line) {
			a.refuse("row %d has other values", row.ID)
		}
	}
	a.skipTo(row.ID)
	a.next++
	if row.Revision != 0 {
		a.writes.append(write{ID: row.ID, Table: a.ledger.index, Change: put, Value: int64(row.Revision)})
	}
	if delta := row.Balance - a.ledger.Row(row.ID, row.Revision).Balance; delta != 0 {
		a.writes.append(write{ID: row.ID, Table: a.ledger.index, Change: add, Value: delta})
	}
}

// skipTo notes that the table has no more rows below id.
func (a *recordRebuilder) skipTo(id int64) {
	for ; a.next < min(id, a.ledger.End()) && a.err == nil; a.next++ {
		if a.ledger.IsAccount(a.next) {
			a.refuse("account %d is missing", a.next)
		} else if a.ledger.Initial(a.next) {
			a.writes.append(write{ID: a.next, Table: a.ledger.index, Change: remove})
		}
	}
	a.next = max(a.next, id)
}

func (a *recordRebuilder) refuse(format string, args ...any) {
	if a.err == nil {
		a.err = fmt.Errorf("the table is not a whole ledger of this seed, size and width (%s); --reload replaces it",
			fmt.Sprintf(format, args...))
	}
}
