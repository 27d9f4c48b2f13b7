package parquetfile

import (
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// pageTextBytes is how much text makes one page of every column.
const pageTextBytes = 2 << 20

// rowGroup is some lines on their way into the file. It keeps its memory for later lines.
type rowGroup struct {
	table  *schema.Table
	text   []byte
	stored func() // may be nil
	done   chan error

	columns []column
	pages   pageWriter
	out     []byte
	entry   format.RowGroup // its offsets count from the start of out
}

func newRowGroup(table *schema.Table, textBytes int) (_ *rowGroup, err error) {
	const pieceBytes = 5 << 20 // the write that fills a group goes over its size, usually by less than this
	g := &rowGroup{table: table, text: make([]byte, 0, textBytes+min(textBytes, pieceBytes)), done: make(chan error, 1)}
	for _, c := range table.Definition().Columns {
		g.columns = append(g.columns, newColumn(c))
	}
	g.pages.compressor, err = newCompressor()
	return g, err
}

// convert makes out and entry of the text.
func (g *rowGroup) convert() (err error) {
	g.entry = format.RowGroup{}
	for lines := g.table.NewScanner(g.text); lines.Offset() < len(g.text); {
		for end := min(lines.Offset()+pageTextBytes, len(g.text)); lines.Offset() < end; g.entry.NumRows++ {
			values, err := lines.Next()
			if err != nil {
				return err
			}
			for i := range values {
				g.columns[i].add(&values[i])
			}
		}
		for i := range g.columns {
			g.columns[i].endPage(float64(cap(g.text)) / float64(lines.Offset()))
		}
	}
	g.out, err = g.appendChunks(g.out[:0])
	return err
}

// appendChunks appends the columns, and describes them in the entry. Its offsets count from the start of dst.
func (g *rowGroup) appendChunks(dst []byte) (_ []byte, err error) {
	g.entry.FileOffset = int64(len(dst))
	for i := range g.columns {
		var chunk format.ColumnMetaData
		if dst, chunk, err = g.pages.appendChunk(dst, &g.columns[i]); err != nil {
			return nil, err
		}
		g.entry.Columns = append(g.entry.Columns, format.ColumnChunk{MetaData: chunk})
		g.entry.TotalByteSize += chunk.TotalUncompressedSize
		g.columns[i].reset()
	}
	g.entry.TotalCompressedSize = int64(len(dst)) - g.entry.FileOffset
	return dst, nil
}

// entryAt returns the footer's entry, once it is known where in the file the group begins. It is called once.
func (g *rowGroup) entryAt(offset int64) format.RowGroup {
	g.entry.FileOffset = offset
	for i := range g.entry.Columns {
		chunk := &g.entry.Columns[i].MetaData
		if chunk.DataPageOffset += offset; hasDictionary(chunk) {
			chunk.DictionaryPageOffset += offset
		}
	}
	return g.entry
}
