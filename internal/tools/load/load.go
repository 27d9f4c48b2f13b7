// Package load puts the rows of a file into a table.
//
// The text is cut into chunks of whole records, chunks are converted in parallel, and a [writer]
// gathers the rows into one-range transactions. The invariants:
//
//   - The table ends as if the rows had been put one by one: a key's last row wins. So loading
//     a file again is harmless. But a key that the user has just chosen must not repeat.
//   - A value is read in one way or refused. Where two readings are left, the error says which
//     option decides. Strings are never altered.
//   - A file that can be read twice is checked whole before anything is written. From a pipe,
//     exactly the rows before the first bad line are written.
//   - A table is made only from the whole input, so a pipe is first copied to a file for that. So is a compressed one.
//   - Memory use does not follow the size of the input, but for an index entry per chunk.
package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const progressGap = 100 * time.Millisecond

// Cluster is the part of [client.Client] that loading needs.
type Cluster interface {
	Table(ctx context.Context, name string) (client.Table, error)
	CreateTable(ctx context.Context, table client.Table) error
	Status(ctx context.Context) (client.Status, error)
	Ranges(ctx context.Context, table string) ([]client.Range, error)
	SplitTable(ctx context.Context, table string, keys []json.RawMessage) error
	Commit(ctx context.Context, ops ...client.Op) (client.Timestamp, error)
	CreateExport(ctx context.Context, req client.ExportRequest) (client.Export, error)
	DeleteExport(ctx context.Context, id string) error
	Download(ctx context.Context, export client.Export, w io.Writer, opts client.DownloadOptions) error
	Exports(ctx context.Context) ([]client.Export, error)
	CountRows(ctx context.Context, table string) (int64, error)
}

// Options say what the input itself cannot. The zero value suits most files.
type Options struct {
	// CreateKey, if set, creates a missing table from the input, with these columns as its key.
	CreateKey []string
	// KeepLast allows a key to repeat in spite of CreateKey. Without CreateKey it always may.
	KeepLast bool
	// Verbatim loads a line that looks like no data as a row, and keeps backslashes as text.
	// With CreateKey, a column of numbers or dates that have two readings becomes text.
	Verbatim bool
	// Merge lets a copy of the table be loaded beside rows that the copy lacks.
	Merge bool
	// DryRun checks the input and changes nothing.
	DryRun bool

	Format      string // "ndjson", "csv", or "" to tell by the content
	Delimiter   byte   // of CSV fields, or 0 to tell by the content
	Quoting     Quoting
	SkipLines   int    // lines to ignore at the top
	NoHeader    bool   // the CSV has the table's columns in order
	SkipUnknown bool   // ignore columns that the table lacks
	Null        string // another spelling of null in CSV, such as \N or ""
	KeepEmpty   bool   // "" is the empty string even in a CSV that quotes every field
	DecimalMark byte   // '.', ',' or 0 to tell by the content
	DateOrder   DateOrder
	Zone        *time.Location // of times that name none; nil is UTC

	// OnProgress, if set, is called often and from one goroutine at a time.
	OnProgress func(Progress)
}

// creating reports whether the table is to be made from the input. It holds even if the table exists,
// so that the same command reads the same file in the same way again.
func (o *Options) creating() bool { return len(o.CreateKey) > 0 }

// Progress says how far a load has come.
type Progress struct {
	Checking bool  // nothing is being written yet
	Rows     int64 // checked, or written
	Total    int64 // 0 if unknown
}

// Report says what a load did, whether or not it failed.
type Report struct {
	Table client.Table `json:"table"`
	// Proposed says that Table was made up from the input, and Created that it now exists.
	Proposed bool `json:"proposed"`
	Created  bool `json:"created"`
	// Checked counts the rows of an input that was found good before any was written.
	Checked int64 `json:"checked_rows"`
	Tally
	// Notes tell of what was left out or assumed.
	Notes []string `json:"notes,omitempty"`
}

// LineError is a fault in the input.
type LineError struct {
	Line int64 // where the record starts, from 1
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// Load puts the rows of r, NDJSON or CSV and perhaps compressed, into a table.
// If r is a regular [os.File] it is read twice. The error says what was loaded before it.
func Load(ctx context.Context, cluster Cluster, table string, r io.Reader, opts Options) (Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if opts.OnProgress == nil {
		opts.OnProgress = func(Progress) {}
	}
	opts.Zone = cmp.Or(opts.Zone, time.UTC)
	j := &job{cluster: cluster, opts: opts}
	err := j.run(ctx, table, r)
	if err == nil {
		return j.report, nil
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted") // not wrapped, or callers might drop the rest of the message as noise
	}
	return j.report, fmt.Errorf("%w. %s", err, j.report.outcome(err))
}

// outcome tells the user where a failed load has left the table.
func (r *Report) outcome(err error) string {
	const again = "It is safe to load the whole input again."
	if r.Rows == 0 && r.Uncertain == 0 {
		return "Nothing was loaded."
	}
	if r.Rows == r.Checked && r.Uncertain == 0 {
		return fmt.Sprintf("All %d rows were loaded.", r.Rows)
	}
	if bad, ok := errors.AsType[*LineError](err); ok && r.Checked == 0 {
		return fmt.Sprintf("Every row before line %d was loaded (%d in all), and none from there on. %s", bad.Line, r.Rows, again)
	}
	return fmt.Sprintf("%d rows were loaded, not in the input's order, and %d more may have been. %s", r.Rows, r.Uncertain, again)
}

// job is one run of [Load].
type job struct {
	cluster Cluster
	opts    Options
	input   *input
	reading *reading
	report  Report
}

func (j *job) run(ctx context.Context, table string, r io.Reader) error {
	def, err := j.cluster.Table(ctx, table)
	j.report.Proposed = client.CodeOf(err) == client.TableNotFound && j.opts.creating()
	if err != nil && !j.report.Proposed {
		return err
	}
	r, done, err := checkable(r, j.report.Proposed)
	if err != nil {
		return err
	}
	defer done()
	if j.input, err = open(r, j.opts); err != nil {
		return err
	}
	if !j.report.Proposed && j.opts.creating() && !slices.EqualFunc(j.opts.CreateKey, def.PrimaryKey, sameName) {
		return fmt.Errorf("table %q exists, and its key is %q", table, def.PrimaryKey)
	}
	found, err := j.prepare(ctx, table, def)
	if j.mayBeMisjudged(err) {
		// An export holds nothing but rows, and its text is never anything else.
		isExport, unknown := j.isExport(ctx)
		if err = cmp.Or(unknown, err); isExport {
			j.opts.Verbatim = true
			found, err = j.prepare(ctx, table, def)
		}
	}
	if err != nil {
		return err
	}
	countAfter, err := j.checkRestore(ctx)
	if err != nil || j.opts.DryRun {
		return err
	}
	if j.report.Proposed {
		if err := j.cluster.CreateTable(ctx, j.report.Table); err != nil {
			return fmt.Errorf("creating the table: %w", err)
		}
		j.report.Created = true
	}
	if err := spread(ctx, j.cluster, j.reading.table, found.sample.keys, found.sample.bytes); err != nil {
		return fmt.Errorf("splitting the table: %w", err)
	}
	switch {
	case j.input.file == nil:
		err = j.write(ctx, j.firstPass(ctx))
	case j.input.plain:
		err = j.write(ctx, inParallel(ctx, j.input.chunksAt(found.order()), j.reading.convert))
	default:
		err = j.write(ctx, inParallel(ctx, j.input.chunksAsBefore(j.reading.layout, found.chunks), j.reading.convert))
	}
	if err == nil && countAfter {
		err = j.recount(ctx)
	}
	return err
}

// prepare decides how to read the input, and checks it unless it is a pipe that is to be loaded. def is the table, if that exists.
func (j *job) prepare(ctx context.Context, table string, def client.Table) (found keyIndex, err error) {
	if j.report.Proposed {
		if def, j.report.Notes, err = propose(ctx, j.input, table, j.opts); err != nil {
			return found, err
		}
	} else {
		j.report.Notes = nil
	}
	j.report.Table = def
	var notes []string
	if j.reading, notes, err = newReading(j.input, def, j.report.Proposed, j.opts); err != nil {
		return found, err
	}
	if j.report.Notes = append(j.report.Notes, notes...); j.input.file != nil || j.opts.DryRun {
		err = j.check(ctx, &found)
	}
	return found, err
}

// mayBeMisjudged reports whether err is a doubt that would not arise if the input were known to be an export.
func (j *job) mayBeMisjudged(err error) bool {
	is := func(doubt error) bool { return errors.Is(err, doubt) }
	return !j.opts.Verbatim && (is(errStray) || is(errNullOrText) || j.opts.creating() && slices.ContainsFunc([]error{errWhichOrder, errOtherOrder, errWhichMark}, is))
}

// blocks yields the rows in the input's order, up to the first fault.
func (j *job) blocks(ctx context.Context) iter.Seq2[block, error] {
	return inParallel(ctx, j.input.chunks(j.reading.layout), j.reading.convert)
}

// firstPass is [job.blocks] with the checks that compare rows with each other.
func (j *job) firstPass(ctx context.Context) iter.Seq2[block, error] {
	blocks := j.blocks(ctx)
	if j.opts.creating() && !j.opts.KeepLast {
		blocks = j.unique(ctx)
	}
	return j.refuseTotals(j.reading.refuseMixedOrders(blocks))
}

func (j *job) check(ctx context.Context, found *keyIndex) error {
	var checked int64
	for b, err := range j.firstPass(ctx) {
		if err != nil {
			return cmp.Or(j.input.unchanged(), err)
		}
		found.add(b)
		checked += int64(len(b.rows))
		j.opts.OnProgress(Progress{Checking: true, Rows: checked})
	}
	// A file that is cut or replaced while it is first read would look whole.
	if err := j.input.unchanged(); err != nil {
		return err
	}
	j.report.Checked = checked
	return nil
}

func (j *job) write(ctx context.Context, blocks iter.Seq2[block, error]) error {
	w, err := newWriter(ctx, j.cluster, j.reading.def.Name)
	if err != nil {
		return err
	}
	defer j.watch(w)()
	var stopped error
	for b, err := range blocks {
		// A block with an error also has the good rows that came before the error.
		if stopped = cmp.Or(w.put(b.rows), err); stopped != nil {
			break
		}
	}
	err = w.close()
	j.report.Tally = w.tally()
	return cmp.Or(err, stopped)
}

// watch reports the writer's progress until it is stopped.
func (j *job) watch(w *writer) (stop func()) {
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(progressGap); ; {
			select {
			case <-tick:
				j.opts.OnProgress(Progress{Rows: w.tally().Rows, Total: j.report.Checked})
			case done <- struct{}{}:
				return
			}
		}
	}()
	return func() { <-done }
}
