package postgres

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// work is what one try does to one table.
type work struct {
	*plan
	table *schema.Table // see [lenient]
	files string        // what the paths of its working files begin with

	base    string // has the rows that were there; empty if they are of no use
	fetched string // has the export; empty if the table holds that
	hashes  string // see [contents]
	// changes is nil if all rows are to be replaced.
	changes *changes
	// misfitted says that its changes have failed in an earlier try.
	misfitted bool
}

// changes has the lines that turn a base into an export.
type changes struct {
	deleted, updated, inserted lines
	differs                    []bool // by column, in any updated row
}

// lines is a file of NDJSON.
type lines struct {
	path string
	rows int64
}

func (w *work) contents() contents { return contents{w.want, w.hashes} }

// changesNothing reports whether the table has the export's rows, and its record describes those.
func (w *work) changesNothing() bool {
	if w.reshapes() || w.changes == nil || w.changes.deleted.rows+w.changes.updated.rows+w.changes.inserted.rows > 0 {
		return false
	}
	last := w.found.last
	return last != nil && last.Resembles(w.want) && (last.Hashes == "" || last.Hashes == w.hashes)
}

// errMoved says that the catalog has changed since a try began.
var errMoved = errors.New("somebody has changed a table's columns meanwhile")

// misfit says that a table's changes did not give its export. Replacing all of its rows may, or where that is not allowed, comparing them again.
type misfit struct {
	plan *plan
	error
}

// Take implements [mirror.Target].
func (t *Target) Take(ctx context.Context, order *mirror.Order) (mirror.Copy, error) {
	misfitted := map[string]bool{}
	for {
		err := t.try(ctx, order, misfitted)
		m, misfits := errors.AsType[misfit](err)
		if !misfits && !errors.Is(err, errMoved) {
			return t.held, t.explain(err)
		} else if !misfits {
			continue
		}
		misfitted[m.plan.want.Table] = true
		if !m.plan.found.reacts {
			t.options.Notify(fmt.Sprintf("loading table %q afresh, because its changes did not apply, as when someone has altered it: %v", m.plan.want.Table, m.error))
		}
	}
}

func (t *Target) try(ctx context.Context, order *mirror.Order, misfitted map[string]bool) error {
	plans, err := t.plan(ctx, order.Copy.Tables)
	if err != nil {
		return err
	}
	works := make([]*work, len(plans))
	for i, p := range plans {
		w := &work{plan: p, files: fmt.Sprintf("%s%d.", t.workDir, i), misfitted: misfitted[p.want.Table]}
		works[i] = w
		if w.table, err = lenient(p.def); err == nil && p.found != nil && !p.rekeys && (!w.misfitted || p.found.reacts) {
			err = t.readBase(ctx, w, order.Holds(i))
		}
		if err != nil {
			return inTable(p, err)
		}
	}
	if err := t.fetch(ctx, order, works); err != nil {
		return err
	}
	changed := slices.ContainsFunc(works, func(w *work) bool { return !w.changesNothing() })
	if t.held.MayStandFor(order.Copy) && !changed && slices.EqualFunc(t.held.Tables, order.Copy.Tables, mirror.Table.Resembles) {
		return nil
	}
	if err := t.publish(ctx, order.Copy, works); err != nil {
		return err
	}
	for _, left := range t.held.Tables {
		if !slices.ContainsFunc(plans, func(p *plan) bool { return p.want.Table == left.Table }) {
			t.options.Notify(fmt.Sprintf("table %q is not in this copy, so it stays at the instant %s until you drop it", left.Table, t.held.SnapshotTS))
		}
	}
	t.held = order.Copy
	return t.showNew(ctx)
}

func inTable(p *plan, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %q: %w", p.want.Table, err)
}

// readBase writes the rows that a table has to a file, with the export's columns. given says that it has been given this export before.
func (t *Target) readBase(ctx context.Context, w *work, given bool) error {
	file, err := os.Create(w.files + "base")
	if err != nil {
		return err
	}
	sum, err := t.readInOrder(ctx, w.kept(), file)
	if err = cmp.Or(err, file.Close()); err == nil {
		w.base, err = file.Name(), t.checkUnaltered(ctx, w, sum)
	}
	switch {
	case errors.Is(err, errOtherRows) && w.found.last != nil:
		t.options.Notify(fmt.Sprintf("loading table %q afresh, because someone has altered it: %v", w.want.Table, err))
	case errors.Is(err, errOtherRows):
	case err != nil:
		return err
	case given && w.wasGivenWanted():
		w.changes, w.hashes = new(changes), w.found.last.Hashes
	}
	return nil
}

// checkUnaltered fails with errOtherRows if a table is known to differ from what the last sync left. sum is that of its base.
func (t *Target) checkUnaltered(ctx context.Context, w *work, sum totals) error {
	f := w.found
	if f.last == nil {
		return nil
	} else if reflect.DeepEqual(f.lastLayout.def, w.def) {
		return sum.mustBe(*f.last)
	}
	for _, c := range f.lastLayout.def.Columns {
		if f.columns[f.lastLayout.names[c.Name]].typ != c.Type {
			if !survivors(f.lastLayout.def, w.def)[c.Name] { // it had to go anyway, and may have been in the way
				return nil
			}
			return fmt.Errorf("%w: column %q has gone", errOtherRows, c.Name)
		}
	}
	return t.check(ctx, f.lastLayout, *f.last)
}

// fetch downloads the tables that the database lacks, and finds their changes.
func (t *Target) fetch(ctx context.Context, order *mirror.Order, works []*work) error {
	var lacking []int
	var jobs []pull.Job
	var exports []client.Export
	for i, job := range order.Jobs {
		if works[i].changes == nil {
			job.Base = works[i].base
			lacking, jobs, exports = append(lacking, i), append(jobs, job), append(exports, order.Exports[i])
		}
	}
	staged, err := pull.Stage(ctx, t.workDir+"staging/", jobs, exports)
	if err != nil {
		return err
	}
	for n, i := range lacking {
		w := works[i]
		w.fetched, order.Sums[i].Export = staged[n].Path, staged[n].Sums.Export
		if w.hashes, err = hashesOf(ctx, w.fetched); err != nil {
			return err
		}
		if w.base == "" {
			continue
		}
		w.changes, err = w.compare(ctx)
		if _, ofFiles := errors.AsType[*os.PathError](err); ofFiles || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		} // any other error is of a row that Tidemark could not have, such as a second with one key, and so all are replaced
	}
	return nil
}

// hashesOf returns the [digest.Sum] of a file of NDJSON.
func hashesOf(ctx context.Context, path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var sum digest.Sum
	var line []byte
	lines := bufio.NewScanner(base.ContextReader(ctx, file))
	lines.Buffer(make([]byte, batchBytes), math.MaxInt)
	for lines.Scan() {
		line = append(append(line[:0], lines.Bytes()...), '\n')
		sum.AddRow(line)
	}
	return sum.String(), lines.Err()
}

// compare writes the changes from the base to the export.
func (w *work) compare(ctx context.Context) (_ *changes, err error) {
	c := &changes{lines{path: w.files + "deleted"}, lines{path: w.files + "updated"}, lines{path: w.files + "inserted"}, make([]bool, len(w.def.Columns))}
	out := map[*lines]*bufio.Writer{}
	for _, l := range []*lines{&c.deleted, &c.updated, &c.inserted} {
		file, err := os.Create(l.path)
		if err != nil {
			return nil, err
		}
		defer file.Close() // what is lost in it fails the proof
		out[l] = bufio.NewWriterSize(file, batchBytes)
	}
	earlier, err := os.Open(w.base)
	if err != nil {
		return nil, err
	}
	defer earlier.Close()
	later, err := os.Open(w.fetched)
	if err != nil {
		return nil, err
	}
	defer later.Close()
	err = pull.EachChangedLine(w.table, base.ContextReader(ctx, earlier), base.ContextReader(ctx, later), func(was, now []byte, columns []int) error {
		for _, i := range columns {
			c.differs[i] = true
		}
		to, line := &c.updated, now
		if was == nil {
			to = &c.inserted
		} else if now == nil {
			to, line = &c.deleted, was
		}
		to.rows++
		_, err := out[to].Write(line)
		return err
	})
	for _, writer := range out {
		err = cmp.Or(err, writer.Flush())
	}
	if err != nil {
		return nil, err
	}
	return c, os.Remove(w.base)
}
