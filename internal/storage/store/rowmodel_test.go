package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// wideRow is a version, and some cells of which a write mostly changes few.
type wideRow struct {
	version uint64
	cells   []string
}

var wideTable = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"a"}, Columns: []schema.Column{
	{Name: "a", Type: schema.String}, {Name: "b", Type: schema.Bytes}, {Name: "c", Type: schema.Bytes},
	{Name: "d", Type: schema.Bytes}, {Name: "e", Type: schema.Bytes}, {Name: "f", Type: schema.Bytes},
}}))

func (r wideRow) row() schema.Row { return schema.Row(strings.Join(r.cells, "")) }

// headBytes varies, as it may in a range's records.
func headBytes(version uint64) int { return timestampBytes + int(version%3) }

func (r wideRow) record() []byte {
	head := append(binary.BigEndian.AppendUint64(nil, r.version), "more"...)
	head[0] = byte(r.version % 3 << 6)
	return append(head[:headBytes(r.version)], r.row()...)
}

func decodeWideRow(record []byte) (r wideRow) {
	r.version = binary.BigEndian.Uint64(record) << 8 >> 8
	for rest := record[headBytes(r.version):]; len(rest) > 0; {
		var cell []byte
		cell, rest = wideTable.CutCell(len(r.cells), rest)
		r.cells = append(r.cells, string(cell))
	}
	return r
}

// rowWriter makes random changes to the rows of a store, and remembers what they should lead to.
type rowWriter struct {
	*rand.Rand
	store  *Store
	buffer *Buffer
	keys   int

	rows     map[string]wideRow
	versions uint64
	had      map[string]bool // each key with each record that it has had

	mu    sync.Mutex
	saved []model // the rows as of each commit, whose number is the store's position
}

const positionKey = statemachine.StateSpace + "position"

var allRows = spaceOf(statemachine.RowSpace[0])

func latestConfig(fs vfs.FS, damaged bool) Config {
	cfg := quietConfig(fs)
	cfg.Damaged, cfg.Version = damaged, func() base.Version { return base.LatestVersion }
	return cfg
}

func newRowWriter(s *Store, seed uint64, keys int) *rowWriter {
	return &rowWriter{
		Rand: rand.New(rand.NewPCG(seed, 3)), store: s, buffer: s.NewBuffer(), keys: keys,
		rows: map[string]wideRow{}, had: map[string]bool{}, saved: []model{{}},
	}
}

func rowKey(n int) string { return fmt.Sprintf("%s%04d", statemachine.RowSpace, n) }

// someKey favours the first keys.
func (w *rowWriter) someKey() string { return rowKey(w.IntN(1 + w.IntN(w.keys))) }

func (w *rowWriter) someCell(most int) string {
	cell := make([]byte, w.IntN(most+1))
	for i := range cell {
		cell[i] = byte(w.Uint32())
	}
	return cellOf(string(cell))
}

func cellOf(text string) string {
	return string(binary.AppendUvarint(nil, uint64(len(text))<<2)) + text
}

func (w *rowWriter) next(key string, cells []string) wideRow {
	w.versions++
	w.rows[key] = wideRow{w.versions, cells}
	w.had[key+string(w.rows[key].record())] = true
	return w.rows[key]
}

func (w *rowWriter) newRow(key string) wideRow {
	return w.next(key, []string{w.someCell(8), w.someCell(8), w.someCell(900), w.someCell(8), w.someCell(300), w.someCell(8)})
}

// change gives a few cells of a row new values, of other lengths.
func (w *rowWriter) change(key string) {
	old, exists := w.rows[key]
	if !exists {
		w.buffer.Set(key, w.newRow(key).record())
		return
	}
	cells := slices.Clone(old.cells)
	for range w.IntN(3) {
		cells[[]int{0, 1, 3, 4, 5}[w.IntN(5)]] = w.someCell(12)
	}
	w.write(key, old, w.next(key, cells))
}

func (w *rowWriter) write(key string, old, row wideRow) {
	w.buffer.Patch(key, row.record(), statemachine.Change{Table: wideTable, Base: base.Timestamp(old.version), Old: old.row(), New: row.row()})
}

func (w *rowWriter) forgetSome() statemachine.Interval {
	first := w.IntN(w.keys)
	in := statemachine.Interval{Start: rowKey(first), End: rowKey(first + 1 + w.IntN(w.keys/4))}
	maps.DeleteFunc(w.rows, func(key string, _ wideRow) bool { return in.Contains(key) })
	return in
}

func (w *rowWriter) want() model {
	want := model{}
	for key, row := range w.rows {
		want[key] = string(row.record())
	}
	return want
}

// nextPosition comes just before the rows are saved as they now are.
func (w *rowWriter) nextPosition() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.saved = append(w.saved, w.want())
	return binary.BigEndian.AppendUint32(nil, uint32(len(w.saved)-1))
}

// savedIn returns the rows that a store should have, by its position.
func (w *rowWriter) savedIn(s *Store) model {
	w.mu.Lock()
	defer w.mu.Unlock()
	if position := s.load(positionKey); position != nil {
		return w.saved[binary.BigEndian.Uint32(position)]
	}
	return w.saved[0]
}

func (w *rowWriter) commit() {
	w.buffer.Set(positionKey, w.nextPosition())
	w.buffer.Commit()
}

// replaceSome is what a Raft snapshot does.
func (w *rowWriter) replaceSome() {
	w.commit()
	w.store.Flush()
	in := w.forgetSome()
	files := w.store.NewReplacement([]statemachine.Interval{in})
	defer files.Discard()
	must.Do(files.Set([]byte(in.Start), w.newRow(in.Start).record()), files.Set([]byte(positionKey), w.nextPosition()), files.Finish())
	files.Commit()
}

// writeSome makes one change to the buffer.
func (w *rowWriter) writeSome() {
	switch key, n := w.someKey(), w.IntN(10*w.keys); {
	case n < 2:
		in := w.forgetSome()
		w.buffer.DeleteRange(in.Start, in.End)
	case n%20 == 0:
		delete(w.rows, key)
		w.buffer.Delete(key)
	case n%20 == 1:
		w.buffer.Set(key, w.newRow(key).record())
	default:
		w.change(key)
	}
}

func (w *rowWriter) step(t *testing.T) {
	switch n := w.IntN(100); {
	case n < 70:
		w.writeSome()
	case n < 92:
		w.commit()
	case n < 97:
		w.store.Flush()
	case n < 99:
		first := w.IntN(w.keys)
		must.Do(w.store.db.Compact(t.Context(), []byte(rowKey(first)), []byte(rowKey(first+2)), false))
	default:
		w.replaceSome()
	}
}

func collect(records statemachine.Records) model {
	got := model{}
	must.Do(records(func(key, value []byte) bool { got[string(key)] = string(value); return true }))
	return got
}

func lookUpEach(keys []string, get func(string) []byte) model {
	got := model{}
	for _, key := range keys {
		if value := get(key); value != nil {
			got[key] = string(value)
		}
	}
	return got
}

func (w *rowWriter) allKeys() (keys []string) {
	for n := range w.keys {
		keys = append(keys, rowKey(n))
	}
	return keys
}

func scanned(scan func(start, end string, yield func(key, value []byte) bool) error) model {
	return collect(func(yield func(key, value []byte) bool) error { return scan(allRows.Start, allRows.End, yield) })
}

// throughBuffer returns the rows as each reader sees them that goes by a buffer.
func (w *rowWriter) throughBuffer(b *Buffer) map[string]model {
	pages, taints := readPages(b, 3000)
	if len(taints) > 0 {
		pages = model{"in doubt": fmt.Sprint(taints)}
	}
	return map[string]model{
		"Get":                  lookUpEach(w.allKeys(), b.Get),
		"Scan":                 scanned(b.TryScan),
		"Page":                 pages,
		"an excerpt":           collect(b.Excerpt(statemachine.Selection{Interval: allRows, Most: math.MaxInt})),
		"a descending excerpt": collect(b.Excerpt(statemachine.Selection{Interval: allRows, Most: math.MaxInt, Descending: true})),
		"an excerpt of keys":   collect(b.Excerpt(statemachine.Selection{Keys: w.allKeys()})),
	}
}

// throughStore is the same for the readers that see only what is committed.
func (w *rowWriter) throughStore(s *Store, loader *Buffer) map[string]model {
	view, frozen := s.View(), s.Freeze()
	defer view.Close()
	defer frozen.Close()
	return map[string]model{
		"Load":        lookUpEach(w.allKeys(), func(key string) []byte { return must.Get(loader.Load(key)) }),
		"a view":      scanned(view.ScanAsFarAsItCan),
		"frozen rows": lookUpEach(w.allKeys(), func(key string) []byte { return must.Get(frozen.Get(key)) }),
		"Peek": lookUpEach(w.allKeys(), func(key string) (found []byte) {
			view.Peek(key, func(value []byte) { found = bytes.Clone(value) })
			return found
		}),
	}
}

// throughFiles is the same for those that read each file by itself.
func (w *rowWriter) throughFiles(s *Store) map[string]model {
	files := s.FreezeFiles()
	defer files.Close()
	frozen, _ := files.Page(allRows, math.MaxInt)
	must.Do(s.MakeArchive())
	return map[string]model{
		"frozen files": modelOf(frozen),
		"the archive":  modelOf(must.Get(s.ArchivePage(allRows, math.MaxInt))),
		"FindInFiles":  lookUpEach(w.allKeys(), func(key string) []byte { value, _ := s.FindInFiles(key); return value }),
	}
}

func modelOf(page Page) model {
	got := model{}
	for i, key := range page.Keys {
		got[key] = string(page.Values[i])
	}
	return got
}

func mustAllSee(t *testing.T, when string, want model, readers map[string]model) {
	t.Helper()
	for name, got := range readers {
		for _, key := range slices.Concat(slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got))) {
			if got[key] != want[key] {
				t.Fatalf("%s, %s has %.40q for %s, and not %.40q", when, name, got[key], key, want[key])
			}
		}
	}
}

func TestEveryReaderOfRowsAgreesWithAModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := must.Get(Open(latestConfig(vfs.NewMem(), false)))
		w, frozen, then := newRowWriter(s, seed, 16), s.FreezeFiles(), model{}
		for step := range 600 {
			w.step(t)
			when := fmt.Sprintf("with seed %d after step %d", seed, step)
			mustAllSee(t, when, w.want(), w.throughBuffer(w.buffer))
			mustAllSee(t, when, w.savedIn(s), w.throughStore(s, w.buffer))
			if step%100 == 99 {
				page, _ := frozen.Page(allRows, math.MaxInt)
				mustAllSee(t, when, then, map[string]model{
					"what was frozen earlier": modelOf(page),
					"a lookup in that":        lookUpEach(w.allKeys(), func(key string) []byte { return must.Get(frozen.Get(key)) }),
				})
				frozen.Close()
				frozen, then = s.FreezeFiles(), w.savedIn(s)
			}
		}
		frozen.Close()
		must.Do(s.Close())
	}
}

// powerCuts returns a file system that keeps what a power cut would leave at each operation that changes it.
func powerCuts(seed uint64) (_ vfs.FS, taken func() []*vfs.MemFS) {
	fs, rng := disktest.NewCrashable(vfs.NewCrashableMem()), rand.New(rand.NewPCG(seed, 4))
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	note := func(format string, _ ...any) {
		mu.Lock()
		defer mu.Unlock()
		if !strings.HasPrefix(format, "read") && !strings.HasPrefix(format, "open") && !strings.HasPrefix(format, "get-disk") {
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * rng.IntN(2), RNG: rng}))
		}
	}
	return vfs.WithLogging(fs, note), func() (taken []*vfs.MemFS) {
		mu.Lock()
		defer mu.Unlock()
		taken, cuts = cuts, nil
		return taken
	}
}

// After each cut the rows go on changing, as they do when a log is replayed.
func TestEveryReaderOfRowsAgreesWithAModelAfterAPowerCutAtEachWrite(t *testing.T) {
	t.Parallel()
	fs, cuts := powerCuts(1)
	s := must.Get(Open(latestConfig(fs, false)))
	defer s.Close()
	w, positions := newRowWriter(s, 1, 12), map[string]bool{}
	cuts() // those of the store's creation
	for step := range 300 {
		w.step(t)
		for i, cut := range cuts() {
			after := must.Get(Open(latestConfig(cut, i%2 == 0)))
			when, want, b := fmt.Sprintf("after cut %d of step %d", i, step), w.savedIn(after), after.NewBuffer()
			positions[string(after.load(positionKey))] = true
			mustAllSee(t, when, want, w.throughStore(after, b))
			mustAllSee(t, when, want, w.throughBuffer(b))
			mustAllSee(t, when, want, w.throughFiles(after))

			again := newRowWriter(after, uint64(i), w.keys)
			again.versions = math.MaxUint32
			for key, record := range want {
				again.rows[key] = decodeWideRow([]byte(record))
				again.change(key)
			}
			again.commit()
			mustAllSee(t, when+" and a replay", again.want(), w.throughStore(after, b))
			must.Do(after.Close())
		}
	}
	must.Equal(t, "whether the cuts fell at many positions", len(positions) > 10, true)
}

// damagedRows returns a store in which each row has had several versions, in several files, and which has some bad blocks.
func damagedRows(t *testing.T, seed uint64) (_ *rowWriter, bad []TableFile) {
	fs := vfs.NewCrashableMem()
	w := newRowWriter(must.Get(Open(latestConfig(fs, false))), seed, 300)
	for _, key := range w.allKeys() {
		w.change(key)
	}
	var kept []*Frozen // so that some files have several versions of a row
	for round := range 3 {
		for range 4 {
			for range 200 {
				w.writeSome()
			}
			w.commit()
			if seed%2 == 0 {
				kept = append(kept, w.store.Freeze())
			}
		}
		w.store.Flush()
		if round == 0 && seed%3 == 0 {
			must.Do(w.store.db.Compact(t.Context(), []byte(allRows.Start), []byte(allRows.End), false))
		}
	}
	for _, frozen := range kept {
		frozen.Close()
	}
	must.Do(w.store.Close())

	s := must.Get(Open(latestConfig(fs, true)))
	s.stop() // so that no file is replaced
	s.background.Wait()
	tables := slices.Concat(must.Get(s.db.SSTables())...)
	for len(bad) < 3 {
		if table := tables[w.IntN(len(tables))]; boundsOf(table).Overlaps(allRows) {
			bad = append(bad, TableFile(table.BackingSSTNum))
		}
	}
	must.Do(s.Close())
	for _, table := range bad {
		file := must.Get(fs.OpenReadWrite(s.pathOf(table), vfs.WriteCategoryUnspecified))
		must.Get(file.WriteAt([]byte("\xaa\x55"), w.Int64N(must.Get(file.Stat()).Size()*9/10)))
		must.Do(file.Sync(), file.Close())
	}
	w.store = must.Get(Open(latestConfig(fs, true)))
	w.store.stop()
	w.store.background.Wait()
	w.buffer = w.store.NewBuffer()
	return w, bad
}

// mustOwnUp checks that a page has only versions that there have been, and says which of them may not be the last.
func (w *rowWriter) mustOwnUp(t *testing.T, name string, page Page, from string) (outdated int) {
	t.Helper()
	got, want := modelOf(page), w.want()
	for _, key := range w.allKeys() {
		switch record, has := got[key]; {
		case key < from || key >= page.Next || record == want[key]:
		case has && !w.had[key+record]:
			t.Fatalf("%s has a record that %s never had: %.40q", name, key, record)
		case has && !slices.Contains(page.Shadowed, key):
			t.Fatalf("%s has an outdated record of %s, and does not say so", name, key)
		case !covers(page.Tainted, key):
			t.Fatalf("%s is wrong about %s, which it does not doubt", name, key)
		case has:
			outdated++
		}
	}
	return outdated
}

func TestNoReaderTakesAWrongRowFromAmongBadBlocks(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	failed, outdated := 0, 0
	for seed := range uint64(18) {
		w, _ := damagedRows(t, seed)
		s, want, name := w.store, w.want(), func(reader string) string { return fmt.Sprintf("with seed %d, %s", seed, reader) }
		frozen, view := s.FreezeFiles(), s.View()
		certain, _ := frozen.Page(allRows, math.MaxInt)
		w.mustOwnUp(t, name("a frozen page"), certain, allRows.Start)
		for _, key := range certain.Keys {
			got, err := w.buffer.Load(key)
			must.Equal(t, name("whether a lookup finds the certain row "+key), err == nil && string(got) == want[key], true)
		}
		for _, key := range certain.Deleted {
			must.Equal(t, name("the row that a frozen page calls deleted"), want[key], "")
		}
		for in := allRows; in.Start < in.End; {
			page := w.buffer.Page(in, 1<<20>>w.IntN(6))
			page.Shadowed = w.buffer.Shadowed(page)
			outdated += w.mustOwnUp(t, name("a page"), page, in.Start)
			in.Start = page.Next
		}
		must.Do(s.MakeArchive())
		archived := must.Get(s.ArchivePage(allRows, math.MaxInt))
		archived.Tainted = certain.Tainted
		w.mustOwnUp(t, name("the archive"), archived, allRows.Start)

		for n, key := range w.allKeys() {
			readers := map[string]statemachine.Records{
				"a scan": func(yield func(key, value []byte) bool) error {
					return view.ScanAsFarAsItCan(key, rowKey(n+1), yield)
				},
				"an excerpt":           w.buffer.Excerpt(statemachine.Selection{Interval: statemachine.Only(key), Most: 1}),
				"a descending excerpt": w.buffer.Excerpt(statemachine.Selection{Interval: statemachine.Only(key), Most: 1, Descending: true}),
				"a lookup":             w.buffer.Excerpt(statemachine.Selection{Keys: []string{key}}),
			}
			for reader, records := range readers {
				got := ""
				if err := records(func(_, value []byte) bool { got = string(value); return true }); err != nil && got == "" {
					failed++
				} else if got != want[key] {
					t.Fatalf("%s has %.40q for %s, and not %.40q", name(reader), got, key, want[key])
				}
			}
			if got, sure := s.FindInFiles(key); sure && string(got) != want[key] {
				t.Fatalf("%s has %.40q for %s, and not %.40q", name("FindInFiles"), got, key, want[key])
			}
		}
		frozen.Close()
		view.Close()
		must.Do(s.Close())
	}
	must.Equal(t, "whether some reads failed, and some older versions showed", []bool{failed > 0, outdated > 0}, []bool{true, true})
}

// cover writes the rows of some intervals anew, as a mending does.
func (w *rowWriter) cover(intervals []statemachine.Interval) {
	for _, in := range intervals {
		w.buffer.DeleteRange(in.Start, in.End)
	}
	for key, row := range w.rows {
		if covers(intervals, key) {
			w.buffer.Set(key, row.record())
		}
	}
	w.commit()
}

func TestEveryRowIsRightOnceItsBadBlocksAreDropped(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(18) {
		w, bad := damagedRows(t, seed)
		for _, table := range bad {
			w.cover(must.Get(w.store.Rewrite(table)))
			must.Equal(t, "doubts", len(must.Get(w.store.Rewrite(table))), 0)
		}
		must.Do(w.store.Close())
		s := must.Get(Open(latestConfig(w.store.cfg.FS, false)))
		for _, when := range []string{"at the start", "after a compaction"} {
			when = fmt.Sprintf("with seed %d %s", seed, when)
			mustAllSee(t, when, w.want(), w.throughStore(s, s.NewBuffer()))
			mustAllSee(t, when, w.want(), w.throughBuffer(s.NewBuffer()))
			must.Do(s.db.Compact(t.Context(), []byte(allRows.Start), []byte(allRows.End), false))
		}
		must.Do(s.ScrubWithin(allRows), s.Close())
	}
}
