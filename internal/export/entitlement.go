package export

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// entitlements knows, for each key, a time by which the key already existed.
//
// An instant at or above a view's ceiling is cut after that view was made. So any key in the view could have exported that instant, if
// it may export the table at all, and that right never changes. A node that starts late or misses a view only errs on the safe side.
type entitlements struct {
	mu      sync.Mutex
	version meta.CatalogVersion
	keys    map[meta.KeyID]piece.Entitlement
}

func (e *entitlements) learn(v *meta.View) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.keys != nil && v.Version <= e.version {
		return
	}
	keys := make(map[meta.KeyID]piece.Entitlement, len(v.Keys))
	for _, key := range v.Keys {
		if keys[key.ID] = e.keys[key.ID]; keys[key.ID] == 0 {
			keys[key.ID] = piece.Entitlement(v.Ceiling)
		}
	}
	e.keys, e.version = keys, v.Version
}

func (e *entitlements) of(key meta.KeyID) piece.Entitlement {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.keys[key]
}
