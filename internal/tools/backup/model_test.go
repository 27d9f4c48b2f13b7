package backup

// The model runs two writers of a continuous backup in every order, a step on the store at a time. Each has a pruner and a copier beside its rounds.
// A kill needs no step of its own, since a writer may never be chosen again, and the invariant is checked in every state.
// The entries are made by the product's own rules. The model has only the order of the writes.

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const (
	modelKeep    = 4 * time.Second // so a copy is stale after two entries, which are a second apart
	modelHorizon = 1               // in entries, so that pruning begins within so few
)

// modelEntries bounds the journal.
var modelEntries uint64 = 5

type flaw int

const (
	noFlaw             flaw = iota
	prunesAhead             // it deletes by its proposal, before an entry has that
	clearsFirst             // it clears away the last run's files before it has taken over
	overwrites              // it writes an entry without a condition
	adoptsBlindly           // it takes a copy of a table that has been replaced since
	forgetsTheSettings      // it keeps only what the tables need
)

type phase int

const (
	unstarted phase = iota
	hasRead
	hasTakenOver
	betweenRounds
	hasStored
	stopped
)

type modelWriter struct {
	phase      phase
	last, next entry
	cleared    bool
	proposal   retention
	copyOf     entry
	copied     bool
}

// world has a table whose state at an instant is that instant's number. Each file holds what its name says.
type world struct {
	entries  map[uint64]entry
	files    map[string]bool
	writers  [2]modelWriter
	replaced uint64 // the instant just before which the table was replaced, which happens once
}

func (w world) clone() world {
	w.entries, w.files = maps.Clone(w.entries), maps.Clone(w.files)
	return w
}

func (w world) head() entry {
	return w.entries[slices.Max(append(slices.Collect(maps.Keys(w.entries)), 0))]
}

func (w world) remove(folder string) {
	maps.DeleteFunc(w.files, func(name string, _ bool) bool { return strings.HasPrefix(name, folder) })
}

func (w world) create(e entry, f flaw) bool {
	if _, taken := w.entries[e.Number]; taken && f != overwrites {
		return false
	}
	w.entries[e.Number] = e
	return true
}

// modelPart leads from one instant to another. A whole copy leads from zero.
func modelPart(folder string, from, to client.Timestamp) []TablePart {
	return []TablePart{{Number: int(from), Rows: int64(to), File: File{Name: fmt.Sprint(folder, from, "-", to)}}}
}

func modelCopy(folder string, of client.Timestamp) Table {
	return Table{Definition: client.Table{Name: "t"}, Parts: modelPart(folder, 0, of)}
}

// store writes a round's files.
func (w world) store(m *modelWriter, name string, replaced bool, f flaw) {
	e := m.last.successor(name)
	e.SnapshotTS, e.Time, e.Settings = client.Timestamp(e.Number), time.Unix(int64(e.Number), 0), m.last.Settings
	folder, l := filesOf(e.Number)+name+"/", link{Name: "t", SnapshotTS: e.SnapshotTS}
	if m.last.Takeover || e.isStale(e.Settings.mark, 2*modelKeep) {
		e.Settings = settingsFile{e.mark(), File{Name: folder + "settings"}}
		w.files[e.Settings.Name] = true
	}
	if before := m.last.link("t"); before == nil || replaced {
		l.beginWith(modelCopy(folder, e.SnapshotTS), e.mark())
		w.files[l.Copy.Parts[0].Name] = true
	} else {
		l.follow(before, modelPart(folder, before.SnapshotTS, e.SnapshotTS))
		w.files[l.Changes[0].Name] = true
	}
	e.Tables = []link{l}
	if m.copied {
		whole := modelCopy(copiesOf(m.copyOf.Number), m.copyOf.SnapshotTS)
		if f == adoptsBlindly {
			e.Tables[0].beginWith(whole, m.copyOf.mark())
		}
		e.adopt(whole, &m.copyOf)
		e.Copying = 0
	}
	if e.Copying == 0 && e.dueForCopies(modelKeep) != nil {
		e.Copying = e.Number
	}
	e.retain(m.proposal)
	m.next, m.phase = e, hasStored
}

// steps yields each world that one step of a writer can make.
func (w world) steps(i int, f flaw, yield func(world)) {
	step := func(do func(w *world, m *modelWriter)) {
		next := w.clone()
		do(&next, &next.writers[i])
		yield(next)
	}
	commit := func(w *world, m *modelWriter, e entry, then phase) {
		m.phase = stopped
		if w.create(e, f) {
			m.phase, m.last = then, e
		}
	}
	name, now := fmt.Sprint("w", i), w.writers[i]
	if now.phase == hasTakenOver && f != clearsFirst || now.phase == hasRead && f == clearsFirst && !now.cleared {
		step(func(w *world, m *modelWriter) {
			w.remove(filesOf(m.next.Number + 1))
			w.remove(copiesOf(m.next.Copying))
			m.cleared, m.phase = true, map[phase]phase{hasRead: hasRead, hasTakenOver: betweenRounds}[m.phase]
		})
	}
	switch {
	case now.phase == unstarted && w.head().Number < modelEntries && (i == 0 || w.writers[0].phase != unstarted):
		step(func(w *world, m *modelWriter) { m.phase, m.next = hasRead, w.head() })
	case now.phase == hasRead:
		step(func(w *world, m *modelWriter) { commit(w, m, m.next.takeover(name), hasTakenOver) })
	case now.phase == hasTakenOver && f == clearsFirst:
		step(func(_ *world, m *modelWriter) { m.phase = betweenRounds })
	case now.phase == betweenRounds && now.last.Number < modelEntries:
		step(func(w *world, m *modelWriter) { w.store(m, name, w.replaced > uint64(m.last.SnapshotTS), f) })
	}
	if now.phase == betweenRounds && now.last.Number < modelEntries && w.replaced == 0 && now.last.Number == w.head().Number {
		step(func(w *world, m *modelWriter) { w.replaced = m.last.Number + 1 })
	}
	if now.phase == hasStored {
		step(func(w *world, m *modelWriter) {
			if m.next.Copying != m.last.Copying {
				m.copyOf, m.copied = m.next, false
			}
			commit(w, m, m.next, betweenRounds)
			m.next = entry{}
		})
	}
	if now.phase < betweenRounds || now.phase == stopped || now.last.Takeover {
		return
	}
	if now.last.Copying != 0 && !now.copied && now.phase == betweenRounds {
		step(func(w *world, m *modelWriter) {
			w.files[modelCopy(copiesOf(m.copyOf.Number), m.copyOf.SnapshotTS).Parts[0].Name], m.copied = true, true
		})
	}
	if e, has := w.entries[max(now.last.Number, modelHorizon)-modelHorizon]; has && !e.Takeover && e.Number > max(now.proposal.Oldest, now.last.Oldest) {
		step(func(_ *world, m *modelWriter) {
			m.proposal = retention{e.Number, e.needs()}
			if f == forgetsTheSettings {
				m.proposal.Needed = e.Tables[0].Base.Entry
			}
		})
	}
	needed := now.last.Needed
	if f == prunesAhead {
		needed = max(needed, now.proposal.Needed)
	}
	for number := range needed {
		step(func(w *world, _ *modelWriter) {
			had := len(w.files)
			w.remove(filesOf(number))
			if len(w.files) == had {
				delete(w.entries, number)
			}
		})
	}
}

// check says why an instant that is kept cannot be restored rightly. No instant that was acknowledged may be lost either.
func (w world) check() error {
	head := w.head()
	for _, m := range w.writers {
		if m.last.Number >= head.Oldest && m.last.Writer != w.entries[m.last.Number].Writer {
			return fmt.Errorf("entry %d has been replaced", m.last.Number)
		}
	}
	for number := head.Oldest; head.hasInstant() && number <= head.Number; number++ {
		e := w.entries[number]
		var chain []entry
		for n := max(e.needs(), 1); n <= number; n++ {
			if _, has := w.entries[n]; !has {
				return fmt.Errorf("entry %d needs entry %d", number, n)
			}
			chain = append(chain, w.entries[n])
		}
		t, found := tableAt(chain, "t")
		if !found || !w.files[e.Settings.Name] {
			return fmt.Errorf("entry %d lacks its copy or its settings", number)
		}
		var at client.Timestamp
		for _, p := range slices.Concat(t.Parts, slices.Concat(t.changes...)) {
			if !w.files[p.Name] || p.Number != int(at) || at != 0 && uint64(at) < w.replaced && w.replaced <= uint64(p.Rows) {
				return fmt.Errorf("entry %d cannot go on from %d with %s", number, at, p.Name)
			}
			at = client.Timestamp(p.Rows)
		}
		if at != e.SnapshotTS {
			return fmt.Errorf("entry %d gives the instant %d", number, at)
		}
	}
	return nil
}

func (w world) key() string {
	var text strings.Builder
	brief := func(e entry) {
		fmt.Fprint(&text, e.Number, e.Writer, e.SnapshotTS, e.Settings.Entry, e.Copying, e.retention)
		for _, l := range e.Tables {
			fmt.Fprint(&text, l.Base.Entry, l.Copy != nil, len(l.Changes))
		}
		text.WriteByte(';')
	}
	for number := range modelEntries + 1 {
		brief(w.entries[number])
	}
	for _, m := range w.writers {
		fmt.Fprint(&text, m.phase, m.cleared, m.proposal, m.copied, m.copyOf.Number, ";")
		brief(m.last)
		brief(m.next)
	}
	return fmt.Sprint(text.String(), w.replaced, slices.Sorted(maps.Keys(w.files)))
}

func explore(f flaw) (states, pruned int, _ error) {
	seen := map[string]bool{}
	for open := []world{{entries: map[uint64]entry{}, files: map[string]bool{}}}; len(open) > 0; {
		w := open[len(open)-1]
		open = open[:len(open)-1]
		if err := w.check(); err != nil {
			return len(seen), pruned, err
		}
		if _, has := w.entries[2]; !has && w.head().Number > 2 {
			pruned++
		}
		for i := range w.writers {
			w.steps(i, f, func(next world) {
				if key := next.key(); !seen[key] {
					seen[key], open = true, append(open, next)
				}
			})
		}
	}
	return len(seen), pruned, nil
}

func TestNoOrderOfWritersPrunersAndKillsBreaksAChain(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		modelEntries = 6
	}
	states, pruned, err := explore(noFlaw)
	t.Logf("%d states, of which %d have lost their first copy", states, pruned)
	if err != nil || pruned == 0 {
		t.Fatal(err)
	}
	for f := noFlaw + 1; f <= forgetsTheSettings; f++ {
		_, _, err := explore(f)
		t.Logf("flaw %d: %v", f, err)
		if err == nil {
			t.Errorf("the model misses flaw %d", f)
		}
	}
}
