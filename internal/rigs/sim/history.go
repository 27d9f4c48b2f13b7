package sim

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// request is a transaction. With an idempotency key it may be sent more than once.
type request struct {
	ops    []op
	repeat string
	calls  []*call
	// firsts, if any, are operations on a table that ops leave alone. Each copy begins with one of them, and so
	// copies have different anchors, as they do when that table is deleted and created again between them.
	firsts []op
}

func (c *call) keys() (keys []key) {
	for _, o := range c.ops {
		if !slices.Contains(keys, o.key) {
			keys = append(keys, o.key)
		}
	}
	return keys
}

// call is one sending of a request.
type call struct {
	*request
	ops            []op   // the request's, after one of its firsts
	sent, answered moment // answered is zero if its node died
	ts             base.Timestamp
	code           base.Code

	// These fields say what really happened, which the client may never have heard.
	committed base.Timestamp
	decided   moment
}

// acknowledged returns when a client first heard that the request had committed.
func (r *request) acknowledged() moment {
	first := ^moment(0)
	for _, c := range r.calls {
		if c.ts != 0 {
			first = min(first, c.answered)
		}
	}
	return first
}

// acknowledgedOn is like acknowledged, but counts only the copies that write a key. No other copy says anything about that row.
func (r *request) acknowledgedOn(k key) moment {
	calls := slices.DeleteFunc(slices.Clone(r.calls), func(c *call) bool { return !slices.Contains(c.keys(), k) })
	return (&request{calls: calls}).acknowledged()
}

type read struct {
	key            key
	sent, answered moment
	version        base.Timestamp
	line           string
}

// history is the record of a run. It is judged at the end, when it is known what committed.
type history struct {
	calls   []*call
	reads   []read // in the order of their answers
	running map[*task]*call
	owners  map[base.Timestamp]*call
	writes  map[base.Key][]ranges.Version // that the witnesses applied, in order
	askers  map[ranges.TxnID]*call
	checks  []func(model)
}

func newHistory() *history {
	return &history{
		running: map[*task]*call{}, owners: map[base.Timestamp]*call{},
		writes: map[base.Key][]ranges.Version{}, askers: map[ranges.TxnID]*call{},
	}
}

func (h *history) later(check func(model)) { h.checks = append(h.checks, check) }

func (h *history) issued(ts base.Timestamp, to *call) {
	if h.owners[ts] != nil {
		failf("the oracle issued %s twice", ts)
	}
	h.owners[ts] = to
}

func (h *history) sawCommit(ts base.Timestamp, at moment) {
	c := h.owners[ts]
	for _, other := range c.calls {
		if other.committed != 0 && other.committed != ts {
			failf("one transaction committed at both %s and %s", other.committed, ts)
		}
	}
	if c.committed == 0 {
		c.committed, c.decided = ts, at
	}
}

func (h *history) sawWrite(storeKey string, value []byte) {
	if k, ok := strings.CutPrefix(storeKey, statemachine.RowSpace); ok {
		h.writes[base.Key(k)] = append(h.writes[base.Key(k)], decode(value))
	}
}

func (h *history) check(keys []key) {
	committed := slices.DeleteFunc(slices.Clone(h.calls), func(c *call) bool { return c.committed == 0 })
	slices.SortFunc(committed, func(a, b *call) int { return cmp.Compare(a.committed, b.committed) })
	m := replay(keys, committed)

	h.checkWrites(m)
	checkRealTime(committed)
	for _, c := range h.calls {
		c.checkAnswer(m)
	}
	h.checkReads(m)
	for _, check := range h.checks {
		check(m)
	}
}

func checkRealTime(committed []*call) {
	var lastSent *call
	for _, c := range committed {
		if lastSent == nil || c.sent > lastSent.sent {
			lastSent = c
		}
		if c.acknowledged() < lastSent.sent {
			failf("%s was acknowledged before %s was sent", c.committed, lastSent.committed)
		}
	}
}

func (c *call) checkAnswer(m model) {
	var outcome base.Timestamp
	for _, other := range c.calls {
		outcome = max(outcome, other.committed)
		if c.failed() && other.failed() && c.code != other.code {
			failf("one transaction was answered both %s and %s", c.code, other.code)
		}
	}
	switch {
	case c.answered == 0, c.code == base.OutcomeUnknown:
	case c.code == "":
		if c.ts != outcome || outcome == 0 {
			failf("a transaction was acknowledged at %s, but committed at %s", c.ts, outcome)
		}
	case c.failed():
		if outcome != 0 {
			failf("a transaction was answered %s, but committed at %s", c.code, outcome)
		}
		if !slices.ContainsFunc(c.calls, func(other *call) bool { return c.couldFailAs(m, other) }) {
			failf("a transaction on %s was answered %s, which no row gave cause for", c.keys(), c.code)
		}
	case c.committed != 0:
		failf("a transaction was answered %s, but committed at %s", c.code, c.committed)
	}
}

func (c *call) failed() bool { return c.code == base.ConditionFailed || c.code == base.Overflow }

// couldFailAs reports whether the operations of a copy gave cause for the call's answer.
func (c *call) couldFailAs(m model, other *call) bool {
	return slices.ContainsFunc(other.keys(), func(k key) bool {
		first, end := m.current(k, c.calls[0].sent, c.answered)
		return slices.ContainsFunc(m.versions[k][first:end], func(v version) bool {
			_, failures := run(other.ops, k, v)
			return slices.Contains(failures, c.code)
		})
	})
}

// current returns the bounds of the versions that a key may have had between two moments.
func (m model) current(k key, from, to moment) (first, end int) {
	end = 1
	for i, v := range m.versions[k][1:] {
		if v.by.acknowledgedOn(k) < from {
			first = i + 1
		}
		if v.by.decided < to && end == i+1 {
			end++
		}
	}
	if first >= end {
		failf("%s of %s was acknowledged while an earlier write was undecided", m.versions[k][first].ts, k)
	}
	return first, end
}

// checkWrites requires that each row went through exactly the model's versions.
func (h *history) checkWrites(m model) {
	for _, k := range m.keys {
		got, want := h.writes[k.encoded], m.versions[k][1:]
		for i, v := range want {
			if i == len(got) || got[i].TS != v.visible() || ndjson(got[i].Row) != v.row.line(base.NDJSON) {
				failf("the write at %s to %s was lost, misplaced or wrong", v.ts, k)
			}
		}
		if len(got) > len(want) {
			failf("%s was written by a transaction that did not commit", k)
		}
	}
}

// checkReads gives each read the oldest version that explains it, which leaves later reads the most room.
func (h *history) checkReads(m model) {
	type sighting struct {
		at    moment
		index int
	}
	seen := map[key][]sighting{}
	for _, r := range h.reads {
		first, end := m.current(r.key, r.sent, r.answered)
		for _, s := range seen[r.key] {
			if s.at < r.sent {
				first = max(first, s.index)
			}
		}
		i := slices.IndexFunc(m.versions[r.key][first:end], func(v version) bool {
			return v.visible() == r.version && v.row.line(base.NDJSON) == r.line
		})
		if i < 0 {
			failf("a read of %s returned version %s, %q, which is not linearizable", r.key, r.version, r.line)
		}
		seen[r.key] = append(seen[r.key], sighting{r.answered, first + i})
	}
}

// decode reads a stored row, current or old.
func decode(value []byte) ranges.Version {
	return ranges.Current(func(string) []byte { return value }, "")
}
