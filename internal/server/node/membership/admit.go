package membership

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Identify opens the transport to the other members, once this store may run or has joined.
func (g *Guard) Identify(run uint64) {
	id := g.cfg.Folder.Identity()
	if id.GapsAlone.End() == run && g.cfg.Folder.Version() >= identity.WaiversSince {
		g.cfg.Peers.TakeWaivers(identity.Waivers{identity.WaiveAlone(g.cfg.Peers.Facts(), id.GapsAlone[len(id.GapsAlone)-1])})
	}
	_ = g.cfg.Folder.NoteOrigin() // on a full disk, the last note stands
	g.cfg.Peers.LiftRefusal()
	g.cfg.Peers.Resume(id.Roster())
	g.cfg.Book.Learn(append(slices.Clone(id.Members), g.cfg.Self()))
	runs := map[base.NodeID]base.Run{}
	for _, m := range id.Members {
		if m.ID != id.Node {
			runs[m.ID] = peers.SavedRun(id, g.cfg.Log(), m.ID)
		}
	}
	g.cfg.Transport.Learn(runs)
	skipped := id.Skipped(g.cfg.Log().Gaps())
	skipped.InQuorum = skipped.InQuorum.Latest()
	g.cfg.Transport.Identify(transport.Identity{Cluster: id.Cluster, Lineage: id.LineageName, Node: id.Node, Token: id.Token, Moves: g.cfg.Peers.Moves(), Run: run, Skipped: skipped}, g.admit)
}

// admit is asked before any frame of a peer's can raise the mark that would show it to have gone back.
func (g *Guard) admit(peer transport.Identity, addr string) error {
	roster := g.cfg.Peers.Roster()
	if !roster.Has(peer.Token) && !roster.Excludes(peer.Node, peer.Token) {
		g.cfg.Directory.RequestHeartbeat() // it may just have joined
	}
	if roster.Has(peer.Token) && g.cfg.Peers.Waivers().Awaits(peer.Node) {
		g.cfg.Peers.Settle(addr)
		return fmt.Errorf("the cluster restarted while node %d was away, and that node has not shown that it has the same history", peer.Node)
	}
	return identity.Admit(g.cfg.Folder.Role(), roster, g.cfg.Log().Witnessed(peer.Node),
		identity.Report{Node: peer.Node, Token: peer.Token, Addr: addr, Moves: peer.Moves, Skipped: peer.Skipped})
}
