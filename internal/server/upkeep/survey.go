package upkeep

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// makeSurvey describes the ranges that this node leads, for the meta leader.
func (k *Keeper) makeSurvey(view *meta.View) *control.Survey {
	var led []*replica.Replica
	var leaderless []meta.Range // their last leaders may have died before they reported a change of members
	var history int64
	for r, w := range k.replicas {
		history += w.report.HistoryBytes
		if r.Leads() {
			led = append(led, r)
		} else if known := route.Describe(r); known.Leader == 0 && !r.Observes() && known.Descriptor.Generation != 0 && known.Descriptor.ID != base.MetaRange {
			leaderless = append(leaderless, known)
		}
	}
	k.historyBytes.Store(history)
	k.readMeters(k.uptime())

	type hold struct {
		*meta.Export
		from base.Key
	}
	exportsAt := map[base.Timestamp][]hold{}
	for i := range view.Exports {
		if e := &view.Exports[i]; e.Ended == "" {
			for ts, from := range e.Holds {
				exportsAt[ts] = append(exportsAt[ts], hold{e, from})
			}
		}
	}
	survey := &control.Survey{Ranges: leaderless, Evict: k.guardDisk(view), OverBudget: k.guardBudget(view)}
	held, now := map[meta.ExportID]int64{}, k.Now()
	for i, standing := range k.Host.Standings(led) {
		w, described := k.replicas[led[i]], route.Describe(led[i])
		d := described.Descriptor
		if described.Leader != k.Host.Node || d.Generation == 0 {
			continue
		}
		report := control.Led{Range: d.ID, Term: described.Term}
		if start := led[i].TermStart(described.Term); start != 0 && view.ClusterVersion >= meta.RollsSince {
			described.Starts = []meta.TermStart{{Term: described.Term, Index: start}}
		}
		if d.ID != base.MetaRange {
			report.Table, survey.Ranges = d.Span.Start.Table(), append(survey.Ranges, described)
		}
		for _, member := range d.Settled() {
			if slices.Contains(standing.CaughtUp, member.ID) {
				report.CaughtUp++
			}
		}
		for _, member := range d.Replicas {
			if member.Demoted && slices.Contains(standing.CaughtUp, member.ID) {
				report.Ready = append(report.Ready, member.ID.Node())
			}
		}
		report.Load, report.Bytes, report.Behind = w.load, w.report.Bytes, standing.Behind
		report.Vacant = w.report.Empty && w.report.OutcomesUntil <= now && view.ClusterVersion >= ranges.RetiringSince
		if !led[i].Stalled() { // a range that nobody claims counts as unavailable
			survey.Led = append(survey.Led, report)
		}
		for _, pin := range w.report.Pins {
			for _, e := range exportsAt[pin.TS] {
				if e.Table == d.Span.Start.Table() && e.from < d.Span.End {
					held[e.ID] += pin.Held
				}
			}
		}
	}
	for id, bytes := range held {
		survey.Held = append(survey.Held, control.Held{Export: id, Bytes: bytes})
	}
	return survey
}

// guardDisk acts when this node's disk is low even without the cache. On a storage node it returns the pins
// that must end. On an export node it drops observers.
func (k *Keeper) guardDisk(view *meta.View) (evict []base.Timestamp) {
	pressure := func() control.Pressure { return control.PressureOf(k.diskLoad()) }
	if pressure() < control.EvictingPins || k.Host.SpilledBytes() > 0 { // the spill is about to go
		return nil
	}
	k.Exports.SetStandingLimit(0)
	k.Exports.SetCacheLimit(0) // the budget's own loop may not have dropped the cache yet
	size := func(r ranges.Report) int64 { return r.Bytes + r.HistoryBytes }
	switch now := pressure(); {
	case now < control.EvictingPins:
	case k.feed == nil:
		h := k.holdings(view)
		evict = h.toFree(control.MustFree(k.diskLoad(), h.live, h.leaving))
	case now < control.NoPins:
		k.shedObserver(shedEvery, size)
	default:
		k.shedObserver(0, size)
	}
	return evict
}

// TakeSurvey returns the survey that waits for a heartbeat, or nil if there is none.
func (k *Keeper) TakeSurvey() *control.Survey { return k.survey.Swap(nil) }

// ReturnSurvey puts back a survey that could not be sent, unless there is a newer one. A large one is dropped,
// since its size may be why the heartbeat failed, and a node whose heartbeats all fail makes no other.
func (k *Keeper) ReturnSurvey(s *control.Survey) {
	if s != nil && s.Msgsize() <= meta.PageBytes {
		k.survey.CompareAndSwap(nil, s)
	}
}
