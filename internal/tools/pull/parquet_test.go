package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var everyType = client.Table{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []client.Column{
	{Name: "id", Type: schema.Int64},
	{Name: "balance", Type: schema.Decimal, Scale: new(2), Nullable: true},
	{Name: "rate", Type: schema.Float64},
	{Name: "open", Type: schema.Bool},
	{Name: "a.memo", Type: schema.String, Nullable: true},
	{Name: "at", Type: schema.Timestamp},
}}

const everyValue = `{"id":-9223372036854775808,"balance":"-0.01","rate":1e-7,"open":true,"a.memo":"a\"\\\n\u0000é","at":"1969-12-31T23:59:59.999999Z"}
{"id":0,"balance":null,"rate":-0,"open":false,"a.memo":null,"at":"9999-12-31T23:59:59.999999Z"}
{"id":9223372036854775807,"balance":"999999999999999999999999999999999999.99","rate":0.1,"open":false,"a.memo":"","at":"1970-01-01T00:00:00.000000Z"}
`

func TestParquetKeepsTypesOrderAndValues(t *testing.T) {
	p := newPullTest(t)
	p.cluster.SetTable(everyType)
	p.want = p.cluster.SetPieces([][]byte{[]byte(everyValue)})
	p.job.Container = Parquet
	p.finish(1, "")
	written := p.read(p.paths.target)
	wantMeasured(t, written, []byte(everyValue))

	var streamed bytes.Buffer
	_, err := p.job.ToWriter(t.Context(), &streamed)
	p.must(err)

	for _, data := range [][]byte{written, streamed.Bytes()} {
		reader := parquet.NewReader(bytes.NewReader(data))
		const wantSchema = "message ledger { required int64 id (INT(64,true)); " +
			"optional fixed_len_byte_array(16) balance (DECIMAL(38,2)); required double rate; required boolean open; " +
			"optional binary a.memo (STRING); required int64 at (TIMESTAMP(isAdjustedToUTC=true,unit=MICROS)); }"
		if got := strings.Join(strings.Fields(reader.Schema().String()), " "); got != wantSchema {
			t.Errorf("the schema is\n%s, want\n%s", got, wantSchema)
		}
		rows := make([]parquet.Row, 4)
		n, _ := reader.ReadRows(rows)
		var got []string
		for _, r := range rows[:n] {
			got = append(got, fmt.Sprintf("%d %x/%v %v %v %q/%v %d", r[0].Int64(), r[1].ByteArray(), r[1].IsNull(),
				r[2].Double(), r[3].Boolean(), r[4].ByteArray(), r[4].IsNull(), r[5].Int64()))
		}
		want := []string{
			fmt.Sprint(math.MinInt64) + ` ffffffffffffffffffffffffffffffff/false 1e-07 true "a\"\\\n\x00é"/false -1`,
			`0 /true -0 false ""/true 253402300799999999`,
			fmt.Sprint(math.MaxInt64) + ` 4b3b4ca85a86c47a098a223fffffffff/false 0.1 false ""/false 0`,
		}
		if !slices.Equal(got, want) {
			t.Errorf("the rows are\n%q, want\n%q", got, want)
		}
	}
}

func TestAnInterruptedParquetPullKeepsItsRowGroups(t *testing.T) {
	p := newPullTest(t)
	p.job.Container = Parquet
	p.interrupt()
	p.must(os.WriteFile(p.paths.part, append(p.read(p.paths.part), bytes.Repeat([]byte("torn"), len(p.want))...), 0o666))
	p.cluster.SetPieces(fake.Pieces(2, testPieces, 3000))
	if result := p.finish(1, ""); result.ResumedFrom < result.Bytes*2/5 {
		t.Errorf("it went on from byte %d of %d", result.ResumedFrom, result.Bytes)
	}
}

// The Parquet writer takes only whole lines, so the half of one that a broken connection leaves must never reach it.
func TestAParquetPullThatIsCutInMidLine(t *testing.T) {
	t.Run("goes on in the same run", func(t *testing.T) {
		p := newPullTest(t)
		p.job.Container = Parquet
		cuts := p.cutInMidLine(func() {})
		p.finish(1, "")
		must.Equal(t, "cuts", cuts.Load(), 1)
	})
	t.Run("goes on in the next run", func(t *testing.T) {
		p := newPullTest(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		p.job.Container, p.job.Parallel = Parquet, 1
		p.cutInMidLine(cancel)
		if _, err := p.job.ToFile(ctx, p.paths.target); !errors.Is(err, context.Canceled) {
			t.Fatalf("an interrupted run gave %v", err)
		}
		p.wantNoTarget()
		p.cluster.SetFault(nil)
		p.cluster.SetPieces(fake.Pieces(2, testPieces, 3000))
		if from := p.finish(1, "").ResumedFrom; from == 0 || p.want[from-1] != '\n' {
			t.Errorf("it went on from byte %d, which follows no whole line", from)
		}
	})
}

// cutInMidLine has the cluster send plain text, and break the connection once, inside a line near the middle of the export.
// resumed is called when the rest of that line is asked for.
func (p *pullTest) cutInMidLine(resumed func()) (cuts *atomic.Int64) {
	cuts = new(atomic.Int64)
	at := len(p.want)/2 + bytes.IndexByte(p.want[len(p.want)/2:], '\n') - 5
	p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		r.Header.Del("Accept-Encoding")
		offset, _ := strconv.Atoi(r.URL.Query().Get("offset")) // absent is 0
		length, _ := strconv.Atoi(r.URL.Query().Get("length"))
		switch {
		case !fake.IsDownload(r) || at < offset || at >= offset+length:
		case cuts.CompareAndSwap(0, 1):
			w = fake.CutAfter(w, at-offset)
		default:
			resumed()
		}
		serve(w, r)
	})
	return cuts
}

func TestADamagedParquetPartIsNotContinued(t *testing.T) {
	for name, damage := range map[string]func(p *pullTest, saved state){
		"a page":    func(p *pullTest, saved state) { p.flipPartByte(saved.Mark.File.Size / 2) },
		"a trailer": func(p *pullTest, saved state) { p.flipPartByte(saved.Mark.File.Size - 1) },
		"release 0.1's": func(p *pullTest, _ state) {
			p.must(os.WriteFile(p.paths.state, bytes.Replace(p.read(p.paths.state), []byte(Parquet), []byte("parquet"), 1), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = Parquet
			p.interrupt()
			p.changeTable(2)
			damage(p, must.Get(loadState(p.paths.state)))
			p.finish(2, "new export from byte 0")
		})
	}
}

func (p *pullTest) flipPartByte(at int64) {
	part := p.read(p.paths.part)
	part[at] ^= 0x40
	p.must(os.WriteFile(p.paths.part, part, 0o666))
}
