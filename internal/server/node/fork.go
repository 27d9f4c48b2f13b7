package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// An image of a whole disk looks like an honest restart for as long as every witness of its later writes is down. The cluster
// may then go on without those writes. A witness that returns keeps its data as it is, and has the other nodes stop serving.

// objectionTime is how long a node heeds an objection that is not repeated.
const objectionTime = 10 * time.Second

// beginRun moves the log's Seq up to the time of day, and records the gap. Any run that the log has forgotten
// lies in that gap. A wrong clock can only hide such a run. A full disk must not keep the node from starting.
func (n *Node) beginRun() {
	if n.folder.Identity().Node == 0 {
		return
	}
	log := n.log.Load()
	before := log.Seq()
	after := max(before+1, uint64(max(n.Clock.Wall().UnixMicro(), 0)))
	err := errors.Join(log.Migrate(), log.Skip(after))
	if log.Seq() == after {
		err = errors.Join(err, n.folder.Update(func(id *folder.Identity) { id.Reached, id.Gaps = after, id.Gaps.With(before, after) }))
	}
	if err != nil {
		n.Logger.Warn("could not record this start", "error", err)
	}
}

// hasRunWithout reports whether a peer has acted as a member since it forgot a Seq that its log was seen to reach.
func (t peerInfo) hasRunWithout(seen uint64) bool {
	return folder.Gaps(t.Gaps).Hold(seen) || t.Running && seen > t.Seq
}

// forkedBy is the proof that a peer has run without writes which this store saw it make.
func forkedBy(peer base.NodeID, id folder.Identity) error {
	return fmt.Errorf("%w: node %d has run on a disk that went back while node %d was down or cut off", replica.ErrForked, peer, id.Node)
}

// recordObjection keeps the proof of a fork, since the node that went back may be down at the next start.
func (n *Node) recordObjection(proof error) error {
	if n.folder.Identity().Objection != "" {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Objection = proof.Error() })
}

// object tells the other members of a fork again and again, until ctx ends.
func (n *Node) object(ctx context.Context, proof error) error {
	if err := n.recordObjection(proof); err != nil {
		return errors.Join(proof, err)
	}
	id := n.folder.Identity()
	for {
		n.heed(vouchQuestion{Cluster: id.Cluster, Node: id.Node, Token: id.Token, Objection: id.Objection, Lineage: id.Lineage}, id)
		n.askPeers(ctx, n.addresses(id.Members))
		if err := wait.For(ctx, refusalPause); err != nil {
			return err
		}
	}
}

// heed takes in the objection of a member that the cluster has not given up, if it has one.
func (n *Node) heed(q vouchQuestion, id folder.Identity) {
	accused := slices.Contains(q.Splinter, id.Token)
	if q.Objection == "" || q.Cluster != id.Cluster || !accused && (len(q.Splinter) > 0 || !isMember(id.Members, q.Token)) {
		return
	}
	if accused { // the witness has lost nothing, and may well not call again
		n.stopAsSplinter(q.Objection, q.Addr)
		return
	}
	if q.Lineage != id.Lineage && !q.Moved { // it speaks of a copy of this cluster, or of the original
		return
	}
	err := base.Errorf(base.Unavailable, "%s. Node %d still has them, and keeps the cluster from serving until an operator stops that node", q.Objection, q.Node)
	n.Logger.Error("acknowledged writes are missing", "error", err)
	n.objection.last.Store(&heededObjection{err, n.Clock.Now() + objectionTime})
}

// stopAsSplinter keeps the node from serving, and its folder from starting again.
func (n *Node) stopAsSplinter(doubt, witness string) {
	err := base.Errorf(base.Unavailable, "%s", explainDoubt(doubt, witness))
	if n.member.Load() != nil { // a start heeds the saved doubt, and may yet go on with another store
		n.objection.splinter.Store(err)
	}
	n.Logger.Error("acknowledged writes are missing", "error", errors.Join(err, n.keepDoubt(doubt, witness)))
}

// objection is the last that this node has heard.
type objection struct {
	clock    boottime.Clock
	last     atomic.Pointer[heededObjection]
	splinter atomic.Pointer[base.Error] // it does not lapse
}

type heededObjection struct {
	err   error
	until time.Duration // on [boottime.Now]
}

// standing returns why the node must not serve, or nil.
func (o *objection) standing() error {
	if err := o.splinter.Load(); err != nil {
		return err
	}
	if last := o.last.Load(); last != nil && o.clock.Now() < last.until {
		return last.err
	}
	return nil
}

// isToSplinter reports whether the node stands accused of being a splinter. Its meta group must then brief and admit nobody.
func (o *objection) isToSplinter() bool { return o.splinter.Load() != nil }
