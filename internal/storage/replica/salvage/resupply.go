package salvage

import (
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

var errInTheWay = errors.New("a peer has a lost state from before a split, and the parts that would have to make way for it are running")

// Resupply goes on with a salvage beside the replicas that run, until that has all that it could get.
// So two nodes supply each other, although each has started without the other's answer.
// It reports the ranges that are missing after each attempt, and in the end whether the node must be started again.
func (s *Salvager) Resupply(report func(missing []base.RangeID)) (restart bool) {
	for pause := mend.FirstPause; wait.For(s.Host.Context(), pause) == nil; {
		s := &attempt{Salvager: s, late: true}
		done, err := s.resume()
		report(s.missing())
		pause = min(2*pause, mend.LongestPause)
		switch {
		case done:
			return false
		case errors.Is(err, errInTheWay):
			s.Logger.Warn("starting again, to take a lost state from a peer", "reason", err)
			return true
		case errors.Is(err, peerview.ErrUnreadable):
			pause = mend.UnreadablePause
		}
		if err != nil {
			s.Logger.Warn("could not take a lost state from a peer yet", "error", err)
		}
	}
	return false
}

// resume takes what the peers offer now, and reports whether the salvage has ended.
func (s *attempt) resume() (done bool, err error) {
	offers, silent, catchingUp := s.askPeers()
	sortOffers(offers)
	s.placed = s.Host.Running()
	for _, o := range offers {
		if _, wanted := s.wants(o.Descriptor); !wanted {
			continue
		}
		if failure := s.takeLate(o); failure != nil {
			err = errors.Join(err, fmt.Errorf("range %d on node %d: %w", o.ID, o.peer, failure))
		}
	}
	if err != nil || catchingUp || !s.hasAll(silent) {
		return false, err
	}
	s.end()
	return true, nil
}

// takeLate takes an offer, and starts its replica.
func (s *attempt) takeLate(o offer) error {
	added, err := s.Host.Add(o.ID, func(running map[base.RangeID]snapshot.Snapshot) error {
		s.placed = running
		return s.take(o)
	})
	if added {
		s.Logger.Info("took a lost state from a peer", "range", o.ID, "node", o.peer)
	}
	return err
}
