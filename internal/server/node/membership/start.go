package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// explainEvery is how often a node that waits says why. It is over peers.ListenTime.
	explainEvery = 2 * peers.ListenTime
	// runSpread keeps two clones of a folder whose clocks are behind from giving their runs one number. It is about a second of the clock's numbers.
	runSpread = 1 << 20
	// mostCallsOwed leaves a member that has only just started some rounds in which to call back.
	mostCallsOwed = 5
)

// Permit is what a process has heard by the time that it may run.
type Permit struct {
	Floor   uint64           // the number that a new line of runs must exceed
	Served  bool             // a peer serves
	Answers identity.Answers // of the last round
}

// AwaitStart asks the peers, and some more addresses, until [identity.Start] lets the node run.
func (g *Guard) AwaitStart(ctx context.Context, leads []string) (Permit, error) {
	began := time.Now()
	explained := began
	var floor uint64
	var moves uint32
	copied := g.cfg.Folder.IsCopy()
	g.lastAtStart = g.cfg.Folder.Identity().Roster().With(nil).Last
	for {
		self := g.cfg.Peers.Facts()
		members := self.Roster.Members
		if !self.Moving && !self.Alone { // an ordinary restart needs no export node
			members = meta.StorageNode.Among(members)
		}
		answers := g.cfg.Peers.Ask(ctx, g.cfg.Peers.Addresses(members, slices.Concat(leads, g.cfg.Peers.TakeCallers())...))
		if len(answers) > 1 { // its own is one
			self.Reached = g.cfg.Peers.AwaitEcho(ctx, peers.RetryPause)
		}
		if self.Alone {
			g.cfg.Peers.DialSelf(ctx, answers)
		}
		self.Listened, self.Copied = time.Since(began) >= peers.ListenTime, copied
		self.Uncalled = g.isUncalled(self, answers)
		v := identity.Start(self, answers)
		g.recordFindings(v, answers)
		moves = max(moves, v.Moves)
		floor, leads = max(floor, v.Floor), slices.AppendSeq(v.Leads, maps.Keys(answers))
		if err := g.cfg.Damage.AskAboutDismissal(ctx, v, answers); err != nil {
			return Permit{}, err
		}
		switch v.Action {
		case identity.Run:
			g.cfg.Inquiry.Hear(answers)
			return Permit{floor, v.Served, answers}, g.settleIn(max(moves, self.Moves))
		case identity.Exit, identity.Restart:
			return Permit{}, errors.New(v.Why)
		case identity.Rebuild:
			return Permit{}, fmt.Errorf("%w: %s", folder.ErrDamaged, v.Why)
		case identity.Move:
			copied = false // it has parted from its original
			g.cfg.Logger.Info("the cluster has moved", "reason", v.Why, "lineage", v.Lineage.Name)
			if err := g.cfg.Folder.Update(func(id *folder.Identity) { id.MoveTo(g.cfg.Addr, v.Lineage, *v.Roster) }); err != nil {
				return Permit{}, err
			}
			continue
		case identity.Wait:
			if time.Since(explained) >= explainEvery {
				explained = time.Now()
				g.cfg.Logger.Warn("waiting for peers", "reason", v.Why)
			}
			g.cfg.Directory.Refuse(v.Why)
		}
		if err := wait.For(ctx, peers.RetryPause); err != nil {
			return Permit{}, err
		}
	}
}

// isUncalled counts a round towards [identity.Self.Uncalled], and saves and returns that. A call or a vouch ends it.
func (g *Guard) isUncalled(self identity.Self, answers identity.Answers) bool {
	if self.Moving { // its new address is checked in any case
		return false
	}
	if identity.OwesCall(self, g.lastAtStart, answers) {
		g.callsOwed++
	}
	saved := g.cfg.Folder.Identity().Uncalled
	uncalled := self.Alone && !self.Reached && !self.Vouched && (saved || g.callsOwed >= mostCallsOwed)
	if uncalled != saved {
		_ = g.cfg.Folder.Update(func(id *folder.Identity) { id.Uncalled = uncalled }) // if this fails, the next round tries again
	}
	return uncalled
}

// settleIn saves the address of a process that is about to run. If it is a new one, that is one more move than any known.
func (g *Guard) settleIn(moves uint32) error {
	id := g.cfg.Folder.Identity()
	if id.Home() != g.cfg.Addr {
		moves++
	} else {
		moves = id.Moves
		if id.Addr == g.cfg.Addr && !id.Moving {
			return nil
		}
	}
	return g.cfg.Folder.Update(func(id *folder.Identity) { id.Addr, id.Moving, id.Moves = g.cfg.Addr, false, moves })
}

// BeginRun moves the log's Seq above every run of the node that it has heard of, and up to the time of day, and records the gap.
// That Seq is the run's number. Any run that the log has forgotten lies in the gap. A full disk must not keep the node from starting.
// continues says that the process has its predecessor's confirmations.
func (g *Guard) BeginRun(floor uint64, continues bool) (number uint64, _ error) {
	id, log, alone := g.cfg.Folder.Identity(), g.cfg.Log(), g.cfg.Peers.VotesAlone() || !g.cfg.Folder.IsMigrated()
	if err := g.cfg.Folder.Migrate(); err != nil {
		return 0, err
	}
	before := log.Seq()
	number = runNumber(max(before, floor, id.Reached, log.Gaps().End(), log.NotedRun(id.Node)), g.cfg.Clock.Wall(), continues)
	log.ReleaseGaps(id.MadeUp)
	log.NoteRun(id.Node, number) // as the meta leader, it passes its own marks on
	err := errors.Join(log.Migrate(), log.BeginRun(number))
	if log.Seq() == number {
		err = errors.Join(err, g.cfg.Folder.Update(func(id *folder.Identity) { id.NoteGap(before, number, alone) }))
	}
	if err != nil {
		g.cfg.Logger.Warn("could not record this start", "error", err)
	}
	return number, nil
}

// Succeed begins a run that goes on from the last one, and so skips no Seq.
func (g *Guard) Succeed(run uint64) error {
	if err := g.cfg.Folder.Migrate(); err != nil {
		return err
	}
	g.cfg.Log().NoteRun(g.cfg.Folder.Identity().Node, run)
	if err := g.cfg.Log().Migrate(); err != nil {
		g.cfg.Logger.Warn("could not record this start", "error", err)
	}
	return nil
}

// runNumber returns one above a floor. A run that continues another takes the lowest, so that it outranks no clone which has taken that one's place unseen.
func runNumber(floor uint64, now time.Time, continues bool) uint64 {
	if continues {
		return floor + 1
	}
	return identity.BeginLine(max(floor+1+rand.Uint64N(runSpread), uint64(max(now.UnixMicro(), 0))))
}
