package node

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	watchEvery = time.Second
	// refusalTime is how long a lone voter goes on refusing after it last heard of writes that it lacks.
	refusalTime = 10 * time.Second
)

// callAbsent dials the storage nodes that are down. One that is starting on an old list of members then knows whom to ask.
func (n *Node) callAbsent() {
	for wait.For(n.life, watchEvery) == nil {
		for _, m := range meta.StorageNode.Among(n.peers.Roster().Members) {
			if addr := n.book.Addr(m.ID); addr != "" && !n.book.Alive(m.ID) {
				n.transport.Probe(addr)
			}
		}
	}
}

// watch does what [identity.Watch] says about the peers that the node is not connected to.
func (n *Node) watch() {
	var leads []string
	var refused time.Time
	var last complaint
	for wait.For(n.life, watchEvery/10) == nil {
		select {
		case <-n.peers.Called():
		case <-time.After(watchEvery):
		}
		if time.Since(refused) > refusalTime {
			n.directory.LiftRefusal()
		}
		self, addrs := n.peers.Facts(), slices.Concat(leads, n.peers.TakeCallers())
		storage := meta.StorageNode.Among(self.Roster.Members)
		switch {
		case self.Role == meta.ExportNode && len(addrs) > 0: // it counts those that have gone back
			addrs = n.peers.Addresses(storage, addrs...)
		case !self.Serving || !self.Reached && len(storage) > 1:
			addrs = append(peers.Sample(addrs), peers.Sample(n.peers.Addresses(storage))...)
		case !self.Alone:
			continue
		}
		answers := n.peers.Ask(n.life, addrs)
		self.Report = n.peers.Report()
		v := identity.Watch(self, n.transport.Run(self.Node), answers)
		if leads = nil; v.Action == identity.Wait {
			leads, refused = slices.Collect(maps.Keys(answers)), time.Now()
		}
		n.obey(v, answers, &last)
	}
}

// complaint is what a node last logged about not serving.
type complaint struct {
	why string
	at  time.Time
}

func (n *Node) obey(v identity.Decision, answers identity.Answers, last *complaint) {
	if v.Action == identity.Wait {
		n.directory.Refuse(v.Why)
	}
	switch err := n.damage.AskAboutDismissal(n.life, v, answers); {
	case errors.Is(err, damage.ErrGivenUp):
		if given, err := n.damage.AskToRetire(n.life); err == nil { // which says whether it was removed
			n.damage.Leave(given.Removed)
		}
	case err != nil:
		n.damage.Fail(err)
	case v.Action == identity.Exit:
		n.damage.Fail(errors.New(v.Why))
	case v.Action == identity.Restart:
		n.Logger.Warn("starting again", "reason", v.Why)
		n.damage.Restart()
	case v.Why != "" && (v.Why != last.why || time.Since(last.at) > time.Minute):
		last.why, last.at = v.Why, time.Now()
		n.Logger.Error("this node does not serve", "reason", v.Why)
	}
	if v.Roster != nil && !n.directory.IsCurrent() {
		n.book.Learn(v.Roster.Members)
		n.peers.SetRoster(*v.Roster)
	}
	for _, p := range v.Pardoned {
		n.log.Load().Witness(p.Node, p.Seq)
	}
}
