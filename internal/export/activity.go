package export

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/meta"
)

// activity gathers which exports are in use, for the meta group's idle limit.
type activity struct {
	mu   sync.Mutex
	sent map[meta.ExportID]int64
}

// note records that an export is in use, even if sentBytes is zero.
func (a *activity) note(id meta.ExportID, sentBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.sent == nil {
		a.sent = map[meta.ExportID]int64{}
	}
	a.sent[id] += sentBytes
}

func (a *activity) take() []meta.Activity {
	a.mu.Lock()
	defer a.mu.Unlock()
	var list []meta.Activity
	for id, sent := range a.sent {
		list = append(list, meta.Activity{Export: id, SentBytes: sent})
	}
	clear(a.sent)
	return list
}
