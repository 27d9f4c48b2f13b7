package export

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// entitlement is the earliest instant whose rows a client may be sent, besides those of its export.
// The zero value allows none, so that client is never sent patches.
type entitlement base.Timestamp

func (e entitlement) covers(ts base.Timestamp) bool { return e != 0 && ts >= base.Timestamp(e) }

// entitlements knows since when each key has existed, at the latest.
//
// An instant at or above a view's ceiling is cut after that view. So any key in the view could have exported it, if it
// may export the table at all, which never changes. A node that starts late or misses a view only errs on the safe side.
type entitlements struct {
	mu      sync.Mutex
	version meta.CatalogVersion
	keys    map[meta.KeyID]entitlement
}

func (e *entitlements) learn(v *meta.View) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.keys != nil && v.Version <= e.version {
		return
	}
	keys := make(map[meta.KeyID]entitlement, len(v.Keys))
	for _, key := range v.Keys {
		if keys[key.ID] = e.keys[key.ID]; keys[key.ID] == 0 {
			keys[key.ID] = entitlement(v.Ceiling)
		}
	}
	e.keys, e.version = keys, v.Version
}

func (e *entitlements) of(key meta.KeyID) entitlement {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.keys[key]
}
