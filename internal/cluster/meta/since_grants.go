package meta

import (
	"fmt"
	"iter"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Changes lead only from a copy that was made under the same grant, and the cluster cannot know which of its copies a partner has kept.
// So each snapshot has a record of the grants under which every key's name has exported it, and any other than the present one refuses the changes.

// copySpace has a key for each live snapshot whose copies are recorded. Under that are the grants of each table and owner.
const copySpace = historySpace + "copies "

// grantsKept is enough, since no grant is the same as both of two that differ.
const grantsKept = 2

func (s *Snapshot) copiesKey() string { return fmt.Sprintf("%s%q", copySpace, s.Name) }

func (s *Snapshot) grantKey(table base.TableID, owner string, n int) string {
	return fmt.Sprintf("%s %d %q %d", s.copiesKey(), table, owner, n)
}

func (m *Machine) beginCopies(s *Snapshot) {
	if m.Format >= grantsOfCopiesSince {
		m.store.Set(s.copiesKey(), []byte{1})
	}
}

func (m *Machine) recordsCopies(s *Snapshot) bool { return m.store.Get(s.copiesKey()) != nil }

func (m *Machine) forgetCopies(s *Snapshot) {
	if m.recordsCopies(s) {
		m.store.DeleteRange(s.copiesKey(), s.copiesKey()+"\xff")
	}
}

// noteCopy records the grant of a new export of a snapshot.
func (m *Machine) noteCopy(s *Snapshot, e *Export) {
	if !m.recordsCopies(s) {
		return
	}
	grant, n := e.grant(), 0
	for earlier := range m.grantsOfCopies(s, e.Table, e.OwnerName) {
		n++
		if n == grantsKept || m.selectSame(e.Table, s.TS, earlier, grant) {
			return
		}
	}
	m.store.Set(s.grantKey(e.Table, e.OwnerName, n), statemachine.Encode(nil, &grant))
}

func (e *Export) grant() schema.Slice {
	if e.Recipe == nil {
		return schema.Slice{}
	}
	return e.Recipe.Granted
}

func (m *Machine) selectSame(table base.TableID, ts base.Timestamp, a, b schema.Slice) bool {
	then := m.pinnedTable(table).SchemaAt(ts)
	x, _ := then.Select(a) // nil after an error
	y, _ := then.Select(b)
	return x != nil && y != nil && x.Within(y) && y.Within(x)
}

// copiedUnderOtherGrant reports whether a spec's owner has ever exported a snapshot under another grant than it has now.
// A key that was made again under its name counts as the same.
func (m *Machine) copiedUnderOtherGrant(spec *ExportSpec, table base.TableID, s *Snapshot) bool {
	owner := m.key(spec.Owner)
	if owner == nil {
		return false
	}
	now, err := m.grantedAt(owner, spec.Table, s.TS)
	if err != nil {
		return false // the recipe is refused
	}
	for then := range m.grantsOfCopies(s, table, owner.Name) {
		if !m.selectSame(table, s.TS, then, now) {
			return true
		}
	}
	return false
}

// grantsOfCopies yields the grants under which a key's name has exported a table of a snapshot.
func (m *Machine) grantsOfCopies(s *Snapshot, table base.TableID, owner string) iter.Seq[schema.Slice] {
	if !m.recordsCopies(s) {
		return m.grantsOfDeliveries(s, table, owner)
	}
	return func(yield func(schema.Slice) bool) {
		for n := range grantsKept {
			var grant schema.Slice
			if !m.load(s.grantKey(table, owner, n), &grant) || !yield(grant) {
				return
			}
		}
	}
}

// grantsOfDeliveries is [Machine.grantsOfCopies] for a snapshot from before version 5. It reads all that the owner has exported since.
func (m *Machine) grantsOfDeliveries(s *Snapshot, table base.TableID, owner string) iter.Seq[schema.Slice] {
	const slack = time.Hour // for the wall clock, by which alone its lease is known
	lease := s.ExpiresAt.Sub(s.TakenAt)
	return func(yield func(schema.Slice) bool) {
		for after, more := "", true; more; {
			var exports []Export
			exports, more = m.exportsAfter(owner, after, scannedAtOnce)
			for i := range exports {
				e := &exports[i]
				if s.Deadline.Sub(e.Created)-slack > lease || e.TS == s.TS && e.Table == table && !yield(e.grant()) {
					return
				}
				after = e.place()
			}
		}
	}
}
