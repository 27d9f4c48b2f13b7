package ledger

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
)

var shapes = []KeyShape{IntKey, StringKey, CompositeKey}

func mustNew(t testing.TB, spec Spec) *Ledger {
	t.Helper()
	l, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestRowsHaveTheirWidthAndCompressThreeToOne(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	for _, shape := range shapes {
		for _, width := range []int{MinWidth, 256, 1667} {
			l := mustNew(t, Spec{Seed: 1, Rows: 50_000_000, Width: width, Key: shape})
			var file []byte
			rows := int64(2 << 20 / width)
			for n := range rows {
				file = append(l.AppendJSON(file, l.Row(l.ID(l.Rows/2+n), 0)), '\n')
			}
			mean := float64(len(file)) / float64(rows)
			ratio := float64(len(file)) / float64(len(encoder.EncodeAll(file, nil)))
			t.Logf("%s keys: %.1f bytes a row, compressing %.2f to 1", shape, mean, ratio)
			if math.Abs(mean/float64(width)-1) > 0.01 || ratio < 2.5 || ratio > 3.7 {
				t.Errorf("want %d bytes a row, compressing about 3 to 1", width)
			}
		}
	}
}

func TestFormatsAgree(t *testing.T) {
	for _, shape := range shapes {
		l := mustNew(t, Spec{Seed: 2, Rows: 500, Width: 300, Key: shape})
		for id := range l.End() {
			row := l.Row(id, uint32(id%3))
			row.Balance -= 50_000_000
			line := l.AppendJSON(nil, row)
			if got, err := ParseJSON(line); got != row || err != nil {
				t.Fatalf("%s parses as %v, %v", line, got, err)
			}
			var object map[string]any
			decoder := json.NewDecoder(bytes.NewReader(line))
			decoder.UseNumber()
			if err := decoder.Decode(&object); err != nil {
				t.Fatalf("%s: %v", line, err)
			}
			records, err := csv.NewReader(bytes.NewReader(l.AppendLine(Header(base.CSV), base.CSV, row))).ReadAll()
			if err != nil {
				t.Fatal(err)
			}
			for i, column := range l.Table("t").Columns {
				if records[0][i] != column.Name || records[1][i] != fmt.Sprint(object[column.Name]) {
					t.Fatalf("column %s differs: %s and %q", column.Name, line, records)
				}
			}
		}
	}
}

func TestEveryInitialRowIsAnAccountOrTransient(t *testing.T) {
	for rows := int64(MinRows); rows < MinRows+2*groupIDs; rows++ {
		l := mustNew(t, Spec{Rows: rows, Width: 256, Key: IntKey})
		uses := map[int64]int{}
		for n := range l.Accounts() {
			if uses[l.Account(n)]++; !l.Initial(l.Account(n)) {
				t.Fatalf("%d rows: account %d does not exist", rows, n)
			}
		}
		for n := range l.Transients() {
			uses[l.Transient(n)]++
		}
		for n := range rows {
			if id := l.ID(n); !l.Initial(id) || uses[id] != 1 {
				t.Fatalf("%d rows: id %d has %d uses", rows, id, uses[id])
			}
		}
		if int64(len(uses)) != l.End() {
			t.Fatalf("%d rows: %d ids are in use below %d", rows, len(uses), l.End())
		}
	}
}

func BenchmarkAppendJSON(b *testing.B) {
	l := mustNew(b, Spec{Rows: 50_000_000, Width: 256, Key: IntKey})
	b.SetBytes(256)
	var line []byte
	for id := int64(0); b.Loop(); id++ {
		line = l.AppendJSON(line[:0], l.Row(id, 0))
	}
}
