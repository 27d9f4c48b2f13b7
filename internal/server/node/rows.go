package node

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
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The methods in this file are called only after a successful View, so the node is a member.

const (
	commitTime = 10 * time.Second
	// A transaction that is still waiting for locked rows answerTime after it came is refused, unless it has had less than leastLockWait for that.
	answerTime, leastLockWait = 3 * time.Second, time.Second
)

// Ranges implements [api.Cluster].
func (n *Node) Ranges(table base.TableID) []meta.Range { return n.member.Load().router.Ranges(table) }

// Stranded implements [api.Cluster].
func (n *Node) Stranded(key base.Key) bool {
	r, _ := n.ranges.Find(key)
	return n.lacksMajority(r.Descriptor) || n.member.Load().router.Stuck(r.Descriptor.ID)
}

func (n *Node) lacksMajority(d base.Descriptor) bool {
	down := n.book.Down()
	return len(d.Replicas) > 0 && !d.HasQuorum(func(id base.NodeID) bool { return !slices.Contains(down, id) && n.book.Addr(id) != "" })
}

func (n *Node) outageIn(ops []txn.Op) (err error) {
	for i := 0; err == nil && i < len(ops); i++ {
		err = n.member.Load().link.OutageAt(ops[i].Key)
	}
	return err
}

func spansTables(ops []txn.Op) bool {
	return slices.ContainsFunc(ops, func(op txn.Op) bool { return op.Key.Table() != ops[0].Key.Table() })
}

// Read implements [api.Cluster].
func (n *Node) Read(ctx context.Context, key base.Key) (schema.Row, base.Timestamp, base.NodeID, error) {
	if err := cmp.Or(n.awaitTable(ctx, key.Table()), n.member.Load().link.OutageAt(key)); err != nil {
		return nil, 0, 0, err
	}
	got, err := n.member.Load().router.Read(ctx, key)
	if err == nil {
		err = n.vet(ctx, key, got)
	}
	return got.Row, got.TS, got.Leader, err
}

// Commit implements [api.Cluster]. If the client hangs up it finishes the attempt under way,
// so as to leave no locks behind, but makes no other.
func (n *Node) Commit(client context.Context, req txn.Request) (base.Timestamp, error) {
	allowed := req.Wanted
	req.Wanted = func() bool { return client.Err() == nil && allowed() && n.outageIn(req.Ops) == nil }
	// A repeat over several tables gets one attempt, since any of them may have its outcome.
	if err := n.outageIn(req.Ops); err != nil && (req.Repeat == "" || !spansTables(req.Ops)) {
		return 0, err
	}
	for _, op := range req.Ops {
		if err := n.awaitTable(client, op.Key.Table()); err != nil {
			return 0, err
		}
	}
	req.FormerKeys = n.formerKeys
	if err := n.checkRoom(req); err != nil {
		return 0, err
	}
	m, arrived := n.member.Load(), time.Now()
	turn, err := m.writes.Enter(client, identify(req), n.targetsOf(req))
	if err != nil {
		if client.Err() == nil {
			n.governor.Refused()
		}
		return 0, err
	}
	release, err := n.reserve(&req)
	defer release()
	if err == nil && !allowed() {
		err = base.Errorf(base.Unauthorized, "the API key has been deleted")
	}
	if err != nil {
		turn.Leave(false)
		return 0, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), commitTime)
	defer cancel()
	n.governor.NoteTraffic()
	req.Waited = turn.Waited
	req.LockWait = max(answerTime-time.Since(arrived), leastLockWait)
	ts, err := m.coordinator.Commit(ctx, req)
	code := base.CodeOf(err)
	turn.Leave(err == nil || code == base.ConditionFailed || code == base.Overflow || code == base.TooLarge)
	if code == base.ConditionFailed || code == base.Overflow {
		err = cmp.Or(n.recheck(ctx, req), err)
	}
	return ts, err
}

// reserve gets a transaction room on the nodes that will hold its rows, and has it get more if those turn out to be long.
// The caller must call release, even after an error.
func (n *Node) reserve(req *txn.Request) (release func(), _ error) {
	router, ops, makeRoom := n.member.Load().router, req.Ops, req.MakeRoom
	var held route.Reservation
	take := func(rowBytes int64) (err error) {
		held, err = router.Reserve(ops, rowBytes, n.Stranded)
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
func (n *Node) recheck(ctx context.Context, req txn.Request) error {
	err := n.directory.AwaitRevocations(ctx, n.meta.AskRevocations())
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
func (n *Node) targetsOf(req txn.Request) []admission.Target {
	targets := make([]admission.Target, 0, 8)
	var r meta.Range
	for _, op := range req.Ops {
		if r.Descriptor.Span.Contains(op.Key) {
			continue
		}
		if r, _ = n.ranges.Find(op.Key); n.lacksMajority(r.Descriptor) {
			return append(targets[:0], admission.Target{Range: r.Descriptor.ID})
		}
		targets = append(targets, admission.Target{Leader: r.Leader, Range: r.Descriptor.ID})
	}
	slices.SortFunc(targets, func(a, b admission.Target) int { return cmp.Compare(a.Range, b.Range) })
	return slices.Compact(targets)
}

// checkRoom refuses a transaction that a range could not store on a majority of its disks.
func (n *Node) checkRoom(req txn.Request) error {
	full := n.directory.Full()
	for i := 0; len(full) > 0 && i < len(req.Ops); i++ {
		r, _ := n.ranges.Find(req.Ops[i].Key)
		if !r.Descriptor.HasQuorum(func(id base.NodeID) bool { return !slices.Contains(full, id) && n.book.Alive(id) }) {
			return base.Errorf(base.Unavailable, "the disk is full on nodes %v: writes resume when there is room", full)
		}
	}
	return nil
}

// Pieces implements [export.Source].
func (n *Node) Pieces(ctx context.Context, ts base.Timestamp, section base.Span) ([]base.Extent, error) {
	return n.member.Load().router.Pieces(ctx, ts, section)
}

// Scan implements [export.Source].
func (n *Node) Scan(ts base.Timestamp, span base.Span, read func(render.Rows) error) error {
	err := render.ErrNotHere
	scan := func(instant ranges.Instant, view statemachine.Scanner) {
		span.End = min(span.End, instant.Span.End)
		err = errBadBlock // unless read returns
		err = read(instant.Read(view, span))
	}
	if m := n.member.Load(); m != nil && !m.router.ReadAt(ts, span.Start, scan) && m.catchUp(span.Start) {
		m.router.ReadAt(ts, span.Start, scan)
	}
	return err
}

// catchUpTime is how long a scan waits for an observer that has yet to apply a pin, before a voter is asked instead.
const catchUpTime = time.Second

// catchUp tries to bring this node's observer of a key up to date, and reports whether the scan should be tried again.
func (m *member) catchUp(key base.Key) (fetched bool) {
	if m.feed != nil {
		within(catchUpTime, func(ctx context.Context) { fetched = m.feed.CatchUp(ctx, key) })
	}
	return fetched
}
