package ranges

import (
	"slices"
	"testing"
)

// A model of changes of columns, searched exhaustively. A table has one row and a column x, which revision 1 drops and revision 2 adds again.
// Two transactions, each a put or an add in one phase or two, are parsed by nodes with any earlier catalog. One pin is taken meanwhile.

// columnRule names a rule of the protocol, so that the search can show that it is needed.
type columnRule string

const (
	ownRevision   columnRule = "a range takes a write only at its own revision"
	revisionAtCut columnRule = "an instant has the columns that the table had at its cut"
	awaitPins     columnRule = "values are erased only when no pin has totals from before the drop"
	awaitPrepared columnRule = "values are erased only when no attempt is prepared from before the drop"
	markDrops     columnRule = "every change lengthens the stored row"
)

// modelRow has the two places that x ever takes. Zero stands for a filler, or a null.
type modelRow struct {
	x      [2]int8
	length int8 // the revision whose places it has
	ts     int8
}

// at returns what a revision shows of the row.
func (r modelRow) at(revision int8) int8 {
	if revision == 1 {
		return 0
	}
	return r.x[revision/2]
}

type modelStage int8

const (
	unbegun modelStage = iota
	parsedOrArmed
	lockedOrCut
	stampedOrReady
	finished
)

type modelWrite struct {
	stage        modelStage
	adds, locked bool
	revision, ts int8
}

type columnWorld struct {
	catalog, clock         int8
	known, counted, erased int8 // the range's revision, and its segment's two
	total, sealed          int8
	row                    modelRow
	truth                  modelRow // the row, had nothing been erased
	writes                 [2]modelWrite
	pin                    struct {
		stage                        modelStage
		ts, revision, counted, total int8
		kept, truth                  modelRow
		hasKept                      bool
	}
	broken string
}

func (w *columnWorld) apply(i int) {
	t, old := &w.writes[i], w.row
	for _, row := range []*modelRow{&w.row, &w.truth} {
		if t.adds && row.at(t.revision) == 0 {
			w.broken = "a prepared add failed"
		}
		if !t.adds {
			*row = modelRow{length: t.revision}
		}
		row.ts = t.ts
		if t.revision != 1 {
			row.x[t.revision/2] += 2 << i
		}
	}
	w.total += w.row.at(w.counted) - old.at(w.counted)
	switch p := &w.pin; {
	case p.stage == unbegun || p.stage == finished:
	case p.stage == parsedOrArmed || t.ts <= p.ts:
		p.total, p.truth = p.total+w.row.at(p.counted)-old.at(p.counted), w.truth
	case !p.hasKept:
		p.kept, p.hasKept = old, true
	}
	*t = modelWrite{stage: finished}
}

func (w columnWorld) steps(without columnRule, step func(func(*columnWorld))) {
	if w.catalog < 2 {
		step(func(w *columnWorld) { w.catalog++ })
	}
	if w.known < w.catalog {
		step(func(w *columnWorld) { w.known++ })
	}
	step(func(w *columnWorld) { w.convert(without) })
	for i := range w.writes {
		w.writeSteps(i, without, step)
	}
	step(func(w *columnWorld) {
		switch p := &w.pin; p.stage {
		case unbegun:
			p.revision, p.counted, p.total, p.truth = w.catalog, w.counted, w.total, w.truth
		case parsedOrArmed:
			p.ts = w.clock
			if without != revisionAtCut {
				p.revision = w.catalog
			}
		case lockedOrCut:
			w.sealed = p.ts
			if slices.ContainsFunc(w.writes[:], func(t modelWrite) bool { return t.locked && t.ts <= p.ts }) {
				return
			}
		case stampedOrReady, finished:
			w.pin = columnWorld{}.pin
			p.stage = stampedOrReady
		}
		w.pin.stage++
	})
}

func (w *columnWorld) convert(without columnRule) {
	erasable := w.known
	if w.pin.stage != unbegun && w.pin.stage != finished && without != awaitPins {
		erasable = min(erasable, w.pin.counted)
	}
	for _, t := range w.writes {
		if t.locked && without != awaitPrepared {
			erasable = min(erasable, t.revision)
		}
	}
	if erasable > 0 && w.erased == 0 {
		w.row.x[0], w.row.length, w.erased = 0, max(w.row.length, erasable), erasable
	}
	w.counted, w.total = w.known, w.row.at(w.known)
}

func (w columnWorld) writeSteps(i int, without columnRule, step func(func(*columnWorld))) {
	t := w.writes[i]
	taken := (t.revision == w.known || without == ownRevision) && !w.writes[1-i].locked && (!t.adds || w.row.at(t.revision) != 0)
	stamp := func(w *columnWorld) { w.clock++; w.writes[i].stage, w.writes[i].ts = stampedOrReady, w.clock }
	switch t.stage {
	case unbegun:
		for revision := range w.catalog + 1 {
			step(func(w *columnWorld) { w.writes[i] = modelWrite{stage: parsedOrArmed, revision: revision} })
			step(func(w *columnWorld) {
				w.writes[i] = modelWrite{stage: parsedOrArmed, revision: revision, adds: revision != 1}
			})
		}
	case parsedOrArmed:
		step(stamp)
		if taken {
			step(func(w *columnWorld) { w.writes[i].stage, w.writes[i].locked = lockedOrCut, true })
		}
	case lockedOrCut:
		step(stamp)
		step(func(w *columnWorld) { w.writes[i] = modelWrite{stage: finished} })
	case stampedOrReady:
		if t.locked || taken && t.ts > max(w.row.ts, w.sealed) {
			step(func(w *columnWorld) { w.apply(i) })
		}
	case finished:
	}
}

func (w columnWorld) fault(without columnRule) string {
	pinned := w.row
	if w.pin.hasKept {
		pinned = w.pin.kept
	}
	refused := w.row.length == 2 || w.row.length == 1 && without != markDrops // by a reader that is still at revision 0
	switch p := w.pin; {
	case w.total != w.row.at(w.counted):
		return "a segment's totals are wrong"
	case w.erased > 0 && w.row.x[0] != 0:
		return "a dropped value stays for ever"
	case !refused && w.row.x[0] == 0:
		return "a reader sees a filler"
	case p.stage != stampedOrReady:
	case pinned.length > p.revision || pinned.at(p.revision) != p.truth.at(p.revision):
		return "an export lacks a value"
	case pinned.at(p.counted) != p.total:
		return "a piece does not match its totals"
	}
	return w.broken
}

func searchColumns(without columnRule) (states int, fault string) {
	first := modelRow{x: [2]int8{1}}
	start := columnWorld{row: first, truth: first, total: 1}
	seen := map[columnWorld]bool{start: true}
	for queue := []columnWorld{start}; len(queue) > 0 && fault == ""; queue = queue[1:] {
		fault = queue[0].fault(without)
		queue[0].steps(without, func(change func(*columnWorld)) {
			next := queue[0]
			change(&next)
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return len(seen), fault
}

func TestModelOfChangingColumns(t *testing.T) {
	for without, want := range map[columnRule]string{
		"":            "",
		ownRevision:   "a dropped value stays for ever",
		revisionAtCut: "an export lacks a value",
		awaitPins:     "a piece does not match its totals",
		awaitPrepared: "a dropped value stays for ever",
		markDrops:     "a reader sees a filler",
	} {
		states, got := searchColumns(without)
		t.Logf("%d states without %q", states, without)
		if got != want {
			t.Errorf("without the rule %q the search found %q, want %q", without, got, want)
		}
	}
}
