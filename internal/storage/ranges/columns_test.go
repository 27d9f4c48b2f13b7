package ranges

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

var (
	numberColumn = schema.Column{Name: "n", Type: schema.Int64, Nullable: true}
	textColumn   = schema.Column{Name: "s", Type: schema.String, Nullable: true}
	changed      = must.Get(table.Alter(
		schema.Change{Add: []schema.Column{textColumn}},
		schema.Change{Drop: []string{"n"}, Add: []schema.Column{numberColumn}},
		schema.Change{Drop: []string{"s"}},
		schema.Change{Add: []schema.Column{textColumn}},
	))
)

// changingRange is a range beside what its rows would be if nothing were erased.
type changingRange struct {
	*rig
	random  *rand.Rand
	ts      base.Timestamp
	rows    map[base.Key]schema.Row
	pinned  map[base.Timestamp][]string
	pinCols map[base.Timestamp]*schema.Table
	pending map[uint64]Write
}

// versionsMadeAt are those of a table that has no sums of versions, and of one that has.
var versionsMadeAt = []base.Version{4, base.LatestVersion}

func newTinyRig(t *testing.T, version base.Version) *rig {
	return openRig(t, machinetest.NewStore(t), EmptyStateAt(version, base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, 400))
}

func putAt(columns *schema.Table, id int, text string) Write {
	object := fmt.Sprintf(`{"id":%d,"n":7}`, id)
	if _, has := columns.Column("s"); has {
		object = fmt.Sprintf(`{"id":%d,"n":7,"s":%q}`, id, text)
	}
	return Write{Key: key(id), Replace: true, Row: columns.ToStored(must.Get(columns.ParseRow(nil, []byte(object))))}
}

func lineAt(columns *schema.Table, stored schema.Row) string {
	row, ok := columns.FromStored(new([]byte), stored)
	return fmt.Sprint(ok, string(columns.AppendLine(nil, base.NDJSON, row)))
}

func (c *changingRange) lines() (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		if c.span().Contains(key) {
			lines = append(lines, lineAt(c.columns, c.rows[key]))
		}
	}
	return lines
}

func (c *changingRange) note(w Write) {
	c.rows[w.Key], _ = c.evaluate(&w, Version{Row: c.rows[w.Key]})
	if c.rows[w.Key] == nil {
		delete(c.rows, w.Key)
	}
}

func (c *changingRange) write() {
	id := c.random.IntN(60)
	w := putAt(c.columns, id, fmt.Sprint("secret", c.columns.Revision()))
	switch c.random.IntN(5) {
	case 0:
		w = del(id)
	case 1, 2:
		column, _ := c.columns.Column("n")
		w = add(id, 3)
		w.Adds[0].Column = c.columns.Place(column)
	}
	if c.random.IntN(4) > 0 {
		command := onePhase(c.ts, w)
		command.OnePhase.Revision = c.columns.Revision()
		if c.apply(command).Reply.(*Result).Status == OK {
			c.note(w)
		}
	} else if command := prepare(uint64(c.ts), w); c.locks[w.Key] == nil {
		command.Prepare.Revision = c.columns.Revision()
		if c.apply(command).Reply.(*Result).Status == OK {
			c.pending[uint64(c.ts)] = w
		}
	}
}

func (c *changingRange) commitAll() {
	for _, n := range slices.Sorted(maps.Keys(c.pending)) {
		c.ts++
		c.expect(OK, commit(n, c.ts))
		c.note(c.pending[n])
	}
	clear(c.pending)
}

func (c *changingRange) step() {
	c.ts++
	switch c.random.IntN(60) {
	case 0:
		c.expect(OK, Command{Alter: changed.At(min(c.columns.Revision()+1, changed.Revision())).History()})
	case 1, 2, 3, 4, 5, 6:
		c.expect(OK, Command{Convert: 1 + c.random.Int64N(400)})
	case 7, 8:
		c.commitAll()
	case 9:
		c.Range = must.Get(Open(c.AppendState(nil), c.buffer))
	case 10:
		for ts := range c.pinned {
			c.checkPin(ts)
		}
	default:
		c.write()
	}
}

func (c *changingRange) takePin() {
	ts := c.ts + 1000
	c.expect(OK, Command{Arm: ts, Cuts: true})
	for range 20 {
		c.step()
	}
	c.commitAll()
	c.expect(OK, Command{Seal: ts})
	c.ts, c.pinned[ts], c.pinCols[ts] = ts, c.lines(), c.columns
}

func (c *changingRange) checkPin(ts base.Timestamp) {
	instant, _ := c.At(ts)
	var lines []string
	for _, piece := range instant.Pieces(c.buffer, instant.Span) {
		var sum base.Totals
		must.Do(instant.Scan(c.buffer, piece.Span, func(row schema.Row) error {
			sum.Add(changed.At(piece.Revision).MeasureStored(row))
			lines = append(lines, lineAt(c.pinCols[ts], row))
			return nil
		}))
		must.Equal(c.t, "a piece's totals", piece.Totals, sum)
	}
	must.Equal(c.t, "the pinned rows", lines, c.pinned[ts])
	c.release(ts)
	delete(c.pinned, ts)
}

func (r *rig) checkSegments(madeAt base.Version) {
	r.t.Helper()
	for i, s := range r.state.Segments {
		sum, versions, _ := r.measure(s.Revision, extentOf(r.state.Segments, i, r.span().End).Span, func(base.Totals) bool { return false })
		must.Equal(r.t, "a segment's totals", s.Totals, sum)
		if madeAt >= 5 || s.Versions != 0 {
			must.Equal(r.t, "the sum of its versions", s.Versions, versions)
		}
	}
}

func TestColumnsChangeAmidWritesAndPins(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, version := range versionsMadeAt {
		for seed := range uint64(40) {
			c := &changingRange{
				rig: newTinyRig(t, version), random: rand.New(rand.NewPCG(seed, 1)), rows: map[base.Key]schema.Row{},
				pinned: map[base.Timestamp][]string{}, pinCols: map[base.Timestamp]*schema.Table{}, pending: map[uint64]Write{},
			}
			for range 400 {
				c.step()
				if c.random.IntN(80) == 0 {
					c.takePin()
				}
				c.checkSegments(version)
			}
			for ts := range c.pinned {
				c.checkPin(ts)
			}
			c.expect(OK, Command{Alter: changed.History()})
			c.commitAll()
			c.apply(NewSplit(key(45), 3))
			for c.checkSegments(version); c.Report().Unconverted; c.checkSegments(version) {
				c.expect(OK, Command{Convert: 100})
			}
			must.Equal(t, "the revision of a new pin", c.pinAt(c.ts+1).Revision, changed.Revision())
			c.pinned[c.ts+1], c.pinCols[c.ts+1] = c.lines(), changed
			c.checkPin(c.ts + 1)
			c.buffer.Scan("a", "z", func(_, value []byte) bool {
				if bytes.Contains(value, []byte("secret1")) || bytes.Contains(value, []byte("secret2")) {
					t.Fatalf("seed %d: the store still has %q", seed, value)
				}
				return true
			})
		}
	}
}

func TestARangeTakesWritesOnlyAtItsOwnRevision(t *testing.T) {
	r := newRig(t)
	first := onePhase(5, put(1, 1))
	first.OnePhase.Repeat = "r"
	r.expect(OK, first)
	r.expect(OK, Command{Alter: changed.At(1).History()})
	r.expect(Repeated, first)
	for revision, status := range []Status{Outdated, OK, Untold} {
		one, two := onePhase(10, del(2)), prepare(1, del(3))
		one.OnePhase.Revision, two.Prepare.Revision = base.Revision(revision), base.Revision(revision)
		r.expect(status, one)
		r.expect(status, two)
	}
}

func TestFillingANewColumnMakesNoLongSegment(t *testing.T) {
	for _, version := range versionsMadeAt {
		r := newTinyRig(t, version)
		for id := range 20 {
			r.write(base.Timestamp(1+id), put(id, 1))
		}
		r.expect(OK, Command{Alter: changed.At(1).History()})
		for id := range 20 {
			command := onePhase(base.Timestamp(100+id), putAt(r.columns, id, strings.Repeat("x", 100)))
			command.OnePhase.Revision = 1
			r.expect(OK, command)
		}
		r.checkSegments(version)
		for _, s := range r.state.Segments {
			if s.Totals.Rows > 8 {
				t.Fatalf("a segment has %d rows of over 100 bytes", s.Totals.Rows)
			}
		}
	}
}

func TestARecoveredRangeKnowsItsColumns(t *testing.T) {
	for _, version := range versionsMadeAt {
		r := newRig(t)
		r.expect(OK, Command{Alter: changed.History()})
		b := NewRebuild(r.Descriptor(), changed.At(3), 1<<20).At(version)
		all := func(base.Key) bool { return true }
		must.Do(b.Inherit(r.AppendState(nil), all, all))
		w := putAt(changed.At(1), 1, "secret1")
		value := Version{TS: 1, Row: w.Row}.encode()
		r.buffer.Set(statemachine.RowSpace+string(w.Key), value)
		b.AddRow([]byte(statemachine.RowSpace+string(w.Key)), value)
		r.Range = must.Get(Open(b.State(), r.buffer))
		r.checkSegments(version)
		must.Equal(t, "the revision", r.Report().Revision, changed.Revision())
		r.expect(OK, Command{Convert: 100})
		must.Equal(t, "the value is left", bytes.Contains(Current(r.buffer.Get, w.Key).Row, []byte("secret1")), false)
	}
}
