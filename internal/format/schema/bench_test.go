package schema

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var (
	ledger = must.Get(Compile(Definition{Name: "ledger", PrimaryKey: []string{"tenant", "id"}, Columns: []Column{
		{Name: "tenant", Type: String}, {Name: "id", Type: Int64}, {Name: "balance", Type: Int64},
		{Name: "fee", Type: Decimal}, {Name: "updated", Type: Timestamp}, {Name: "open", Type: Bool},
		{Name: "memo", Type: String, Nullable: true},
	}}))
	ledgerJSON = []byte(`{"tenant":"tenant-0042","id":31415926,"balance":-2718281,"fee":"12.50","updated":"2027-01-05T09:30:00.123456Z","open":true,` +
		`"memo":"invoice 7f3a9c settled by wire from north depot against order 55102 of the fourth quarter less the agreed rebate of 2 pc"}`)
	ledgerRow = must.Get(ledger.ParseRow(nil, ledgerJSON))
)

func BenchmarkAppendLine(b *testing.B) {
	for _, f := range formats {
		b.Run(f.String(), func(b *testing.B) {
			b.ReportAllocs()
			var line []byte
			for b.Loop() {
				line = ledger.AppendLine(line[:0], f, ledgerRow)
			}
			b.SetBytes(int64(len(line)))
			b.ReportMetric(float64(len(line)), "line-bytes")
		})
	}
}

func BenchmarkMeasure(b *testing.B) {
	b.ReportAllocs()
	var totals base.Totals
	for b.Loop() {
		totals.Add(ledger.Measure(ledgerRow))
	}
}

func BenchmarkParseRow(b *testing.B) {
	b.ReportAllocs()
	b.SetBytes(int64(len(ledgerJSON)))
	var row Row
	for b.Loop() {
		row = must.Get(ledger.ParseRow(row[:0], ledgerJSON))
	}
	b.ReportMetric(float64(len(row)), "stored-bytes")
}

func BenchmarkRoutingKey(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		must.Get(ledger.RoutingKey(ledgerJSON))
	}
}

func BenchmarkCheckWritable(b *testing.B) {
	def := Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []Column{{Name: "id", Type: Int64}}}
	for len(def.Columns) < MaxColumns {
		def.Columns = append(def.Columns, Column{Name: fmt.Sprint("at", len(def.Columns)), Type: Timestamp, Nullable: true})
	}
	table := must.Get(Compile(def))
	row := must.Get(table.ParseRow(nil, []byte(`{"id":1}`)))
	for b.Loop() {
		must.Do(table.CheckWritable(row))
	}
}
