package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A key keeps its id through every change, and so keeps its exports for as long as it allows them.

// KeyChange sets those of a key's settings that are not nil. A table that Tables or Grants names leaves the other list.
type KeyChange struct {
	Name       string
	Tables     *[]string      `msg:",omitempty"`
	Grants     *[]Grant       `msg:",omitempty"`
	MaxExports *int           `msg:",omitempty"`
	MaxLease   *time.Duration `msg:",omitempty"`
	ExpiresAt  *time.Time     `msg:",omitempty"` // zero for never
	// Widen lets the change show more of a table than the key's grant does, or give back what the key may have lost.
	Widen bool `msg:",omitempty" since:"6"`
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

// applied returns a key as a change would leave it.
func (m *Machine) applied(c *KeyChange, k Key) Key {
	set(&k.Tables, c.Tables)
	if c.Grants != nil {
		k.Grants = m.keepingDropped(&k, *c.Grants)
	}
	set(&k.MaxExports, c.MaxExports)
	set(&k.MaxLease, c.MaxLease)
	set(&k.ExpiresAt, c.ExpiresAt)
	k.Expired = k.Expired && c.ExpiresAt == nil
	if c.Grants != nil {
		k.Tables = slices.DeleteFunc(slices.Clone(k.Tables), func(table string) bool { return k.grantOn(table) != nil })
	}
	k.Grants = slices.DeleteFunc(slices.Clone(k.Grants), func(g Grant) bool { return slices.Contains(k.Tables, g.Table) })
	return k
}

// changedKey returns the name of the key that a command changes or rotates, or "".
func (c *Command) changedKey() string {
	switch {
	case c.ChangeKey != nil:
		return c.ChangeKey.Name
	case c.RotateKey != nil:
		return c.RotateKey.Name
	}
	return ""
}

// keyToChange returns the key that a command names, unless that has changed since the command was sent.
func (m *Machine) keyToChange(name string, o *Origin) (*Key, *Result) {
	switch k := m.keyNamed(name); {
	case k == nil:
		return nil, new(failure(base.NotFound, "there is no key named %q", name))
	case o.IfMatch == nil && m.history(subject("key", name)).Created > o.Sent:
		return nil, &Result{Err: tooLate("the key was made or changed after this request was sent")}
	default:
		return k, nil
	}
}

// changeKey applies a change.
func (m *Machine) changeKey(c *KeyChange, o *Origin) Result {
	k, refusal := m.keyToChange(c.Name, o)
	if refusal != nil {
		return *refusal
	}
	was, next := *k, m.applied(c, *k)
	if slices.Equal(statemachine.Encode(nil, &was), statemachine.Encode(nil, &next)) {
		return Result{Key: &was}
	}
	var named Key
	set(&named.Tables, c.Tables)
	set(&named.Grants, c.Grants)
	if refusal := m.lateGrant(o, named.Tables, named.Grants); refusal != nil {
		return *refusal
	}
	if err := next.Check(); err != nil {
		return Result{Err: base.AsError(err)}
	}
	if next.Role != Partner && len(next.Tables) == 0 && len(was.Tables) > 0 {
		return failure(base.BadRequest, `"tables" is empty, which would open every table to a %s: create a new key if you mean that`, next.Role)
	}
	if refusal := m.vetKey(&next); refusal != nil {
		return *refusal
	}
	if refusal := cmp.Or(m.vetWidening(c, &was, &next), m.vetListing(c, o, &was, &next)); refusal != nil {
		return *refusal
	}
	next.Revision++
	*k = next
	m.endExports(base.EndReleased, func(e Export) bool { return e.Owner == next.ID && !m.allows(&next, &e) })
	m.changed()
	if !m.allowsAllOf(&next, &was) {
		m.revoke(subject("key", next.Name))
	}
	return Result{Key: &next}
}

// allows reports whether a key could ask for all that an export shows.
func (m *Machine) allows(k *Key, e *Export) bool {
	var r Recipe
	set(&r, e.Recipe)
	return m.covers(k, m.pinnedTable(e.Table), e.TS, r)
}

// allowsAllOf reports whether a key may see all that it could before a change.
func (m *Machine) allowsAllOf(k, was *Key) bool {
	lost := func(name string) bool {
		t := m.table(name)
		return !k.MayUse(name) || m.lacksDroppedOf(k, was, name) || t != nil && !m.covers(k, t, present, Recipe{Granted: was.Granted(name)})
	}
	if was.Role != Partner && len(was.Tables) == 0 {
		return len(k.Tables) == 0
	}
	return !slices.ContainsFunc(was.Tables, lost) && !slices.ContainsFunc(was.Grants, func(g Grant) bool { return lost(g.Table) })
}

// covers reports whether a key's grant has all of a recipe's rows and columns, and shows the columns that the partner's own conditions test.
func (m *Machine) covers(k *Key, t *Table, ts base.Timestamp, r Recipe) bool {
	name, table := t.Definition.Name, t.SchemaAt(ts)
	shown, err := r.Select(table)
	if err != nil || !k.MayUse(name) {
		return false
	}
	granted, err := m.grantedAt(k, name, ts)
	if err != nil {
		return false
	}
	allowed, err := table.Select(granted, schema.Slice{Where: r.Asked.Where})
	return err == nil && shown.Within(allowed)
}

// enlarges reports whether a change would make its key take more room.
func (m *Machine) enlarges(c *KeyChange) bool {
	k := m.keyNamed(c.Name)
	return k != nil && new(m.applied(c, *k)).Msgsize() > k.Msgsize()
}
