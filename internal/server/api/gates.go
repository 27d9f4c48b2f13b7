package api

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/admission"
)

var errStranded = base.Errorf(base.Unavailable, "most replicas of a range that the request needs are down, or do not answer")

// admitRead counts a read by the likely size of its rows, until leave is called.
func (s *server) admitRead(ctx context.Context, key base.Key, weight int64) (leave func(), _ error) {
	if admission.Light(weight) || !s.Cluster.Stranded(key) {
		return s.reading.Enter(ctx, key.Table(), weight)
	}
	leave, err := s.strandedReading.Enter(ctx, weight)
	if err != nil {
		return nil, errStranded
	}
	return leave, nil
}

// txnRoom is what one transaction holds of its node's gates.
type txnRoom struct {
	*server
	weight              int64
	aside               bool   // its weight is in strandedWriting
	leaveOwn, leaveRows func() // leaveRows is nil unless it replaces large rows
}

func (r *txnRoom) enter(ctx context.Context) (err error) {
	r.leaveOwn, err = r.writing.Enter(ctx, r.weight)
	return err
}

// isTooSmallFor reports whether a transaction weighs far more than its body suggested, as it does if its rows are mostly nulls or dropped columns.
func (r *txnRoom) isTooSmallFor(ops []txn.Op) bool {
	weight := txn.Weigh(ops)
	return !admission.Light(weight) && weight > r.weight+r.weight/2
}

// reenter gives up the transaction's room, and waits for room for another weight.
func (r *txnRoom) reenter(ctx context.Context, weight int64) error {
	r.leave()
	r.weight, r.aside = weight, false
	return r.enter(ctx)
}

func (r *txnRoom) leave() {
	if r.leaveOwn != nil { // which it is once the gate has refused it
		r.leaveOwn()
	}
	r.dropRows()
}

func (r *txnRoom) dropRows() {
	if r.leaveRows != nil {
		r.leaveRows()
		r.leaveRows = nil
	}
}

func (r *txnRoom) stranded(ops []txn.Op) bool {
	return slices.ContainsFunc(ops, func(op txn.Op) bool { return r.Cluster.Stranded(op.Key) })
}

// stepAsideIfStranded takes a large transaction out of the others' way if a range of its is down.
// It does not wait for room, since it would keep its body's room meanwhile.
func (r *txnRoom) stepAsideIfStranded(ops []txn.Op) error {
	if r.aside || admission.Light(r.weight) || !r.stranded(ops) {
		return nil
	}
	leave, ok := r.strandedWriting.TryEnter(r.weight)
	if !ok {
		return errStranded
	}
	r.leaveOwn()
	r.leaveOwn, r.aside = leave, true
	return nil
}

// holdRows is a [txn.Request.MakeRoom].
func (r *txnRoom) holdRows(ctx context.Context, ops []txn.Op, bytes int64) (err error) {
	r.dropRows()
	if r.stranded(ops) {
		return errStranded
	}
	r.leaveRows, err = r.rewriting.Enter(ctx, bytes)
	return err
}
