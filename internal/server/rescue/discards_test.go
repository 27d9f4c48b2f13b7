package rescue

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const ledgerID, ledgerRange = 5, 9

var ledger = must.Get(schema.Compile(schema.Definition{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "memo", Type: schema.String}, {Name: "n", Type: schema.Int64},
}}))

func keyOf(id string) base.Key {
	return base.RowKey(ledgerID, must.Get(ledger.ParseKey([]byte(`{"id":`+id+`}`))))
}

var someWrites = []ranges.Write{
	{Key: keyOf("1"), Replace: true, Row: must.Get(ledger.ParseRow(nil, []byte(`{"id":1,"memo":"secret","n":4}`)))},
	{Key: keyOf("2"), Replace: true, IfVersion: new(base.Timestamp(3))},
	{Key: keyOf("3"), Adds: []ranges.Add{{Column: 2, Delta: schema.Number{Lo: 7}}}},
	{Key: keyOf("4"), Sets: must.Get(ledger.ParseAssignments([]byte(`{"n":5,"memo":"secret"}`), false))},
}

const someLines = `{"op":"put","table":"ledger","key":{"id":1},"row":{"id":1,"memo":"secret","n":4},"version":"8","range":9,"term":1,"index":1}
{"op":"delete","table":"ledger","key":{"id":2},"if_version":"3","version":"8","range":9,"term":1,"index":1}
{"op":"add","table":"ledger","key":{"id":3},"column":"n","delta":"7","version":"8","range":9,"term":1,"index":1}
{"op":"update","table":"ledger","key":{"id":4},"set":{"memo":"secret","n":5},"version":"8","range":9,"term":1,"index":1}
`

type rig struct {
	Discards
	log *raftlog.Log
}

func newRig(t *testing.T) rig {
	files := vfs.NewMem()
	log := must.Get(raftlog.Open(files, "log", 1<<20))
	t.Cleanup(func() { _ = log.Close() })
	return rig{Discards{files, "discards"}, log}
}

func (r rig) append(id base.RangeID, command []byte) {
	e := raftpb.Entry{Index: must.Get(r.log.Group(id).LastIndex()) + 1, Term: 1, Data: append(make([]byte, wire.ProposalIDLen), command...)}
	must.Do(r.log.Append([]raftlog.Write{{Range: id, Replica: 1, Entries: []raftpb.Entry{e}}}, true))
}

func (r rig) appendWrites() {
	r.append(ledgerRange, statemachine.Encode(nil, &ranges.Command{Key: keyOf("1"), OnePhase: &ranges.OnePhase{TS: 8, Writes: someWrites}}))
}

func (r rig) discard(id base.RangeID, c Catalog) Written {
	must.Do(r.log.Append([]raftlog.Write{{Range: id, Drop: true}}, true))
	written, _, err := r.Drain(r.log, 0, c)
	must.Do(err)
	return written
}

func (r rig) text() (all string) {
	names, _ := r.FS.List(r.Dir)
	slices.Sort(names)
	for _, name := range names {
		file := must.Get(r.FS.Open(r.FS.PathJoin(r.Dir, name)))
		all += string(must.Get(io.ReadAll(file)))
		must.Do(file.Close())
	}
	return all
}

func catalogWith(table *schema.Table) Catalog {
	return Catalog{Now: base.Time(time.Hour), Deleted: func(base.TableID) bool { return false }, Table: func(id base.TableID) *schema.Table {
		return map[base.TableID]*schema.Table{ledgerID: table}[id]
	}}
}

func TestDiscardedWritesCanBeReadUntilTheyAreOldOrTheirTableIsDeleted(t *testing.T) {
	old, deleted := catalogWith(ledger), catalogWith(nil)
	old.Now, deleted.Deleted = old.Now.Add(KeepDiscardsFor+time.Second), func(base.TableID) bool { return true }
	for _, ending := range []Catalog{old, deleted} {
		r, c := newRig(t), catalogWith(ledger)
		r.appendWrites()
		must.Equal(t, "whether the file is named for its table", strings.HasPrefix(r.discard(ledgerRange, c).Files[0].Path, "discards/ledger."), true)
		c.Now = c.Now.Add(KeepDiscardsFor)
		must.Get(r.Tend(c))
		must.Equal(t, "the copy", r.text(), someLines)
		must.Get(r.Tend(ending))
		must.Equal(t, "what is left", r.text(), "")
	}
}

func TestADroppedColumnLeavesTheDiscards(t *testing.T) {
	dropped := must.Get(ledger.Alter(schema.Change{Drop: []string{"memo"}}, schema.Change{Add: []schema.Column{{Name: "memo", Type: schema.String, Nullable: true}}}))
	for name, first := range map[string]*schema.Table{"before": dropped, "after": ledger} {
		r := newRig(t)
		r.appendWrites()
		must.Equal(t, "whether the log must be wiped", r.discard(ledgerRange, catalogWith(first)).Erased, first == dropped)
		must.Get(r.Tend(catalogWith(dropped)))
		must.Equal(t, "the copy, if it is dropped "+name, r.text(), strings.ReplaceAll(someLines, `"memo":"secret",`, ""))
	}
}

func TestTheTailOfADeletedLogIsDecodedOnceThereIsACatalog(t *testing.T) {
	r := newRig(t)
	r.appendWrites()
	must.Do(r.log.Close(), r.SaveLog("log"), r.FS.RemoveAll("log"))
	must.Get(r.Tend(catalogWith(ledger)))
	must.Equal(t, "the copy", r.text(), someLines)
}

func TestWritesThatFitNoKnownTableAreKeptUndecoded(t *testing.T) {
	other := must.Get(schema.Compile(schema.Definition{Name: "other", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))
	for _, table := range []*schema.Table{nil, other} {
		r := newRig(t)
		r.appendWrites()
		r.discard(ledgerRange, catalogWith(table))
		lines := must.Get(decodeLines(strings.NewReader(r.text())))
		must.Equal(t, "the writes", len(lines[0].rangeCommand().OnePhase.Writes), len(someWrites))
	}
}

func TestADiscardedVerdictIsKeptWithTheWritesThatItCommits(t *testing.T) {
	r, now := newRig(t), base.Time(time.Hour)
	for serial := range uint64(3) {
		r.append(ledgerRange, statemachine.Encode(nil, &ranges.Command{
			Key: keyOf("1"), Now: now, Prepare: &ranges.Prepare{Txn: ranges.TxnID{Coordinator: 2, Serial: serial, Began: now}, Writes: someWrites[2:3]},
		}))
	}
	verdict := ranges.Verdict{Txn: ranges.TxnID{Coordinator: 2, Serial: 1, Began: now}, TS: 8}
	r.append(base.MetaRange, statemachine.Encode(nil, &meta.Command{VerdictBatch: &meta.VerdictBatch{Verdicts: []ranges.Verdict{verdict}}}))
	r.discard(base.MetaRange, catalogWith(ledger))
	catalog, writes, _ := strings.Cut(r.text(), "\n")
	must.Equal(t, "whether the verdict is kept", strings.HasPrefix(catalog, `{"catalog":{`), true)
	must.Equal(t, "the writes", writes, `{"op":"add","table":"ledger","key":{"id":3},"column":"n","delta":"7","transaction":"2-1","range":9,"term":1,"index":2}`+"\n")
}
