package standing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

var (
	ledger = schema.Definition{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "memo", Type: schema.String}, {Name: "tenant", Type: schema.Int64}, {Name: "region", Type: schema.Int64},
	}}
	table = must.Get(schema.Compile(ledger))
	noon  = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
)

func where(column string, shown ...string) schema.Slice {
	return schema.Slice{Columns: shown, Where: []schema.Condition{{Column: column, Op: schema.Equal, Value: []byte("1")}}}
}

func planOf(grants ...schema.Slice) *Plan {
	var selections []*schema.Selection
	for _, grant := range grants {
		selections = append(selections, must.Get(table.Select(grant)))
	}
	return NewPlan(1, selections)
}

func rowOf(id int) schema.Row {
	return must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"memo":"two\nlines %d","tenant":%d,"region":7}`, id, id, id%3)))
}

func extentOf(from, to int) (e base.Extent) {
	e.Span = base.Span{Start: base.RowKey(1, table.AppendKey(nil, rowOf(from))), End: base.RowKey(1, table.AppendKey(nil, rowOf(to)))}
	for id := from; id < to; id++ {
		e.Totals.Add(table.Measure(rowOf(id)))
	}
	return e
}

func build(p *Plan, from, to int) (Header, []byte) {
	var b Builder
	b.Begin(p, extentOf(from, to))
	for id := from; id < to; id++ {
		b.Add(base.Timestamp(id), rowOf(id))
	}
	h, data, err := b.Finish(noon, func(int) error { return nil })
	must.Do(err)
	return h, data
}

func add(s *Files, p *Plan, from, to int) error {
	h, data := build(p, from, to)
	return s.Add(h, int64(len(data)), func(f *os.File) error {
		_, err := f.Write(data)
		return err
	})
}

func open(dir string) *Files {
	return must.Get(Open(dir, memory.Scale{}, slog.New(slog.DiscardHandler)))
}

func TestAnIndexHasEachRowsTotalsByEachProjection(t *testing.T) {
	dir, p := t.TempDir(), planOf(where("tenant"), where("tenant", "id", "region"))
	must.Do(add(open(dir), p, 0, 100))
	s := open(dir)
	f := s.Overlapping(p.Kind, base.TableSpan(1))[0]
	for i, selection := range p.selections {
		var got, want base.Totals
		filter := selection.NewFilter()
		for id := 1; id < 100; id += 3 {
			want.Add(filter.Table().Measure(filter.Project(rowOf(id))))
		}
		_, keys := selection.Order()
		frames := must.Get(s.Bins(f, Query{SortKeys: keys, To: math.MaxInt64, Entries: true}))
		must.Do(new(sorted.Reader).ReadNumbered(frames, 0, math.MaxInt64, func(entry schema.Row) error {
			if filter.Passes(Entry(entry).Stub()) {
				got.Add(Entry(entry).Totals(i))
			}
			return nil
		}))
		must.Equal(t, fmt.Sprint("totals by ", f.Projections[i]), got, want)
	}
}

// A file that an earlier release has left must be read as it was meant, or not at all.
func TestTheMarkChangesWithTheLayout(t *testing.T) {
	_, data := build(planOf(where("tenant"), where("tenant", "id", "region")), 0, 1)
	must.Equal(t, "the file", fmt.Sprintf("%s %.8x", mark, sha256.Sum256(data)), "TMSTAND1 0f938bcd427b7bde")
}

func TestEveryDamagedByteIsFound(t *testing.T) {
	p := planOf(where("tenant"))
	_, data := build(p, 0, 3)
	for at := range data {
		dir, damaged := t.TempDir(), slices.Clone(data)
		damaged[at] ^= 1
		must.Do(os.WriteFile(dir+"/file", damaged, 0o600))
		s := open(dir)
		for _, f := range s.Overlapping(p.Kind, base.TableSpan(1)) {
			_, err := s.Ledger(f)
			_, rowsErr := s.Bins(f, Query{SortKeys: sorted.AllKeys, To: 3})
			_, indexErr := s.Bins(f, Query{SortKeys: sorted.AllKeys, To: 3, Entries: true})
			must.Equal(t, fmt.Sprint("a reader fails for byte ", at), errors.Is(errors.Join(err, rowsErr, indexErr), ErrGone), true)
		}
		must.Equal(t, "files left", len(must.Get(os.ReadDir(dir))), 0)
	}
}

func TestFilesReplaceThoseThatTheyOverlapAndKeepToTheirLimit(t *testing.T) {
	dir, p := t.TempDir(), planOf(where("tenant"))
	s := open(dir)
	for _, ids := range [][2]int{{0, 10}, {10, 20}, {20, 30}, {15, 25}} {
		must.Do(add(s, p, ids[0], ids[1]))
	}
	must.Equal(t, "files", len(must.Get(os.ReadDir(dir))), 2)
	must.Equal(t, "bytes after a restart", open(dir).Bytes(), s.Bytes())
	s.SetLimit(s.Bytes() - 1)
	must.Equal(t, "a further file", add(s, p, 30, 50), ErrNoRoom)
	must.Equal(t, "files within the limit", len(must.Get(os.ReadDir(dir))), 1)
}

func TestASurvey(t *testing.T) {
	p := planOf(where("tenant"))
	h, _ := build(p, 0, 100)
	whole, halves := []base.Extent{extentOf(0, 100)}, []base.Extent{extentOf(0, 50), extentOf(50, 100)}
	having := func(rows int64) []base.Extent {
		changed := extentOf(0, 100)
		changed.Totals.Rows, changed.Totals.In[base.CSV].Checksum = rows, 1
		return []base.Extent{changed}
	}
	for name, c := range map[string]struct {
		plan            *Plan
		segments        []base.Extent
		age             time.Duration
		percentLater    int64
		wanted, expired int
	}{
		"nothing has changed for days": {plan: p, segments: halves, age: 100 * time.Hour},
		"a few rows have changed":      {plan: p, segments: having(100), percentLater: 20},
		"many have":                    {plan: p, segments: having(100), percentLater: 30, wanted: 1},
		"many have been deleted":       {plan: p, segments: having(70), wanted: 1},
		"many have been inserted":      {plan: p, segments: having(150), wanted: 1},
		"one was deleted long ago":     {plan: p, segments: having(99), age: MaxAge + 1, wanted: 1, expired: 1},
		"the range has split":          {plan: p, segments: halves[:1], wanted: 1},
		"the range cannot be read":     {plan: p, age: MaxAge + 1, expired: 1},
		"a grant has other columns":    {plan: planOf(where("tenant", "id")), segments: whole, wanted: 1},
	} {
		got := c.plan.Survey(c.segments, []*File{{Header: h}}, noon.Add(c.age), func(base.Span, base.Timestamp) (int64, int64) { return 100, c.percentLater })
		must.Equal(t, name, [2]int{len(got.Wanted), len(got.Expired)}, [2]int{c.wanted, c.expired})
	}
}

func TestPlansFollowGrantsAndSchedules(t *testing.T) {
	catalog := meta.Catalog{Tables: []meta.Table{{ID: 1, Definition: ledger}}}
	for _, slice := range []schema.Slice{where("memo"), where("id"), where("id"), {}, where("tenant"), where("tenant", "id"), where("region")} {
		catalog.Keys = append(catalog.Keys, meta.Key{Grants: []meta.Grant{{Table: "ledger", Slice: slice}}})
	}
	plans := Plans(meta.NewView(catalog), noon)
	must.Equal(t, "copies", len(plans), 2)
	must.Equal(t, "the first's projections", len(plans[0].Projections), 2)
	must.Equal(t, "dormant without a schedule", plans[0].Dormant, false)

	catalog.Schedules = []meta.Schedule{{Tables: []string{"ledger"}, Cron: "0 22 * * *", TimeZone: "UTC", Last: noon.Add(-14 * time.Hour)}}
	must.Equal(t, "dormant at noon", Plans(meta.NewView(catalog), noon)[0].Dormant, true)
	must.Equal(t, "dormant in the evening", Plans(meta.NewView(catalog), noon.Add(8*time.Hour))[0].Dormant, false)
}

func FuzzReadHeader(f *testing.F) {
	_, data := build(planOf(where("tenant")), 0, 3)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHeader(bytes.NewReader(data), int64(len(data))); err == nil && h.stretch(ledgerPart).End > int64(len(data)) {
			t.Errorf("a file of %d bytes has parts that end at %v", len(data), h.Ends)
		}
	})
}
