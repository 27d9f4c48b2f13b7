package load

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// sink is a cluster that costs nothing.
type sink struct{ *fakeCluster }

func (sink) Commit(context.Context, ...client.Op) (client.Timestamp, error) { return 1, nil }

// BenchmarkLoad measures one pass of the loader alone, on rows of about 256 bytes as NDJSON.
func BenchmarkLoad(b *testing.B) {
	const rows = 500_000
	const header = "id,amount,booked_at,open,memo\n"
	memo := strings.Repeat("ledger row ", 15)
	for _, form := range [][3]string{
		{"ndjson", "", `{"id":%d,"amount":"1234.50","booked_at":"2027-01-31T09:30:00.123456Z","open":true,"memo":"%s"}`},
		{"csv", header, "%d,1234.50,2027-01-31T09:30:00.123456Z,true,%s"},
		{"postgresql", header, "%d,1234.50,2027-01-31 09:30:00.123456+00,t,%s"},
	} {
		b.Run(form[0], func(b *testing.B) {
			var text bytes.Buffer
			text.WriteString(form[1])
			for id := range rows {
				fmt.Fprintf(&text, form[2]+"\n", id, memo)
			}
			for b.Loop() {
				must.Get(loadOne(b.Context(), sink{newLedger()}, bytes.NewReader(text.Bytes()), Options{}))
			}
			b.ReportMetric(rows*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
