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

// Part describes what a part is made from.
type Part struct {
	Table  *schema.Table
	Totals base.Totals
	Labels map[string]string // go into the footer
	// Pace is told the length of each page before that is compressed. Its error stops the writer.
	Pace func(bytes int) error
}

// PartWriter makes whole files of stored rows, in memory. The bytes depend only on the [Part] and its rows.
// The zero value is ready for [PartWriter.Begin], and keeps its memory from one part to the next.
type PartWriter struct {
	part      Part
	footer    format.FileMetaData
	groups    []format.RowGroup
	groupRows int64
	out       []byte

	group   rowGroup
	vectors []schema.Vector
	waiting int // bytes of the rows in vectors
	inPage  int // bytes of the rows in the open pages
}

// Rows are taken apart into vectors for batchBytes, and pageRowBytes of them make one page of every column.
const batchBytes, pageRowBytes = 64 << 10, 1 << 20

// Begin starts a part, and abandons any other.
func (w *PartWriter) Begin(part Part) (err error) {
	def := part.Table.Definition()
	def.Name = "schema"
	if w.footer, err = emptyFooter(def, part.Labels); err != nil {
		return err
	}
	w.footer.CreatedBy = "tidemark (build " + string(base.Parquet) + ")"
	groups := max(1, (part.Totals.In[base.NDJSON].Bytes+groupBytes/2)/groupBytes)
	w.part, w.groups, w.groupRows, w.out = part, nil, (part.Totals.Rows+groups-1)/groups, append(w.out[:0], magic...)
	w.group.entry, w.group.pages.pace, w.waiting, w.inPage = format.RowGroup{}, part.Pace, 0, 0
	w.group.columns = slices.Grow(w.group.columns[:0], len(def.Columns))[:len(def.Columns)]
	w.vectors = slices.Grow(w.vectors[:0], len(def.Columns))[:len(def.Columns)]
	for i, def := range def.Columns {
		c := &w.group.columns[i]
		c.Column, c.physical = def, physicalTypes[def.Type]
		c.reset()
		w.vectors[i].Reset()
	}
	if w.group.pages.compressor == nil {
		w.group.pages.compressor, err = newCompressor()
	}
	return err
}

// Add takes the next row.
func (w *PartWriter) Add(row schema.Row) error {
	w.part.Table.Scatter(w.vectors, row)
	w.waiting += len(row)
	if w.group.entry.NumRows++; w.group.entry.NumRows == w.groupRows {
		return w.endGroup()
	}
	if w.waiting >= batchBytes {
		w.flush(w.inPage >= pageRowBytes)
	}
	return nil
}

func (w *PartWriter) flush(endPages bool) {
	w.inPage, w.waiting = w.inPage+w.waiting, 0
	for i := range w.vectors {
		w.group.columns[i].addVector(&w.vectors[i])
		if w.vectors[i].Reset(); endPages && w.inPage > 0 {
			w.group.columns[i].endPage(1)
		}
	}
	if endPages {
		w.inPage = 0
	}
}

func (w *PartWriter) endGroup() (err error) {
	w.flush(true)
	if w.out, err = w.group.appendChunks(w.out); err != nil {
		return err
	}
	w.groups, w.group.entry = append(w.groups, w.group.entry), format.RowGroup{}
	return nil
}

// Finish returns the part, which is valid until the next is begun.
func (w *PartWriter) Finish() (_ []byte, err error) {
	if w.group.entry.NumRows > 0 {
		if err := w.endGroup(); err != nil {
			return nil, err
		}
	}
	describe(&w.footer, w.groups)
	w.out, err = appendFooter(w.out, &w.footer)
	return w.out, err
}

func (c *column) addVector(v *schema.Vector) {
	var value schema.Value
	next, start := 0, int64(0)
	for i := range max(len(v.Nulls), len(v.Low)) {
		if value.Null = c.Nullable && v.Nulls[i] == 1; !value.Null {
			low := v.Low[next]
			if value.Number.Lo = uint64(low); c.physical == format.ByteArray {
				value.Text, start = v.Text[start:low], low
			} else if c.physical == format.FixedLenByteArray {
				value.Number.Hi = v.High[next] + low>>63
			}
			next++
		}
		c.add(&value)
	}
}

// AppendPartText appends the NDJSON that a part stands for, as the library reads it. The part must have matched its hash.
func AppendPartText(ctx context.Context, text, part []byte) (_ []byte, err error) {
	defer blameFile(&err)
	file, err := parquet.OpenFile(bytes.NewReader(part), int64(len(part)))
	if err != nil {
		return nil, err
	}
	lines, err := newRenderer(file.Schema().Fields())
	for groups := file.RowGroups(); err == nil && len(groups) > 0; groups = groups[1:] {
		text, err = lines.appendGroup(ctx, text, groups[0])
	}
	return text, err
}
