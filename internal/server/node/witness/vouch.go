package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// word is who has said that the disk has not gone back, while that has yet to take effect.
type word int32

const (
	nobodys word = iota
	settings
	operators
)

// Vouch takes an operator's word. It takes effect once the members that answer have been heard, and have been told of those that do not.
//
// If the disk turns out to have gone back, the word only accepts the loss. The replicas stay unconfirmed, so that each range goes on
// from its latest replica. It takes a second word to go on without a node that is down.
func (q *Inquiry) Vouch() {
	q.answeredFor.Store(true)
	if !q.acceptLoss() {
		q.word.Store(int32(operators))
		wait.Signal(q.vouched)
	}
}

// IsVouching reports whether a vouch is about to take effect.
func (q *Inquiry) IsVouching() bool { return word(q.word.Load()) != nobodys && !q.WentBack() }

// acceptLoss ends the doubt of a disk that is known to have gone back, and reports whether this is one.
func (q *Inquiry) acceptLoss() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.wentBack.Load() {
		return false
	}
	q.closeInquiry(q.openGaps())
	q.owesWaiver.Store(true)
	q.wentBack.Store(false)
	return true
}

// openGaps returns the Seqs that the log may have forgotten, and that no quorum has made up for.
func (q *Inquiry) openGaps() base.Gaps {
	id := q.cfg.Folder.Identity()
	return slices.Concat(id.Accepted, q.cfg.Log().Gaps().Above(id.MadeUp))
}

func (q *Inquiry) honourVouches(host *replica.Host) {
	for {
		for word(q.word.Load()) != nobodys && q.life.Err() == nil {
			if q.tryVouch(host) {
				q.word.Store(int32(nobodys))
			} else {
				_ = wait.For(q.life, recheckEvery) // the loop looks at that
			}
		}
		select {
		case <-q.vouched:
		case <-q.life.Done():
			return
		}
	}
}

// tryVouch reports whether the word has been dealt with.
func (q *Inquiry) tryVouch(host *replica.Host) bool {
	if gaps := q.openGaps(); len(gaps) > 0 {
		listened := time.Since(q.began) >= peers.ListenTime // for nodes that joined after an image
		answers := q.cfg.Peers.AskEveryWay(q.life, q.cfg.Peers.Addresses(q.cfg.Book.Latest(q.cfg.Peers.Roster().Members), q.cfg.Peers.LatestCallers()...))
		q.Hear(answers)
		self := q.cfg.Peers.Facts()
		switch {
		case word(q.word.Load()) == settings && (q.WentBack() || len(q.cfg.Folder.Identity().Accepted) > 0):
			q.cfg.Logger.Warn("--trust-disks does not count at this start, since this node's disk is known to have been rolled back")
			return true
		case q.acceptLoss():
			return true
		case self.Roster.VotesAlone(self.Node): // its one peer refuses it, and stops it, if it has gone back
		case !listened && !self.Serving:
			return false
		case q.cfg.Folder.Version() < identity.WaiversSince:
		case time.Since(q.began) < identity.VouchDelay(self, q.cfg.Run(), q.cfg.Farewell(), answers):
			q.delayed.Do(func() {
				q.cfg.Logger.Info("the vouch waits until no earlier process of this node can have a successor")
			})
			return false
		case !identity.MayGoOn(self, answers) || !q.waive(self, gaps, answers):
			return false
		}
	}
	if len(q.cfg.Folder.Identity().Accepted) > 0 {
		host.VouchWhereNeeded()
	} else {
		host.Vouch()
	}
	q.cfg.Directory.RequestHeartbeat()
	return true
}

// waive tells the nodes that have answered whom this one goes on without, and reports whether all of them have heard.
func (q *Inquiry) waive(self identity.Self, gaps base.Gaps, answers identity.Answers) bool {
	w := identity.Waive(self, q.nextNumber(), gaps, answers)
	for _, m := range q.departed() {
		if !slices.Contains(w.Unheard, m.ID) {
			w.Unheard = append(w.Unheard, m.ID)
		}
	}
	if len(w.Unheard) == 0 {
		return true
	}
	if !slices.Equal(w.Unheard, q.lastWaiver.Unheard) { // a process gains no gaps
		q.lastWaiver = w
		q.cfg.Peers.TakeWaivers(identity.Waivers{w})
	}
	return len(q.cfg.Peers.Tell(q.life, slices.Collect(maps.Keys(answers)), q.cfg.Peers.Waivers())) == len(answers)
}

// nextNumber returns one that no waiver of this node has had.
func (q *Inquiry) nextNumber() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lastNumber = max(q.cfg.Log().Seq(), q.lastNumber+1)
	return q.lastNumber
}
