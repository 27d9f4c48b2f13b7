package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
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

func eachKindOfTable(t *testing.T, test func(*testing.T, *Ledger)) {
	for _, shape := range []Shape{Accounts, Tickets, Events, Orders, Features, Articles} {
		for _, key := range []KeyShape{IntKey, StringKey, UUIDKey, CompositeKey} {
			t.Run(fmt.Sprint(shape, "/", key), func(t *testing.T) {
				test(t, mustNew(t, Spec{Seed: 2, Rows: 300, Width: 300, Key: key, Shape: shape, SkewedTenants: 20}))
			})
		}
	}
}

// The server's code is the second opinion here, as this package is on it everywhere else.
func TestRowsAreWrittenAsTheServerWritesThemAndSortByID(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, whole *Ledger) {
		for _, l := range []*Ledger{whole, whole.Without(whole.columns[1].Name)} {
			table := must.Get(schema.Compile(l.Table("t")))
			must.Equal(t, "the header", string(l.Header(base.CSV)), string(table.Header(base.CSV)))
			var lastKey []byte
			for id := range l.End() {
				row := l.Row(id, uint32(id%3))
				row.Balance -= 50_000_000
				line := l.AppendJSON(nil, row)
				must.Equal(t, "the parsed row", must.Get(ParseJSON(line)), row)
				stored := must.Get(table.ParseRow(nil, line))
				for _, f := range []base.Format{base.NDJSON, base.CSV} {
					must.Equal(t, "the line", string(l.AppendLine(nil, f, row))+"\n", string(table.AppendLine(nil, f, stored)))
				}
				key := must.Get(table.RoutingKey(l.AppendKey(nil, id)))
				if bytes.Compare(key, lastKey) <= 0 || !bytes.Equal(key, must.Get(table.RoutingKey(line))) {
					t.Fatalf("row %d has the key %s", id, l.AppendKey(nil, id))
				}
				lastKey = key
			}
		}
	})
}

func TestHidingAColumnChangesNoOther(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, l *Ledger) {
		hidden := l.columns[0].Name
		var whole, narrow map[string]any
		if err := errors.Join(json.Unmarshal(l.AppendJSON(nil, l.Row(7, 1)), &whole), json.Unmarshal(l.Without(hidden).AppendJSON(nil, l.Row(7, 1)), &narrow)); err != nil {
			t.Fatal(err)
		}
		delete(whole, hidden)
		if !reflect.DeepEqual(whole, narrow) {
			t.Errorf("without %s, %v became %v", hidden, whole, narrow)
		}
	})
}

func TestLargestSkewedTenantHasAQuarter(t *testing.T) {
	for _, key := range []KeyShape{IntKey, CompositeKey} {
		l := mustNew(t, Spec{Rows: 200_000, Width: 256, Key: key, SkewedTenants: 188})
		sizes := make([]float64, l.SkewedTenants)
		for id := range l.End() {
			sizes[l.Tenant(id)] += 1 / float64(l.End())
		}
		if smallest := slices.Min(sizes); math.Abs(sizes[0]-0.25) > 0.005 || smallest == 0 || smallest > 0.001 {
			t.Errorf("with %s keys the tenants have from %v to %v of the rows", key, smallest, sizes[0])
		}
	}
}

// Tables that earlier runs left are used again, and figures are compared between releases.
func TestTheLedgersRowsNeverChange(t *testing.T) {
	l := mustNew(t, Spec{Seed: 1, Rows: 1000, Width: 256, Key: IntKey})
	must.Equal(t, "row 7", string(l.AppendJSON(nil, l.Row(7, 0))), `{"id":7,"revision":0,"balance":96742914,"tenant":"tenant-0581","currency":"CHF","status":"frozen","updated_at":"2026-07-30T19:27:33.944887Z","reference":"477d57aa-8a37-41fe-832c-7cc97bca3227","memo":"zibekedi sekuregeda rifecazi dohagohido zusavi bito vag"}`)
}

func TestProseCompressesAsNaturalTextDoes(t *testing.T) {
	var text []byte
	for prose, r := newLanguage(1).prose(1000), random(1); len(text) < 1<<20; {
		text = prose(text, &r)
	}
	if ratio := float64(len(text)) / float64(len(must.Get(zstd.NewWriter(nil)).EncodeAll(text, nil))); ratio < 2.4 || ratio > 3.4 {
		t.Errorf("it compresses %.2f to 1", ratio)
	}
}

func TestEveryInitialRowIsAnAccountOrTransient(t *testing.T) {
	for rows := int64(MinRows); rows < MinRows+2*groupIDs; rows++ {
		l := mustNew(t, Spec{Rows: rows, Width: 256, Key: IntKey})
		uses := map[int64]int{}
		for n := range l.Accounts() {
			uses[l.Account(n)]++
			if !l.Initial(l.Account(n)) {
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
