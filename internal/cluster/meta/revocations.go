package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// MetaPollsSince is the version from which a point read hears from a majority of the meta group's voters.
const MetaPollsSince base.Version = 5

// Revocation is a change that takes a right away or changes a table's columns, and is still pending. A point read need not hear from the meta leader,
// so the change is complete once a quorum of the meta group's voters, and of every range that it concerns, has been briefed on it.
type Revocation struct {
	Version CatalogVersion // the first that shows the change; it also names the revocation
	Subject Subject
	// Table, unless it is zero, is the only table whose ranges are concerned.
	Table base.TableID `msg:",omitempty"`
}

// Revokes returns the names from which a command may take a right, or nil. The command, and any repeat, is pending for as long as one of them has a revocation.
func (c *Command) Revokes() (names []Subject) {
	switch {
	case c.DeleteKey != "":
		return []Subject{subject("key", c.DeleteKey)}
	case c.ChangeKey != nil, c.RotateKey != nil && c.RotateKey.Overlap == 0:
		return []Subject{subject("key", c.changedKey())}
	case c.AlterTable != nil:
		return []Subject{subject("table", c.AlterTable.Name)}
	case c.DeleteTable != "":
		return []Subject{subject("table", c.DeleteTable)}
	case c.DeleteSource != "":
		return []Subject{subject("source", c.DeleteSource)}
	case c.FinishLoad != "":
		return []Subject{subject("table", c.FinishLoad.Table())}
	case c.FinishRestore != nil:
		for _, id := range c.FinishRestore.Loads {
			names = append(names, subject("table", id.Table()))
		}
	}
	return names
}

// revoke follows [Machine.changed], for a change that takes a right from a key.
func (m *Machine) revoke(s Subject) { m.revokeIn(0, s) }

// revokeIn is [Machine.revoke] for a change that concerns one table.
func (m *Machine) revokeIn(table base.TableID, s Subject) {
	m.noteRevocation()
	if m.Format < revocationsByNameSince {
		return
	}
	m.Catalog.Revocations = slices.DeleteFunc(m.Catalog.Revocations, func(r Revocation) bool { return r.Subject == s && r.Table == table })
	m.Catalog.Revocations = append(m.Catalog.Revocations, Revocation{m.Catalog.Version, s, table})
}

func (m *Machine) completeRevocations(versions []CatalogVersion) {
	m.Catalog.Revocations = slices.DeleteFunc(m.Catalog.Revocations, func(r Revocation) bool { return slices.Contains(versions, r.Version) })
	m.changed()
}

func (c *Catalog) isPending(s Subject) bool {
	return slices.ContainsFunc(c.Revocations, func(r Revocation) bool { return r.Subject == s })
}

// MayBeRead reports whether some node could still serve a table's rows.
func (c *Catalog) MayBeRead(table base.TableID) bool {
	return !c.Deleted(table) || slices.ContainsFunc(c.Revocations, func(r Revocation) bool { return r.Table == table })
}

// Withholds reports whether a table must not be used yet, because an earlier one of its name could still be read.
func (c *Catalog) Withholds(t Table) bool {
	if len(c.Revocations) == 0 {
		return false
	}
	name := subject("table", t.Definition.Name)
	return slices.ContainsFunc(c.Revocations, func(r Revocation) bool { return r.Table != 0 && r.Table != t.ID && r.Subject == name })
}

// ErrWithheld is the answer to a request for such a table.
func ErrWithheld(name string) *base.Error {
	return base.Errorf(base.Unavailable, "table %q has been replaced, and waits until no node can serve its old rows: a range of those lacks its majority, "+
		"so start its nodes, or run 'tidemark nodes give-up' for those that will never run again", name)
}

// Concerned returns the ranges that a revocation with the given [Revocation.Table] must reach.
func (m *Machine) Concerned(table base.TableID) (ranges []base.Descriptor) {
	for _, t := range m.Catalog.Stored() {
		if t.ID == table || table == 0 && m.Catalog.MayBeRead(t.ID) {
			for _, r := range m.Ranges.Overlapping(base.TableSpan(t.ID)) {
				ranges = append(ranges, r.Descriptor)
			}
		}
	}
	return ranges
}
