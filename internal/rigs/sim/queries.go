package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const severalRead = "several rows are read"

// Tenure is unknown during an election.
func (n *node) Tenure(key base.Key) (ranges.Tenure, bool) {
	g := n.owner(key)
	return ranges.Tenure{Range: g.id, Term: g.term}, g.leader != nil
}

func (n *node) LocateBefore(span base.Span) base.Span {
	all := n.ranges.Overlapping(span)
	return all[len(all)-1].Descriptor.Span
}

func (n *node) Query(_ context.Context, queries ...ranges.Query) ([]ranges.QueryResult, error) {
	queryResults, waiting := slices.Repeat([]ranges.QueryResult{{Status: ranges.Wait}}, len(queries)), len(queries)
	if !n.await(func(done func()) {
		for i, q := range queries {
			n.persist(n.current.deadline, func(reply answer) { n.owner(q.Span.Start).runQuery(q, reply) }, func(body []byte, err error) {
				if err == nil {
					must.Get(queryResults[i].UnmarshalMsg(body))
				}
				if queryResults[i].Status == ranges.Moved {
					n.learn(q.Span.Start)
				}
				waiting--
				if waiting == 0 {
					done()
				}
			})
		}
	}) {
		return nil, context.DeadlineExceeded
	}
	return queryResults, nil
}

// proposeOnePhase has the write pass its leader's marks.
func (g *group) proposeOnePhase(write *ranges.Intent, command []byte, done answer) {
	if g.leader == nil {
		done(nil, errNotLeader)
		return
	}
	machine := g.leader.asRange()
	if !machine.Admit(write) {
		g.mark("a read bars a one-phase write")
		done(statemachine.Encode(nil, &ranges.Result{Status: ranges.Stale}), nil)
		return
	}
	g.propose(command, func(reply []byte, err error) { machine.Release(write); done(reply, err) })
}

// runQuery confirms the leader now, and has it read a while later, when it may have been deposed.
func (g *group) runQuery(q ranges.Query, done answer) {
	if r := g.leader; g.leaderIsCurrent() {
		g.after(g.latency(), func() { r.tryQuery(&ranges.PendingQuery{Query: q}, done) })
	} else {
		done(nil, errNotLeader)
	}
}

func (r *replica) tryQuery(query *ranges.PendingQuery, done answer) {
	if r.gone {
		return
	}
	machine := r.asRange()
	if machine.KeepsRecent() && r.chance(0.2) {
		machine.AgeRecent()
	}
	wanted, status := machine.Begin(query)
	queryResult := ranges.QueryResult{Status: status}
	if status == ranges.OK {
		queryResult = must.Get(query.Finish(r.excerpt(wanted)))
	}
	r.mark("look: " + statusNames[queryResult.Status])
	if queryResult.Status != ranges.Wait {
		if slices.ContainsFunc(queryResult.Rows, func(f ranges.Found) bool { return f.TS < ranges.Current(r.buffer.Get, f.Key).TS }) {
			r.mark("a read undoes a write")
		}
		done(statemachine.Encode(nil, &queryResult), nil)
		if r.chance(r.weather.coups) {
			r.after(0, r.elect)
		}
		return
	}
	r.waiters.Add(statemachine.Outcome{Poll: func() statemachine.Reply {
		if !machine.Settled(query, true) {
			return nil
		}
		return &queryResult
	}}, func([]byte, error) { r.after(r.latency(), func() { r.retryQuery(query, done) }) })
	r.poll()
}

func (r *replica) retryQuery(query *ranges.PendingQuery, done answer) {
	if r == r.leader {
		r.tryQuery(query, done)
	} else {
		done(nil, errNotLeader)
	}
}

func (r *replica) excerpt(of statemachine.Selection) statemachine.Records {
	all := r.buffer.between(of.Start, of.End)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(k string) bool { return of.Keys != nil && !slices.Contains(of.Keys, k) })
	if of.Descending {
		slices.Reverse(keys)
	}
	return func(yield func(key, value []byte) bool) error {
		for _, k := range keys[:min(len(keys), of.Most)] {
			if !yield([]byte(k), all[k]) {
				break
			}
		}
		return nil
	}
}

// readSeveral has some node read a page, or a few keys of any tables.
func (w *world) readSeveral() {
	n, sent := pick(w, w.nodes...), w.moment()
	read := pick(w, n.readPage, n.readKeys)
	n.start(func() {
		n.within(time.Second, func() {
			if ts, covered, got, err := read(); err == nil {
				answered := w.moment()
				w.mark(severalRead)
				w.history.later(func(m model) { w.history.checkInstant(ts, sent, answered); m.checkRows(ts, covered, got) })
			}
		})
	})
}

// readPage returns the keys that the page accounts for, in its order.
func (n *node) readPage() (base.Timestamp, []key, []ranges.Found, error) {
	from := pick(n.world, n.keys...)
	q := ranges.Query{Span: base.TableSpan(from.table), Descending: n.chance(0.5), Rows: pick(n.world, 1, 3, 100), Bytes: pick(n.world, 50, 1<<20)}
	if n.chance(0.3) {
		_, q.Span = q.Divide(from.encoded)
	}
	page, err := txn.ReadPage(context.Background(), n, q)
	if err == nil && (len(page.Rows) > q.Rows || len(page.Rows) == 0 && !page.Rest.Empty()) {
		failf("a page of up to %d rows has %d", q.Rows, len(page.Rows))
	}
	covered := slices.DeleteFunc(slices.Clone(n.keys), func(k key) bool { return !q.Span.Contains(k.encoded) || page.Rest.Contains(k.encoded) })
	if q.Descending {
		slices.Reverse(covered)
	}
	return page.TS, covered, page.Rows, err
}

func (n *node) readKeys() (_ base.Timestamp, covered []key, got []ranges.Found, _ error) {
	var keys []base.Key
	for range pick(n.world, 1, 3, 10) {
		k := pick(n.world, n.keys...)
		covered, keys = append(covered, k), append(keys, k.encoded)
	}
	rows, ts, err := txn.ReadKeys(context.Background(), n, keys, pick(n.world, 600+10*n.padding, 1<<20))
	for _, k := range keys {
		if row, exists := rows[k]; exists {
			got = append(got, row)
		}
	}
	return ts, covered, got, err
}

// checkInstant requires that a read's timestamp has its place among the commits in real time.
func (h *history) checkInstant(ts base.Timestamp, sent, answered moment) {
	for _, c := range h.calls {
		if c.committed > ts && c.decided < sent || c.committed != 0 && c.committed < ts && c.sent > answered {
			failf("a read at %s is on the wrong side of the commit at %s", ts, c.committed)
		}
	}
}

func (m model) checkRows(ts base.Timestamp, covered []key, got []ranges.Found) {
	for _, k := range covered {
		want := m.versions[k][m.indexAt(k, ts)]
		if want.row == nil {
			continue
		}
		if len(got) == 0 || got[0].Key != k.encoded || got[0].TS != want.ts || ndjson(got[0].Row) != want.row.line(base.NDJSON) {
			failf("a read at %s does not have version %s of %s in its place", ts, want.ts, k)
		}
		got = got[1:]
	}
	if len(got) > 0 {
		failf("a read at %s has a row too many: %s", ts, ndjson(got[0].Row))
	}
}
