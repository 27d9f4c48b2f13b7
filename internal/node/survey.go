package node

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/control"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/replica"
	"github.com/quarrytide/tidemark/internal/route"
)

// takeSurvey describes the ranges that this node leads, for the meta leader.
func (k *keeper) takeSurvey(view *meta.View) *control.Survey {
	var led []*replica.Replica
	var history int64
	for r, w := range k.wards {
		if history += w.report.HistoryBytes; r.Leads() {
			led = append(led, r)
		}
	}
	k.historyBytes.Store(history)
	k.filling.read(k.host.Store.Written(), uptime())

	exportsAt := map[base.Timestamp][]*meta.Export{}
	for i := range view.Exports {
		if e := &view.Exports[i]; e.Ended == "" {
			exportsAt[e.TS] = append(exportsAt[e.TS], e)
		}
	}
	survey := &control.Survey{Evict: k.guardDisk(view)}
	held := map[meta.ExportID]int64{}
	for i, caughtUp := range k.host.CaughtUp(led) {
		w, report := k.wards[led[i]], control.Led{Range: route.Describe(led[i])}
		d := report.Range.Descriptor
		if report.Range.Leader != k.host.Node || d.Generation == 0 {
			continue
		}
		for _, member := range d.Replicas {
			if !member.Learner && slices.Contains(caughtUp, member.ID) {
				report.CaughtUp++
			}
		}
		report.Load = w.load
		survey.Led = append(survey.Led, report)
		for _, pin := range w.report.Pins {
			for _, e := range exportsAt[pin.TS] {
				if e.Table == d.Span.Start.Table() && e.Needs < d.Span.End {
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

// guardDisk frees what this node can by itself when its disk runs low. If that is
// not enough, it returns the pins that take room here, by how much their end would free.
func (k *keeper) guardDisk(view *meta.View) (evict []base.Timestamp) {
	pressure := func() control.Pressure { return control.PressureOf(k.node.load(k.member)) }
	if pressure() < control.NoCache {
		return nil
	}
	if k.node.exports.DropCache(); pressure() < control.EvictingPins {
		return nil
	}
	if k.feed != nil {
		k.shedObserver(pressure())
		return nil
	}
	sums := map[base.Timestamp]ranges.PinReport{}
	for r, w := range k.wards {
		span := r.Descriptor().Span
		for _, pin := range w.report.Pins {
			if sum := sums[pin.TS]; pin.Held > 0 && span.Start != "" && !view.Released(pin.TS, span) {
				sums[pin.TS] = ranges.PinReport{TS: pin.TS, Held: sum.Held + pin.Held, Alone: sum.Alone + pin.Alone}
			}
		}
	}
	for _, pin := range slices.SortedFunc(maps.Values(sums), func(a, b ranges.PinReport) int {
		return cmp.Or(cmp.Compare(b.Alone, a.Alone), cmp.Compare(b.Held, a.Held))
	}) {
		evict = append(evict, pin.TS)
	}
	return evict
}

// meter turns the readings of a counter into its growth in about the last second.
type meter struct {
	rate  atomic.Int64
	count int64
	at    time.Duration
}

func (m *meter) read(count int64, now time.Duration) {
	if since := now - m.at; since >= time.Second {
		m.rate.Store(int64(float64(count-m.count) / since.Seconds()))
		m.count, m.at = count, now
	}
}
