package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// defaultMaxLease applies to a partner's key that has no limit of its own. That includes every key that release 0.1 made.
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

// vetCaller refuses a request whose key has ended since its node checked that.
func (m *Machine) vetCaller(id KeyID) *Result {
	switch k := m.key(id); {
	case k == nil:
		return new(failure(base.Unauthorized, "the API key has been deleted"))
	case k.Expired:
		return new(failure(base.Unauthorized, "the API key has expired"))
	}
	return nil
}

// Check refuses settings that do not suit the key's role.
func (k *Key) Check() error {
	switch {
	case k.Role != Partner && len(k.Grants) > 0:
		return base.Errorf(base.BadRequest, `only a partner's key can have "grants"`)
	case k.Role == Admin && len(k.Tables) > 0:
		return base.Errorf(base.BadRequest, `an admin's key cannot be limited to "tables"`)
	case k.MaxExports < 0:
		return base.Errorf(base.BadRequest, "max_exports must not be negative, but is %d", k.MaxExports)
	case k.Role != Partner && k.MaxLease != 0:
		return base.Errorf(base.BadRequest, `only a partner's key can have a "max_lease_s"`)
	}
	return nil
}

// vetKey refuses a key that does not fit the catalog, or whose expiry has come.
func (m *Machine) vetKey(k *Key) *Result {
	switch {
	case !k.Expired && k.expiresBy(m.passed):
		return new(failure(base.BadRequest, "expires_at is in the past: by the cluster's clocks it is now %s", m.passed.UTC().Format(time.RFC3339)))
	case !k.ExpiresAt.IsZero() && !m.hasAdminBesides(k.ID):
		return new(failure(base.InUse, "%q is the only admin key that does not expire: create another first", k.Name))
	}
	return m.vetGrants(k)
}

// hasAdminBesides reports whether some other key is an admin's, and does not expire. The cluster always keeps one such key.
func (m *Machine) hasAdminBesides(id KeyID) bool {
	return slices.ContainsFunc(m.Catalog.Keys, func(k Key) bool { return k.Role == Admin && k.ID != id && k.ExpiresAt.IsZero() })
}

func (m *Machine) createKey(key Key, o *Origin) Result {
	if existing := m.keyNamed(key.Name); existing != nil {
		if existing.Hash == key.Hash {
			return Result{} // the same request again
		}
		return failure(base.AlreadyExists, "there is already a key named %q", key.Name)
	}
	if refusal := cmp.Or(m.lateGrant(o, key.Tables, key.Grants), m.vetKey(&key)); refusal != nil {
		return *refusal
	}
	m.addKey(key)
	return Result{Created: true}
}

func (m *Machine) addKey(key Key) {
	m.LastKey++
	key.ID = m.LastKey
	m.Catalog.Keys = append(m.Catalog.Keys, key)
	m.changed()
}

func (m *Machine) deleteKey(name string) Result {
	key := m.keyNamed(name)
	if key == nil {
		return failure(base.NotFound, "there is no key named %q", name)
	}
	id := key.ID
	if !m.hasAdminBesides(id) {
		return failure(base.InUse, "%q is the only admin key that does not expire: create another first", name)
	}
	m.Catalog.Keys = slices.DeleteFunc(m.Catalog.Keys, func(k Key) bool { return k.ID == id })
	m.endExports(base.EndReleased, func(e Export) bool { return e.Owner == id })
	m.noteDeletedKey(id)
	m.changed()
	m.revoke(subject("key", name))
	return Result{}
}
