package sim

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// startRetiring freezes ranges as a meta leader does, but without waiting for them to be out of use.
func (w *world) startRetiring() {
	w.every(stormTime/12, w.split)
	w.every(pick(w, 20*time.Millisecond, 200*time.Millisecond), w.freeze)
	w.replaceFrozen()
}

func (w *world) freeze() {
	c := &w.meta().Catalog
	for _, g := range w.rangeGroups() {
		freeze, span, pinning := ranges.Freeze{Range: g.id, Ceiling: c.Ceiling}, g.span(), false
		for _, p := range c.Pins {
			pinning = pinning || !p.Ready && c.Pinned(p.TS, span.Start.Table()) != nil
			if p.Ready && !c.Released(p.TS, span) {
				freeze.Pins = append(freeze.Pins, p.TS)
			}
		}
		if !pinning && (g.witness.asRange().Report().Empty || w.chance(0.1)) {
			pick(w, w.nodes...).deliver(ranges.Command{Key: span.Start, Freeze: &freeze}, w.now+answerTime, func(txn.Reply) {})
		}
	}
}

// replaceFrozen keeps asking for a successor to each run of frozen ranges. Its requests may be late, lost or repeated.
func (w *world) replaceFrozen() {
	var retiring meta.Retiring
	for table := base.TableID(1); table <= tableCount; table++ {
		var run *meta.Retirement
		for key := base.TableSpan(table).Start; key < base.TableSpan(table).End; key = w.owner(key).span().End {
			r := w.owner(key).witness.asRange()
			if !r.Descriptor().Frozen {
				run = nil
				continue
			}
			remains := r.Remains()(w.truth)
			joined := run != nil && run.Remains.Join(remains)
			if !joined {
				w.lastRange++
				retiring.Retire = append(retiring.Retire, meta.Retirement{Range: w.lastRange, Remains: remains})
				run = &retiring.Retire[len(retiring.Retire)-1]
			}
			run.Frozen = append(run.Frozen, r.Descriptor())
		}
	}
	for _, s := range w.meta().Catalog.Successors {
		retiring.Begun = append(retiring.Begun, s.Range.ID)
	}
	if len(retiring.Retire) > 0 {
		command := statemachine.Encode(nil, &meta.Command{Retiring: &retiring})
		w.after(w.latency(), func() { w.metaGroup().propose(command, func([]byte, error) {}) })
	}
	w.after(w.upTo(60*time.Millisecond), w.replaceFrozen)
}

// foundSuccessors makes those that the catalog has just got. The retired voters stay on their disks, where stale routes still reach them.
func (w *world) foundSuccessors() {
	c := &w.meta().Catalog
	for _, s := range c.Successors {
		if slices.ContainsFunc(w.groups, func(g *group) bool { return g.id == s.Range.ID }) {
			continue
		}
		replaced := slices.DeleteFunc(w.rangeGroups(), func(g *group) bool { return !g.span().Overlaps(s.Range.Span) })
		for _, g := range replaced {
			if !g.witness.machine.Descriptor().Frozen {
				failf("range %d has a successor, and is not frozen", g.id)
			}
			g.retired = true
			g.witness.erase()
			g.dropObserver()
		}
		state, records := s.Remains.Successor(s.Range, c.Tables[s.Range.Span.Start.Table()-1].Schema(), s.Revision, c.SegmentBytes)
		g := w.newGroup(s.Range.ID, state, [3]*disk{newDisk(), newDisk(), newDisk()})
		for _, r := range append(g.replicas[:], g.witness) {
			for _, record := range records {
				r.buffer.Set(record.Key, record.Value)
			}
			r.buffer.commit()
		}
		for _, r := range g.replicas {
			r.install(state)
		}
		if len(replaced) > 1 {
			w.mark("neighbours are retired together")
		}
		if len(records) > 0 {
			w.mark("a successor inherits pieces")
		}
	}
}
