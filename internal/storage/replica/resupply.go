package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// holePause is the pause after a peer's copy has turned out to have a bad block, since each try reads the copy up to there.
const holePause = time.Minute

var errInTheWay = errors.New("a peer has a lost state from before a split, and the parts that would have to make way for it are running")

// resupply goes on with a [salvage] beside the replicas that run, until that has all that it could get.
// So two nodes supply each other, although each has started without the other's answer.
func (h *Host) resupply() {
	for pause := firstMendPause; wait.For(h.ctx, pause) == nil; {
		s := &salvage{Host: h, late: true}
		done, err := s.resume()
		h.stateless.Store(new(s.missing()))
		switch pause = min(2*pause, longestMendPause); {
		case done:
			return
		case errors.Is(err, errInTheWay):
			h.Logger.Warn("starting again, to take a lost state from a peer", "reason", err)
			h.Restart()
			return
		case errors.Is(err, errUnreadable):
			pause = holePause
		}
		if err != nil {
			h.Logger.Warn("could not take a lost state from a peer yet", "error", err)
		}
	}
}

// Stateless returns the ranges whose saved state this node has lost to a bad block, and which no peer has supplied when asked.
func (h *Host) Stateless() []base.RangeID {
	missing := h.stateless.Load()
	if missing == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*missing), func(id base.RangeID) bool { return h.Replica(id) != nil })
}

// resume takes what the peers offer now, and reports whether the salvage has ended.
func (s *salvage) resume() (done bool, err error) {
	offers, silent, catchingUp := s.askPeers()
	sortOffers(offers)
	s.placeRunning()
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
func (s *salvage) takeLate(o offer) error {
	s.lifecycle.Lock()
	defer s.lifecycle.Unlock()
	s.placeRunning()
	for _, r := range s.Replicas() { // a split gives up its keys before it has saved
		r.Inspect(func(statemachine.Machine) {})
	}
	s.Store.Flush() // a split that made room for this must not be replayed over it
	if err := s.take(o); err != nil || s.Replica(o.ID) != nil {
		return err
	}
	s.Store.Flush() // before a log is made to go on from there
	for id, rec := range s.disk().Records(o.ID, o.ID+1) {
		s.add(id, rec).start(0)
		s.Logger.Info("took a lost state from a peer", "range", id, "node", o.peer)
	}
	return nil
}

// placeRunning notes the host's replicas as of one moment. Without the lifecycle lock, only a split changes them, and that takes no new keys.
func (s *salvage) placeRunning() {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.placed = map[base.RangeID]snapshot.Snapshot{}
	for id, r := range s.byID {
		s.placed[id] = snapshot.Snapshot{Descriptor: r.Descriptor(), Record: record.Record{ID: r.id}}
	}
}
