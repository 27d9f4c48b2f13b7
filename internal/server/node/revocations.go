package node

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// vet returns once the node's view has every revocation that was complete before a read began. It fails if the row's range has been recovered.
func (n *Node) vet(ctx context.Context, key base.Key, got route.Reading) (err error) {
	if got.Revoked == route.UnknownRevoked {
		err = n.directory.AwaitRevocations(ctx, n.meta.AskRevocations())
	} else {
		err = n.directory.CatchUpTo(ctx, got.Revoked)
	}
	if err == nil && n.isReplaced(key, got.Era) {
		return base.Errorf(base.Unavailable, "the row's range has just been recovered")
	}
	return err
}

// hearers returns the ranges for which this node has heard of a view's pending revocations. A clone's image may lack some that its original serves.
func (m *member) hearers(view *meta.View) (ranges []base.RangeID) {
	if len(view.Revocations) == 0 {
		return nil
	}
	for _, r := range m.host.Replicas() {
		if r.Confirmed() {
			ranges = append(ranges, r.Descriptor().ID)
		}
	}
	return ranges
}

func (n *Node) isReplaced(key base.Key, era base.Era) bool {
	if len(n.directory.Last().Recoveries) == 0 {
		return false
	}
	entry, _ := n.ranges.Find(key)
	return entry.Descriptor.Era().Replaces(era)
}

// A request waits up to withheldTime for a table that is withheld, and looks every withheldPause. It is longer than a swap takes while all ranges work.
const withheldTime, withheldPause = 2 * time.Second, 2 * time.Millisecond

// awaitTable returns once no node can serve the table that one has replaced.
func (n *Node) awaitTable(ctx context.Context, id base.TableID) error {
	for waited := time.Duration(0); ; {
		view := n.directory.Last()
		if len(view.Revocations) == 0 {
			return nil
		}
		t, pause := view.TableByID(id), max(withheldPause, waited/8)
		if t == nil || !t.Withheld {
			return nil
		}
		if waited += pause; waited > withheldTime || wait.For(ctx, pause) != nil {
			return meta.ErrWithheld(t.Schema.Definition().Name)
		}
	}
}
