package node

import (
	"context"
	"time"
)

// becomeMemberUnlessStopped is [Node.becomeMember], but it ends soon after ctx even while a disk that is full or hangs holds that up.
// The process is about to end, and the store is safe against a kill at any moment.
func (n *Node) becomeMemberUnlessStopped(ctx context.Context) (*member, error) {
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
		withoutWaitingPast(drainTime, func() { <-done })
		return nil, ctx.Err()
	}
}

// awaitDisk holds back the heartbeats while the disk hangs. So the cluster treats the node as it would one that
// has stopped: it counts as down, refuses users, is given no work, and has its replicas rebuilt if that lasts.
func (n *Node) awaitDisk(m *member) {
	if !m.host.DiskHangs() {
		return
	}
	if time.Sleep(heartbeatEvery); !m.host.DiskHangs() { // it was the process that stood still
		return
	}
	n.Logger.Error("the disk does not answer: this node counts as down until it does")
	for m.host.DiskHangs() && n.life.Err() == nil {
		time.Sleep(heartbeatEvery)
	}
	n.Logger.Info("the disk answers again")
}
