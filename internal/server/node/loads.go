package node

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

// BeginLoad implements [api.Cluster].
func (n *Node) BeginLoad(ctx context.Context, o *meta.Origin, load meta.BeginLoad) (meta.LoadID, error) {
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, BeginLoad: &load}})
	return result.Load, err
}

// RenewLoad implements [api.Cluster].
func (n *Node) RenewLoad(ctx context.Context, id meta.LoadID) error {
	return n.command(ctx, meta.Command{RenewLoad: id})
}

// FinishLoad implements [api.Cluster].
func (n *Node) FinishLoad(ctx context.Context, o *meta.Origin, id meta.LoadID) (bool, error) {
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, FinishLoad: id}})
	return result.Created, err
}

// AbandonLoad implements [api.Cluster].
func (n *Node) AbandonLoad(ctx context.Context, o *meta.Origin, id meta.LoadID) error {
	return n.command(ctx, meta.Command{Origin: o, AbandonLoad: id})
}

// checkHidden refuses a transaction that writes to a hidden table and to another. It could give a row of a table the same
// version as the row that is to replace it, and a client's condition on the one would then hold for the other.
func (n *Node) checkHidden(ops []txn.Op) error {
	view, first := n.briefing.view.Load(), ops[0].Key.Table()
	if len(view.Loads) == 0 || !slices.ContainsFunc(ops, func(op txn.Op) bool { return op.Key.Table() != first }) {
		return nil
	}
	for _, op := range ops {
		if t := view.TableByID(op.Key.Table()); t != nil && t.Hidden {
			return base.Errorf(base.BadRequest, "a transaction that writes to a load's hidden table cannot write to any other")
		}
	}
	return nil
}

// formerKeys returns a row's keys in the tables that its own has replaced so lately that a repeat's outcome may be there.
func (n *Node) formerKeys(key base.Key) (former []base.Key) {
	view := n.briefing.view.Load()
	t := view.TableByID(key.Table())
	if t == nil {
		return nil
	}
	for _, p := range t.Predecessors {
		if old := base.RowKey(p.ID, key.PrimaryKey()); n.Now() < p.Until && !n.isRangeLost(view, old) {
			former = append(former, old)
		}
	}
	return former
}

// isRangeLost reports whether most voters of a key's range are on nodes that have been replaced, or are removed and down.
// Such a range has lost its outcomes along with its rows, which is a common reason to replace a table.
func (n *Node) isRangeLost(view *meta.View, key base.Key) bool {
	r, known := n.ranges.Find(key)
	return known && !r.Descriptor.HasQuorum(func(id base.NodeID) bool {
		member := view.Node(id)
		return member != nil && (member.Staying() || !member.Lost && !slices.Contains(n.book.Down(), id))
	})
}
