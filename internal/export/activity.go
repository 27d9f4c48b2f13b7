package export

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// activity gathers how exports are being used, for the meta group's idle limit and its forecasts.
type activity struct {
	mu   sync.Mutex
	uses map[meta.ExportID]*use
}

// use is what one export's requests have done on this node since the last report.
type use struct {
	active  bool
	sent    int64
	stalled time.Duration

	requests, writing int       // requests in progress, and how many of those are writing to their clients
	since             time.Time // when either count last changed
}

// settle adds up the time since the last change. An export counts as
// stalled while it has requests and none of them is writing to its client.
func (u *use) settle(now time.Time) {
	if u.requests > 0 && u.writing == 0 {
		u.stalled += now.Sub(u.since)
	}
	u.since = now
}

func (a *activity) change(id meta.ExportID, f func(*use)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.uses == nil {
		a.uses = map[meta.ExportID]*use{}
	}
	if a.uses[id] == nil {
		a.uses[id] = new(use)
	}
	f(a.uses[id])
}

// note records that an export is in use, even if sentBytes is zero.
func (a *activity) note(id meta.ExportID, sentBytes int64) {
	a.change(id, func(u *use) { u.active, u.sent = true, u.sent+sentBytes })
}

// count adds to the numbers of an export's requests, and of those that are writing to their clients.
func (a *activity) count(id meta.ExportID, requests, writing int) {
	a.change(id, func(u *use) {
		u.settle(time.Now())
		u.requests, u.writing = u.requests+requests, u.writing+writing
	})
}

func (a *activity) take() (list []meta.Activity) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, u := range a.uses {
		u.settle(time.Now())
		if u.active {
			list = append(list, meta.Activity{Export: id, SentBytes: u.sent, Stalled: u.stalled})
			u.active, u.sent, u.stalled = false, 0, 0
		}
		if u.requests == 0 {
			delete(a.uses, id)
		}
	}
	return list
}
