// Package load puts the rows of some files into a table.
//
// The text is cut into chunks of whole records, and chunks are converted in parallel. To add to a table, a [writer] gathers
// the rows into one-range transactions. To create or replace one, [ordered] divides them into sorted parts. The invariants:
//
//   - The table ends as if the rows had been put one by one: a key's last row wins. So loading
//     a file again is harmless. But a key that the user has just chosen must not repeat.
//   - A value is read in one way or refused. Where two readings are left, the error says which
//     option decides. Strings are never altered, and no value that may have been cut is stored.
//   - Every record between a file's header and its footer is a row. A line that looks like none may stop the load, and is never left out.
//   - Files are checked whole before any of their rows can be seen. From a lone pipe that adds to a table, exactly the rows before
//     the first bad line are written, unless [job.whyCopy] has a reason to copy it to a file first.
//   - A table that is created or replaced gets all of the rows at once, or none. It is replaced only by input that is known to be whole.
//   - No value is erased because a row leaves out its column, unless the user allows that.
//   - Changes are applied only to the copy that they lead from, unless one of the two is not known and the user vouches for it.
//   - Memory use does not follow the size of the input, but for an index entry per chunk.
package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const progressGap = 100 * time.Millisecond

// Cluster is the part of [client.Client] that loading needs.
type Cluster interface {
	Table(ctx context.Context, name string) (client.Table, error)
	Scan(ctx context.Context, req client.ScanRequest) (client.Page, error)
	Status(ctx context.Context) (client.Status, error)
	Ranges(ctx context.Context, table string) ([]client.Range, error)
	SplitTable(ctx context.Context, table string, keys []json.RawMessage) error
	Commit(ctx context.Context, ops ...client.Op) (client.Timestamp, error)
	Exports(ctx context.Context) ([]client.Export, error)
	BeginLoad(ctx context.Context, req client.LoadRequest) (client.Load, error)
	KeepLoad(ctx context.Context, load client.Load)
	SendParts(ctx context.Context, load client.Load, parts []client.LoadPart, onStored func(int)) error
	FinishLoad(ctx context.Context, load client.Load) error
	AbandonLoad(ctx context.Context, id string) error
	Label(ctx context.Context, table string) (string, error)
	SetLabel(ctx context.Context, table, was, label string) error
}

// Options say what the input itself cannot. The zero value suits most files.
type Options struct {
	// CreateKey, if set, creates a missing table from the input, with these columns as its key.
	CreateKey []string
	// Definition, if set, creates a missing table. One that exists must have it. Its name does not count.
	Definition *client.Table
	// KeepLast allows a key to repeat in spite of CreateKey. Without CreateKey it always may.
	KeepLast bool
	// Verbatim loads a line that looks like no data as a row, and keeps backslashes as text.
	// With CreateKey, a column of numbers or dates that have two readings becomes text.
	Verbatim bool
	// Changes says that the files have changes to the table, as an export of changes does, and may be Parquet. It excludes creating and replacing.
	Changes bool
	// AssumeBase lets changes be applied although nothing shows that they lead from the table's rows. Those that are known not to are still refused.
	AssumeBase bool
	// Replace has the rows take the place of all that the table has, in one step.
	Replace bool
	// DiscardWrites lets a replacement finish although the table has been written to since the load began.
	DiscardWrites bool
	// ExpectRows, if set, is how many rows the files must have together.
	ExpectRows *int64
	// AssumeWhole lets input replace a table although nothing shows that it is whole, and lets any CSV lack its last line end.
	AssumeWhole bool
	// NullMissing lets a row leave out a nullable column although the table has rows, whose values in it are then lost.
	NullMissing bool
	// DryRun checks the input and changes nothing.
	DryRun bool

	Format     string // "ndjson", "csv", or "" to tell by the content
	Delimiter  byte   // of CSV fields, or 0 to tell by the content
	Quoting    Quoting
	SkipLines  int // lines to ignore at the top of each file
	SkipFooter int // lines to ignore at the end of each file
	// NoTitle says that SkipLines covers any title, so a line further down is never preferred as the header.
	NoTitle     bool
	NoHeader    bool   // the CSV has the table's columns in order
	SkipUnknown bool   // ignore columns that the table lacks
	Null        string // another spelling of null in CSV, such as \N or ""
	KeepEmpty   bool   // "" is the empty string even in a CSV that quotes every field
	DecimalMark byte   // '.', ',' or 0 to tell by the content
	DateOrder   DateOrder
	Zone        *time.Location // of times that name none; nil is UTC

	// OnProgress, if set, is called often and from one goroutine at a time.
	OnProgress func(Progress)

	// everyColumn says that a row must give every column: see [job.mayErase].
	everyColumn bool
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
	// Proposed says that Table was made up from the input, and Created that this load has created it.
	Proposed bool `json:"proposed"`
	Created  bool `json:"created"`
	// Replaced says that the table now has only the input's rows, in place of its own.
	Replaced bool `json:"replaced"`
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

// Load puts the rows of one or more files into a table, in their order. The error says what was loaded before it.
func Load(ctx context.Context, cluster Cluster, table string, opts Options, files ...File) (Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if opts.OnProgress == nil {
		opts.OnProgress = func(Progress) {}
	}
	opts.Zone = cmp.Or(opts.Zone, time.UTC)
	opts.Verbatim = opts.Verbatim || opts.Changes // a program wrote them
	j := &job{cluster: cluster, opts: opts}
	defer func() { cancel(); j.ordered.close() }()
	err := j.run(ctx, table, files)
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
	if errors.Is(err, errUnsettled) {
		return "The table is either as it was or whole. Another --replace would discard what has been written to it since."
	}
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
	cluster   Cluster
	opts      Options
	parts     []*inputFile
	missing   bool         // the table is to be created
	sample    sample       // of the keys that were checked
	ordered   *ordered     // the rows that were checked, if they are to be all of the table
	skimmed   bool         // they were not: see [job.skim]
	doubted   bool         // the input is not known to be whole, so it may only create the table
	hidden    *hiddenTable // while there may be one
	labelling labelling
	report    Report
}

func (j *job) run(ctx context.Context, table string, files []File) error {
	defer func() { _ = j.abandon(ctx) }() // otherwise its lease runs out
	def, err := j.settleColumns(ctx, table)
	if err != nil {
		return err
	}
	if err := j.planLabel(ctx, table, files); err != nil {
		return err
	}
	j.opts.everyColumn = !j.missing && !j.opts.Changes && j.mayErase(ctx, def)
	for _, file := range files {
		p := &inputFile{fromPipe: regularFile(file.Content) == nil}
		if len(files) > 1 {
			p.name = file.Name
		}
		r, done, err := checkable(file.Content, j.admitPipe, j.whyCopy(len(files)))
		if err != nil {
			return p.blame(err)
		}
		defer done()
		if j.opts.Changes {
			if r, done, err = fromParquet(ctx, r); err != nil {
				return p.blame(err)
			}
			defer done()
		}
		p.input, j.parts = newInput(r, j.opts), append(j.parts, p)
	}
	err = j.prepare(ctx, table, def)
	if j.mayBeMisjudged(err) {
		// An export holds nothing but rows.
		areExports, unknown := j.areExports(ctx)
		if err = cmp.Or(unknown, err); areExports {
			j.opts.Verbatim = true
			err = j.prepare(ctx, table, def)
		}
	}
	if err == nil && j.makesWhole() {
		err = j.requireWhole(ctx)
	}
	switch {
	case err != nil || j.opts.DryRun:
		return err
	case j.opts.Changes:
		return j.applyChanges(ctx, table)
	case j.makesWhole():
		err = j.writeWhole(ctx, table)
	default:
		err = j.addRows(ctx, table)
	}
	if err == nil {
		j.labelCopy(ctx, table)
	}
	return err
}

// lookUp returns the definition that a table has or is to have, unless that is yet to be proposed.
func (j *job) lookUp(ctx context.Context, table string) (client.Table, error) {
	def, err := j.cluster.Table(ctx, table)
	j.missing = client.CodeOf(err) == client.TableNotFound && (j.opts.creating() || j.opts.Definition != nil)
	j.report.Proposed = j.missing && j.opts.creating()
	switch {
	case err != nil && !j.missing:
		return def, err
	case !j.missing && j.opts.creating() && !slices.EqualFunc(j.opts.CreateKey, def.PrimaryKey, sameName):
		return def, fmt.Errorf("table %q exists, and its key is %q", table, def.PrimaryKey)
	case j.opts.Definition == nil:
		return def, nil
	}
	given := *j.opts.Definition
	given.Name = table
	wanted, err := schema.Compile(given)
	if err != nil {
		return def, err
	}
	if !j.missing && !reflect.DeepEqual(def, wanted.Definition()) {
		return def, fmt.Errorf("table %q exists with another definition", table)
	}
	return wanted.Definition(), nil
}

// whyCopy returns why a pipe has to be read whole before any row is written, or nothing.
func (j *job) whyCopy(files int) string {
	switch {
	case j.report.Proposed:
		return "to find its types (set TMPDIR, or create the table first)"
	case j.opts.ExpectRows != nil:
		return "to count its rows (set TMPDIR, or name a file)"
	case j.opts.Changes:
		return "to check the changes before any is applied (set TMPDIR, or name a file)"
	case files > 1:
		return "to check it with the other files (set TMPDIR, or load it alone)"
	}
	return ""
}

// makesWhole reports whether the rows are to be all that the table has.
func (j *job) makesWhole() bool { return j.missing || j.opts.Replace }

// piped reports whether the input can be read only once. It is then the only one.
func (j *job) piped() bool { return j.parts[0].input.file == nil }

// prepare decides how to read the files, and checks them unless they are a pipe that is to be added to the table. def is the table, if that exists.
func (j *job) prepare(ctx context.Context, table string, def client.Table) (err error) {
	j.report.Notes, j.sample = nil, (sample{})
	if j.report.Proposed {
		if def, j.report.Notes, err = propose(ctx, j.parts, table, j.opts); err != nil {
			return err
		}
	}
	j.report.Table = def
	for _, p := range j.parts {
		notes, err := p.fit(def, j.report.Proposed, j.opts)
		if err != nil {
			return err
		}
		j.report.Notes = append(j.report.Notes, notes...)
	}
	if j.piped() && !j.opts.DryRun && !j.makesWhole() {
		j.parts[0].unchecked = true
		return nil
	}
	j.skimmed = j.makesWhole() && !j.opts.DryRun && j.skim(ctx)
	if j.skimmed {
		return nil
	}
	return j.check(ctx)
}

// mayBeMisjudged reports whether err is a doubt that would not arise if the files were known to be exports.
func (j *job) mayBeMisjudged(err error) bool {
	is := func(doubt error) bool { return errors.Is(err, doubt) }
	return !j.opts.Verbatim && (is(errStray) || is(errWhichQuoting) || is(errNullOrText) ||
		j.opts.creating() && slices.ContainsFunc([]error{errWhichOrder, errOtherOrder, errWhichMark}, is))
}

// firstPass yields the rows of all files in order, up to the first fault.
func (j *job) firstPass(ctx context.Context) blocks {
	rows := j.each(ctx, (*inputFile).firstPass)
	if j.opts.creating() && !j.opts.KeepLast {
		rows = j.unique(ctx, rows)
	}
	return rows
}

func (j *job) check(ctx context.Context) error {
	j.ordered.close()
	if j.makesWhole() && !j.opts.DryRun {
		j.ordered = new(ordered)
	}
	j.skimmed, j.report.Checked = false, 0
	var checked int64
	for _, p := range j.parts {
		p.rows = 0
	}
	for b, err := range j.firstPass(ctx) {
		if err != nil {
			return err
		}
		if j.ordered != nil {
			if err := j.ordered.add(ctx, b); err != nil {
				return err
			}
		}
		b.from.checked.add(b)
		b.from.count(b)
		for _, r := range b.rows {
			j.sample.add(r)
		}
		checked += int64(len(b.rows))
		j.opts.OnProgress(Progress{Checking: true, Rows: checked})
	}
	j.noteFooters()
	if want := j.opts.ExpectRows; want != nil && checked != *want {
		return fmt.Errorf("the input has %d rows, and --expect-rows is %d", checked, *want)
	}
	j.report.Checked = checked
	return nil
}

// noteFooters shows what was left out, so that a footer of too many lines does not pass unseen.
func (j *job) noteFooters() {
	for _, p := range j.parts {
		if first := p.input.footer.Load(); first != nil {
			j.report.Notes = append(j.report.Notes, p.label("skipped the footer, which starts with "+*first)...)
		}
	}
}

// write puts all rows into the table with that name.
func (j *job) write(ctx context.Context, table string) error {
	if err := spread(ctx, j.cluster, table, j.parts[0].reading.table, j.sample); err != nil {
		return fmt.Errorf("splitting the table: %w", err)
	}
	w, err := newWriter(ctx, j.cluster, table)
	if err != nil {
		return err
	}
	defer j.watch(w)()
	rows := j.each(ctx, (*inputFile).lastPass)
	if j.piped() {
		rows = j.firstPass(ctx)
		defer j.noteFooters()
	}
	var stopped error
	for b, err := range rows {
		stopped = cmp.Or(w.put(b.rows), err)
		if stopped != nil {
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
