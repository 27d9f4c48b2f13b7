package meta

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// An expiry is a time of day, so it comes once most of the voters' wall clocks have reached it.
// An overlap is a length of time, so it ends once either the cluster's time or most of those clocks say so.

const (
	maxOldSecrets = 16
	// leastAdminOverlap gives the only admin the time to repeat a rotation whose answer was lost.
	leastAdminOverlap = time.Minute
)

// Rotation gives a key a new secret. None of its earlier secrets outlasts the overlap.
type Rotation struct {
	Name     string
	Hash     [32]byte
	Overlap  time.Duration
	WallTime time.Time // now, by the wall clocks
}

// OldSecret is a secret that has been replaced, and still opens its key.
type OldSecret struct {
	Hash      [32]byte
	Deadline  base.Time
	ExpiresAt time.Time // Deadline by the wall clocks, as they were at the rotation

	Expiries   Expiries `msg:",omitempty" since:"5"`
	CrossedGap bool     `msg:",omitempty" since:"5"`
}

func (m *Machine) rotateKey(r *Rotation, o *Origin) Result {
	k, refusal := m.keyToChange(r.Name, o)
	switch {
	case refusal != nil:
		return *refusal
	case r.Overlap < leastAdminOverlap && !m.hasAdminBesides(k.ID):
		return failure(base.InUse, "%q is the only admin key that does not expire, so a lost answer would lock you out: give an overlap of %v or more", k.Name, leastAdminOverlap)
	case r.Overlap > 0 && len(k.OldSecrets) >= maxOldSecrets:
		return failure(base.InUse, "key %q has %d earlier secrets that still work: wait for one to end, or rotate it with no overlap", k.Name, maxOldSecrets)
	}
	last := OldSecret{Hash: k.Hash, Deadline: m.Now.Add(r.Overlap), ExpiresAt: r.WallTime.Add(r.Overlap), Expiries: m.walls.expiries(r.WallTime, 0, r.Overlap)}
	old := append(slices.Clone(k.OldSecrets), last)
	for i, s := range old {
		if s.Deadline > last.Deadline {
			old[i] = last
			old[i].Hash = s.Hash
		}
	}
	k.Hash, k.Seed, k.OldSecrets = r.Hash, "", old
	m.changed()
	m.expireSecrets()
	return Result{Key: new(*k)}
}

// expireSecrets ends the keys and the overlaps whose time has come.
func (m *Machine) expireSecrets() {
	over := func(s OldSecret) bool { return s.Deadline <= m.Now || m.hasPassed(s.ExpiresAt, s.Expiries) }
	for i := range m.Catalog.Keys {
		k := &m.Catalog.Keys[i]
		expires := !k.Expired && k.expiresBy(m.passed)
		if !expires && !slices.ContainsFunc(k.OldSecrets, over) {
			continue
		}
		k.OldSecrets = slices.DeleteFunc(slices.Clone(k.OldSecrets), over)
		if expires {
			k.Expired = true
			m.endExports(base.EndReleased, func(e Export) bool { return e.Owner == k.ID })
		}
		m.changed()
		m.revoke(subject("key", k.Name))
	}
}

func (k *Key) expiresBy(t time.Time) bool { return !k.ExpiresAt.IsZero() && !t.Before(k.ExpiresAt) }

// changeOldSecrets gives change a copy of each old secret, and keeps that if it reports true.
func (m *Machine) changeOldSecrets(change func(*OldSecret) bool) {
	for i := range m.Catalog.Keys {
		k := &m.Catalog.Keys[i]
		for j, s := range k.OldSecrets {
			if change(&s) {
				k.OldSecrets = slices.Replace(slices.Clone(k.OldSecrets), j, j+1, s)
			}
		}
	}
}

// SecretMayEndBy reports whether the secret by which a [View] found a key may have ended by a time of the cluster, which is some time after the clocks were read.
func (k *Key) SecretMayEndBy(now base.Time, walls WallClocks, after time.Duration) bool {
	passed := walls.mayHavePassed().Add(after)
	return k.expiresBy(passed) || slices.ContainsFunc(k.OldSecrets, func(s OldSecret) bool {
		switch left := s.Deadline.Sub(now); {
		case s.Hash != k.Hash:
			return false
		case len(s.Expiries) > 0:
			return left <= 0 || s.CrossedGap && !s.Expiries.allow(walls, after, left)
		case s.CrossedGap:
			return left <= 0 || !passed.Before(s.ExpiresAt)
		default:
			return left <= 0 || !walls.Passed().Add(after).Before(s.ExpiresAt)
		}
	})
}

// SecretID tells a secret from all others, and is no help in finding it. Zero is none.
type SecretID uint64

// SecretIDsSince is the version from which a download URL, or an export's S3 credentials, work only while the secret does to which they were given.
const SecretIDsSince base.Version = 7

// SecretID returns the id of the secret by which a [View] found a key.
func (k *Key) SecretID() SecretID { return secretID(k.Hash) }

func secretID(hash [32]byte) SecretID { return SecretID(binary.BigEndian.Uint64(hash[:])) }

// KeyOpenedBy is [View.Key] for a secret's id.
func (v *View) KeyOpenedBy(id SecretID) *Key {
	for hash, k := range v.keys {
		if secretID(hash) == id {
			return k
		}
	}
	return nil
}

// bySecret indexes the keys that have not expired. An old secret finds a copy of its key that has its own hash, so that looking that up again shows when it has ended.
func bySecret(keys []Key) map[[32]byte]*Key {
	found := make(map[[32]byte]*Key, len(keys))
	for i, k := range keys {
		if k.Expired {
			continue
		}
		found[k.Hash] = &keys[i]
		for _, old := range k.OldSecrets {
			k.Hash = old.Hash
			found[old.Hash] = new(k)
		}
	}
	return found
}
