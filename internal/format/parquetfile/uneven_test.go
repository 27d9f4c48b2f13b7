package parquetfile

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenFilesAndParts(f *testing.F) {
	var w PartWriter
	formattest.Fuzz(f, 24, func(t *testing.T, s formattest.Sample) {
		text := s.Text(base.NDJSON)
		file, part := parquetOf(s.Table.Definition(), string(text)), w.write(partOf(s.Table.Definition(), s.Lines(base.NDJSON)))
		formattest.Same(t, "the file's text", []byte(must.Get(unpacked(t, file))), text)
		formattest.Same(t, "the part's text", must.Get(AppendPartText(t.Context(), nil, part)), text)
		var plain bytes.Buffer
		export := Export{Table: s.Table.Definition(), Rows: int64(bytes.Count(text, []byte("\n"))), Bytes: int64(len(text))}
		writer := must.Get(NewWriter(&plain, export.WithPlainTypes(), 0))
		must.Get(writer.Write(text))
		must.Do(writer.Close(nil))
		formattest.Same(t, "the text of the file with plain types", []byte(must.Get(unpacked(t, plain.Bytes()))), text)
		for _, made := range [][]byte{file, part, plain.Bytes()} {
			checkStatistics(t, must.Get(parquet.OpenFile(bytes.NewReader(made), int64(len(made)))))
		}
	})
}
