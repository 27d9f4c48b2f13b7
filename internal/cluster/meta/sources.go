package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A source is a database whose follower keeps some tables. All that happens to those is decided in the meta group's log:
//   - A change to them is made only in the present turn of the present follower. So a transaction on them commits only by a verdict.
//   - The tables are whole at a position, or split. A write either gives the new position, or is made while they are split.
//   - A new instant of them is given only if they were whole at its cut. While they are split, the follower's own pin stands in.
//   - No write passes the time of a scheduled snapshot until that has been taken.
//
// This file has what the catalog says of sources, following.go the follower's steps, and wholeness.go the instants. journal/sources.md has the alternatives.

// SourcesSince is the first version that has sources.
const SourcesSince base.Version = 6

const (
	maxSources = 64
	// releaseLease is how long a request to release a source stands unless it is renewed.
	releaseLease = 10 * time.Second
)

// Source is the part of a source that every node knows. The rest is its [Following].
type Source struct {
	Name    string
	Tables  []string // sorted; they need not exist
	Created base.Time
	// Released says that its tables are ordinary ones now. It stays, so that no follower begins again by mistake.
	Released bool `msg:",omitempty"`
}

// OpenSource creates a source if need be, and gives it a new follower.
type OpenSource struct {
	Name     string
	Follower string
	Tables   []string // sorted
	Adopt    bool     // it may take ordinary tables that exist
	Lease    time.Duration
}

// ReleaseSource asks the follower to catch up, and then to make the tables ordinary ones.
type ReleaseSource struct {
	Name  string
	Force bool // do so now
	Renew bool // only keep a request standing
	AsIs  bool // with Force, even if the tables are not whole
}

// ETag returns the source's tag.
func (s *Source) ETag() ETag { return etag("source", s.Name, int64(s.Created)) }

// Source returns the source of a name, even if it has been released, or nil.
func (c *Catalog) Source(name string) *Source {
	return find(c.Sources, func(s Source) bool { return s.Name == name })
}

// OwnerOf returns the name of the source that has a table's name, or "".
func (c *Catalog) OwnerOf(table string) string {
	for i := range c.Sources {
		if _, has := slices.BinarySearch(c.Sources[i].Tables, table); has && !c.Sources[i].Released {
			return c.Sources[i].Name
		}
	}
	return ""
}

// ErrOwned refuses a change to a source's table by anyone but its follower.
func ErrOwned(table, source string) *base.Error {
	return base.Errorf(base.SourceOwned, "table %q belongs to source %q, so only its follower may change it: change it in PostgreSQL, or run 'tidemark sources release %s'", table, source, source)
}

// ErrNotOwned refuses a follower's change to a table that is not its source's.
func ErrNotOwned(table string) *base.Error {
	return base.Errorf(base.Deposed, "table %q does not belong to the follower's source, which may have been released", table)
}

// ErrNoSource is the answer to a call for a source that does not exist.
func ErrNoSource(name string) *base.Error {
	return base.Errorf(base.NotFound, "there is no source %.200q", name)
}

func errReleased(name string) *base.Error {
	return base.Errorf(base.Deposed, "source %q has been released, so nothing follows it any more: to use its name again, run 'tidemark sources delete %s'", name, name)
}

// soleOwner refuses tables that cannot share an instant, given the owner of each.
func soleOwner(tables []string, ownerOf func(string) string) *Result {
	for _, table := range tables {
		if a, b := tables[0], table; ownerOf(a) != ownerOf(b) {
			if ownerOf(a) == "" {
				a, b = b, a
			}
			return new(failure(base.BadRequest, "table %q belongs to source %q and table %q does not, so they cannot share an instant: take them separately", a, ownerOf(a), b))
		}
	}
	return nil
}

func (m *Machine) openSource(term uint64, c *OpenSource) Result {
	s := m.Catalog.Source(c.Name)
	switch {
	case s != nil && s.Released:
		return Result{Err: errReleased(c.Name)}
	case s == nil && len(m.Catalog.Sources) >= maxSources:
		return failure(base.BadRequest, "the cluster is at its limit of %d sources, which counts those that have been released", maxSources)
	}
	if refusal := m.vetTablesOf(c.Name, c.Tables, c.Adopt); refusal != nil {
		return *refusal
	}
	if s == nil {
		m.Catalog.Sources = append(m.Catalog.Sources, Source{Name: c.Name, Created: m.Now})
		m.Following = append(m.Following, Following{Name: c.Name, Split: true, Voided: m.Now})
	}
	m.giveTables(term, c.Name, c.Tables)
	f := m.following(c.Name)
	f.Turn, f.NoteSerial, f.Lease, f.Heard, f.Reason = base.Turn{Follower: c.Follower}, 0, c.Lease, m.Now, ""
	m.changed()
	return Result{Created: s == nil}
}

// vetTablesOf returns why a source, which may be new, cannot have just some tables.
func (m *Machine) vetTablesOf(name string, tables []string, adopt bool) *Result {
	ownerOf := func(table string) string {
		if _, has := slices.BinarySearch(tables, table); has {
			return name
		} else if m.Catalog.OwnerOf(table) == name {
			return ""
		}
		return m.Catalog.OwnerOf(table)
	}
	for _, table := range tables {
		switch owner := m.Catalog.OwnerOf(table); {
		case owner != "" && owner != name:
			return new(failure(base.AlreadyExists, "table %q belongs to source %q", table, owner))
		case owner == "" && !adopt && m.table(table) != nil:
			return new(failure(base.AlreadyExists, "table %q exists, and is not one of source %q: delete it, or pass --adopt to have its rows replaced", table, name))
		}
	}
	for _, t := range m.Catalog.Tables {
		if table := t.Definition.Name; m.Catalog.OwnerOf(table) == name && ownerOf(table) == "" && m.following(name).Split {
			return new(failure(base.InUse, "table %q cannot leave source %q while that is not whole: catch up first, or delete the table", table, name))
		}
	}
	for _, s := range m.Catalog.Schedules {
		if refusal := soleOwner(s.Tables, ownerOf); refusal != nil {
			return new(failure(base.InUse, "schedule %q would mix the tables of source %q with others: delete it first", s.Name, name))
		}
	}
	return nil
}

// giveTables sets a source's tables, which have been vetted. Adopting one leaves it with no position.
func (m *Machine) giveTables(term uint64, name string, tables []string) {
	s, f := m.Catalog.Source(name), m.following(name)
	if slices.Equal(s.Tables, tables) {
		return
	}
	if slices.ContainsFunc(tables, func(table string) bool { return m.table(table) != nil && m.Catalog.OwnerOf(table) == "" }) {
		m.void(f)
		m.store.Delete(noteKey(name))
	}
	if !f.Split {
		m.endHold(name)
	}
	s.Tables = tables
	m.ownersChanged(term)
}

// ownersChanged keeps any transaction from committing, and any instant from being given, by the earlier owners of the tables.
func (m *Machine) ownersChanged(term uint64) {
	if m.abandonPins() {
		m.raiseCeiling(term)
	}
	m.changed()
	m.noteRevocation()
}

func (m *Machine) askRelease(term uint64, c *ReleaseSource) Result {
	s, f := m.Catalog.Source(c.Name), m.following(c.Name)
	switch {
	case s == nil:
		return Result{Err: ErrNoSource(c.Name)}
	case s.Released:
	case c.Force:
		return m.release(term, f, c.AsIs)
	case !c.Renew:
		f.ReleaseRequest++
		f.ReleaseBy = m.Now.Add(releaseLease)
		m.changed() // so that the request is on record, and a late duplicate begins none
	case m.Now < f.ReleaseBy:
		f.ReleaseBy = m.Now.Add(releaseLease)
	}
	return Result{}
}

func (m *Machine) release(term uint64, f *Following, asIs bool) Result {
	if f.Split && !asIs {
		return failure(base.InUse, "the tables of source %q are not whole: let its follower finish, or if PostgreSQL is lost, pass --as-is to keep them with a part of a transaction or of a copy", f.Name)
	}
	m.endHold(f.Name)
	m.Catalog.Source(f.Name).Released, f.Turn, f.ReleaseBy = true, base.Turn{}, 0
	m.store.Delete(noteKey(f.Name))
	m.ownersChanged(term)
	return Result{Created: true}
}

// deleteSource deletes its tables too, unless it has been released, since they may not be whole.
func (m *Machine) deleteSource(term uint64, name string) Result {
	if m.Catalog.Source(name) == nil {
		return Result{Err: ErrNoSource(name)}
	}
	tables := m.TablesOfSource(name)
	for _, table := range tables {
		if s := find(m.Catalog.Schedules, func(s Schedule) bool { return slices.Contains(s.Tables, table) }); s != nil {
			return failure(base.InUse, "table %q is in schedule %q: delete that first", table, s.Name)
		}
		if slices.ContainsFunc(m.Catalog.Snapshots, func(s Snapshot) bool { return !s.Hold && !IsRound(s.Name) && m.tableIn(&s, table) != nil }) ||
			slices.ContainsFunc(m.Catalog.Exports, func(e Export) bool { return e.Ended == "" && !IsRound(e.Snapshot) && e.TableName == table }) {
			return failure(base.InUse, "table %q has live exports or snapshots", table)
		}
	}
	m.endHold(name)
	m.Catalog.Sources = slices.DeleteFunc(m.Catalog.Sources, func(s Source) bool { return s.Name == name })
	m.Following = slices.DeleteFunc(m.Following, func(f Following) bool { return f.Name == name })
	m.store.Delete(noteKey(name))
	m.ownersChanged(term)
	for _, table := range tables {
		id := m.table(table).ID
		m.deleteTable(table, true)
		m.noteChange(&Origin{}, subject("table", table), true)
		m.revokeIn(id, subject("source", name))
	}
	return Result{}
}

// TablesOfSource returns those of the tables that a source owns which exist.
func (m *Machine) TablesOfSource(name string) (tables []string) {
	for _, t := range m.Catalog.Tables {
		if m.Catalog.OwnerOf(t.Definition.Name) == name {
			tables = append(tables, t.Definition.Name)
		}
	}
	return tables
}

// tablesChanged returns the tables that a command creates, alters, replaces or deletes, or begins to.
func (c *Command) tablesChanged() (names []string) {
	switch {
	case c.CreateTable != nil:
		return []string{c.CreateTable.Definition.Name}
	case c.AlterTable != nil:
		return []string{c.AlterTable.Name}
	case c.DeleteTable != "":
		return []string{c.DeleteTable}
	case c.FinishLoad != "":
		return []string{c.FinishLoad.Table()}
	case c.BeginLoad != nil, c.BeginRestore != nil:
		return c.tablesNamed()
	case c.FinishRestore != nil:
		for _, id := range c.FinishRestore.Loads {
			names = append(names, id.Table())
		}
	}
	return names
}

// precedesFollower refuses a request that would end the turns of a follower which has come since the request was sent.
func (m *Machine) precedesFollower(c *Command) *base.Error {
	var name string
	if c.OpenSource != nil {
		name = c.OpenSource.Name
	} else if c.ReleaseSource != nil {
		name = c.ReleaseSource.Name
	}
	if name != "" && m.history(subject("source", name)).Created > c.Origin.Sent {
		return tooLate(fmt.Sprintf("source %q got a new follower after this request was sent", name))
	}
	return nil
}

// vetOwner refuses an admin's change to a source's table unless it is made in the follower's turn, and the follower's change to any other table.
func (m *Machine) vetOwner(c *Command) *base.Error {
	for _, table := range c.tablesChanged() {
		switch owner, turn := m.Catalog.OwnerOf(table), c.Origin.Turn; {
		case owner == "" && turn == nil:
		case owner == "":
			return ErrNotOwned(table)
		case turn == nil:
			return ErrOwned(table, owner)
		default:
			if refusal := m.vetWrite(&SourceWrite{Source: owner, Turn: *turn}); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// loseSources follows a recovery, which may have lost some of their writes. Each must be copied again.
func (m *Machine) loseSources(which func(name string) bool) {
	for _, s := range m.Catalog.Sources {
		if !which(s.Name) {
			continue
		}
		if m.following(s.Name) == nil {
			m.Following = append(m.Following, Following{Name: s.Name})
		}
		if f := m.following(s.Name); s.Released {
			f.Turn, f.Split = base.Turn{}, false
		} else {
			m.void(f)
			f.Turn, f.Reason = base.Turn{}, "a recovery may have lost some of its rows: start its follower again, which copies them afresh"
		}
		m.store.Delete(noteKey(s.Name))
	}
	m.Following = slices.DeleteFunc(m.Following, func(f Following) bool { return m.Catalog.Source(f.Name) == nil })
}
