package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var padding = `"` + strings.Repeat("x", 200) + "\n" + strings.Repeat("y", 200) + `"`

func newNumbered() *fakeCluster { return newCluster("*id int64", "n int64", "pad string") }

// numbered returns a CSV of two-line rows, and the export of the table that it should give.
func numbered(rows int, id func(n int) int) (text, want string) {
	const header = "id,n,pad\n"
	lines, last := make([]string, rows), make([]string, rows)
	for n := range rows {
		key := id(n)
		lines[n] = fmt.Sprintf("%d,%d,%s\n", key, n, padding)
		last[key] = lines[n]
	}
	return header + strings.Join(lines, ""), header + strings.Join(last, "")
}

// shuffleCommits makes transactions overtake each other wherever the writer lets them.
func shuffleCommits(c *fakeCluster) {
	var count atomic.Uint64
	c.beforeCommit = func([]client.Op) error {
		time.Sleep(time.Duration(rand.New(rand.NewPCG(count.Add(1), 0)).IntN(1000)) * time.Millisecond)
		return nil
	}
}

func TestTheLastRowOfAKeyWins(t *testing.T) {
	const rows = 30_000
	rng := rand.New(rand.NewPCG(3, 4))
	for name, id := range map[string]func(int) int{
		"shuffled":            func(int) int { return rng.IntN(rows / 4) },
		"sorted with repeats": func(n int) int { return n / 7 },
		"sorted thrice":       func(n int) int { return n % (rows / 3) },
	} {
		text, want := numbered(rows, id)
		for way, source := range sources {
			synctest.Test(t, func(t *testing.T) {
				c := newNumbered()
				shuffleCommits(c)
				if report, err := loadOne(t.Context(), c, source(t, text), Options{}); err != nil || report.Rows != rows || c.export(base.CSV) != want {
					t.Errorf("%s from a %s: wrong table after %d rows (%v)", name, way, report.Rows, err)
				}
			})
		}
	}
}

func TestTheLastRowWinsWhileRangesSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newNumbered()
		shuffleCommits(c)
		w := must.Get(newWriter(t.Context(), c, "t"))
		var want string
		for round := range 20 {
			var rows []row
			want = "id,n,pad\n"
			for id := range 500 {
				object := fmt.Appendf(nil, `{"id":%d,"n":%d,"pad":"x"}`, id, round)
				rows = append(rows, row{key: must.Get(c.table.RoutingKey(object)), json: object})
				want += fmt.Sprintf("%d,%d,x\n", id, round)
			}
			must.Do(w.put(rows))
			must.Do(c.SplitTable(t.Context(), "t", []json.RawMessage{fmt.Appendf(nil, `{"id":%d}`, round*173%500)}))
			time.Sleep(rangesMaxAge * 2 / 3)
		}
		if err := w.close(); err != nil || c.export(base.CSV) != want || len(w.lanes) < 10 {
			t.Errorf("wrong table, or only %d ranges noticed (%v)", len(w.lanes), err)
		}
	})
}

func TestASortedFileIsSpreadEvenly(t *testing.T) {
	const rows = 42_000 // four ranges' worth
	text, _ := numbered(rows, func(n int) int { return n })
	c := newNumbered()
	for range 2 {
		must.Get(loadOne(t.Context(), c, file(t, text), Options{}))
	}
	counts := make([]int, len(c.starts)+1)
	for key := range c.rows {
		counts[c.rangeOf(key)]++
	}
	if len(counts) != 4 || slices.Max(counts) > rows/4*102/100 {
		t.Errorf("the ranges hold %v rows", counts)
	}
	if slices.ContainsFunc(c.commits, func(ranges []int) bool { return len(ranges) != 1 }) {
		t.Errorf("transactions touched the ranges %v", c.commits)
	}
}

func TestASortedFileIsReadAllOverAtOnce(t *testing.T) {
	const chunks = 5000
	var s keyIndex
	for i := range chunks {
		key := fmt.Appendf(nil, "%05d", i)
		s.add(block{extent: extent{position: position{offset: int64(i)}}, rows: []row{{key: key}}})
	}
	order := s.order()
	for window := range slices.Chunk(order, 100) {
		sixteenths := map[int64]bool{}
		for _, e := range window {
			sixteenths[e.offset*16/chunks] = true
		}
		if len(sixteenths) != 16 || len(order) != chunks {
			t.Fatalf("100 of %d chunks come from only %d sixteenths of the file", len(order), len(sixteenths))
		}
	}
}

func TestABadLineStopsAPipeThereAndAFileAtOnce(t *testing.T) {
	text, _ := numbered(9000, func(n int) int { return n })
	_, before := numbered(5000, func(n int) int { return n })
	text = strings.Replace(text, "\n5000,", "\nx,", 1)
	c := newNumbered()
	_, err := loadOne(t.Context(), c, file(t, text), Options{})
	wantError(t, err, "line 10002:", "Nothing was loaded.")
	if len(c.rows) > 0 {
		t.Errorf("the file loaded %d rows", len(c.rows))
	}
	_, err = loadOne(t.Context(), c, pipe(t, text), Options{})
	wantError(t, err, "Every row before line 10002 was loaded (5000 in all)")
	if c.export(base.CSV) != before {
		t.Errorf("the pipe loaded %d rows", len(c.rows))
	}
}

func TestATruncatedArchiveInAPipeLoadsNothing(t *testing.T) {
	var text strings.Builder
	for id := range 100_000 {
		fmt.Fprintf(&text, "%d,%d\n", id, 123456789)
	}
	packed, c := gzipped("id,n\n"+text.String()), newCluster("*id int64", "n int64")
	report, err := loadOne(t.Context(), c, pipe(t, packed[:len(packed)*9/10]), Options{})
	wantError(t, err, "cut short", "Nothing was loaded.")
	if report.Rows != 0 || len(c.rows) != 0 {
		t.Errorf("%d rows were loaded", len(c.rows))
	}
}

func TestAFailedCommitIsCountedAndEndsTheLoad(t *testing.T) {
	text, want := numbered(9000, func(n int) int { return n % 1000 })
	c, commits, lost := newNumbered(), 0, 0
	c.beforeCommit = func(ops []client.Op) error {
		commits++
		if commits == 3 {
			lost = len(ops)
			return &client.UnknownOutcomeError{Last: errors.New("link down")}
		}
		return nil
	}
	report, err := loadOne(t.Context(), c, file(t, text), Options{})
	wantError(t, err, "link down", fmt.Sprintf("%d rows were loaded", report.Rows), fmt.Sprintf("%d more may have been", lost))
	if commits != 3 || report.Rows == 0 {
		t.Errorf("%d transactions were tried, and %d rows loaded", commits, report.Rows)
	}
	must.Get(loadOne(t.Context(), c, file(t, text), Options{}))
	if c.export(base.CSV) != want {
		t.Error("a second run gave the wrong table")
	}
}

func TestAFileThatChangesIsRefused(t *testing.T) {
	f := file(t, clean).(*os.File)
	_, err := loadOne(t.Context(), newLedger(), f, Options{OnProgress: func(Progress) {
		must.Do(os.WriteFile(f.Name(), []byte(edit("1234", "4321")), 0o600))
	}})
	wantError(t, err, errChanged.Error(), "Nothing was loaded.")
}
