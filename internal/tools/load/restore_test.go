package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// backupOf returns the .zst file that pull writes for some pieces of a table.
func backupOf(table string, pieces ...string) string {
	file := zstdfile.Head{Table: table, TextBytes: int64(len(strings.Join(pieces, "")))}.Bytes()
	encoder := must.Get(zstd.NewWriter(nil))
	for _, piece := range pieces {
		file = encoder.EncodeAll([]byte(piece), file)
	}
	return string(file)
}

// streamOf returns the zstd stream that pull writes for a table.
func streamOf(table, text string) string {
	return string(zstd.EncodeTo(nil, []byte(text))) + string(zstdfile.Head{Table: table, TextBytes: int64(len(text))}.Tail())
}

func newBalances() *fakeCluster { return newCluster("*id int64", "n int64") }

func TestACutOrDamagedBackupLoadsNothing(t *testing.T) {
	const want = "id,n\n1,100\n2,200\n"
	whole := backupOf("t", "id,n\n1,100\n", "2,200\n")
	for way, source := range sources {
		try := func(what, file string) {
			c := newBalances()
			if _, err := loadOne(t.Context(), c, source(t, file), Options{}); err == nil && c.export(base.CSV) != want || err != nil && len(c.rows) > 0 {
				t.Errorf("%s, from a %s: %v, with the table %q", what, way, err, c.export(base.CSV))
			}
		}
		for at := 4; at < len(whole); at++ {
			try(fmt.Sprint("cut at ", at), whole[:at])
			try(fmt.Sprint("damaged at ", at), whole[:at]+string([]byte{whole[at] ^ 1})+whole[at+1:])
		}
	}
	wantTable(t, newBalances(), whole, Options{}, want)
}

func TestALongDamagedFrameInAPipeLoadsNothing(t *testing.T) {
	for _, stored := range []string{backupOf("t", manyRows(3*headBytes)), gzipped(manyRows(3 * headBytes))} {
		c, last := newBalances(), len(stored)-1
		_, err := loadOne(t.Context(), c, pipe(t, stored[:last]+string([]byte{^stored[last]})), Options{})
		wantError(t, err, "Nothing was loaded.")
		if len(c.rows) > 0 {
			t.Errorf("%d rows were loaded before the checksum was seen", len(c.rows))
		}
	}
}

func manyRows(size int) string {
	var text strings.Builder
	text.WriteString("id,n\n")
	for id := 0; text.Len() < size; id++ {
		fmt.Fprintf(&text, "%d,%018d\n", id, id)
	}
	return text.String()
}

func laterBalances(t *testing.T) *fakeCluster {
	c := newBalances()
	must.Get(loadOne(t.Context(), c, file(t, "id,n\n"+laterRows), Options{}))
	return c
}

// Release 0.1 stored such times, and an export still has them.
func TestAnExportWithTheYearZeroLoadsBack(t *testing.T) {
	const export = "id,at\n0000-01-01T00:00:00.000000Z,\n0000-12-31T23:00:00.000000Z,0000-02-29T00:00:00.000001Z\n2027-01-05T00:00:00.000000Z,\n"
	times := func() *fakeCluster { return newCluster("*id timestamp", "at timestamp?") }
	c := times()
	wantTable(t, c, export, Options{}, export)
	wantTable(t, times(), backupOf("t", c.export(base.NDJSON)), Options{}, export)
	for _, typed := range []string{"0001-01-01T00:00:00+01:00", "0000-12-31T23:00:00Z", "0000-12-31"} {
		wantRefusal(t, times(), "id,at\n"+typed+",\n", Options{}, `line 2: column "id"`, "outside the years 0001 to 9999")
		wantRefusal(t, times(), `{"id":"`+typed+`","at":null}`, Options{}, `line 1: column "id"`, "outside the years 0001 to 9999")
	}
}

// changingCluster changes a file between its check and its load.
type changingCluster struct {
	*fakeCluster
	change func()
}

func (c changingCluster) Ranges(ctx context.Context, table string) ([]client.Range, error) {
	c.change()
	return c.fakeCluster.Ranges(ctx, table)
}

func TestAFileThatChangesDuringALoadFailsIt(t *testing.T) {
	quick.SkipUnlessLong(t)
	text := manyRows(12 << 20) // more than is read ahead
	for name, stored := range map[string]string{"plain": text, "with a byte-order mark": byteOrderMark + text} {
		for _, checking := range []bool{true, false} {
			f := file(t, stored).(*os.File)
			cut := sync.OnceFunc(func() { must.Do(os.Truncate(f.Name(), int64(len(stored)-100_001))) })
			c, opts := changingCluster{newBalances(), cut}, Options{}
			if checking {
				opts.OnProgress = func(Progress) { cut() }
			}
			if _, err := loadOne(t.Context(), c, f, opts); !errors.Is(err, errChanged) {
				t.Errorf("%s, cut during the check: %v: %v", name, checking, err)
			}
			for line := range strings.Lines(strings.TrimPrefix(c.export(base.CSV), "id,n\n")) {
				if id, n, _ := strings.Cut(strings.TrimSpace(line), ","); id != n {
					t.Errorf("%s: the cut row %q was loaded", name, line)
				}
			}
		}
	}
}

func TestALoadOutlastsTheRefusalOfOneBatchWhileOthersCommit(t *testing.T) {
	const rows = 3 * batchRows
	text := "id,n\n"
	for id := range rows {
		text += fmt.Sprintf("%d,0\n", id)
	}
	busy := base.Errorf(base.Busy, "too many large transactions")
	synctest.Test(t, func(t *testing.T) {
		c := newBalances()
		var commits atomic.Int32
		c.beforeCommit = func([]client.Op) error {
			if commits.Add(1) == 1 {
				time.Sleep(30 * time.Second)
				return busy
			}
			time.Sleep(time.Second)
			return nil
		}
		must.Equal(t, "rows", must.Get(loadOne(t.Context(), c, pipe(t, text), Options{})).Rows, rows)

		c.beforeCommit = func([]client.Op) error { return busy }
		_, err := loadOne(t.Context(), c, pipe(t, text), Options{})
		wantError(t, err, busy.Message, "Nothing was loaded.")
	})
}
