package lake

// A table is cut into files by its keys, and where it was cut the night before if it can be. A file whose text is then the same is not stored again.
// So a table that grows at one end costs the bucket only that end, and readers that follow the log read no more.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"reflect"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/inorder"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const (
	// mostFileBytes of NDJSON make some tens of megabytes of Parquet. A file is made in memory, and is what a kill loses.
	// A smaller table has about leastFiles, so that some are stored while others are fetched, and some stay from night to night.
	leastFileBytes, mostFileBytes = 32 << 20, 256 << 20
	leastFiles                    = 4
	// filesAtOnce may be on their way to the bucket while the next is filled.
	filesAtOnce = 2
)

// filler turns the rest of an export into the rest of a draft.
type filler struct {
	*Target
	ctx    context.Context
	tab    *table
	schema *schema.Table
	feed   *pull.Feed
	draft  *draft // belongs to the jobs of storing

	fileBytes int64  // the usual size, as text
	earlier   []file // those that may stay, and that end after the rows so far
	at        client.Position
	taken     int64 // the bytes of text so far
	open      *openFile
	storing   *inorder.Queue[struct{}]
}

// openFile is some rows on their way into a file.
type openFile struct {
	file
	writer              *parquetfile.Writer
	parquet             chunks
	text                hash.Hash
	firstLine, lastLine []byte
}

// chunks keeps what is written to it. One growing buffer would take twice the memory.
type chunks [][]byte

func (c *chunks) Write(p []byte) (int, error) {
	*c = append(*c, bytes.Clone(p))
	return len(p), nil
}

// fill makes a draft whole.
func (t *Target) fill(ctx context.Context, tab *table, d *draft, job pull.Job, export client.Export) (err error) {
	f := &filler{Target: t, ctx: ctx, tab: tab, draft: d, at: d.From, storing: inorder.New[struct{}](filesAtOnce)}
	_, f.taken = d.totals()
	if f.taken == export.Bytes {
		return nil
	}
	f.fileBytes = cmp.Or(t.options.FileBytes, min(max(export.Bytes/leastFiles, leastFileBytes), mostFileBytes))
	if f.schema, err = schema.Compile(*export.Schema); err != nil {
		return err
	}
	rest := tab.sound
	if len(d.Files) > 0 {
		rest = after(rest, d.Files[len(d.Files)-1].LastKey)
	}
	if f.hasSameColumns() {
		f.earlier = rest
	}
	var base io.Reader
	if len(rest) > 0 {
		text := tab.textOf(ctx, rest)
		defer text.Close()
		base = text
	}
	f.feed = job.NewFeed(export, d.From, base, tab.copy.SnapshotTS)
	err = f.feed.Run(ctx, f.takePiece)
	if err == nil && f.open != nil {
		err = f.endFile(f.at)
	}
	return cmp.Or(f.storing.Wait(), err)
}

// after returns the files that end after a key.
func after(files []file, key []byte) []file {
	return files[sort.Search(len(files), func(i int) bool { return bytes.Compare(files[i].LastKey, key) > 0 }):]
}

// textOf returns the rows of some files, for a base. Whatever of them cannot be read is left out.
func (t *table) textOf(ctx context.Context, files []file) io.ReadCloser {
	return pull.Salvage(ctx, func(ctx context.Context, add func(parquet []byte) error) {
		ahead := inorder.New[[]byte](filesAtOnce)
		for i := 0; i < len(files) && ahead.Err() == nil; i++ {
			data := ahead.Reserve()
			_ = ahead.Start(data, func() error { // the loop sees the error
				*data, _ = t.fetch(ctx, files[i])
				return context.Cause(ctx)
			}, func() error { return add(*data) })
		}
		_ = ahead.Wait() // it only says that the base is no longer wanted
	})
}

// takePiece adds the next piece to the files. The last file stays open, since the export's checksum has yet to be checked.
func (f *filler) takePiece(p *client.Received) error {
	start, text := f.at, p.Text
	f.at = p.End
	text = text[min(max(f.taken-start.Offset, 0), int64(len(text))):]
	for len(text) > 0 {
		n, ends, err := f.cut(text)
		if err == nil && n > 0 {
			err = f.add(text[:n])
		}
		text = text[n:]
		if err == nil && ends && f.taken < f.draft.Table.Bytes {
			if len(text) == 0 {
				start = p.End
			}
			err = f.endFile(start)
		}
		if err != nil {
			return err
		}
	}
	return f.storing.Err()
}

// cut returns how much of some lines goes into the open file, and whether that then ends.
// It ends where an earlier file did, unless that leaves it under a quarter of the usual size, or over one and a half times that.
func (f *filler) cut(text []byte) (n int, ends bool, _ error) {
	var has int64
	if f.open != nil {
		has = f.open.TextBytes
	}
	for len(f.earlier) > 0 {
		n, err := f.upTo(text, f.earlier[0].LastKey)
		if err != nil {
			return 0, false, err
		} else if n == len(text) {
			return n, has+int64(n) >= f.fileBytes*3/2, nil
		}
		f.earlier = f.earlier[1:]
		if has+int64(n) >= max(f.fileBytes/4, 1) {
			return n, true, nil
		}
	}
	return len(text), has+int64(len(text)) >= f.fileBytes, nil
}

// upTo returns the length of the lines whose keys are at most some key.
func (f *filler) upTo(text, key []byte) (_ int, err error) {
	isPast := func(offset int) bool {
		own, bad := f.schema.RoutingKey(lineAt(text, offset))
		err = cmp.Or(err, bad)
		return bad != nil || bytes.Compare(own, key) > 0
	}
	if !isPast(len(text) - 1) {
		return len(text), nil
	}
	n := sort.Search(len(text), isPast)
	return n, err
}

// lineAt returns the line that has some byte of a text, without its end.
func lineAt(text []byte, offset int) []byte {
	line, _, _ := bytes.Cut(text[bytes.LastIndexByte(text[:offset], '\n')+1:], []byte("\n"))
	return line
}

func (f *filler) add(lines []byte) (err error) {
	if f.open == nil {
		o := &openFile{text: sha256.New(), firstLine: bytes.Clone(lineAt(lines, 0))}
		source := parquetfile.Export{Table: f.schema.Definition(), Bytes: min(mostFileBytes, f.draft.Table.Bytes)} // it sets the size of row groups
		if o.writer, err = parquetfile.NewWriter(&o.parquet, source.WithPlainTypes(), 0); err != nil {
			return err
		}
		f.open = o
	}
	o := f.open
	o.text.Write(lines)
	o.Rows, o.TextBytes, f.taken = o.Rows+int64(bytes.Count(lines, []byte("\n"))), o.TextBytes+int64(len(lines)), f.taken+int64(len(lines))
	o.lastLine = append(o.lastLine[:0], lineAt(lines, len(lines)-1)...)
	if _, err := o.writer.Write(lines); err != nil {
		return err
	}
	return o.writer.Mark(nil)
}

// endFile has the open file stored, and then recorded. from is where a later run would go on.
func (f *filler) endFile(from client.Position) error {
	o := f.open
	f.open = nil
	return f.storing.Start(f.storing.Reserve(), func() error { return f.store(o) }, func() error {
		f.draft.Files, f.draft.From = append(f.draft.Files, o.file), from
		err := f.record(f.ctx, func(s *state) {
			if s.Drafts == nil {
				s.Drafts = map[string]draft{}
			}
			s.Drafts[f.draft.Table.Table] = *f.draft
		})
		if err == nil {
			f.feed.Confirm(from.Offset)
		}
		return err
	})
}

// store describes a file, and puts it in the bucket unless the table has one with the same rows.
func (f *filler) store(o *openFile) (err error) {
	o.TextSHA256 = hex.EncodeToString(o.text.Sum(nil))
	if i := slices.IndexFunc(f.tab.sound, func(old file) bool { return old.TextSHA256 == o.TextSHA256 }); i >= 0 && f.hasSameColumns() {
		o.file, o.writer, o.parquet = f.tab.sound[i], nil, nil
		return nil
	}
	if o.LastKey, err = f.schema.RoutingKey(o.lastLine); err != nil {
		return err
	}
	if o.Stats, err = statsOf(f.schema, o.Rows, o.firstLine, o.lastLine); err != nil {
		return err
	}
	o.writer.ExpectRows(o.Rows)
	if err := o.writer.Close(nil); err != nil {
		return err
	}
	o.writer = nil // its memory is large
	return f.upload(o)
}

func (f *filler) upload(o *openFile) error {
	o.Name = newFileName(f.draft.Version)
	sum, upload := sha256.New(), f.tab.folder.Upload(f.ctx, o.Name)
	defer upload.Abort()
	for i, chunk := range o.parquet {
		if _, err := io.MultiWriter(sum, upload).Write(chunk); err != nil {
			return err
		}
		o.Size, o.parquet[i] = o.Size+int64(len(chunk)), nil
	}
	if err := upload.Close(); err != nil {
		return err
	}
	object, err := f.tab.folder.Stat(f.ctx, o.Name)
	o.SHA256, o.ETag = hex.EncodeToString(sum.Sum(nil)), object.ETag
	return err
}

// hasSameColumns reports whether the table's files have the export's columns. The same text could be of other types.
func (f *filler) hasSameColumns() bool {
	return f.tab.isOurs() && reflect.DeepEqual(f.tab.copy.Tables[0].Schema, f.draft.Table.Schema)
}
