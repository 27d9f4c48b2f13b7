package parquetfile

import (
	"bytes"
	"context"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// createdBy has the form that the format asks for. Readers in Java distrust the bounds of strings otherwise.
const createdBy = "tidemark version 1.0.0 (build " + string(base.Parquet) + ")"

// PartSpec describes what a part is made from.
type PartSpec struct {
	Table   *schema.Table
	Totals  base.Totals
	Labels  map[string]string // go into the footer
	GiveWay func()            // is called before each page is compressed
}

// PartWriter makes whole files of stored rows, in memory. The bytes depend only on the [PartSpec] and its rows.
// The zero value is ready for [PartWriter.Begin], and keeps its memory from one part to the next.
type PartWriter struct {
	part      PartSpec
	footer    format.FileMetaData
	groups    []format.RowGroup
	groupRows int64
	rows      int64 // of the open row group
	out       []byte

	vectors []schema.Vector
	waiting int // bytes of the rows in vectors
	columns []partColumn
	pages   partPages
}

// batchBytes of rows are taken apart into vectors at a time.
const batchBytes = 16 << 10

// Most parts are at least usualShrinkage times shorter than their NDJSON.
const usualShrinkage = 3

// Begin starts a part, and abandons any other.
func (w *PartWriter) Begin(part PartSpec) (err error) {
	def := part.Table.Definition()
	def.Name = "schema"
	if w.footer, err = emptyFooter(def, withPandasLabel(part.Labels, def.Columns)); err != nil {
		return err
	}
	w.footer.CreatedBy = createdBy
	groups := max(1, (part.Totals.In[base.NDJSON].Bytes+groupBytes/2)/groupBytes)
	w.part, w.groups, w.groupRows, w.out = part, nil, (part.Totals.Rows+groups-1)/groups, append(w.out[:0], magic...)
	w.rows, w.waiting, w.pages.giveWay, w.pages.closed = 0, 0, part.GiveWay, slices.Grow(w.pages.closed[:0], int(part.Totals.In[base.NDJSON].Bytes/groups/usualShrinkage))
	w.columns = slices.Grow(w.columns[:0], len(def.Columns))[:len(def.Columns)]
	w.vectors = slices.Grow(w.vectors[:0], len(def.Columns))[:len(def.Columns)]
	for i, c := range def.Columns {
		w.columns[i].begin(c)
		w.vectors[i].Reset()
	}
	if w.pages.compressor == nil {
		w.pages.compressor, err = newCompressor()
	}
	return err
}

// Add takes the next row.
func (w *PartWriter) Add(row schema.Row) error {
	w.part.Table.Scatter(w.vectors, row)
	w.waiting += len(row)
	w.rows++
	if w.rows == w.groupRows {
		return w.endGroup()
	} else if w.waiting >= batchBytes {
		return w.endBatch()
	}
	return nil
}

func (w *PartWriter) endBatch() (err error) {
	w.waiting = 0
	for i := 0; i < len(w.columns) && err == nil; i++ {
		if c := &w.columns[i]; c.take(&w.vectors[i]) {
			err = c.closePage(&w.pages)
		}
	}
	return err
}

func (w *PartWriter) endGroup() error {
	entry, err := format.RowGroup{NumRows: w.rows, FileOffset: int64(len(w.out))}, w.endBatch()
	w.out = slices.Grow(w.out, cap(w.pages.closed))
	for i := 0; i < len(w.columns) && err == nil; i++ {
		var chunk format.ColumnMetaData
		w.out, chunk, err = w.columns[i].appendChunk(w.out, &w.pages)
		w.columns[i].begin(w.columns[i].Column)
		entry.Columns = append(entry.Columns, format.ColumnChunk{MetaData: chunk})
		entry.TotalByteSize, entry.TotalCompressedSize = entry.TotalByteSize+chunk.TotalUncompressedSize, entry.TotalCompressedSize+chunk.TotalCompressedSize
	}
	w.groups, w.rows, w.pages.closed = append(w.groups, entry), 0, w.pages.closed[:0]
	return err
}

// Finish returns the part, which is valid until the next is begun.
func (w *PartWriter) Finish() (_ []byte, err error) {
	if w.rows > 0 {
		if err := w.endGroup(); err != nil {
			return nil, err
		}
	}
	describe(&w.footer, w.groups)
	w.out, err = appendFooter(w.out, &w.footer)
	return w.out, err
}

// AppendPartText appends the NDJSON that a part stands for, as the library reads it. The part must have matched its hash.
func AppendPartText(ctx context.Context, text, part []byte) (_ []byte, err error) {
	defer blameFile(&err)
	file, err := parquet.OpenFile(bytes.NewReader(part), int64(len(part)))
	if err != nil {
		return nil, err
	}
	lines, err := newRenderer(file, base.NDJSON)
	for groups := file.RowGroups(); err == nil && len(groups) > 0; groups = groups[1:] {
		text, err = lines.appendGroup(ctx, text, groups[0])
	}
	return text, err
}
