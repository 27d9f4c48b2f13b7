package ranges

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// These tests compare every way of reading an instant with a table that keeps each version of each row, whole and for ever.

func nullable(name string, t schema.Type) schema.Column {
	return schema.Column{Name: name, Type: t, Nullable: true}
}

var (
	wideDefinition = schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64}, {Name: "a", Type: schema.String}, nullable("b", schema.String),
		nullable("c", schema.Int64), {Name: "d", Type: schema.String}, nullable("e", schema.Int64), nullable("f", schema.String), nullable("g", schema.Int64),
	}}
	wide = must.Get(must.Get(schema.Compile(wideDefinition)).Alter(
		schema.Change{Add: []schema.Column{nullable("h", schema.String), nullable("i", schema.Int64)}},
		schema.Change{Drop: []string{"a", "c"}},
		schema.Change{Drop: []string{"h"}, Add: []schema.Column{nullable("a", schema.String)}},
	))
)

// wideTables spares a test that restarts often the compiling of its table.
func wideTables(_ schema.Definition, changes ...schema.Change) (*Table, error) {
	return &Table{wideDefinition, wide.At(base.Revision(len(changes)))}, nil
}

// cellValues are a row's JSON values by column.
type cellValues map[string]string

func (v cellValues) stored(columns *schema.Table) schema.Row {
	var members []string
	for _, c := range columns.Definition().Columns {
		if v[c.Name] != "" {
			members = append(members, fmt.Sprintf("%q:%s", c.Name, v[c.Name]))
		}
	}
	return columns.ToStored(must.Get(columns.ParseRow(nil, []byte("{"+strings.Join(members, ",")+"}"))))
}

// naiveTable has every version of each row, in order.
type naiveTable map[base.Key][]Version

func (n naiveTable) at(key base.Key, ts base.Timestamp) (found Version) {
	for _, v := range n[key] {
		if v.TS <= ts {
			found = v
		}
	}
	return found
}

// fixedView is as strict as a view of the store: its scans do not nest, and their slices do not last.
type fixedView struct {
	holedStore
	scanning bool
}

func (v *fixedView) Scan(start, end string, yield func(key, value []byte) bool) {
	if v.scanning {
		panic("a scan within a scan")
	}
	v.scanning = true
	v.holedStore.Scan(start, end, func(key, value []byte) bool {
		value = slices.Clone(value)
		more := yield(key, value)
		clear(key)
		clear(value)
		return more
	})
	v.scanning = false
}

// writtenOnce panics if a record of history is overwritten.
type writtenOnce struct{ holedStore }

func (s writtenOnce) Set(key string, value []byte) {
	if strings.HasPrefix(key, statemachine.HistorySpace) && s.Get(key) != nil {
		panic(fmt.Sprintf("%q is written twice", key))
	}
	s.holedStore.Set(key, value)
}

// modelled is a range with a store of its own, and what it should show.
type modelled struct {
	*Range
	records holedStore
	settled []byte
	naive   naiveTable
	shown   map[base.Timestamp]*schema.Table // the columns of each instant that has been sealed
}

func newModelled(segmentBytes int64) *modelled {
	m := &modelled{records: holedStore{records: map[string][]byte{}}, naive: naiveTable{}, shown: map[base.Timestamp]*schema.Table{}}
	m.open(EmptyStateAt(base.LatestVersion, base.Descriptor{ID: 2, Span: base.TableSpan(1)}, wideDefinition, segmentBytes))
	return m
}

func (m *modelled) open(state []byte) {
	m.Range = must.Get(OpenSharing(state, writtenOnce{m.records}, wideTables))
}

func (m *modelled) restart() {
	changing, settled := m.Layers()
	if settled != nil {
		m.settled = settled
	}
	m.open(slices.Concat(changing, m.settled))
	m.Layers() // as if it had saved, so that the next restart shows whether the settled layer has changed unannounced
}

// copyOf returns what a Raft snapshot makes of a state.
func (m *modelled) copyOf(state []byte) *modelled {
	c := &modelled{records: m.records, naive: m.naive, shown: maps.Clone(m.shown)}
	c.open(state)
	c.records = holedStore{records: map[string][]byte{}}
	for _, in := range c.Intervals() {
		m.records.Scan(in.Start, in.End, func(key, value []byte) bool { c.records.Set(string(key), value); return true })
	}
	c.open(state)
	return c
}

func (m *modelled) send(c Command) statemachine.Outcome {
	if c.Key == "" {
		c.Key = m.span().Start
	}
	return m.Apply(1, statemachine.Encode(nil, &c))
}

func (m *modelled) succeeds(c Command) bool { return m.send(c).Reply.(*Result).Status == OK }

func (m *modelled) note(w Write, ts base.Timestamp) {
	row, _ := m.evaluate(&w, m.naive.at(w.Key, ts))
	m.naive[w.Key] = append(slices.Clip(m.naive[w.Key]), Version{TS: ts, Row: row})
}

func (m *modelled) write(w Write, ts base.Timestamp) {
	c := onePhase(ts, w)
	c.OnePhase.Revision = m.columns.Revision()
	if m.succeeds(c) {
		m.note(w, ts)
	}
}

func (m *modelled) seal(ts base.Timestamp) {
	m.send(Command{Seal: ts})
	m.shown[ts] = m.columns
}

func (m *modelled) keysIn(span base.Span) []base.Key {
	return filter(slices.Sorted(maps.Keys(m.naive)), span.Contains)
}

func (m *modelled) line(pin base.Timestamp, row schema.Row) string {
	if row == nil {
		return "absent"
	}
	return lineAt(m.shown[pin], row)
}

func differ(what string, got, want []string) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("%s are\n%q, and not\n%q", what, got, want)
}

func (m *modelled) checkScan(r *Reading, part base.Span) error {
	var got, want []string
	for _, key := range m.keysIn(part) {
		if v := m.naive.at(key, r.in.ts); v.Row != nil {
			want = append(want, fmt.Sprint(v.TS, m.line(r.in.ts, v.Row)))
		}
	}
	if err := r.Scan(part, nil, func(ts base.Timestamp, row schema.Row) error {
		got = append(got, fmt.Sprint(ts, m.line(r.in.ts, row)))
		return nil
	}); err != nil {
		return err
	}
	return differ("the rows", got, want)
}

// checkChanges reads what differs between an instant and another, earlier or later.
func (m *modelled) checkChanges(r *Reading, other base.Timestamp) error {
	var written []base.Key
	var got, want, gotReplaced, wantReplaced []string
	for _, key := range m.keysIn(r.span) {
		own, theirs := m.naive.at(key, r.in.ts), m.naive.at(key, other)
		if own.TS == theirs.TS {
			continue
		}
		written, want = append(written, key), append(want, m.line(r.in.ts, own.Row))
		if theirs.Row != nil {
			wantReplaced = append(wantReplaced, m.line(other, theirs.Row))
		}
	}
	if err := r.LookUp(written, other, func(_ base.Key, row schema.Row) error {
		got = append(got, m.line(r.in.ts, row))
		return nil
	}); err != nil {
		return err
	}
	if other < r.in.ts {
		rows, _ := r.Replaced(other)
		for _, row := range rows {
			gotReplaced = append(gotReplaced, m.line(other, row))
		}
		got, want = append(got, gotReplaced...), append(want, wantReplaced...)
	}
	return differ(fmt.Sprint("the changes from ", other), got, want)
}

func (m *modelled) checkInstant(in Instant, middle base.Key) error {
	view := &fixedView{holedStore: m.records}
	r := in.Read(view, in.Span)
	parts := []base.Span{in.Span}
	if in.Span.Contains(middle) {
		parts = append(parts, base.Span{Start: middle, End: in.Span.End}, base.Span{Start: in.Span.Start, End: middle})
	}
	for _, part := range parts {
		for _, reading := range []*Reading{r, in.Read(view, part)} {
			if err := m.checkScan(reading, part); err != nil {
				return err
			}
		}
	}
	for _, other := range in.ready {
		if err := m.checkChanges(r, other); err != nil {
			return err
		}
	}
	for _, piece := range in.Pieces(view, in.Span) {
		for _, key := range m.keysIn(piece.Span) {
			if v := m.naive.at(key, in.ts); v.Row != nil {
				piece.Totals.Sub(wide.At(piece.Revision).MeasureStored(v.Row))
			}
		}
		if piece.Totals != (base.Totals{}) {
			return fmt.Errorf("the totals of %q are wrong", piece.Span)
		}
	}
	return nil
}

// checkAudits requires that each audit passes the range's records, and that one of history misses any of them.
func (m *modelled) checkAudits() error {
	for _, in := range m.Intervals() {
		for _, audit := range m.Audits(in) {
			var values [][]byte
			m.records.Scan(audit.Start, audit.End, func(_, value []byte) bool { values = append(values, value); return true })
			switch {
			case audit.Bound:
			case !audit.Passes(slices.Values(values)), audit.Proves != nil && !audit.Proves(slices.Values(values), noGuesses):
				return fmt.Errorf("the audit of %q fails", audit.Start)
			case len(values) > 0 && audit.Passes(slices.Values(values[1:])):
				return fmt.Errorf("the audit of %q misses no record", audit.Start)
			}
		}
	}
	return nil
}

// checkSizes requires that an instant has at most one value of each cell in history, and few records of each row.
func (m *modelled) checkSizes(in Instant) error {
	records := in.Read(m.records, in.Span).collect(func(Bucket) bool { return true })
	for _, key := range m.keysIn(in.Span) {
		own, bytes := records.of([]byte(key)), 0
		for _, o := range own {
			bytes += len(decodeRecord(o.value).body)
		}
		// An erasure may have added nulls.
		if len(own) > 1+int(lastLayer) || bytes > len(m.naive.at(key, in.ts).Row)+m.table.Width()-len(wideDefinition.Columns) {
			return fmt.Errorf("%q has %d records, with %d bytes of cells", key, len(own), bytes)
		}
	}
	return nil
}

func (m *modelled) check(middle base.Key) error {
	for _, p := range m.state.Pins {
		if in, ready := m.At(p.TS); ready {
			if err := errors.Join(m.checkInstant(in, middle), m.checkSizes(in)); err != nil {
				return fmt.Errorf("at %s: %w", p.TS, err)
			}
		}
	}
	intervals := m.Intervals()
	for key := range m.records.records {
		if !slices.ContainsFunc(intervals, func(in statemachine.Interval) bool { return in.Contains(key) }) {
			return fmt.Errorf("the record %q is nobody's", key)
		}
	}
	return m.checkAudits()
}

// unheld returns by how much a pin's report falls short of the NDJSON of the replaced versions that it sees.
func (m *modelled) unheld(pin PinReport) (bytes int64) {
	for _, key := range m.keysIn(m.span()) {
		if v := m.naive.at(key, pin.TS); v.Row != nil && v.TS != m.naive.at(key, never).TS {
			bytes += m.columns.MeasureStored(v.Row).In[base.NDJSON].Bytes
		}
	}
	return bytes - pin.Held
}

// wideLog sends random commands to the ranges of one table.
type wideLog struct {
	*rand.Rand
	parts   []*modelled
	values  map[int]cellValues // that were last put
	pending map[uint64]Write
	ts      base.Timestamp
	armed   base.Timestamp
	alters  bool
	arm     Command
}

const wideRows = 6

func (l *wideLog) value(c schema.Column) string {
	switch {
	case c.Nullable && l.IntN(4) == 0:
		return ""
	case c.Type == schema.Int64:
		return fmt.Sprint(l.Int64N(1 << (1 + l.IntN(40))))
	case c.Name == "a":
		return fmt.Sprintf(`"secret%d%s"`, l.parts[0].columns.Revision(), strings.Repeat("s", l.IntN(200)))
	}
	return fmt.Sprintf(`"%d%s"`, l.ts, strings.Repeat("x", []int{0, 3, 40, 300}[l.IntN(4)]))
}

// nextWrite mostly changes a cell or two.
func (l *wideLog) nextWrite(id int) Write {
	columns, choice := l.parts[0].columns, l.IntN(20)
	switch {
	case choice == 0:
		return del(id)
	case choice < 6:
		return add(id, 1+l.Int64N(200))
	case choice > 15:
		shown := columns.Definition().Columns
		c := shown[1+l.IntN(len(shown)-1)]
		return Write{Key: key(id), Sets: must.Get(columns.ParseAssignments(fmt.Appendf(nil, `{%q:%s}`, c.Name, cmp.Or(l.value(c), "null")), false))}
	case choice == 6 || l.values[id] == nil:
		l.values[id] = cellValues{"id": fmt.Sprint(id)}
	}
	values := l.values[id]
	for _, c := range columns.Definition().Columns[1:] {
		if _, chosen := values[c.Name]; !chosen || l.IntN(8) == 0 {
			values[c.Name] = l.value(c)
		}
	}
	return Write{Key: key(id), Replace: true, Row: values.stored(columns)}
}

func (l *wideLog) holder(key base.Key) *modelled {
	return l.parts[slices.IndexFunc(l.parts, func(m *modelled) bool { return m.span().Contains(key) })]
}

func (l *wideLog) write() {
	w := l.nextWrite(l.IntN(wideRows))
	m := l.holder(w.Key)
	if l.IntN(5) > 0 {
		m.write(w, l.ts)
		return
	}
	c := prepare(uint64(l.ts), w)
	c.Prepare.Revision = m.columns.Revision()
	if m.locks[w.Key] == nil && m.succeeds(c) {
		l.pending[uint64(l.ts)] = w
	}
}

func (l *wideLog) commitAll() {
	for _, n := range slices.Sorted(maps.Keys(l.pending)) {
		l.ts++
		m := l.holder(l.pending[n].Key)
		m.send(commit(n, l.ts))
		m.note(l.pending[n], l.ts)
	}
	clear(l.pending)
}

// pin takes the next step of one. A write to one row may pass the instant before the others' have reached it.
func (l *wideLog) pin() {
	if l.armed == 0 {
		l.armed = l.ts + 1000
		l.arm.Arm = l.armed
		for _, m := range l.parts {
			m.send(l.arm)
		}
		return
	}
	early := l.nextWrite(l.IntN(wideRows))
	l.holder(early.Key).write(early, l.armed+1)
	l.commitAll()
	for _, m := range l.parts {
		m.seal(l.armed)
	}
	l.ts, l.armed = l.armed+1, 0
}

func (l *wideLog) alter() {
	history := wide.At(min(l.parts[0].columns.Revision()+1, wide.Revision())).History()
	for _, m := range l.parts {
		m.send(Command{Alter: history})
	}
	for _, values := range l.values {
		delete(values, "a")
	}
}

func (l *wideLog) step() {
	l.ts++
	i := l.IntN(len(l.parts))
	switch m, choice := l.parts[i], l.IntN(100); {
	case choice < 16:
		l.pin()
	case choice < 21 && len(m.state.Pins) > 0:
		ended := m.state.Pins[l.IntN(len(m.state.Pins))].TS
		for _, m := range l.parts {
			m.send(Command{Unpin: []base.Timestamp{ended}})
		}
	case choice < 26:
		l.commitAll()
	case choice == 26:
		if child := m.send(NewSplit(key(l.IntN(wideRows)), base.RangeID(l.ts))).Child; child != nil {
			l.parts = append(l.parts, m.copyOf(child.State))
			l.parts[i] = m.copyOf(m.AppendState(nil))
		}
	case choice < 29:
		l.parts[i] = m.copyOf(m.AppendState(nil))
	case choice < 32 && l.alters:
		l.alter()
	case choice < 42 && l.alters:
		m.send(Command{Convert: 1 + l.Int64N(4000)})
	default:
		l.write()
	}
}

func (l *wideLog) check() error {
	unheld := map[base.Timestamp]int64{}
	for _, m := range l.parts {
		if err := m.check(key(l.IntN(wideRows))); err != nil {
			return err
		}
		for _, pin := range m.Report().Pins {
			unheld[pin.TS] += m.unheld(pin)
		}
	}
	for ts, bytes := range unheld {
		if bytes != 0 && !l.alters {
			return fmt.Errorf("the bytes held at %s are short by %d", ts, bytes)
		}
	}
	return nil
}

// end requires that nothing of the pins is left after them, and no dropped value.
func (l *wideLog) end() error {
	l.commitAll()
	for _, m := range l.parts {
		_, pins := m.History()
		m.send(Command{Unpin: pins})
		m.send(Command{Alter: wide.History(), Convert: 1 << 30})
		for key, value := range m.records.records {
			if !strings.HasPrefix(key, statemachine.RowSpace) || bytes.Contains(value, []byte("secret0")) || bytes.Contains(value, []byte("secret1")) {
				return fmt.Errorf("%q is left under %q", value, key)
			}
		}
	}
	return nil
}

func TestEveryInstantIsRightAfterRandomLogsOfWideRows(t *testing.T) {
	quick.SkipUnlessLong(t)
	reached := map[Layer]bool{}
	for seed := range quickOrLong[uint64](10, 80) {
		l := &wideLog{
			Rand: rand.New(rand.NewPCG(seed, 0)), parts: []*modelled{newModelled([]int64{1200, 1 << 20}[seed%2])}, values: map[int]cellValues{}, pending: map[uint64]Write{},
			alters: seed%3 > 0, arm: Command{Cuts: true, OneShelf: true, CountsDropped: true},
		}
		for step := range 200 {
			l.arm.Undo = seed%4 > 0 || step > 60 // some pins are held across the upgrade
			l.step()
			for _, m := range l.parts {
				if seed%5 < 3 {
					m.restart()
				}
				for _, b := range m.state.Buckets {
					reached[b.Layer] = true
				}
			}
			if err := l.check(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		if err := l.end(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	must.Equal(t, "the layers that were reached", len(reached), 1+int(lastLayer))
}

// shortLogs tries every log of some length on one row. A command changes one of its cells or all, deletes it, pins it, or ends the oldest or the newest pin.
type shortLogs struct {
	arm  Command
	logs int
}

func (s *shortLogs) from(m *modelled, values cellValues, ts base.Timestamp, left int) error {
	err := m.check("")
	for _, pin := range m.Report().Pins {
		if m.unheld(pin) != 0 {
			return fmt.Errorf("the bytes held at %s are wrong", pin.TS)
		}
	}
	if err != nil || left == 0 {
		s.logs++
		return err
	}
	for _, command := range []string{"n", "c", "e", "g", "b", "n c e g b d", "delete", "pin", "end the oldest", "end the newest"} {
		_, pins := m.History()
		next, changed := m.copyOf(m.AppendState(nil)), maps.Clone(values)
		next.naive = maps.Clone(m.naive)
		switch {
		case command == "delete":
			next.write(del(1), ts)
		case command == "pin":
			s.arm.Arm = ts
			next.send(s.arm)
			next.seal(ts)
		case command == "end the oldest" && len(pins) > 0:
			next.send(Command{Unpin: pins[:1]})
		case command == "end the newest" && len(pins) > 1:
			next.send(Command{Unpin: pins[len(pins)-1:]})
		case strings.HasPrefix(command, "end"):
			continue
		default:
			next.write(changed.change(ts, strings.Fields(command)...), ts)
		}
		if err := s.from(next, changed, ts+1, left-1); err != nil {
			return fmt.Errorf("%s; %w", command, err)
		}
	}
	return nil
}

// change gives some columns new values, of which only d's is long, and returns the put of the row.
func (v cellValues) change(ts base.Timestamp, columns ...string) Write {
	for _, name := range columns {
		switch name {
		case "a", "b":
			v[name] = fmt.Sprintf(`"%s%d"`, name, ts)
		case "d":
			v[name] = fmt.Sprintf(`"%300d"`, ts)
		default:
			v[name] = fmt.Sprint(100*int(ts) + int(name[0]))
		}
	}
	return Write{Key: key(1), Replace: true, Row: v.stored(wide.At(0))}
}

func TestEveryInstantIsRightAfterEveryShortLog(t *testing.T) {
	m, values := newModelled(1<<20), cellValues{"id": "1"}
	s := shortLogs{arm: Command{Arm: 2, Cuts: true, OneShelf: true, CountsDropped: true, Undo: true}}
	m.write(values.change(1, "n", "a", "d"), 1)
	m.send(s.arm)
	m.seal(2)
	if err := s.from(m, values, 3, quickOrLong(4, 6)); err != nil {
		t.Fatal(err)
	}
	t.Log(s.logs, "logs")
}

func quickOrLong[T any](quick, long T) T {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		return quick
	}
	return long
}
