package upkeep

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// pageTime bounds the wait for a megabyte of a replica, at the lowest pace that a repair may have.
const pageTime = time.Minute

// found makes the first replica of a recovered range from its sources' replicas. The answer is empty if that has been done before.
func (k *Keeper) found(ctx context.Context, view *meta.View, plan *meta.Recovery, owed []ranges.Verdict) (answer recovery.Answer, _ error) {
	select {
	case k.founding <- struct{}{}:
		defer func() { <-k.founding }()
	case <-ctx.Done():
		return answer, ctx.Err()
	}
	if plan.Done || k.Host.HasHad(plan.Range) {
		return answer, nil
	}
	retired, err := k.retireFor(plan.Range)
	if err != nil {
		return answer, err
	}
	f := founder{Keeper: k, plan: plan, state: ranges.NewRebuild(plan.Range, view.TableByID(plan.Table()).Schema, view.SegmentBytes).At(view.ClusterVersion)}
	f.state.Owe(owed)
	if view.Deleted(plan.Table()) {
		f.state.Close()
	}
	if err := f.gather(ctx, view); err != nil {
		return answer, err
	}
	for _, r := range retired {
		if err := k.rescue(r, plan); err != nil {
			return answer, err
		}
	}
	empty, err := emptyRange(view, plan.Range)
	if err != nil {
		return answer, err
	}
	err = k.Host.Found(plan.Range, retired, func(set func(string, []byte) error) ([]byte, error) {
		older, err := rescue.WriteOlder(k.FS, k.FS.PathJoin(k.Dir, "rescued"), empty, func(keep func([]byte) error) error { return f.copyRecords(ctx, set, keep) })
		if err == nil && older.Rows > 0 {
			k.Logger.Error("a bad block leaves some rows in doubt, so the recovered range lacks those: they are kept in a file until you delete it",
				"table", older.Table, "file", older.Path, "rows", older.Rows)
		}
		return f.state.State(), err
	})
	k.Nudge()
	for _, c := range f.replicas {
		c.States = nil
		answer.Replicas = append(answer.Replicas, c)
	}
	answer.Loss = new(recovery.LossOf(f.stretches))
	return answer, err
}

// emptyRange returns one that knows only its table's columns.
func emptyRange(view *meta.View, d base.Descriptor) (*ranges.Range, error) {
	table := view.TableByID(d.Span.Start.Table())
	if table == nil {
		return nil, errUnheard
	}
	return ranges.Open(ranges.NewRebuild(d, table.Schema, view.SegmentBytes).State(), nil)
}

// founder is one try at making a recovered range.
type founder struct {
	*Keeper
	plan      *meta.Recovery
	state     *ranges.Rebuild
	replicas  []recovery.Replica
	stretches []recovery.Stretch
}

func (f *founder) ask(ctx context.Context, node base.NodeID, q recovery.Question) (recovery.Answer, error) {
	q.For = f.plan.Range.ID
	if node == f.Host.Node {
		return f.answer(ctx, &q)
	}
	return control.AskForRecovery(ctx, f.Book, node, q)
}

// gather asks for the replicas. It fails without any of the sources that the operator was shown, unless the table has been deleted since.
// The other nodes are asked too, since until they retired their replicas, those may have gone further than the sources.
func (f *founder) gather(ctx context.Context, view *meta.View) error {
	var replicas []recovery.Replica
	for _, node := range view.Nodes {
		needed := slices.Contains(f.plan.Sources, node.ID) && !view.Deleted(f.plan.Table())
		if !needed && (node.Lost || !f.Book.Alive(node.ID)) {
			continue
		}
		answer, err := f.ask(ctx, node.ID, recovery.Question{Examine: []base.Span{f.plan.Range.Span}})
		if err != nil && (needed || f.Book.Alive(node.ID)) {
			return fmt.Errorf("node %d: %w", node.ID, err)
		}
		replicas = append(replicas, answer.Replicas...)
	}
	for _, node := range f.plan.Sources {
		if view.Node(node) == nil && !view.Deleted(f.plan.Table()) {
			return fmt.Errorf("node %d has left the cluster", node)
		}
	}
	f.replicas, f.stretches = replicas, recovery.Stretches(f.plan.Range.Span, replicas)
	return nil
}

func (f *founder) copyRecords(ctx context.Context, set func(string, []byte) error, setAside func([]byte) error) error {
	read := func(c *recovery.Replica, start, end string) (recovery.Page, error) {
		ctx, cancel := context.WithTimeout(ctx, pageTime)
		defer cancel()
		answer, err := f.ask(ctx, c.Node, recovery.Question{Read: &recovery.Read{Range: c.Descriptor.ID, Term: c.Term, Index: c.Index, Start: start, End: end}})
		return answer.Page, err
	}
	return recovery.Assembly{Stretches: f.stretches, Read: read, State: f.state, Set: set, SetAside: setAside}.Run()
}
