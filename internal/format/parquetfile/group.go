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
func (g *rowGroup) convert() error {
	g.entry = format.RowGroup{}
	for i := range g.columns {
		g.columns[i].reset()
	}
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
	g.out = g.out[:0]
	for i := range g.columns {
		var chunk format.ColumnMetaData
		var err error
		if g.out, chunk, err = g.pages.appendChunk(g.out, &g.columns[i]); err != nil {
			return err
		}
		g.entry.Columns = append(g.entry.Columns, format.ColumnChunk{MetaData: chunk})
		g.entry.TotalByteSize += chunk.TotalUncompressedSize
	}
	g.entry.TotalCompressedSize = int64(len(g.out))
	return nil
}

// entryAt returns the footer's entry, once it is known where in the file the group begins. It is called once.
func (g *rowGroup) entryAt(offset int64) format.RowGroup {
	g.entry.FileOffset = offset
	for i := range g.entry.Columns {
		chunk := &g.entry.Columns[i].MetaData
		chunk.DataPageOffset += offset
		if hasDictionary(chunk) {
			chunk.DictionaryPageOffset += offset
		}
	}
	return g.entry
}
