package txn

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/maphash"
	"reflect"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var (
	sharedTable  = must.Get(ranges.NewTable(table.Definition()))
	account      = key(1)
	noAccount    = ranges.EmptyState(base.Descriptor{Span: base.TableSpan(1)}, table.Definition(), 1<<20)
	emptyAccount = put(1, 0).Row
	noVerdicts   = statemachine.Encode(nil, &meta.State{})
)

// records is a store whose scans are in no order.
type records struct {
	statemachine.Store
	values map[string][]byte
}

func newRecords() records                      { return records{values: map[string][]byte{}} }
func (r records) Get(key string) []byte        { return r.values[key] }
func (r records) Set(key string, value []byte) { r.values[key] = value }
func (r records) Delete(key string)            { delete(r.values, key) }

func (r records) Scan(start, end string, yield func(key, value []byte) bool) {
	for key, value := range r.values {
		if start <= key && key < end && !yield([]byte(key), value) {
			return
		}
	}
}

type leader struct {
	*ranges.Range
	records
}

func (l leader) log(c ranges.Command) ranges.Status {
	return l.Apply(1, encode(c)).Reply.(*ranges.Result).Status
}

func depositOf(id ranges.TxnID, amount uint64) *ranges.Prepare {
	writes := []ranges.Write{{Key: account, Adds: []ranges.Add{{Column: 1, Delta: schema.Number{Lo: amount}}}}}
	return &ranges.Prepare{Txn: id, Anchor: account, Writes: writes, Joint: true, Judged: true}
}

func encode(c ranges.Command) []byte {
	c.Key = account
	return statemachine.Encode(nil, &c)
}

// deposit is an attempt. The one at index i adds 1<<i to the account.
type deposit struct {
	prepared, judged, logged, finished bool
	late                               bool // it was prepared under the second leader
	ts                                 base.Timestamp
}

// bank is the real machines of one range and of the meta group, with some deposits under way.
type bank struct {
	flaw     string
	meta     *meta.Machine
	issued   base.Timestamp
	deposits []deposit
	// The first leader has the whole log until it is deposed. It goes on previewing after that.
	leaders  [2]leader
	deposed  bool
	findings *ranges.Findings // on their way
}

func newBank(deposits int, flaw string) *bank {
	b := &bank{flaw: flaw, meta: must.Get(meta.Open(noVerdicts, newRecords())), issued: 1, deposits: make([]deposit, deposits)}
	for i := range b.leaders {
		store := newRecords()
		b.leaders[i] = leader{must.Get(ranges.OpenSharing(noAccount, store, func(schema.Definition, ...schema.Change) (*ranges.Table, error) { return sharedTable, nil })), store}
	}
	b.log(ranges.Command{OnePhase: &ranges.OnePhase{TS: 1, Writes: []ranges.Write{{Key: account, Replace: true, Row: emptyAccount}}}})
	return b
}

func (b *bank) log(c ranges.Command) {
	b.leaders[1].log(c)
	if !b.deposed {
		b.leaders[0].log(c)
	}
}

func (b *bank) serving() []leader {
	if b.deposed {
		return b.leaders[:]
	}
	return b.leaders[:1]
}

func (b *bank) hear(h *meta.VerdictBatch) []meta.VerdictReply {
	return b.meta.Apply(1, statemachine.Encode(nil, &meta.Command{VerdictBatch: h})).Reply.(*meta.Result).VerdictReplies
}

func (b *bank) askVerdict(id ranges.TxnID, commit bool) base.Timestamp {
	b.issued++
	return b.hear(b.meta.NewVerdictBatch(1, b.issued, []meta.VerdictRequest{{Txn: id, Commit: commit}}))[0].TS
}

// moves returns all that can happen next.
func (b *bank) moves() (all []func()) {
	when := func(possible bool, move func()) {
		if possible {
			all = append(all, move)
		}
	}
	var asked []ranges.TxnID
	for i := range b.deposits {
		d, id := &b.deposits[i], ranges.TxnID{Serial: uint64(i), Began: 1}
		when(!d.prepared && (i == 0 || b.deposits[i-1].prepared), func() {
			d.prepared, d.late = true, b.deposed
			b.log(ranges.Command{Prepare: depositOf(id, 1<<i)})
		})
		for _, commit := range []bool{false, true} {
			when(d.prepared && !d.judged, func() { d.judged, d.ts = true, b.askVerdict(id, commit) })
		}
		when(d.judged && !d.logged && d.ts == 0, func() { d.logged = true; b.log(ranges.Command{Abort: &id}) })
		when(!d.logged && d.ts != 0, func() { d.logged = true; b.log(ranges.Command{Commit: &ranges.Commit{Txn: id, TS: d.ts}}) })
		when(d.logged && d.ts != 0 && !d.finished && len(b.deposits) == 2, func() {
			d.finished = true
			b.hear(&meta.VerdictBatch{Finished: []ranges.TxnID{id}})
			if b.flaw == aLateVerdictRequest {
				b.askVerdict(id, true)
			}
		})
		for _, l := range b.serving() {
			when(d.ts != 0, func() { l.Preview(encode(ranges.Command{Commit: &ranges.Commit{Txn: id, TS: d.ts, Await: true}})) })
		}
		if d.prepared {
			asked = append(asked, id)
		}
	}
	when(b.findings == nil, func() {
		b.findings = new(b.meta.Inquire(asked))
		if b.flaw == silentForgetting {
			b.findings.Forgotten = 0
		}
	})
	for _, l := range b.serving() {
		when(b.findings != nil, func() { l.Preview(encode(ranges.Command{Findings: b.findings})); b.findings = nil })
	}
	when(b.findings != nil, func() { b.log(ranges.Command{Findings: b.findings}); b.findings = nil })
	when(!b.deposed && len(b.deposits) == 2, func() { b.deposed = true; b.leaders[1].NewTerm() })
	return all
}

// isWrong reports whether a leader has a version that is not the sum of the deposits up to it.
// Nobody reads what a deposed leader previews, but that must still agree with the prepares in its log.
func (b *bank) isWrong() bool {
	return slices.ContainsFunc(b.serving(), func(l leader) bool {
		v, sure := l.Latest(l.Get, account)
		if !sure {
			return false
		}
		want, exists := uint64(0), v.TS == 1
		for i, d := range b.deposits {
			exists = exists || d.ts == v.TS
			if d.ts != 0 && d.ts <= v.TS && (!d.late || l.Range == b.leaders[1].Range || b.flaw == aLateGlance) {
				want += 1 << i
			}
		}
		got, _ := table.Number(v.Row, 1)
		return !exists || got.Lo != want
	})
}

// appendAll appends every number that a value leads to. No map in it may have several entries.
func appendAll(dst []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case v.IsZero():
		return append(dst, 0)
	case v.CanUint():
		dst = binary.AppendUvarint(dst, v.Uint())
	case kind == reflect.Pointer:
		dst = appendAll(dst, v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			dst = appendAll(dst, v.Field(i))
		}
	case kind == reflect.Slice || kind == reflect.Map:
		for _, element := range v.Seq2() {
			dst = appendAll(dst, element)
		}
	}
	return append(dst, ';')
}

func (b *bank) state() []byte {
	state := fmt.Append(nil, b.deposits, b.deposed, b.findings, b.meta.Verdicts)
	for _, l := range b.serving() {
		state = appendAll(l.AppendState(state), reflect.ValueOf(l.Range).Elem().FieldByName("locks")) // they have the previews, which are not saved
	}
	return state
}

type model interface {
	moves() []func()
	state() []byte
	isWrong() bool // it may use the model up
}

// search visits every state. It reaches each anew from the first, since machines cannot be copied.
func search(first func() model) (states int, wrong bool) {
	seed, seen := maphash.MakeSeed(), map[uint64]bool{}
	for paths := [][]byte{nil}; len(paths) > 0; paths = paths[1:] {
		m := first()
		for _, move := range paths[0] {
			m.moves()[move]()
		}
		if hash := maphash.Bytes(seed, m.state()); !seen[hash] {
			seen[hash] = true
			for move := range m.moves() {
				paths = append(paths, append(slices.Clip(paths[0]), byte(move)))
			}
		}
		if m.isWrong() {
			return len(seen), true
		}
	}
	return len(seen), false
}

const (
	silentForgetting    = "the meta group does not say how much it has forgotten"
	aLateVerdictRequest = "a verdict is forgotten while a duplicate of its request is on its way"
	aLateGlance         = "a read takes a preview that was made after its confirmation"
)

var threeDeposits = flag.Bool("three", false, "also search the orders of three deposits, with no change of leader, which takes minutes")

func TestNoOrderOfVerdictsAndFindingsShowsAWrongRow(t *testing.T) {
	quick.SkipUnlessLong(t)
	for deposits := 2; deposits == 2 || deposits == 3 && *threeDeposits; deposits++ {
		states, wrong := search(func() model { return newBank(deposits, "") })
		must.Equal(t, "a wrong row is shown", wrong, false)
		t.Log(deposits, "deposits:", states, "states")
	}
	for _, flaw := range []string{silentForgetting, aLateVerdictRequest, aLateGlance} {
		_, wrong := search(func() model { return newBank(2, flaw) })
		must.Equal(t, "a wrong row is shown if "+flaw, wrong, true)
	}
}
