package render

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRowsThatCannotBePackedAreSentAsText(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.String}}}))
	var replica copies
	var lines [][]byte
	const rows = 70_000
	for i := range rows {
		row := must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":"order-%090x"}`, i*7919)))
		replica.rows, lines = append(replica.rows, row), append(lines, table.AppendLine(nil, base.NDJSON, row))
	}
	text := slices.Concat(lines...)
	all := piece.Tally{Rows: rows, Size: base.Size{Bytes: int64(len(text)), Checksum: schema.Checksum(text)}}
	var hasher digest.TextHasher
	hasher.Add(text)

	for name, fault := range map[string]func(block []byte) []byte{
		"a panic":     func([]byte) []byte { panic("a bug") },
		"a cut block": func(block []byte) []byte { return block[:len(block)-1] },
		"other text":  func(block []byte) []byte { block[bytes.LastIndex(block, []byte("order-"))] = 'O'; return block },
	} {
		t.Run(name, func(t *testing.T) {
			n, blocks, log := newRenderer(t), 0, new(bytes.Buffer)
			n.log = slog.New(slog.NewTextHandler(log, nil))
			n.spoil = func(block appendBlock) appendBlock {
				blocks++
				if blocks == 1 { // so that there is something to take back
					return block
				}
				return func(dst []byte, worked func(int)) []byte { return fault(block(dst, worked)) }
			}
			check := func(what string, frames piece.Frames, want []byte) {
				must.Do(frames.Check(int64(len(want))))
				got := must.Get(n.codec.AppendText(nil, frames, int64(len(want)), columns.NewDecoder(table, base.NDJSON)))
				must.Equal(t, what+" is right, and its fault is logged", []bool{bytes.Equal(got, want), log.Len() > 0}, []bool{true, true})
				log.Reset()
			}
			out, req := new(piece.Buffer), piece.Request{Format: base.NDJSON, Span: replica.Span(), Columns: true, Want: all}
			recounted := &revised{Rows: replica, table: table, counted: table, format: base.NDJSON}
			res := must.Get(n.newJob(table, req, out).run(t.Context(), recounted))
			check("the piece", out.Frames, text)
			must.Equal(t, "its tallies and hash", []any{res.Tally, recounted.tally, res.Holds.TextHash}, []any{all, all, hasher.Sum(all.Size.Checksum)})
		})
	}
}
