package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The model runs the real machines of a range and of the meta group. Two attempts each add to one row of the range, and to another range.
// A history has a letter for each event. The survivor follows the range's log until it is cut off, and may then log what a deposed leader is sent.
const (
	prepares, verdicts, untraced, commits, forgets, strayCommits = "pP", "vV", "uU", "cC", "fF", "sS" // one letter for each attempt

	write, strayWrite, strayFindings = "w", "x", "y" // a write is of one round, and to a row of its own
	lastHeard, cutOff                = "h", "k"      // the survivor hears of no commit after the first
)

var (
	modelTable = must.Get(schema.Compile(schema.Definition{
		Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64}},
	}))
	sharedTable = must.Get(ranges.NewTable(modelTable.Definition()))
	modelRange  = base.Descriptor{Span: base.TableSpan(1)}
)

func modelRow(id int) ranges.Write {
	row := must.Get(modelTable.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"n":0}`, id)))
	return ranges.Write{Key: base.RowKey(1, must.Get(modelTable.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id)))), Replace: true, Row: row}
}

type history string

func (h history) has(events string) bool { return strings.ContainsAny(string(h), events) }

func (h history) next() (all []history) {
	when := func(possible bool, event string) {
		if possible && !h.has(event) {
			all = append(all, h+history(event))
		}
	}
	strays := h.has(cutOff) && !h.has(strayCommits+strayWrite+strayFindings)
	for i := range 2 {
		judged := h.has(verdicts[i:i+1] + untraced[i:i+1])
		when(i == 0 || h.has(prepares), prepares[i:i+1])
		when(h.has(prepares[i:i+1]) && !judged, verdicts[i:i+1])
		when(h.has(prepares[i:i+1]) && !judged && !h.has(untraced), untraced[i:i+1])
		when(judged && !h.has(cutOff), commits[i:i+1])
		when(judged && h.has(cutOff) && !h.has(commits[i:i+1]), forgets[i:i+1]) // the others have logged it
		when(judged && strays, strayCommits[i:i+1])
	}
	when(!h.has(cutOff), write)
	when(strays, strayWrite)
	when(strays, strayFindings)
	when(true, lastHeard)
	when(h.has(lastHeard), cutOff)
	return all
}

type memory struct {
	statemachine.Store
	values map[string][]byte
}

func (m memory) Get(key string) []byte        { return m.values[key] }
func (m memory) Set(key string, value []byte) { m.values[key] = value }

// aftermath is what a history leaves.
type aftermath struct {
	meta      *meta.Machine
	rows      memory
	survivor  *ranges.Range
	committed []byte
	tail      []statemachine.Applied
	issued    base.Timestamp
	decided   [2]base.Timestamp
	stray     base.Timestamp
}

func attemptID(i int) ranges.TxnID { return ranges.TxnID{Serial: uint64(i), Began: 1} }

func (a *aftermath) open(state []byte) *ranges.Range {
	return must.Get(ranges.OpenSharing(state, a.rows, func(schema.Definition, ...schema.Change) (*ranges.Table, error) { return sharedTable, nil }))
}

func (a *aftermath) log(c ranges.Command) {
	c.Key = modelRange.Span.Start
	encoded := statemachine.Encode(nil, &c)
	if out := a.survivor.Apply(1, encoded); a.committed != nil {
		a.tail = append(a.tail, statemachine.Applied{Command: encoded, Reply: out.Reply})
	}
}

func (a *aftermath) hear(h *meta.VerdictBatch) []meta.VerdictReply {
	return a.meta.Apply(1, statemachine.Encode(nil, &meta.Command{VerdictBatch: h})).Reply.(*meta.Result).VerdictReplies
}

func (a *aftermath) put(id int) base.Timestamp {
	a.issued++
	a.log(ranges.Command{OnePhase: &ranges.OnePhase{TS: a.issued, Writes: []ranges.Write{modelRow(id)}}})
	return a.issued
}

func (h history) play() *aftermath {
	a := &aftermath{meta: must.Get(meta.Open(statemachine.Encode(nil, &meta.State{}), memory{values: map[string][]byte{}})), rows: memory{values: map[string][]byte{}}}
	a.survivor = a.open(ranges.EmptyState(modelRange, modelTable.Definition(), 1<<20))
	a.put(0)
	for _, event := range strings.Split(string(h), "") {
		i, is := oneIf(event < "a"), func(kind string) bool { return strings.Contains(kind, event) }
		switch id := attemptID(i); {
		case is(prepares):
			add := ranges.Write{Key: modelRow(0).Key, Adds: []ranges.Add{{Column: 1, Delta: schema.Number{Lo: 1 << i}}}}
			a.log(ranges.Command{Prepare: &ranges.Prepare{Txn: id, Anchor: add.Key, Writes: []ranges.Write{add}, Joint: true, Judged: true}})
		case is(verdicts + untraced):
			request := meta.VerdictRequest{Txn: id, Commit: true}
			a.issued++
			if is(verdicts) {
				request.Ranges = meta.AppendMark(meta.AppendMark(nil, modelRange.Span), base.TableSpan(2))
			}
			a.decided[i] = a.hear(a.meta.NewVerdictBatch(1, a.issued, []meta.VerdictRequest{request}))[0].TS
		case is(commits + strayCommits):
			a.log(ranges.Command{Commit: &ranges.Commit{Txn: id, TS: a.decided[i]}})
		case is(forgets):
			a.hear(&meta.VerdictBatch{Finished: []ranges.TxnID{id}})
		case is(write):
			a.put(1)
		case is(strayWrite):
			a.stray = a.put(2)
		case is(strayFindings):
			a.log(ranges.Command{Findings: new(a.meta.Inquire([]ranges.TxnID{attemptID(0), attemptID(1)}))})
		case is(lastHeard):
			a.committed = a.survivor.AppendState(nil)
		}
	}
	return a
}

const (
	trustedTail    = "the whole log counts as committed"
	noneOwed       = "the recovered range asks for its verdicts"
	trustedRecord  = "the trail counts as complete"
	tornSilently   = "a transaction is torn silently"
	tornNeedlessly = "a whole transaction is listed as torn"
	invented       = "a write that was never committed is kept silently"
)

// breach recovers the range from the survivor, and settles its attempts.
func (a *aftermath) breach(flaw string) string {
	state := a.survivor.AppendState(nil)
	if flaw == trustedTail {
		a.committed, a.tail = state, nil
	}
	c, bounds := Replica{Descriptor: modelRange}, meta.BoundsOf(modelRange.Span)
	var err error
	c.Knows, c.Unconfirmed, err = ranges.Audit(a.committed, a.tail, [][]byte{state})
	verdict := func(id ranges.TxnID) base.Timestamp { return a.meta.Inquire([]ranges.TxnID{id}).Verdicts[0].TS }
	record := Record{Stands: func(id ranges.TxnID) bool { return verdict(id) != 0 }}
	record.Commits, _ = a.meta.ReadTrail(bounds, 0)
	if flaw != trustedRecord {
		record.Lacks = a.meta.TrailLacks(bounds)
	}
	account, rebuild, all := AccountOf(Stretches(modelRange.Span, []Replica{c}), record), ranges.NewRebuild(modelRange, modelTable, 1<<20), func(base.Key) bool { return true }
	must.Do(err, rebuild.Inherit(state, all, all))
	if flaw != noneOwed {
		rebuild.Owe(account.Owed)
	}
	for key, value := range a.rows.values {
		rebuild.AddRow([]byte(key), value)
	}
	a.survivor = a.open(rebuild.State())
	for i := range 2 {
		if id := attemptID(i); verdict(id) == 0 {
			a.log(ranges.Command{Abort: &id})
		} else {
			a.log(ranges.Command{Commit: &ranges.Commit{Txn: id, TS: verdict(id)}})
		}
	}
	return a.judge(account)
}

func (a *aftermath) judge(account meta.Account) string {
	sum, _ := modelTable.Number(ranges.Current(a.rows.Get, modelRow(0).Key).Row, 1)
	for i, ts := range a.decided {
		switch applied, listed := sum.Lo>>i&1 == 1, slices.Contains(account.Torn, ts); {
		case applied && ts == 0:
			return invented
		case applied && listed:
			return tornNeedlessly
		case !applied && ts != 0 && !listed && (!account.Partial || ts <= account.After):
			return tornSilently
		}
	}
	if a.stray != 0 && !slices.ContainsFunc(account.Unconfirmed, func(u ranges.Unconfirmed) bool { return u.TS == a.stray }) {
		return invented
	}
	return ""
}

// firstBreach tries every history, the shortest first.
func firstBreach(flaw string) (breach string, in history, recoveries int) {
	for queue := []history{""}; len(queue) > 0; queue = append(queue[1:], queue[0].next()...) {
		if h := queue[0]; h.has(cutOff) {
			recoveries, breach = recoveries+1, h.play().breach(flaw)
			if breach != "" {
				return breach, h, recoveries
			}
		}
	}
	return "", "", recoveries
}

func TestNoOrderOfEventsLetsARecoveryTearOrInventSilently(t *testing.T) {
	quick.SkipUnlessLong(t)
	breach, in, recoveries := firstBreach("")
	t.Log(recoveries, "recoveries")
	must.Equal(t, "the breach after "+string(in), breach, "")
	for flaw, want := range map[string]string{trustedTail: invented, noneOwed: tornSilently, trustedRecord: tornSilently} {
		breach, _, _ := firstBreach(flaw)
		must.Equal(t, "the breach if "+flaw, breach, want)
	}
}
