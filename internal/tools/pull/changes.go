package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// Changes come from comparing the base with the finished part file. One plan puts them in place, and then the copy.
// So they are not lost with a base that the copy replaces, and once they can be seen, that copy is sure to follow.

// ChangesFile is where a pull also writes the changes from its base to its copy, as an export of changes would have them.
type ChangesFile struct {
	Path      string
	Format    base.Format
	Container Container
}

// Changed describes the changes that a pull has written. Bytes and Checksum are those of their text, whatever the container.
type Changed struct {
	File     string `json:"file"`
	Rows     int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"checksum"`
}

// writtenChanges is the state's record of changes that are whole, and may be in place.
type writtenChanges struct {
	Changed
	Base    string      `json:"base"`
	Content fingerprint `json:"content"`
}

// checkBase refuses, before anything is fetched, a base from which the job cannot tell its changes.
func (j Job) checkBase() error {
	if j.Changes == nil {
		return nil
	}
	info, err := os.Stat(j.Base)
	if errors.Is(err, fs.ErrNotExist) { // if that meant an empty copy, a mistyped name would lose every delete
		return fmt.Errorf("there is no earlier copy %s to tell the changes from: if this is your first, create it as an empty file", j.Base)
	} else if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the earlier copy %s is not a regular file", j.Base)
	}
	return err
}

// checkChangesReplaceable refuses, before anything is fetched, changes that could not be told or put in place. The last run's own may be there already.
func (r *run) checkChangesReplaceable(ctx context.Context) error {
	if r.Changes == nil {
		return nil
	}
	r.state, _ = loadState(r.paths.state) // resume reports what is wrong with it
	if spent, err := r.hasSpentBase(ctx); err != nil || spent && r.state.serves(r.Request, r.Container) {
		return err
	}
	if err := r.changes.checkReplaceable(ctx, true); err != nil {
		return err
	}
	return r.proveBase(ctx)
}

// owesChanges reports whether the run has yet to put its changes in place.
func (r *run) owesChanges(ctx context.Context) (bool, error) {
	written := r.state.Changes
	if r.Changes == nil || written == nil || written.File != r.Changes.Path || written.Base != r.Base {
		return r.Changes != nil, nil
	}
	there, err := written.Content.matches(ctx, written.File)
	return !there, err
}

// hasSpentBase reports whether an earlier run has written this run's changes, and may have gone on to replace their base.
func (r *run) hasSpentBase(ctx context.Context) (bool, error) {
	if r.Changes == nil || !SameFile(r.Base, r.paths.target) {
		return false, nil
	}
	owes, err := r.owesChanges(ctx)
	return !owes, err
}

// keepChanges completes such a run, even if its export has ended. A newer copy's changes would take the place of some that nobody has applied.
func (r *run) keepChanges(ctx context.Context) (Result, error) {
	if delivered, err := r.delivered(ctx); err != nil {
		return Result{}, err
	} else if !delivered {
		file := finished{Content: *r.state.Finished}
		if whole, err := file.isAt(ctx, r.paths.part); !whole {
			return Result{}, cmp.Or[error](err, unusable(r.paths.part+" is not as the last run left it"))
		}
		if err := r.publishFiles(ctx, stagedFile{r, file, nil}); err != nil {
			return Result{}, err
		}
	}
	return r.finishStopped(ctx)
}

// mayHaveToldChanges reports whether an earlier run wrote this run's changes, which are not there now, and left their base to be replaced by its part file.
// Release 0.4 saved no plan, so those changes may have been put in place, applied and removed.
func (r *run) mayHaveToldChanges(ctx context.Context) (file finished, told bool) {
	if r.Changes == nil || r.state.Changes == nil || r.state.Finished == nil || !SameFile(r.Base, r.paths.target) {
		return file, false
	}
	file.Content = *r.state.Finished
	told, _ = file.isAt(ctx, r.paths.part) // one that cannot be read is fetched again
	return file, told
}

// tellChangesAgain completes such a run, even if its export has ended. Applying the same changes twice does no harm.
func (r *run) tellChangesAgain(ctx context.Context, file finished) (Result, error) {
	if err := r.deliver(ctx, file); err != nil {
		return Result{}, err
	}
	return r.finishStopped(ctx)
}

func (r *run) finishStopped(ctx context.Context) (Result, error) {
	r.Notify(fmt.Sprintf("the last run was stopped after it had written %s, so this run only completes that; apply those changes, and run again for newer ones", r.Changes.Path))
	return r.finish(ctx, r.state.Export.Bytes)
}

// SameFile reports whether two paths lead to one file or folder that exists.
func SameFile(a, b string) bool {
	x, _ := os.Stat(a)
	y, _ := os.Stat(b)
	return os.SameFile(x, y)
}

// checkComparable refuses an export of which the job's changes cannot be told.
func (r *run) checkComparable(ctx context.Context) error {
	if r.Changes == nil {
		return nil
	}
	if _, _, err := tablesOf(*r.state.Export); err != nil {
		return err
	}
	return checkSameKey(ctx, r.Base, r.state.Export.Schema.PrimaryKey)
}

// stageChanges writes the changes that lead to the finished part file to a part file of their own, and has the state describe them.
func (r *run) stageChanges(ctx context.Context) (stagedFile, error) {
	defer r.attend(ctx, *r.state.Export, nil)()
	out, text := r.changes, &changesText{format: r.Changes.Format, export: *r.state.Export}
	compare := func() error { return text.compare(ctx, r.Base, r.paths.part) }
	file, err := out.storeChanges(ctx, text, func() error { return r.withProvedBase(ctx, compare) })
	if err != nil {
		if out.claim.check() == nil {
			err = errors.Join(err, removeIfThere(out.paths.part))
		}
		return stagedFile{}, fmt.Errorf("writing the changes to %s: %w", r.Changes.Path, cmp.Or(context.Cause(ctx), err))
	}
	r.state.Changes = &writtenChanges{Changed{r.Changes.Path, text.export.Rows, text.export.Bytes, text.export.Checksum}, r.Base, file.Content}
	record := &changesRecord{Content: file.Content, BaseGone: text.export.Rows > 0 && SameFile(r.Base, r.paths.target), Step: r.stepFromBase(ctx)}
	return stagedFile{out, file, record}, r.save()
}

// storeChanges fills the part file with the text that compare makes. A container must first know how long that is, so it then goes by way of a scratch file.
func (r *run) storeChanges(ctx context.Context, text *changesText, compare func() error) (f finished, err error) {
	if err := removeIfThere(r.paths.part); err != nil {
		return f, err
	}
	part, err := r.open(r.paths.part, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return f, err
	}
	defer func() { err = errors.Join(err, part.Close()) }()
	text.w = io.MultiWriter(part, &f.Content)
	if r.Container == Plain {
		err = compare()
	} else {
		err = r.packChanges(ctx, text, compare)
	}
	if err == nil {
		f.info, err = part.Stat()
	}
	return f, errors.Join(err, durable.Sync(part))
}

func (r *run) packChanges(ctx context.Context, text *changesText, compare func() error) (err error) {
	scratch, err := os.OpenFile(r.paths.newState(r.claim.token), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.Close(), os.Remove(scratch.Name())) }()
	stored := text.w
	text.w = scratch
	if err := compare(); err != nil {
		return err
	}
	from := base.ContextReader(ctx, io.NewSectionReader(scratch, 0, text.export.Bytes))
	if r.Container == Parquet {
		rows, err := Job{}.newParquetWriter(stored, text.export, 0)
		if err != nil {
			return err
		}
		return cmp.Or(text.replay(rows, from), rows.Close(nil))
	}
	frames, err := newFrameWriter(stored)
	if err != nil {
		return err
	}
	return cmp.Or(frames.Keep(headOf(text.export, true).Bytes()), text.replay(frames, from), frames.Flush())
}

// changesText writes the text of some changes, in chunks of whole rows.
type changesText struct {
	w      io.Writer
	format base.Format
	export client.Export // at first the copy's, and after the comparison as one of the changes would be described
	chunks []int         // their lengths
}

// tablesOf returns the table of an export's rows, and that of their changes.
func tablesOf(export client.Export) (table, changes *schema.Table, err error) {
	if export.Schema == nil {
		return nil, nil, fmt.Errorf("export %s does not describe its columns", export.ID)
	}
	if table, err = schema.Compile(*export.Schema); err == nil {
		changes, err = table.Changes()
	}
	return table, changes, err
}

// compare writes the changes from one copy to another.
func (t *changesText) compare(ctx context.Context, earlier, later string) error {
	format, err := base.ParseFormat(t.export.Format)
	if err != nil {
		return err
	}
	table, changes, err := tablesOf(t.export)
	if err != nil {
		return err
	}
	t.export.Schema, t.export.Rows, t.export.Bytes = new(changes.Definition()), 0, 0
	var checksum uint64
	chunk := append([]byte(nil), changes.Header(t.format)...)
	flush := func() error {
		err := writeAll(t.w, chunk)
		t.chunks, t.export.Bytes, checksum = append(t.chunks, len(chunk)), t.export.Bytes+int64(len(chunk)), checksum+schema.Checksum(chunk)
		chunk, t.export.Checksum = chunk[:0], client.FormatChecksum(checksum)
		return err
	}
	was, now := readCopy(ctx, earlier), readCopy(ctx, later)
	defer was.Close()
	defer now.Close()
	err = eachChange(table, changes, format, copyText{earlier, was}, copyText{later, now}, func(change schema.Row) error {
		chunk, t.export.Rows = changes.AppendLine(chunk, t.format, change), t.export.Rows+1
		if len(chunk) < copyBufferBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// replay gives a packer the chunks, which it reads back.
func (t *changesText) replay(to packer, from io.Reader) error {
	var chunk []byte
	for _, length := range t.chunks {
		chunk = append(chunk[:0], make([]byte, length)...)
		if _, err := io.ReadFull(from, chunk); err != nil {
			return err
		}
		if err := cmp.Or(writeAll(to, chunk), to.Mark(func() {})); err != nil {
			return err
		}
	}
	return nil
}

// readCopy returns the text of a copy in any container.
func readCopy(ctx context.Context, path string) io.ReadCloser {
	text, w := io.Pipe()
	go func() {
		f, err := os.Open(path)
		if err == nil {
			defer f.Close()
			_, err = Measure(ctx, f, w, Wanted{})
		}
		w.CloseWithError(err)
	}()
	return text
}
