package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// listenTime is how long a lone voter waits for a call. Running members dial an absent storage node more often than that.
	listenTime = 3 * watchEvery / 2
	// explainEvery is how often a node that waits says why. It is over listenTime.
	explainEvery = 2 * listenTime
	// runSpread keeps two clones of a folder whose clocks are behind from giving their runs one number. It is about a second of the clock's numbers.
	runSpread = 1 << 20
	// firstFormatWithOwnMarks is the first disk format whose nodes hear only their own cluster.
	firstFormatWithOwnMarks = 3
)

// start returns once the process may act as its node, with its run begun. A new store's first run follows no other.
func (n *Node) start(ctx context.Context) error {
	if n.run = 1; n.folder.Identity().Node == 0 {
		return n.folder.Migrate()
	}
	floor, served, err := n.awaitStart(ctx)
	if err != nil {
		n.directory.LiftRefusal()
		return err
	}
	n.heritage = n.inherit(floor, served)
	n.run, err = n.beginRun(floor)
	return err
}

// awaitStart asks the peers until [identity.Start] lets the node run, and returns the number that the run must exceed, and whether a peer serves.
func (n *Node) awaitStart(ctx context.Context) (floor uint64, served bool, _ error) {
	began := time.Now()
	explained := began
	var leads []string
	var moves uint32
	for {
		self := n.peers.Facts()
		members := self.Roster.Members
		if !self.Moving && !self.Alone { // an ordinary restart needs no export node
			members = meta.StorageNode.Among(members)
		}
		answers := n.peers.Ask(ctx, n.peers.Addresses(members, slices.Concat(leads, n.peers.TakeCallers())...))
		if len(answers) > 1 { // its own is one
			self.Reached = n.peers.AwaitEcho(ctx, peers.RetryPause)
		}
		if self.Alone {
			n.peers.DialSelf(ctx, answers)
		}
		self.Listened = time.Since(began) >= listenTime
		v := identity.Start(self, answers)
		moves = max(moves, v.Moves)
		floor, leads = max(floor, v.Floor), slices.AppendSeq(v.Leads, maps.Keys(answers))
		if err := n.damage.AskAboutDismissal(ctx, v, answers); err != nil {
			return 0, false, err
		}
		switch v.Action {
		case identity.Run:
			n.inquiry.Hear(answers)
			return floor, v.Served, n.settleIn(max(moves, self.Moves))
		case identity.Exit, identity.Restart:
			return 0, false, errors.New(v.Why)
		case identity.Rebuild:
			return 0, false, fmt.Errorf("%w: %s", folder.ErrDamaged, v.Why)
		case identity.Move:
			n.Logger.Info("the cluster has moved", "reason", v.Why, "lineage", v.Lineage.Name)
			if err := n.folder.Update(func(id *folder.Identity) { id.MoveTo(n.Addr, v.Lineage, *v.Roster) }); err != nil {
				return 0, false, err
			}
			continue
		case identity.Clear:
			n.Logger.Warn("starting afresh", "reason", v.Why)
			if err := n.clearObservers(*v.Roster); err != nil {
				return 0, false, err
			}
			continue
		case identity.Wait:
			if time.Since(explained) >= explainEvery {
				explained = time.Now()
				n.Logger.Warn("waiting for peers", "reason", v.Why)
			}
			n.directory.Refuse(v.Why)
		}
		if err := wait.For(ctx, peers.RetryPause); err != nil {
			return 0, false, err
		}
	}
}

// clearObservers gives an export node an empty log and store. After a crash meanwhile, it lacks one of them, and joins as a new member.
func (n *Node) clearObservers(roster identity.Roster) error {
	if err := errors.Join(n.log.Swap(nil).Close(), n.FS.RemoveAll(n.folder.Data("store")), n.FS.RemoveAll(n.folder.Data("log"))); err != nil {
		return err
	}
	n.emptied = true
	return errors.Join(n.folder.Update(func(id *folder.Identity) { id.SetRoster(roster); id.Runs = nil }), n.openLog())
}

// settleIn saves the address of a process that is about to run. If it is a new one, that is one more move than any known.
func (n *Node) settleIn(moves uint32) error {
	id := n.folder.Identity()
	if id.Home() != n.Addr {
		moves++
	} else if moves = id.Moves; id.Addr == n.Addr && !id.Moving {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Addr, id.Moving, id.Moves = n.Addr, false, moves })
}

// beginRun moves the log's Seq above every run of the node that it has heard of, and up to the time of day, and records the gap.
// That Seq is the run's number. Any run that the log has forgotten lies in the gap. A full disk must not keep the node from starting.
func (n *Node) beginRun(floor uint64) (number uint64, _ error) {
	id, log, alone := n.folder.Identity(), n.log.Load(), n.peers.VotesAlone() || !n.folder.IsMigrated()
	if err := n.folder.Migrate(); err != nil {
		return 0, err
	}
	before := log.Seq()
	number = max(max(before, floor, id.Reached, log.Gaps().End())+1+rand.Uint64N(runSpread), uint64(max(n.Clock.Wall().UnixMicro(), 0)))
	log.ReleaseGaps(id.MadeUp)
	log.NoteRun(id.Node, number) // as the meta leader, it passes its own marks on
	err := errors.Join(log.Migrate(), log.BeginRun(number))
	if log.Seq() == number {
		err = errors.Join(err, n.folder.Update(func(id *folder.Identity) { id.NoteGap(before, number, alone) }))
	}
	if err != nil {
		n.Logger.Warn("could not record this start", "error", err)
	}
	return number, nil
}

// identify opens the transport to the other members, once this store may run or has joined.
func (n *Node) identify() {
	id := n.folder.Identity()
	n.directory.LiftRefusal()
	n.peers.Resume(id.Roster())
	n.book.Learn(append(slices.Clone(id.Members), n.self()))
	runs := map[base.NodeID]base.Run{}
	for _, m := range id.Members {
		if m.ID != id.Node {
			runs[m.ID] = peers.SavedRun(id, n.log.Load(), m.ID)
		}
	}
	n.transport.Learn(runs)
	skipped := id.Skipped(n.log.Load().Gaps())
	skipped.InQuorum = skipped.InQuorum.Latest()
	n.transport.Identify(transport.Identity{Cluster: id.Cluster, Lineage: id.LineageName, Node: id.Node, Token: id.Token, Moves: n.peers.Moves(), Run: n.run, Skipped: skipped}, n.admit)
}

// admit is asked before any frame of a peer's can raise the mark that would show it to have gone back.
func (n *Node) admit(peer transport.Identity, addr string) error {
	roster := n.peers.Roster()
	if !roster.Has(peer.Token) && !roster.Excludes(peer.Node, peer.Token) {
		n.directory.RequestHeartbeat() // it may just have joined
	}
	return identity.Admit(n.folder.Role(), roster, n.log.Load().Witnessed(peer.Node),
		identity.Report{Node: peer.Node, Token: peer.Token, Addr: addr, Moves: peer.Moves, Skipped: peer.Skipped})
}

// noteRun puts a peer's run in the log. A run is confirmed only by an entry that a majority has logged since, so that majority never forgets it.
func (n *Node) noteRun(node base.NodeID, run base.Run) { n.log.Load().NoteRun(node, run.Number) }

// startAfresh gives a store that has no id a new token. The folder may be an image from before its node joined,
// or one of many clones, and the cluster would give the old token an id that has voted.
func (n *Node) startAfresh(log *raftlog.Log) error {
	if log.Seq() > 0 {
		return fmt.Errorf("%w: its log is a member's, and its identity has no id", folder.ErrDamaged)
	}
	return n.folder.RenewToken()
}

func (n *Node) errRemoved() error {
	return fmt.Errorf("this node was removed from its cluster: empty %s to add it again", n.Dir)
}
