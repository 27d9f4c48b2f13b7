package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	recoverEvery = 250 * time.Millisecond
	// recoveryTime allows for reading many damaged ranges, or copying one over a slow link.
	recoveryTime = time.Hour
	// A request waits surveyWait for the replicas to be examined, and is then told to come back. What was found keeps for surveyLife.
	surveyWait, surveyLife = time.Second, 15 * time.Second
)

// AskForRecovery puts a question to a node, and takes an answer only from this release.
func AskForRecovery(ctx context.Context, book *route.Book, node base.NodeID, q recovery.Question) (answer recovery.Answer, _ error) {
	addr := book.Addr(node)
	if addr == "" {
		return answer, fmt.Errorf("node %d is no member", node)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	q.Release = book.Transport.Release()
	body, err := book.Transport.Call(ctx, addr, route.MethodRecovery, statemachine.Encode(nil, &q))
	if err != nil {
		return answer, err
	}
	if _, err := answer.UnmarshalMsg(body); err != nil {
		return answer, err
	}
	if refusal := recovery.RefuseOtherRelease(q.Release, answer.Release, fmt.Sprint("node ", node)); refusal != nil {
		return recovery.Answer{}, refusal
	}
	return answer, nil
}

// tableSituation leaves out the nodes that are gone: those that are down, and have been given up, removed, or silent for --dead-after.
func (l *Leader) tableSituation(table base.TableID) recovery.Situation {
	s, members := recovery.Situation{Nodes: map[base.NodeID]recovery.Node{}}, l.members()
	l.inspect(func(m *meta.Machine) {
		for _, r := range m.Ranges.Overlapping(base.TableSpan(table)) {
			s.Ranges = append(s.Ranges, r.Descriptor)
			if len(r.Starts) > 0 {
				s.Terms = append(s.Terms, meta.RangeTerms{Range: r.Descriptor.ID, Starts: r.Starts})
			}
		}
		s.Begun = slices.DeleteFunc(slices.Clone(m.Catalog.Recoveries), func(r meta.Recovery) bool { return r.Table() != table })
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, planned := range l.plannerNodes(members) {
		if n := members[i]; planned.Up || !planned.Leaving {
			storage := n.Role == meta.StorageNode
			node := recovery.Node{Up: planned.Up, Damaged: planned.Damaged, Storage: storage, Roomy: storage && !planned.Leaving && !planned.Full}
			if report := l.nodes[n.ID]; report != nil {
				node.Stateless = report.load.Stateless
			}
			s.Nodes[n.ID] = node
		} else {
			s.Gone = append(s.Gone, n.ID)
		}
	}
	return s
}

// plan is the recoveries that a table needs, each with its account.
type plan struct {
	recoveries []meta.Recovery
	accounts   []meta.Account
}

// planRecoveries has every node that is up describe its replicas of the ranges that may be lost.
func (l *Leader) planRecoveries(s recovery.Situation) (p plan, _ *base.Error) {
	question, through := recovery.Question{Terms: s.Terms}, l.lastCommit()
	for _, d := range s.Suspects() {
		question.Examine = append(question.Examine, d.Span)
		question.Ranges = append(question.Ranges, d.ID)
	}
	var mu sync.Mutex
	var replicas []recovery.Replica
	asking, ctx := errgroup.WithContext(l.ctx)
	for id, n := range s.Nodes {
		if !n.Up || len(s.Awaited(nil)) > 0 {
			continue
		}
		asking.Go(func() error {
			answer, err := AskForRecovery(ctx, l.Book, id, question)
			if base.CodeOf(err) == base.InUse {
				return err
			}
			if err != nil {
				return base.Errorf(base.Unavailable, "node %d could not describe its replicas: %v", id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			replicas = append(replicas, answer.Replicas...)
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return p, base.AsError(err)
	}
	if awaited := s.Awaited(replicas); len(awaited) > 0 {
		advice := "Start them, so that a recovery can use what they have. It may lose writes even then, so keep the disks of the nodes that are gone"
		if s.Heals() {
			advice = "Start them with their data, and nothing is lost"
		}
		return p, base.Errorf(base.InUse, "the nodes %v are down, and may have replicas of the ranges that cannot serve. %s. "+
			"If one will never run again, say so with 'tidemark nodes give-up %d'", awaited, advice, awaited[0])
	}
	p.recoveries = s.Plan(replicas)
	for _, r := range p.recoveries {
		p.accounts = append(p.accounts, l.account(r, replicas, through))
	}
	return p, nil
}

// survey is one run of [Leader.planRecoveries].
type survey struct {
	of      recovery.Situation
	done    chan struct{}
	ended   time.Time
	plan    plan
	refusal *base.Error
}

// lostRanges returns what a table needs. A survey may outlast the request that began it, and then serves the next, unless a node or a range has changed meanwhile.
func (l *Leader) lostRanges(table base.TableID) (plan, *base.Error) {
	situation := l.tableSituation(table)
	if len(situation.Suspects()) == 0 {
		l.surveys.Delete(table)
		return plan{}, nil
	}
	found, running := l.surveys.LoadOrStore(table, &survey{of: situation, done: make(chan struct{})})
	s := found.(*survey)
	if !running {
		go func() {
			defer close(s.done)
			s.plan, s.refusal = l.planRecoveries(situation)
			s.ended = time.Now()
		}()
	}
	select {
	case <-s.done:
		if time.Since(s.ended) < surveyLife && s.of.IsLike(l.tableSituation(table)) {
			return s.plan, s.refusal
		}
		l.surveys.CompareAndDelete(table, s)
	case <-time.After(surveyWait):
	}
	return plan{}, &base.Error{Code: base.Busy, Message: "the nodes are still reading their replicas of the ranges that may be lost", RetryAfter: time.Second}
}

// predecessors returns the replaced tables that a recovery of a table covers too.
func (l *Leader) predecessors(table base.TableID) (ids []base.TableID) {
	l.inspect(func(m *meta.Machine) { ids = m.RecoverablePredecessors(table) })
	return ids
}

// lostWithPredecessors surveys the tables at once. A predecessor that waits for a node holds up no other table.
func (l *Leader) lostWithPredecessors(table base.TableID) (all plan, _ *base.Error) {
	tables := append([]base.TableID{table}, l.predecessors(table)...)
	plans, refusals := make([]plan, len(tables)), make([]*base.Error, len(tables))
	var surveys sync.WaitGroup
	for i, id := range tables {
		surveys.Go(func() { plans[i], refusals[i] = l.lostRanges(id) })
	}
	surveys.Wait()
	if i := slices.IndexFunc(refusals, func(e *base.Error) bool { return e != nil && e.Code == base.Busy }); i >= 0 {
		return plan{}, refusals[i]
	}
	for i, p := range plans {
		l.surveys.Delete(tables[i])
		all = plan{append(all.recoveries, p.recoveries...), append(all.accounts, p.accounts...)}
	}
	return all, refusals[0]
}

// recover describes a table's recoveries. First it begins those that it needs, if they are the ones that the request agrees to.
func (l *Leader) recover(ctx context.Context, req *Recover) (*recovery.Report, meta.Result, error) {
	report := &recovery.Report{}
	defer func() {
		if l.Book.Transport.Version() < recovery.DoubtsSince {
			report.Accounts = nil
		}
	}()
	report.Begun, report.Accounts = l.begunRecoveries(req.Table)
	if req.Plan != "" && slices.ContainsFunc(report.Begun, func(r meta.Recovery) bool { return r.Plan == req.Plan }) {
		return report, meta.Result{}, nil
	}
	planned, refusal := l.lostWithPredecessors(req.Table)
	if refusal != nil {
		return nil, meta.Result{Err: refusal}, nil //nolint:nilerr // a refusal is an answer, and an error would mean that the term is over
	}
	plan := planned.recoveries
	name := recovery.Name(plan)
	l.inspect(func(m *meta.Machine) { report.Exports, report.Snapshots = m.Catalog.EndedBy(plan) })
	switch req.Plan {
	case "":
		report.Lost, report.Plan, report.Accounts = plan, name, append(report.Accounts, planned.accounts...)
		return report, meta.Result{}, nil
	case name:
	default:
		return nil, meta.Result{Err: base.Errorf(base.Conflict, "plan %.100q does not say what is lost by now, so nothing was done: ask for a new plan", req.Plan)}, nil
	}
	var version base.Version
	l.inspect(func(m *meta.Machine) { version = m.Catalog.ClusterVersion })
	for i := range plan {
		plan[i].Range.ID, plan[i].Plan = NewRangeID(), name
		if version < meta.RollsSince {
			plan[i].Roll = nil
		}
		if err := l.fileAccount(plan[i].Range, planned.accounts[i]); err != nil {
			return nil, meta.Result{}, err
		}
	}
	result, err := l.propose(ctx, &meta.Command{Recover: plan})
	if err != nil || result.Err != nil {
		return nil, result, err
	}
	l.Logger.Warn("recovering lost ranges", "table", req.Table, "ranges", len(plan), "plan", name)
	l.requestHeartbeats()
	report.Begun, report.Accounts = l.begunRecoveries(req.Table)
	return report, meta.Result{Created: true}, nil
}

func (l *Leader) begunRecoveries(table base.TableID) (begun []meta.Recovery, accounts []meta.Account) {
	begun = l.tableSituation(table).Begun
	for _, id := range l.predecessors(table) {
		begun = append(begun, l.tableSituation(id).Begun...)
	}
	for _, r := range begun {
		accounts = append(accounts, l.filedAccount(r))
	}
	return begun, accounts
}

// finishRecoveries has each recovered range made, and records that. Each founder makes one at a time.
func (l *Leader) finishRecoveries() {
	var version meta.CatalogVersion
	byFounder := map[base.NodeID][]meta.Recovery{}
	l.inspect(func(m *meta.Machine) {
		version = m.Catalog.Version
		for _, r := range m.Catalog.Recoveries {
			if !r.Done {
				byFounder[r.Founder()] = append(byFounder[r.Founder()], r)
			}
		}
	})
	if len(byFounder) == 0 || l.awaitReaders(l.ctx, version) != nil {
		return
	}
	var founders errgroup.Group
	for _, list := range byFounder {
		founders.Go(func() (first error) {
			for _, r := range list {
				first = cmp.Or(first, l.finishRecovery(r))
			}
			return first
		})
	}
	if err := founders.Wait(); err != nil && l.ctx.Err() == nil {
		l.Logger.Warn("a lost range cannot be rebuilt yet", "error", err)
		_ = wait.For(l.ctx, restAfterTrial)
	}
}

func (l *Leader) finishRecovery(r meta.Recovery) error {
	owed := l.filedAccount(r).Owed
	answer, err := AskForRecovery(l.ctx, l.Book, r.Founder(), recovery.Question{For: r.Range.ID, Found: true, Owed: owed})
	if err != nil && !l.hasSpread(r) {
		return fmt.Errorf("range %d on node %d: %w", r.Range.ID, r.Founder(), err)
	}
	if answer.Loss != nil {
		if err := l.fileAccount(r.Range, l.finalAccount(r, answer.Replicas, owed)); err != nil {
			return err
		}
	}
	_, err = l.propose(l.ctx, &meta.Command{FinishRecovery: &meta.FinishRecovery{Range: r.Range.ID, Loss: answer.Loss}})
	l.requestHeartbeats()
	return err
}

// hasSpread reports whether a recovered range has voters besides its founder, and so no longer needs that to say that it has its rows.
func (l *Leader) hasSpread(r meta.Recovery) (spread bool) {
	l.inspect(func(m *meta.Machine) {
		spread = !slices.ContainsFunc(m.Ranges.Overlapping(r.Range.Span), func(now meta.Range) bool { return now.Descriptor.Voters() == 1 })
	})
	return spread
}

// recoveryNeeds reports whether a range is being rebuilt from a node, which the map no longer shows. Node zero may be any.
func (l *Leader) recoveryNeeds(node base.NodeID) (needed bool) {
	l.inspect(func(m *meta.Machine) {
		needed = slices.ContainsFunc(m.Catalog.Recoveries, func(r meta.Recovery) bool { return !r.Done && (node == 0 || slices.Contains(r.Needs(), node)) })
	})
	return needed
}
