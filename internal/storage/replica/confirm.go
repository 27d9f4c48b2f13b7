package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// A leader answers a read only after a majority of confirmed voters has acknowledged a heartbeat that left after the read came.
// No clock is involved, so it does not matter how long a machine was frozen, or whether its clocks noticed.
// All the reads that come in one round of the Raft goroutine share one exchange.

// confirmations is a leader's record of confirming, with a majority, that it leads.
type confirmations struct {
	termStart  uint64 // the index of this term's first entry
	structural uint64 // the index of the last structural command

	asking []chan error // reads that need a round which has not begun
	rounds []round      // oldest first
	serial uint64
	// regrouped says that the members have changed since the last round began, after which Raft may never answer it.
	regrouped bool
}

// round is one exchange of heartbeats.
type round struct {
	serial  uint64
	needs   uint64 // the index to apply first; zero until a majority has answered
	readers []chan error
}

// Confirm returns nil once the replica has applied every command that was answered before the call.
func (r *Replica) Confirm(ctx context.Context) error {
	confirmed := make(chan error, 1)
	r.host.steps.push(func() {
		if g := r.group; g != nil {
			g.wakeForRequest()
			if g.leading && !g.survives() {
				g.confirmations.asking = append(g.confirmations.asking, confirmed)
				return
			}
		}
		confirmed <- ErrNotLeader
	})
	select {
	case err := <-confirmed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *group) beginRound() {
	c := &g.confirmations
	if len(c.asking) == 0 && (!c.regrouped || len(c.rounds) == 0) {
		c.regrouped = false
		return
	}
	if g.raft.BasicStatus().RaftState != raft.StateLeader {
		return // deposed in this round: Raft would pass the serial to a leader that has its own
	}
	c.serial, c.regrouped = c.serial+1, false
	c.rounds, c.asking = append(c.rounds, round{serial: c.serial, readers: c.asking}), nil
	g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, c.serial))
}

// acknowledged notes the rounds that a majority has answered. An answer counts for earlier
// rounds too: Raft forgets those that are open when the leader becomes the only voter.
//
// A read need not wait for all that is committed, since this leader has answered none of what it
// has not applied. It must wait for earlier terms, and for a split, whose other half
// could otherwise elect a leader and take writes while this range still answered for it.
func (c *confirmations) acknowledged(states []raft.ReadState) {
	for _, s := range states {
		serial := binary.BigEndian.Uint64(s.RequestCtx)
		for i := 0; i < len(c.rounds) && c.rounds[i].serial <= serial; i++ {
			if r := &c.rounds[i]; r.needs == 0 {
				r.needs = max(c.termStart, min(s.Index, c.structural))
			}
		}
	}
}

// grant answers the rounds that need nothing more.
func (c *confirmations) grant(applied uint64) {
	n := 0
	for ; n < len(c.rounds) && c.rounds[n].needs != 0 && c.rounds[n].needs <= applied; n++ {
		answer(c.rounds[n].readers, nil)
	}
	c.rounds = slices.Delete(c.rounds, 0, n)
}

func (c *confirmations) refuseAll() {
	for _, r := range c.rounds {
		answer(r.readers, ErrNotLeader)
	}
	answer(c.asking, ErrNotLeader)
	c.rounds, c.asking = nil, nil
}

func answer(readers []chan error, err error) {
	for _, reader := range readers {
		reader <- err
	}
}
