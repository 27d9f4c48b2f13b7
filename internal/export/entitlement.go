package export

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// entitlements knows, for each key, a time by which the key already had its present rights.
//
// An instant at or above a view's ceiling is cut after that view was made. So any key in the view could have exported that instant, if
// it may export the table at all, until it is changed. A node that starts late or misses a view only errs on the safe side.
type entitlements struct {
	mu      sync.Mutex
	version meta.CatalogVersion
	keys    map[meta.KeyID]entitlement
}

type entitlement struct {
	since    piece.Entitlement
	revision uint32
}

func (e *entitlements) learn(v *meta.View) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.keys != nil && v.Version <= e.version {
		return
	}
	keys := make(map[meta.KeyID]entitlement, len(v.Keys))
	for _, key := range v.Keys {
		keys[key.ID] = e.keys[key.ID]
		if keys[key.ID].since == 0 || keys[key.ID].revision != key.Revision {
			keys[key.ID] = entitlement{piece.Entitlement(v.Ceiling), key.Revision}
		}
	}
	e.keys, e.version = keys, v.Version
}

func (e *entitlements) of(key meta.KeyID) piece.Entitlement {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.keys[key].since
}
