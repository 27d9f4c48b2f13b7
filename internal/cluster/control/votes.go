package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// silentAfter is how long a node may be down before it loses its votes. A restart takes less, and so changes no range.
	// It leaves as long again for the demotions, so that another node may restart once this one has been down for 30 s.
	silentAfter = 15 * time.Second
	// restAfterDemotion follows one that failed, most likely because a voter that must stay is behind.
	restAfterDemotion = time.Second
)

// tiesSince is the first version in which the meta group has tie-breakers.
const tiesSince base.Version = 6

// pairsListedSince is the first version in which every node's heartbeats list its confirmed replicas of pairs.
const pairsListedSince base.Version = 6

// isSilent reports whether a member should lose its votes. An operator who sets a short DeadAfter expects restarts to be quicker too. The caller holds l.mu.
func (l *Leader) isSilent(n meta.Node) bool {
	return n.Lost || l.wholeSilence(n.ID) > min(silentAfter, max(l.DeadAfter/2, downAfter))
}

// noteCrashes finds the storage nodes that have crashed, while another is stopping. Their votes cannot wait for silentAfter then.
func (l *Leader) noteCrashes() {
	members := l.storageNodes()
	l.mu.Lock()
	stopping := slices.ContainsFunc(members, func(n meta.Node) bool { r := l.nodes[n.ID]; return r != nil && r.load.Stopping && l.up(n) })
	l.mu.Unlock()
	var crashed []base.NodeID
	if stopping {
		crashed = l.Crashed(l.ctx, members)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.crashed = crashed
}

// tendTieBreakers carries out a move of the meta group's that has no steps. A joint change that is not then tied soon ends by itself.
func (l *Leader) tendTieBreakers(move placement.Move) error {
	if move.Spare != 0 {
		return l.replica.KeepSpare(l.ctx, move.Spare)
	}
	if move.Tie[0] == 0 {
		return nil
	}
	generation, err := l.replica.BeginTie(l.ctx, move.Tie[0], move.Tie[1])
	if err == nil {
		_, err = l.submit(statemachine.Encode(nil, &meta.Command{Tie: generation}))(l.ctx)
	}
	return err
}

// expel has the meta group rule on the pairs that have lost a member. The next plans replace those members.
func (l *Leader) expel(rulings []placement.Ruling) {
	rulings = slices.DeleteFunc(rulings, l.mayLackSurvivor)
	for some := range slices.Chunk(rulings, MapPage) {
		var c meta.Command
		for _, r := range some {
			c.Expel = append(c.Expel, meta.Expel{Out: r.Expulsion, Survivor: r.Survivor})
		}
		if _, err := l.propose(l.ctx, &c); err != nil {
			return
		}
		l.Logger.Warn("some ranges of two voters go on without the one that is silent", "ranges", len(some))
		l.requestHeartbeats()
	}
}

// mayLackSurvivor reports whether a ruling's survivor has not listed its replica as confirmed. That it is not listed as unconfirmed is too little,
// since an old disk may have no replica of the range. Its partner then has the only copy of the last writes.
func (l *Leader) mayLackSurvivor(r placement.Ruling) bool {
	if l.Book.Transport.Version() < pairsListedSince {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	report := l.nodes[r.Survivor.Node()]
	return report == nil || !report.confirmed[r.Range]
}

// spentExpulsions returns a command that forgets the rulings on replicas which are gone, if there are any.
func (l *Leader) spentExpulsions() []meta.Command {
	deleted := map[base.Expulsion]bool{}
	l.mu.Lock()
	for _, n := range l.nodes {
		for _, e := range n.deleted {
			deleted[e] = true
		}
	}
	l.mu.Unlock()
	var spent []base.Expulsion
	l.inspect(func(m *meta.Machine) { spent = m.SpentExpulsions(deleted) })
	if len(spent) == 0 {
		return nil
	}
	return []meta.Command{{ForgetExpulsions: spent}}
}
