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
	"github.com/quarrytide/tidemark/internal/storage/ranges"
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

func keyOf(id int) base.Key { return base.RowKey(1, table.AppendKey(nil, rowOf(id))) }

func extentOf(from, to int) (e base.Extent) {
	e.Span = base.Span{Start: keyOf(from), End: keyOf(to)}
	for id := from; id < to; id++ {
		e.Totals.Add(table.Measure(rowOf(id)))
	}
	return e
}

func build(p *Plan, from, to int) (Header, []byte) {
	var b Builder
	b.Begin(p, extentOf(from, to), false)
	for id := from; id < to; id++ {
		b.Add(base.Timestamp(id), rowOf(id))
	}
	h, data, err := b.Finish(noon, base.Timestamp(to), func() {}, func(int) error { return nil })
	must.Do(err)
	return h, data
}

func write(f *os.File, p []byte, at int64) error {
	_, err := f.WriteAt(p, at)
	return err
}

func add(s *Files, p *Plan, from, to int) error {
	h, data := build(p, from, to)
	log := s.NewLog(p, extentOf(from, to))
	log.Begin(0, h.Newest)
	return s.Add(h, data, log, write)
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
			if stub, totals := Entry(entry).Cut(i); filter.Passes(stub) {
				got.Add(totals)
			}
			return nil
		}))
		must.Equal(t, fmt.Sprint("totals by ", f.Projections[i]), got, want)
	}
}

// A file that an earlier release has left must be read as it was meant, or not at all.
func TestTheMarkChangesWithTheLayout(t *testing.T) {
	_, data := build(planOf(where("tenant"), where("tenant", "id", "region")), 0, 1)
	must.Equal(t, "the file", fmt.Sprintf("%s %.8x", mark, sha256.Sum256(data)), "TMSTAND3 91780ca7c9bf8e02")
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
			_, err := s.Ledger(f, new(Room))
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
	const rows = 10_000
	p, over := planOf(where("tenant")), planOf(where("tenant"))
	over.Dormant, over.Over = true, true
	whole, halves, changed := []base.Extent{extentOf(0, rows)}, []base.Extent{extentOf(0, rows/2), extentOf(rows/2, rows)}, []base.Extent{extentOf(0, rows)}
	changed[0].Totals.In[base.CSV].Checksum++
	type counts struct{ wanted, unlogged, bloated, expired int }
	for name, c := range map[string]struct {
		plan             *Plan
		segments         []base.Extent
		age              time.Duration
		written, repeats int
		untold           bool
		counts
	}{
		"nothing has changed for days":     {plan: p, segments: halves, age: 100 * time.Hour},
		"nor since a restart":              {plan: p, segments: halves, age: 100 * time.Hour, untold: true, counts: counts{unlogged: 1}},
		"something has since a restart":    {plan: p, segments: changed, untold: true, counts: counts{unlogged: 1}},
		"a few rows have changed":          {plan: p, segments: changed, written: rows / 5},
		"many have":                        {plan: p, segments: changed, written: rows / 3, counts: counts{wanted: 1}},
		"one has, over and over":           {plan: p, segments: changed, repeats: rows, counts: counts{bloated: 1}},
		"most have, over and over":         {plan: p, segments: changed, written: rows, repeats: rows, counts: counts{wanted: 1}},
		"one changed a while ago":          {plan: p, segments: changed, written: 1, age: 2 * time.Hour, counts: counts{wanted: 1}},
		"one changed and changed back":     {plan: p, segments: whole, written: 1, age: 2 * time.Hour, counts: counts{wanted: 1}},
		"one changed long ago":             {plan: p, segments: changed, written: 1, age: MaxAge + time.Hour, counts: counts{wanted: 1, expired: 1}},
		"one has, and the night is over":   {plan: over, segments: changed, written: 1, counts: counts{wanted: 1, expired: 1}},
		"none has, and the night is over":  {plan: over, segments: whole},
		"none is known to, and it is over": {plan: over, segments: whole, untold: true, counts: counts{wanted: 1, expired: 1}},
		"no log will say whether one has":  {plan: planOf(where("tenant", "id")), segments: whole, age: MaxAge + time.Hour, untold: true, counts: counts{wanted: 1, expired: 1}},
		"the range has split":              {plan: p, segments: halves[:1], untold: true, counts: counts{wanted: 1}},
		"the range cannot be read":         {plan: p, age: MaxAge + time.Hour, untold: true, counts: counts{expired: 1}},
		"a grant has other columns":        {plan: planOf(where("tenant", "id")), segments: whole, counts: counts{wanted: 1}},
	} {
		s := open(t.TempDir())
		must.Do(add(s, p, 0, rows))
		files := s.Overlapping(p.Kind, base.TableSpan(1))
		files[0].Built = time.Now()
		for i := range c.written + c.repeats {
			old := ranges.Version{TS: 1, Row: rowOf(i % rows)}
			if i >= c.written {
				old.TS = rows + 1
			}
			files[0].Log().Note(keyOf(i%rows), ranges.Former{TS: old.TS, Bytes: len(old.Row)}, rows+2, old.Row)
		}
		by := Surveyor{Now: time.Now().Add(c.age), Patience: time.Hour, FileBytes: sorted.BatchBytes}
		got := by.Survey(c.plan, c.segments, files, func(*Log) bool { return !c.untold })
		must.Equal(t, name, counts{len(got.Wanted), len(got.Unlogged), len(got.Bloated), len(got.Expired)}, c.counts)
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
	must.Equal(t, "over at noon", Plans(meta.NewView(catalog), noon)[0].Over, true)
	must.Equal(t, "over in the night", Plans(meta.NewView(catalog), noon.Add(-13*time.Hour))[0].Over, false)
	must.Equal(t, "dormant in the evening", Plans(meta.NewView(catalog), noon.Add(8*time.Hour))[0].Dormant, false)
}

func FuzzReadHeader(f *testing.F) {
	_, data := build(planOf(where("tenant")), 0, 3)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHeader(bytes.NewReader(data), int64(len(data))); err == nil && h.stretch(ledgerRegion).End > int64(len(data)) {
			t.Errorf("a file of %d bytes has regions that end at %v", len(data), h.Ends)
		}
	})
}

func TestAFileIsOpenedOnceAndClosedWhenItIsRemoved(t *testing.T) {
	s, p := open(t.TempDir()), planOf(where("tenant"))
	must.Do(add(s, p, 0, 100))
	f, all := s.Overlapping(p.Kind, base.TableSpan(1))[0], Query{SortKeys: sorted.AllKeys, To: math.MaxInt64}
	want := must.Get(s.Bins(f, all))
	kept, _ := s.opened.Peek(f)
	must.Do(kept.Close()) // as if it had been evicted during a read
	must.Equal(t, "its bins", must.Get(s.Bins(f, all)), want)
	s.CloseIdle()
	must.Get(s.Bins(f, all))
	must.Equal(t, "open files", s.opened.Len(), 1)
	s.Remove(f)
	must.Equal(t, "open files once it is removed", s.opened.Len(), 0)
}
