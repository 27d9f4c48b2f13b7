package ranges

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

var (
	definition = schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64},
	}}
	table = must.Get(schema.Compile(definition))
)

func key(id int) base.Key {
	return base.RowKey(1, must.Get(table.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id))))
}

func put(id int, n int64) Write {
	return Write{Key: key(id), Replace: true, Row: must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"n":%d}`, id, n)))}
}

func del(id int) Write { return Write{Key: key(id), Replace: true} }

func add(id int, delta int64) Write {
	return Write{Key: key(id), Adds: []Add{{Column: 1, Delta: schema.Number{Hi: delta >> 63, Lo: uint64(delta)}}}}
}

func ifVersion(ts base.Timestamp, w Write) Write {
	w.IfVersion = &ts
	return w
}

// show writes a row as "id,n".
func show(row schema.Row) string {
	return strings.TrimSpace(string(table.AppendLine(nil, base.CSV, row)))
}

// rig is one replica of a range, on a real store.
type rig struct {
	*Range
	t      testing.TB
	db     *store.Store
	buffer *store.Buffer
	now    base.Time
	// unsaved says that the buffer must be saved before the store is scanned.
	unsaved bool
}

func openRig(t testing.TB, db *store.Store, state []byte) *rig {
	buffer := db.NewBuffer()
	return &rig{Range: must.Get(Open(state, buffer)), t: t, db: db, buffer: buffer}
}

func newRig(t testing.TB) *rig {
	return openRig(t, machinetest.NewStore(t), EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, definition, 1<<20))
}

func (r *rig) apply(c Command) statemachine.Outcome {
	c.Now = r.now
	if c.Key == "" {
		c.Key = r.span().Start
	}
	out := r.Apply(1, statemachine.Encode(nil, &c))
	r.unsaved = r.unsaved || out.SaveBeforeScan
	if out.Save {
		r.buffer.Commit()
	}
	return out
}

// expect applies a command that must be answered at once, with the given status.
func (r *rig) expect(status Status, c Command) *Result {
	r.t.Helper()
	result, ok := r.apply(c).Reply.(*Result)
	if !ok {
		r.t.Fatal("the command was not answered")
	}
	must.Equal(r.t, "status", result.Status, status)
	return result
}

func onePhase(ts base.Timestamp, writes ...Write) Command {
	return Command{Key: writes[0].Key, OnePhase: &OnePhase{TS: ts, Writes: writes}}
}

func attempt(n uint64) TxnID { return TxnID{Coordinator: 1, Serial: n} }

// prepare is for attempt n, which is older than those with higher numbers.
func prepare(n uint64, writes ...Write) Command {
	return Command{Key: writes[0].Key, Prepare: &Prepare{Txn: attempt(n), Age: Age(n), Anchor: writes[0].Key, Writes: writes}}
}

func commit(n uint64, ts base.Timestamp) Command {
	return Command{Commit: &Commit{Txn: attempt(n), TS: ts}}
}

func (r *rig) write(ts base.Timestamp, writes ...Write) {
	r.t.Helper()
	r.expect(OK, onePhase(ts, writes...))
}

func (r *rig) pinAt(ts base.Timestamp) base.Extent {
	r.t.Helper()
	r.expect(OK, Command{Arm: ts, Cuts: true})
	return r.expect(OK, Command{Seal: ts}).Section
}

func (r *rig) release(ts ...base.Timestamp) { r.expect(OK, Command{Unpin: ts}) }

// splitAt returns the right half, which shares the store.
func (r *rig) splitAt(id int) *rig {
	return openRig(r.t, r.db, r.apply(NewSplit(key(id), 3+base.RangeID(id))).Child.State)
}

func (r *rig) wantRow(id int, want string) {
	r.t.Helper()
	got := ""
	if v := Current(r.buffer.Get, key(id)); v.Row != nil {
		got = fmt.Sprint(show(v.Row), "@", v.TS)
	}
	must.Equal(r.t, "the current row", got, want)
}

func (r *rig) wantInstant(ts base.Timestamp, want ...string) {
	r.t.Helper()
	r.buffer.Commit()
	instant, ok := r.At(ts)
	must.Equal(r.t, "the instant is ready", ok, true)
	view := r.db.View()
	defer view.Close()
	var got []string
	must.Do(instant.Scan(view, instant.Span, func(row schema.Row) error { got = append(got, show(row)); return nil }))
	must.Equal(r.t, "the rows at "+ts.String(), got, want)
}

// stored counts the records of one kind, of all ranges.
func (r *rig) stored(space string) (count int) {
	r.buffer.Scan(space, string(space[0]+1), func(_, _ []byte) bool { count++; return true })
	return count
}
