package node

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/internal/server/node/carryover"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// becomeMemberUnlessStopped is [node.becomeMember], but it ends soon after ctx even while a disk that is full or hangs holds that up.
// The process is about to end, and the store is safe against a kill at any moment.
func (n *node) becomeMemberUnlessStopped(ctx context.Context) (*member, error) {
	type result struct {
		member *member
		err    error
	}
	done := make(chan result, 1)
	go func() {
		m, err := n.becomeMember(ctx)
		done <- result{m, err}
	}()
	select {
	case r := <-done:
		return r.member, r.err
	case <-ctx.Done():
		wait.AtMost(drainTime, func() { <-done })
		return nil, ctx.Err()
	}
}

// becomeMember opens the node's store, or a new one if that is damaged, and starts its replicas.
func (n *node) becomeMember(ctx context.Context) (*member, error) {
	db, err := n.openData(ctx)
	if n.damage.NeedsRebuilding(err) {
		n.directory.Refuse(fmt.Sprintf("it keeps its data in place until the cluster can spare it: %v", err))
		if err = n.damage.GiveUpData(ctx, err); err == nil {
			n.directory.LiftRefusal()
			db, err = n.openData(ctx)
		}
	}
	if err == nil && n.folder.Identity().Node == 0 {
		n.exports.DropStanding() // which would be of data that is gone, or has been set aside
		err = n.joiner.Join(ctx)
	}
	if err == nil {
		err = n.settleVersion()
	}
	if err != nil {
		return nil, err
	}
	n.lastWords.Begin(n.run, n.succeeded)
	n.membership.Identify(n.run)
	close(n.joined)
	return n.startMember(db)
}

// start returns once the process may act as its node, with its run begun. A new store's first run follows no other.
func (n *node) start(ctx context.Context) error {
	n.run, n.inheritedTrust, n.succeeded = 1, replica.DiskTrust{}, nil // of a store that has been set aside since
	if n.folder.Identity().Node == 0 {
		return n.folder.Migrate()
	}
	word := n.lastWords.Find()
	var witnesses []string
	if word != nil {
		witnesses = word.Addrs
	}
	permit, err := n.membership.AwaitStart(ctx, witnesses)
	if err != nil {
		n.directory.LiftRefusal()
		return err
	}
	upkeep.SpendReserve(n.FS, n.Dir, n.Logger) // the disk may have filled during that wait
	if self := n.peers.Facts(); word != nil && permit.Floor <= max(self.Seq, word.Run) && word.Upheld(self, permit.Answers, n.Clock.Uptime()) {
		n.Logger.Info("this process succeeds the last, and keeps its replicas' confirmations", "farewell", word.Farewell)
		n.run, n.inheritedTrust, n.succeeded = word.Successor(), word.Trust, word
		return n.membership.Succeed(n.run)
	}
	n.inheritedTrust = carryover.Take(n.Carryover, n.folder.Identity().Token, n.log.Load().Seq(), permit.Floor, permit.Served)
	n.run, err = n.membership.BeginRun(permit.Floor, n.inheritedTrust.Vouched || n.inheritedTrust.Meta || len(n.inheritedTrust.Spans) > 0)
	return err
}
