package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// recoverTime allows every member to apply all of its logs in memory.
const recoverTime = 5 * time.Minute

var errReplicaChanged = base.Errorf(base.Unavailable, "the replicas of the meta group are changing")

// RecoverMeta implements [api.Cluster]. The node with the best replica of the meta group does the work.
func (s *Service) RecoverMeta(ctx context.Context, plan string, ends []meta.StatedEnd) (recovery.GroupReport, error) {
	if _, err := s.askMetaBriefly(ctx, &control.Request{Usage: true}); err == nil {
		return recovery.GroupReport{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoverTime)
	defer cancel()
	founder, _, err := s.findFounder(ctx)
	if founder == nil {
		return recovery.GroupReport{}, err
	}
	answer, err := s.ask(ctx, *founder, recovery.GroupQuestion{Refound: true, Plan: plan, Ends: ends})
	return answer.Report, err
}

func (s *Service) ask(ctx context.Context, n meta.Node, q recovery.GroupQuestion) (answer recovery.GroupAnswer, _ error) {
	q.Token, q.Release = n.Token, base.LatestVersion
	body, err := s.cfg.Transport.Call(ctx, n.Addr, route.MethodRefound, statemachine.Encode(nil, &q))
	if err == nil {
		_, err = answer.UnmarshalMsg(body)
	}
	switch {
	case err != nil:
		return answer, base.Errorf(base.Unavailable, "node %d has not answered, and may run a release that cannot recover the meta group: %v", n.ID, err)
	case answer.Release != base.LatestVersion:
		return recovery.GroupAnswer{}, recovery.RefuseOtherRelease(base.LatestVersion, answer.Release, fmt.Sprint("node ", n.ID))
	case answer.Err != nil:
		return answer, answer.Err
	}
	return answer, nil
}

// ServeRecovery answers a [recovery.GroupQuestion].
func (s *Service) ServeRecovery(body []byte, reply func([]byte, error)) {
	var q recovery.GroupQuestion
	if _, err := q.UnmarshalMsg(body); err != nil || q.Token != s.cfg.Folder.Identity().Token {
		reply(nil, cmp.Or(err, errors.New("another store answers at that address")))
		return
	}
	go func() { reply(statemachine.Encode(nil, s.answer(&q)), nil) }()
}

func (s *Service) answer(q *recovery.GroupQuestion) *recovery.GroupAnswer {
	answer := recovery.GroupAnswer{Release: base.LatestVersion, Err: recovery.RefuseOtherRelease(base.LatestVersion, q.Release, "the node that was asked")}
	if answer.Err != nil {
		return &answer
	}
	var err error
	if q.Refound {
		answer.Report, err = s.refound(q.Plan, q.Ends)
	} else if answer.Testimony, err = s.testify(); err == nil {
		_, answer.Testimony.GivenUp = s.orders.given()
	} else {
		err = base.Errorf(base.InUse, "node %d cannot say what it has, so end its wait, or stop it and give it up: %v", s.cfg.Folder.Identity().Node, err)
	}
	if err != nil {
		answer.Err = base.AsError(err)
	}
	return &answer
}

// findFounder hears every member that has not been given up. It returns no founder unless the meta group is lost, and can be recovered.
func (s *Service) findFounder(ctx context.Context) (*meta.Node, []recovery.Testimony, error) {
	members, all, err := s.hearMembers(ctx)
	if err != nil || !recovery.GroupIsLost(all) {
		return nil, nil, err
	}
	if awaited := recovery.Unheard(slices.Collect(maps.Values(members)), all); len(awaited) > 0 {
		return nil, nil, base.Errorf(base.InUse, "the nodes %v are down. Start them if they still have their data, since a recovery can lose changes. "+
			"If one will never run again, say so with 'tidemark nodes give-up %d --secret-file FILE'", awaited, awaited[0])
	}
	founder, found := members[recovery.GroupFounder(all)]
	if !found {
		return nil, nil, base.Errorf(base.ConditionFailed, "no running node has a whole replica of the meta group, so the cluster needs a backup. "+
			"Keep the nodes' folders, from which 'tidemark ranges rescue' reads the rows")
	}
	return &founder, all, nil
}

// hearMembers also asks those that only other members know of.
func (s *Service) hearMembers(ctx context.Context) (members map[base.NodeID]meta.Node, all []recovery.Testimony, _ error) {
	next, err := s.cfg.Peers.Members()
	for members = map[base.NodeID]meta.Node{}; len(next) > 0 && err == nil; {
		next = slices.DeleteFunc(next, func(n meta.Node) bool {
			if _, known := members[n.ID]; known {
				return true
			}
			members[n.ID] = n
			return n.Lost
		})
		running := slices.Sorted(maps.Keys(control.CallMembers(ctx, s.cfg.Transport, next, func(base.NodeID) control.Order { return control.Order{} })))
		answers := make([]recovery.GroupAnswer, len(running))
		var asking errgroup.Group
		for i, id := range running {
			asking.Go(func() (err error) {
				answers[i], err = s.ask(ctx, members[id], recovery.GroupQuestion{})
				return err
			})
		}
		next, err = nil, asking.Wait()
		if err == nil {
			for _, a := range answers {
				all, next = append(all, *a.Testimony), append(next, a.Testimony.Members...)
			}
		}
	}
	if err == nil && len(all) == 0 {
		err = base.Errorf(base.Unavailable, "no member answers at its address")
	}
	return members, all, err
}

// refound plans a new meta group from this node's replica, and founds that if the operator has agreed to the plan.
func (s *Service) refound(agreed string, ends []meta.StatedEnd) (report recovery.GroupReport, _ error) {
	s.orders.refounding.Lock()
	defer s.orders.refounding.Unlock()
	ctx, cancel := context.WithTimeout(s.life, recoverTime)
	defer cancel()
	founder, all, err := s.findFounder(ctx)
	if founder == nil {
		return report, err
	}
	host := s.cfg.Host()
	if host == nil || founder.ID != host.Node || host.Replica(base.MetaRange) == nil {
		return report, errReplicaChanged
	}
	old := host.Replica(base.MetaRange)
	replayed := old.Replay()
	stored := recordsOf(replayed)
	if stored == nil {
		return report, errReplicaChanged
	}
	m, err := meta.Open(replayed.States[0], stored)
	if err != nil {
		return report, err
	}
	m.DoubtOutcomes(func(key string) bool {
		applied, _ := old.Get(key) // what cannot be read is in doubt too
		return applied != nil
	})
	// The machine is a copy, and this node may know what no disk does, so it must outlast any record that it is sent.
	report, err = contain.Value(func() (recovery.GroupReport, error) { return recovery.Refound(m, host.Node, all, ends) })
	if err != nil || agreed == "" {
		return report, err
	}
	if err := meta.RefuseOpen(report.Loads); err != nil {
		return report, err
	}
	if agreed != report.Plan {
		return report, base.Errorf(base.Conflict, "plan %.100q does not say what is lost by now, so nothing was done: ask for a new plan", agreed)
	}
	for _, d := range report.InDoubt {
		s.cfg.Logger.Warn("a transaction that was under way when the meta group was lost may be torn", "transaction", d.Name(), "table", d.Table)
	}
	if err := install(host, old, m, stored); err != nil {
		return report, base.Errorf(base.Unavailable, "node %d could not write the new meta group: %v", host.Node, err)
	}
	logging.Audit(s.cfg.Logger, "an operator has recovered the meta group from this node", "plan", agreed, "given_up", report.Gone, "loads", ends)
	report.Done = true
	return report, nil
}

func install(host *replica.Host, old *replica.Replica, m *meta.Machine, stored records) error {
	if !host.Retire(old) {
		return errReplicaChanged
	}
	return host.Found(m.Descriptor(), []*replica.Replica{old}, func(set func(string, []byte) error) ([]byte, error) {
		for _, key := range slices.Sorted(maps.Keys(stored)) {
			if err := set(key, stored[key]); err != nil {
				return nil, err
			}
		}
		return m.AppendState(nil), nil
	})
}
