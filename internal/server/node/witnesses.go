package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// A serving peer has the meta leader's marks of every log. While none serves, a silent storage node may be the only one that
// knows this store to have gone back. It may also be dead, so the store cannot wait for it without some sign.

// stragglerTime is how long a majority waits for a silent storage node, so that nodes which are started together all hear each other.
const stragglerTime = 3 * time.Second

// loneTime is how long the only storage node of its list waits for a call. Its disk may be an image from before others joined,
// and if those run, they dial it more often than that.
const loneTime = 1500 * time.Millisecond

// stragglers times the wait for silent storage nodes.
type stragglers struct{ since time.Time }

// waited returns for how long a store has been ready to start, without a break.
func (s *stragglers) waited(ready bool, now time.Time) time.Duration {
	if !ready || s.since.IsZero() {
		s.since = now
	}
	return now.Sub(s.since)
}

// noteWitness takes the address of a member that has called, which this store may not know: it may have joined or moved since.
// An empty store joins no caller unasked, since its machine may be meant for another cluster.
func (n *Node) noteWitness(caller transport.Identity, addr string) {
	switch own := n.folder.Identity(); {
	case caller.Cluster == own.Cluster:
		n.witnesses.put(addr, struct{}{})
	case own.Cluster == "" && !slices.Contains(n.addresses(own.Members), addr):
		n.Logger.Warn("a cluster expects a member at this address: if this node replaces it and does not join, name the caller in --join, and do not run init", "caller", addr)
	}
}

// askWithWitnesses is [Node.askPeers], but also asks whoever else has called, for as long as it answers, and returns those answers apart.
func (n *Node) askWithWitnesses(ctx context.Context, addrs []string) (answers map[string]peerInfo, unasked []peerInfo) {
	more := slices.DeleteFunc(slices.Collect(maps.Keys(n.witnesses.take())), func(addr string) bool { return slices.Contains(addrs, addr) })
	answers = n.askPeers(ctx, slices.Concat(addrs, more))
	for _, addr := range more {
		if t, answered := answers[addr]; answered {
			delete(answers, addr)
			// A deliberate copy goes on dialling its old address for a while, but has no member there.
			if t.Lineage == n.folder.Identity().Lineage || hasAddr(t.Members, n.Addr) {
				unasked = append(unasked, t)
				n.witnesses.put(addr, struct{}{})
			}
		}
	}
	return answers, unasked
}

// A store is in doubt if a witness has writes that it lacks, and may lack some that it has. It must then neither serve nor be given up.

const (
	outgrownDoubt = "this node's folder, or the one that it joined, is from before most of its cluster joined"
	unraisedDoubt = "this node's folder is from before an upgrade that another node has seen it make"

	// leastRaisedSeq is below the time of day in microseconds, to which [Node.beginRun] raises a Seq, and above any Seq of an earlier release.
	leastRaisedSeq = 1 << 48
)

// explainDoubt adds the witness and the remedy to a doubt.
func explainDoubt(doubt, witness string) string {
	return fmt.Sprintf("%s, so it does not serve, and its data stays in place. If the node at %s has the data that you want, move this node's folder aside and start it without. "+
		"If this node has, move that node's folder aside instead, and restart this one with the file data/copy-is-current. Keep both folders, since each may have the only copy of some writes", doubt, witness)
}

// keepDoubt saves the store's first doubt, since the witness may be down at the next start.
func (n *Node) keepDoubt(doubt, witness string) error {
	if n.folder.Identity().Doubt != "" || n.folder.CopyIsTrusted() {
		return nil
	}
	return n.folder.TakeForCopy(explainDoubt(doubt, witness))
}

// standingDoubt returns why the store must not start, or "". An operator's word lifts a saved doubt, but not that of a member which
// is answering: such a member would take the store's run for the loss of its writes, and stop the cluster.
func (n *Node) standingDoubt(fellows, callers []peerInfo, seq uint64) (string, error) {
	id := n.folder.Identity()
	callers = slices.DeleteFunc(slices.Clone(callers), func(t peerInfo) bool { return !t.sawMoreOf(id, seq) || !isMember(id.Members, t.Token) })
	for _, t := range slices.Concat(fellows, callers) {
		if t.Role == meta.StorageNode && t.Seen > seq && n.predatesRunSeenBy(t) {
			return explainDoubt(unraisedDoubt, t.Addr), n.keepDoubt(unraisedDoubt, t.Addr)
		}
	}
	if n.folder.CopyIsTrusted() {
		return "", nil
	}
	return id.Doubt, nil
}

// predatesRunSeenBy reports whether the folder has an earlier release's format, although a peer saw it run under this one.
// That release may have run on it for long since, and its Seq would not show that.
func (n *Node) predatesRunSeenBy(t peerInfo) bool {
	return !n.folder.IsMigrated() && t.Seen >= leastRaisedSeq
}

// heedWitnesses condemns the store if a storage node of its lineage saw its log come further than seq, and is either a member that it knows,
// or one of a serving cluster that has outgrown it. If such a cluster shows in some other way that it has gone on, it may not have all that
// the store has. The store is then in doubt.
func (n *Node) heedWitnesses(peers []peerInfo, seq uint64) (err error) {
	id := n.folder.Identity()
	for _, t := range peers {
		proves := t.Role == meta.StorageNode && t.sawMoreOf(id, seq) && !t.hasRunWithout(n.log.Load().Witnessed(t.Node))
		switch {
		case proves && isMember(id.Members, t.Token) && !n.predatesRunSeenBy(t):
			return n.condemn(t, seq)
		case !t.hasOutgrown(id, seq):
		// An earlier release may have run on the folder for long, and its Seq would not show that.
		// And no later state of the store's own history has a member whose id it has seen leave, or go to another.
		case proves && t.Serving && n.folder.IsMigrated() && !n.folder.CopyIsTrusted() && !isOutside(id.Members, id.LastNode, t.Node, t.Token):
			if err := n.folder.Update(func(id *folder.Identity) { id.Members = t.Members }); err != nil { // from which it is rebuilt
				return err
			}
			return n.condemn(t, seq)
		default:
			err = errors.Join(err, n.keepDoubt(outgrownDoubt, t.Addr))
		}
	}
	return err
}

// hasOutgrown reports whether most of a peer's cluster is unknown to a store, and has seen that store leave,
// or seen a run of it that the store lacks. That holds in any lineage, since the store may be from before a move.
func (t peerInfo) hasOutgrown(id folder.Identity, seq uint64) bool {
	sawMore := isMember(t.Members, id.Token) && (t.Seen > seq || id.Gaps.Hold(t.Seen))
	return t.Cluster == id.Cluster && outgrows(t.Members, id.Members) && (sawMore || t.hasOutlived(listOf(id)))
}

// condemn marks a store that has gone back, because the witness may be down at the next start.
func (n *Node) condemn(witness peerInfo, seq uint64) error {
	return errors.Join(fmt.Errorf("%w: node %d saw its log reach %d, and it ends at %d", replica.ErrWentBack, witness.Node, witness.Seen, seq), n.folder.MarkDamaged())
}

// consultExportNodes has the store count as a copy if an export node, or one of some others, saw its log come further than seq. That does not
// condemn it, because export nodes, and nodes that joined later, may be left as they are when all storage nodes are restored on purpose.
func (n *Node) consultExportNodes(ctx context.Context, members []meta.Node, others []peerInfo, seq uint64) error {
	if n.folder.IsCopy() {
		return nil
	}
	for _, t := range slices.AppendSeq(slices.Clone(others), maps.Values(n.askPeers(ctx, exportAddrs(members)))) {
		if t.sawMoreOf(n.folder.Identity(), seq) {
			n.Logger.Error("this node's disk has gone back, so it waits for every storage node", "witness", t.Node, "seen", t.Seen, "has", seq)
			return n.folder.TakeForCopy("")
		}
	}
	return nil
}

func exportAddrs(members []meta.Node) (addrs []string) {
	for _, m := range meta.ExportNode.Among(members) {
		if !m.Lost {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// sawMoreOf reports whether a peer knows a store, and saw its log come further than seq.
func (t peerInfo) sawMoreOf(id folder.Identity, seq uint64) bool {
	knows := slices.ContainsFunc(t.Members, func(m meta.Node) bool { return m.ID == id.Node && m.Token == id.Token })
	return t.Cluster == id.Cluster && t.Lineage == id.Lineage && knows && t.Seen > seq
}
