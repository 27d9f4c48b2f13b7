package membership

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const watchEvery, seekEvery = time.Second, 2 * time.Second

// CallAbsent dials the storage nodes that are down. One that is starting on an old list of members then knows whom to ask.
func (g *Guard) CallAbsent() {
	for wait.For(g.life, watchEvery) == nil {
		for _, addr := range g.absent() {
			g.cfg.Transport.Probe(addr)
		}
	}
}

func (g *Guard) absent() (addrs []string) {
	for _, m := range meta.StorageNode.Among(g.cfg.Peers.Roster().Members) {
		if addr := g.cfg.Book.Addr(m.ID); addr != "" && !g.cfg.Book.Alive(m.ID) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// SeekOtherHistories greets strangers, and has [Guard.Watch] hear any absent member that goes on without this node. Neither would call by itself.
func (g *Guard) SeekOtherHistories() {
	for wait.For(g.life, seekEvery) == nil {
		for addr, p := range g.cfg.Peers.Ask(g.life, peers.Sample(g.absent())) {
			if len(identity.Survivors(g.cfg.Peers.Facts(), identity.Answers{addr: p})) > 0 {
				g.cfg.Peers.NoteCaller(transport.Identity{Cluster: p.Cluster}, addr)
			}
		}
		g.cfg.Peers.Greet()
	}
}

// Watch does what [identity.Watch] says about the peers that the node is not connected to.
func (g *Guard) Watch() {
	var leads []string
	var last complaint
	for wait.For(g.life, watchEvery/10) == nil {
		select {
		case <-g.cfg.Peers.Called():
		case <-time.After(watchEvery):
		}
		self, addrs := g.cfg.Peers.Facts(), slices.Concat(leads, g.cfg.Peers.TakeCallers())
		storage := meta.StorageNode.Among(self.Roster.Members)
		switch {
		case self.Role == meta.ExportNode && len(addrs) > 0: // it counts those that have gone back
			addrs = g.cfg.Peers.Addresses(storage, addrs...)
		case self.Alone && !self.Reached && len(self.Roster.Members) > 1:
			addrs = g.cfg.Peers.Addresses(self.Roster.Members, addrs...)
		case !self.Serving || !self.Reached && len(storage) > 1:
			addrs = append(peers.Sample(addrs), peers.Sample(g.cfg.Peers.Addresses(storage))...)
		case self.Alone:
		case len(addrs) == 0:
			continue
		default: // they may have gone on without writes that this node has
			addrs = peers.Sample(addrs)
		}
		answers := g.cfg.Peers.Ask(g.life, addrs)
		if len(identity.Survivors(self, answers)) > 0 { // any member may show otherwise
			maps.Copy(answers, g.cfg.Peers.Ask(g.life, g.cfg.Peers.Addresses(storage)))
		}
		now := g.cfg.Peers.Facts()
		now.Marks = self.Marks // a later one could be beyond the Seq in an answer
		now.Uncalled = g.isUncalled(now, answers)
		g.cfg.Peers.NoteStrangers(identity.Strangers(now, answers))
		v := identity.Watch(now, g.cfg.Transport.Run(self.Node), answers)
		leads = nil
		if v.Action == identity.Wait {
			leads = slices.Collect(maps.Keys(answers))
		} else {
			g.cfg.Peers.LiftRefusal()
		}
		g.obey(v, answers, &last)
	}
}

// complaint is what a node last logged about not serving.
type complaint struct {
	why string
	at  time.Time
}

func (g *Guard) obey(v identity.Decision, answers identity.Answers, last *complaint) {
	if v.Action == identity.Wait {
		g.cfg.Directory.Refuse(v.Why)
	}
	g.recordFindings(v, answers)
	switch err := g.cfg.Damage.AskAboutDismissal(g.life, v, answers); {
	case errors.Is(err, damage.ErrGivenUp):
		if given, err := g.cfg.Damage.AskToRetire(g.life); err == nil { // which says whether it was removed
			g.cfg.Damage.Leave(given.Removed)
		}
	case err != nil:
		g.cfg.Checkpoint() // the folder is kept for its rows, and an observer has no log
		g.cfg.Damage.Fail(err)
	case v.Action == identity.Exit:
		g.cfg.Damage.Fail(errors.New(v.Why))
	case v.Action == identity.Restart:
		g.cfg.Logger.Warn("starting again", "reason", v.Why)
		g.cfg.Damage.Restart()
	case v.Why != "" && (v.Why != last.why || time.Since(last.at) > time.Minute):
		last.why, last.at = v.Why, time.Now()
		g.cfg.Logger.Error("this node does not serve", "reason", v.Why)
	}
	if v.Roster != nil && !g.cfg.Directory.IsCurrent() {
		g.cfg.Book.Learn(v.Roster.Members)
		g.cfg.Peers.SetRoster(*v.Roster)
	}
	for _, p := range v.Pardoned {
		g.cfg.Log().Learn(p.Node, base.Mark{Run: p.Skipped.InQuorum.End(), Seq: p.Seq}, 0) // under its own run, so that the telling mark stays
	}
}

// recordFindings saves what a round has shown of this node's disk, and tells the members of any waiver that is refuted.
func (g *Guard) recordFindings(v identity.Decision, answers identity.Answers) {
	g.cfg.Peers.NoteShown(v.Shown)
	g.cfg.Peers.NoteSurvivors(v.Survivors)
	if len(v.Refuted) > 0 {
		holders := slices.DeleteFunc(slices.Collect(maps.Keys(answers)), func(addr string) bool { return len(v.Refuted.Among(answers[addr].Waivers)) == 0 })
		g.cfg.Peers.Tell(g.life, holders, v.Refuted)
	}
	if own := g.cfg.Peers.Waivers().Of(identity.Refuted); len(own) > 0 && !g.cfg.Peers.VotesAlone() { // without a lone voter, nobody serves in any case
		var members []string
		for _, m := range g.cfg.Book.Latest(g.cfg.Peers.Roster().Members) {
			members = append(members, m.Addr)
		}
		g.cfg.Peers.Tell(g.life, members, own)
	}
}
