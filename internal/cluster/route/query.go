package route

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// querySlots bounds the queries that are reading rows on one node. They take none of the point reads' slots.
	querySlots = 32
	// A query waits for a holder's coordinator for holderTime, then has the meta group asked too, and after queryTime is sent back to be made again.
	holderTime, queryTime = 10 * time.Millisecond, readTime / 2
	// A leader keeps a replaced version for between one and two times ageEvery.
	ageEvery = time.Second
	// rowsPerRead is how many rows of an answer add as much to a range's load as a point read.
	rowsPerRead = 32
)

// Query has a query answered by the leader of the range in which its span starts. Its timestamp must have been issued already.
func (r *Router) Query(ctx context.Context, q ranges.Query) (queryResult ranges.QueryResult, err error) {
	entry, _ := r.Map.Find(q.Span.Start)
	if rep := r.host.Holding(q.Span.Start); rep != nil && rep.Leads() && rep.Descriptor().Generation == entry.Descriptor.Generation {
		if queryResult, err = r.runQuery(ctx, rep, q); err == nil {
			return queryResult, nil
		}
	}
	body, err := r.do(ctx, newReadCall(actQuery, q.Span.Start, statemachine.Encode(nil, &q)), readPatience)
	if err != nil {
		return queryResult, readFailure(err)
	}
	_, err = queryResult.UnmarshalMsg(body)
	return queryResult, err
}

func (r *Router) serveQuery(rep *replica.Replica, body []byte, done replica.Done) {
	var q ranges.Query
	if _, err := q.UnmarshalMsg(body); err != nil {
		done(nil, err)
		return
	}
	go func() {
		queryResult, err := contain.Value(func() (ranges.QueryResult, error) { return r.runQuery(context.Background(), rep, q) })
		done(statemachine.Encode(nil, &queryResult), err)
	}()
}

func (r *Router) runQuery(ctx context.Context, rep *replica.Replica, q ranges.Query) (ranges.QueryResult, error) {
	term := rep.Leadership().Term
	c, confirmed := r.confirm(rep)
	if !confirmed {
		return ranges.QueryResult{}, replica.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, queryTime)
	defer cancel()
	machine, query := rep.Machine().(*ranges.Range), &ranges.PendingQuery{Query: q}
	for r.looking.Acquire(ctx, 1) == nil {
		queryResult, err := r.tryQuery(rep, query, func() bool { return rep.ServesReads(term, c.Generation) && !rep.Descriptor().Frozen })
		if err != nil || queryResult.Status != ranges.Wait {
			rep.Requests.Add(q.Span.Start, 1+int64(len(queryResult.Rows)/rowsPerRead))
			return queryResult, err
		}
		briefly, cancel := context.WithTimeout(ctx, holderTime)
		rep.Await(briefly, func() bool { return machine.Settled(query, false) })
		if errors.Is(briefly.Err(), context.DeadlineExceeded) {
			rep.Await(ctx, func() bool { return machine.Settled(query, true) })
		}
		cancel()
	}
	return ranges.QueryResult{Status: ranges.Wait}, nil
}

// tryQuery gives back the caller's slot.
func (r *Router) tryQuery(rep *replica.Replica, query *ranges.PendingQuery, servesReads func() bool) (ranges.QueryResult, error) {
	defer r.looking.Release(1)
	var stored statemachine.Records
	refusal, err := ranges.OK, replica.ErrNotLeader
	rep.Inspect(func(m statemachine.Machine) {
		machine := m.(*ranges.Range)
		kept := machine.KeepsRecent()
		records, status := machine.Begin(query)
		if !kept {
			ageLater(rep, machine)
		}
		if !servesReads() { // asked last, since a leader that stops serving reads loses track of its proposals
			return
		}
		refusal, err = status, nil
		if status == ranges.OK {
			stored = rep.Excerpt(records)
		}
	})
	if stored == nil {
		return ranges.QueryResult{Status: refusal}, err
	}
	return query.Finish(stored)
}

// ageLater is called between commands.
func ageLater(rep *replica.Replica, machine *ranges.Range) {
	if machine.KeepsRecent() {
		time.AfterFunc(ageEvery, func() {
			rep.Inspect(func(statemachine.Machine) { machine.AgeRecent(); ageLater(rep, machine) })
		})
	}
}

// admit returns what must be told the answer to a one-phase write. If the write would land beneath a read, it answers that itself, and returns nil.
func admit(rep *replica.Replica, write *ranges.Intent, done replica.Done) replica.Done {
	machine := rep.Machine().(*ranges.Range)
	if !machine.Admit(write) {
		done(statemachine.Encode(nil, &ranges.Result{Status: ranges.Stale}), nil)
		return nil
	}
	return func(reply []byte, err error) {
		machine.Release(write)
		done(reply, err)
	}
}

// Tenure implements [txn.Cluster].
func (r *Router) Tenure(key base.Key) (ranges.Tenure, bool) {
	entry, _ := r.Map.Find(key)
	return ranges.Tenure{Range: entry.Descriptor.ID, Term: entry.Term}, entry.Leader != 0 && !entry.Remnant
}

// LocateBefore is [Router.Locate] for the last key of a span.
func (r *Router) LocateBefore(span base.Span) base.Span {
	r.Map.mu.RLock()
	defer r.Map.mu.RUnlock()
	if all := r.Map.ranges.Overlapping(span); len(all) > 0 {
		return all[len(all)-1].Descriptor.Span
	}
	return base.TableSpan(span.Start.Table())
}
