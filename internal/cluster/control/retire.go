package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The leader retires empty neighbours in two steps: it freezes them, and has the meta group enter one successor in their place.
// Nothing is ever undone. Whichever leader finds a frozen range gives it a successor, even if that has only the same keys. See journal/retiring-ranges.md.

const (
	retireEvery = time.Second
	// vacantTime is how long a range must have held nothing. Its keys wait while it is retired, so they should be out of use.
	vacantTime = 10 * time.Second
	// One round freezes at most mostFrozen ranges, in at most mostRuns runs, and none while as many successors have yet to begin.
	mostFrozen, mostRuns = 256, 16
	freezeTime           = 2 * time.Second
)

func (l *Leader) retireLoop() {
	for pause := retireEvery; wait.For(l.ctx, pause) == nil; {
		pause = retireEvery/2 + rand.N(retireEvery) // a fixed one could fall within a pin every time, if a backup takes those at a fixed interval
		if l.Book.Transport.Version() >= ranges.RetiringSince && l.retireRanges() {
			pause = placeEvery
		}
	}
}

// retirable is a range as the plan of a round sees it.
type retirable struct {
	base.Descriptor
	freeze ranges.Freeze
	vacant bool
}

// retireRanges makes one round, and reports whether there may be more to do.
func (l *Leader) retireRanges() bool {
	chosen, begun := l.planRetirements()
	command := &meta.Retiring{Begun: begun, Retire: l.gatherRemains(l.freeze(chosen))}
	if len(command.Retire)+len(begun) == 0 {
		return false
	}
	for i := range command.Retire {
		l.placeSuccessor(&command.Retire[i])
	}
	_, err := l.propose(l.ctx, &meta.Command{Retiring: command})
	if err != nil || len(command.Retire) == 0 {
		return err == nil
	}
	l.requestHeartbeats()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range command.Retire { // its keys have been out of use for long enough, so it may join its neighbours at once
		l.reportOf(r.Range).vacantSince = time.Now().Add(-vacantTime)
	}
	return true
}

// planRetirements returns in key order the ranges that are frozen or should be, and the successors that the catalog need no longer have.
func (l *Leader) planRetirements() (chosen []retirable, begun []base.RangeID) {
	vacant, led, whole := map[base.RangeID]bool{}, map[base.RangeID]bool{}, map[base.RangeID]bool{}
	l.mu.Lock()
	for id, r := range l.ranges {
		if time.Since(r.heard) < unledAfter {
			led[id], whole[id], vacant[id] = true, r.caughtUp >= meta.MaxReplicas || time.Since(r.termAt) > vacantTime, r.isVacant()
		}
	}
	l.mu.Unlock()
	l.inspect(func(m *meta.Machine) {
		for _, s := range m.Catalog.Successors {
			led[s.Range.ID] = true // it has split off from no other
			if now, _ := m.Ranges.Find(s.Range.Span.Start); whole[s.Range.ID] || now.Descriptor.Generation != s.Range.Generation {
				begun = append(begun, s.Range.ID)
			}
		}
		runs := mostRuns - len(m.Catalog.Successors) + len(begun)
		for _, t := range m.Catalog.Stored() {
			entries := m.Ranges.Overlapping(base.TableSpan(t.ID))
			if !slices.ContainsFunc(entries, func(r meta.Range) bool { return r.Descriptor.Frozen || vacant[r.Descriptor.ID] }) {
				continue
			}
			// A replica that lags may have yet to split off a range that lacks a majority without it.
			calm := !slices.ContainsFunc(entries, func(r meta.Range) bool { return r.Remnant || !led[r.Descriptor.ID] })
			all, pinning := retirablesOf(&m.Catalog, t.ID, entries)
			for i := range all {
				all[i].vacant = calm && !pinning && !m.Catalog.Deleted(t.ID) && vacant[all[i].ID]
			}
			chosen, runs = chooseRuns(chosen, all, runs)
		}
	})
	return chosen, begun
}

func (r *rangeReport) isVacant() bool {
	return !r.vacantSince.IsZero() && time.Since(r.vacantSince) >= vacantTime
}

// noteVacancy takes in whether a range's leader says that it holds nothing.
func (r *rangeReport) noteVacancy(vacant bool, now time.Time) {
	if !vacant {
		r.vacantSince = time.Time{}
	} else if r.vacantSince.IsZero() {
		r.vacantSince = now
	}
}

// retirablesOf describes a table's ranges, and reports whether a pin of it is under way.
func retirablesOf(c *meta.Catalog, table base.TableID, entries meta.RangeMap) (all []retirable, pinning bool) {
	all = make([]retirable, len(entries))
	for i, r := range entries {
		all[i] = retirable{Descriptor: r.Descriptor, freeze: ranges.Freeze{Range: r.Descriptor.ID, Ceiling: c.Ceiling}}
	}
	for _, p := range c.Pins {
		pinned := c.Pinned(p.TS, table)
		pinning = pinning || pinned != nil && !p.Ready
		for i := range all {
			if pinned != nil && pinned.From < all[i].Span.End {
				all[i].freeze.Pins = append(all[i].freeze.Pins, p.TS)
			}
		}
	}
	return all, pinning
}

// chooseRuns appends every frozen range, and up to so many runs of vacant neighbours that need the same pins. It returns how many more runs there may be.
// A lone one stays, since its keys would need another range like it.
func chooseRuns(chosen, all []retirable, runs int) ([]retirable, int) {
	for len(all) > 0 {
		length := 0
		for length < len(all) && len(chosen)+length < mostFrozen && all[length].vacant && slices.Equal(all[length].freeze.Pins, all[0].freeze.Pins) {
			length++
		}
		switch {
		case length >= 2 && runs > 0:
			chosen, all, runs = append(chosen, all[:length]...), all[length:], runs-1
		case all[0].Frozen && len(chosen) < mostFrozen:
			chosen, all = append(chosen, all[0]), all[1:]
		default:
			all = all[1:]
		}
	}
	return chosen, runs
}

// freeze returns those of some ranges that may be frozen by now.
func (l *Leader) freeze(chosen []retirable) (frozen []base.Descriptor) {
	var commands []ranges.Command
	for i, r := range chosen {
		if !r.Frozen {
			commands = append(commands, ranges.Command{Key: r.Span.Start, Freeze: &chosen[i].freeze})
		}
	}
	if len(commands) > 0 {
		l.Logger.Info("freezing empty ranges", "ranges", len(commands))
	}
	ctx, cancel := context.WithTimeout(l.ctx, freezeTime)
	defer cancel()
	replies := l.inWaves(l.Cluster).Send(ctx, freezeTime/4, commands...)
	for _, r := range chosen {
		refused := false
		if !r.Frozen {
			refused, replies = replies[0].Err == nil && replies[0].Status == ranges.Refused, replies[1:]
		}
		if !refused {
			frozen = append(frozen, r.Descriptor)
		}
	}
	return frozen
}

// gatherRemains makes one retirement of each run of neighbours that answer. A later round finds any other in the map.
func (l *Leader) gatherRemains(frozen []base.Descriptor) (runs []meta.Retirement) {
	ctx, cancel := context.WithTimeout(l.ctx, freezeTime)
	defer cancel()
	remains, failures := make([]ranges.Remains, len(frozen)), make([]error, len(frozen))
	var asking sync.WaitGroup
	for i := range frozen {
		asking.Go(func() { frozen[i], remains[i], failures[i] = l.Router.Remains(ctx, frozen[i]) })
	}
	asking.Wait()
	for i, d := range frozen {
		if failures[i] != nil {
			continue
		}
		joined := false
		if last := len(runs) - 1; last >= 0 && isNextTo(runs[last].Frozen, d) {
			joined = runs[last].Remains.Join(remains[i])
		}
		if !joined {
			runs = append(runs, meta.Retirement{Remains: remains[i]})
		}
		runs[len(runs)-1].Frozen = append(runs[len(runs)-1].Frozen, d)
	}
	return runs
}

// isNextTo reports whether a range of the same table follows a run.
func isNextTo(run []base.Descriptor, next base.Descriptor) bool {
	last := run[len(run)-1].Span
	return last.End == next.Span.Start && last.Start.Table() == next.Span.Start.Table()
}

// placeSuccessor places it like any new range. If too few nodes are up for that, it goes where the first frozen range votes.
func (l *Leader) placeSuccessor(r *meta.Retirement) {
	at, refusal := l.siteFor(r.Frozen[0].Span.Start.Table())
	if refusal != nil {
		at = site{}
		for _, member := range r.Frozen[0].Replicas {
			if !member.Learner && !member.Joining {
				at.holders = append(at.holders, member.ID.Node())
			}
		}
	}
	r.Range, r.Replicas, r.Observers = NewRangeID(), meta.FirstReplicas(at.holders, at.demoted), [2]base.NodeID{at.observers.First, at.observers.Second}
}
