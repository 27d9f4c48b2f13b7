package rows

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/system/delays"
)

const (
	commitTime = 10 * time.Second
	// A transaction that is still waiting for locked rows answerTime after it came is refused, unless it has had less than leastLockWait for that.
	answerTime, leastLockWait = 3 * time.Second, time.Second
)

func withCommitTime() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), commitTime)
}

func spansTables(ops []txn.Op) bool {
	return slices.ContainsFunc(ops, func(op txn.Op) bool { return op.Key.Table() != ops[0].Key.Table() })
}

// Commit implements [api.Cluster]. If the client hangs up it finishes the attempt under way,
// so as to leave no locks behind, but makes no other.
func (s *Service) Commit(client context.Context, req txn.Request) (base.Timestamp, error) {
	allowed := req.Wanted
	req.Wanted = func() bool { return client.Err() == nil && allowed() && s.outageIn(req.Ops) == nil }
	// A repeat over several tables gets one attempt, since any of them may have its outcome.
	if err := s.outageIn(req.Ops); err != nil && (req.Repeat == "" || !spansTables(req.Ops)) {
		return 0, err
	}
	for _, op := range req.Ops {
		if err := s.awaitTable(client, op.Key.Table()); err != nil {
			return 0, err
		}
	}
	if err := cmp.Or(s.outageInReplaced(&req), s.checkRoom(req)); err != nil {
		return 0, err
	}
	arrived, dated := time.Now(), req.Expires.Add(-base.RequestLifetime)
	turn, err := s.cfg.Writes.Enter(client, identify(req), s.cfg.Clock.Now().Sub(dated), s.targetsOf(req))
	s.cfg.Delays.Note(delays.Admission, time.Since(arrived), turn.WaitedFor.Leader, turn.WaitedFor.Range)
	if err != nil {
		if client.Err() == nil {
			s.cfg.Governor.Refused()
		}
		return 0, err
	}
	release, err := s.reserve(&req)
	defer release()
	if err == nil && !allowed() {
		err = base.Errorf(base.Unauthorized, "the API key has been deleted")
	}
	if err != nil {
		turn.Leave(false)
		return 0, err
	}
	req.Overtime, req.IsWatched = withCommitTime, s.isWatched
	ctx, cancel := withCommitTime()
	defer cancel()
	s.cfg.Governor.NoteTraffic()
	req.Waited = turn.Waited
	req.LockWait = max(answerTime-time.Since(arrived), leastLockWait)
	ts, err := s.cfg.Coordinator.Commit(ctx, req)
	s.cfg.Delays.Note(delays.Transaction, time.Since(arrived), 0, 0)
	code := base.CodeOf(err)
	turn.Leave(err == nil || code == base.ConditionFailed || code == base.Overflow || code == base.TooLarge)
	if code == base.ConditionFailed || code == base.Overflow {
		err = cmp.Or(s.recheck(ctx, req), err)
	}
	return ts, err
}

// reserve gets a transaction room on the nodes that will hold its rows, and has it get more if those turn out to be long.
// The caller must call release, even after an error.
func (s *Service) reserve(req *txn.Request) (release func(), _ error) {
	router, ops, makeRoom := s.cfg.Router, req.Ops, req.MakeRoom
	var held route.Reservation
	take := func(rowBytes int64) (err error) {
		held, err = router.Reserve(ops, rowBytes, s.Stranded)
		return err
	}
	req.MakeRoom = func(rowBytes int64) error {
		held.Release() // nothing may wait at its own node while it has room at others
		if err := makeRoom(rowBytes); err != nil {
			return err
		}
		return take(rowBytes)
	}
	return func() { held.Release() }, take(0)
}

// recheck returns an error if a transaction's key or one of its tables has been deleted.
// One that fails on what its rows hold may not have waited for a timestamp, and so for the meta leader's word.
func (s *Service) recheck(ctx context.Context, req txn.Request) error {
	err := s.cfg.Directory.AwaitRevocations(ctx)
	for i := 0; err == nil && i < len(req.Ops); i++ {
		err = req.Check(req.Ops[i].Key.Table())
	}
	return err
}

// identify returns a number that all duplicates of a transaction share. Without an idempotency key, it goes by the rows.
func identify(req txn.Request) (id uint64) {
	if req.Repeat != "" {
		return xxhash.Sum64String(req.Repeat)
	}
	for _, op := range req.Ops {
		id += xxhash.Sum64String(string(op.Key))
	}
	return id
}

// targetsOf returns the ranges against which a transaction counts. One that needs a range that is down
// counts only against that, or it would keep a place at each of its other leaders until it timed out.
func (s *Service) targetsOf(req txn.Request) []admission.Target {
	targets := make([]admission.Target, 0, 8)
	var r meta.Range
	for _, op := range req.Ops {
		if r.Descriptor.Span.Contains(op.Key) {
			continue
		}
		r, _ = s.cfg.Ranges.Find(op.Key)
		if s.lacksMajority(r.Descriptor) {
			return append(targets[:0], admission.Target{Range: r.Descriptor.ID})
		}
		targets = append(targets, admission.Target{Leader: r.Leader, Range: r.Descriptor.ID})
	}
	slices.SortFunc(targets, func(a, b admission.Target) int { return cmp.Compare(a.Range, b.Range) })
	return slices.Compact(targets)
}

// checkRoom refuses a transaction that a range could not store on a majority of its disks.
func (s *Service) checkRoom(req txn.Request) error {
	full := s.cfg.Directory.Full()
	for i := 0; len(full) > 0 && i < len(req.Ops); i++ {
		r, _ := s.cfg.Ranges.Find(req.Ops[i].Key)
		if !r.Descriptor.HasQuorum(func(id base.NodeID) bool { return !slices.Contains(full, id) && s.cfg.Book.Alive(id) }) {
			return base.Errorf(base.Unavailable, "the disk is full on nodes %v: writes resume when there is room", full)
		}
	}
	return nil
}
