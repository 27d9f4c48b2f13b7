package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// defaultMaxLease applies to a partner's key that has no limit of its own. That includes every key that the first release made.
const defaultMaxLease = 8 * time.Hour

// LongestLease returns the longest lease or idle limit that a key may ask for, or zero if there is no limit.
func (k *Key) LongestLease() time.Duration {
	if k.Role != Partner {
		return 0
	}
	return cmp.Or(k.MaxLease, defaultMaxLease)
}

func (m *Machine) key(id KeyID) *Key {
	return find(m.Catalog.Keys, func(k Key) bool { return k.ID == id })
}

func (m *Machine) keyNamed(name string) *Key {
	return find(m.Catalog.Keys, func(k Key) bool { return k.Name == name })
}

func (m *Machine) createKey(key Key) Result {
	if existing := m.keyNamed(key.Name); existing != nil {
		if existing.Hash == key.Hash {
			return Result{} // the same request again
		}
		return failure(base.AlreadyExists, "there is already a key named %q", key.Name)
	}
	if refusal := m.vetGrants(&key); refusal != nil {
		return *refusal
	}
	m.LastKey++
	key.ID = m.LastKey
	m.Catalog.Keys = append(m.Catalog.Keys, key)
	m.changed()
	return Result{Created: true}
}

func (m *Machine) deleteKey(name string) Result {
	key := m.keyNamed(name)
	if key == nil {
		return failure(base.NotFound, "there is no key named %q", name)
	}
	id := key.ID
	if !slices.ContainsFunc(m.Catalog.Keys, func(k Key) bool { return k.Role == Admin && k.ID != id }) {
		return failure(base.InUse, "%q is the only admin key: create another first", name)
	}
	m.Catalog.Keys = slices.DeleteFunc(m.Catalog.Keys, func(k Key) bool { return k.ID == id })
	m.endExports(base.EndReleased, func(e Export) bool { return e.Owner == id })
	m.changed()
	m.revoke(subject("key", name))
	return Result{}
}
