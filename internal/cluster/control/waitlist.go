package control

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// exportsPerDay is how many exports a partner may create at once, and then in each day. Each leaves a record
// in the meta group for good, so that its URL never answers anything but 410 again.
const exportsPerDay = 10_000

// applicant is the exports that one request has asked for. They count as one download.
type applicant struct {
	id     meta.ExportID
	tables []base.TableID
	lease  time.Duration
}

// waitlist holds the exports that have been admitted, but are still waiting for their instant or for their entry in the catalog.
// Without it, each request of a rush would be judged as if it were the only one.
type waitlist struct {
	mu      sync.Mutex
	waiting []applicant
	rations map[meta.KeyID]*rate.Limiter // only within judge
}

// enter calls judge for one request at a time. The applicant that judge returns, if any, is on the waitlist until it leaves.
func (b *waitlist) enter(judge func(others []applicant) *applicant) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	admitted := judge(slices.Clone(b.waiting))
	if admitted == nil {
		return func() {}
	}
	b.waiting = append(b.waiting, *admitted)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.IndexFunc(b.waiting, func(a applicant) bool { return a.id == admitted.id })
		b.waiting = slices.Delete(b.waiting, i, i+1)
	}
}

// ration counts some exports against their partner's share, or refuses them. Only a judge may call it.
func (b *waitlist) ration(partner *meta.Key, exports int) *base.Error {
	const every = 24 * time.Hour / exportsPerDay
	if b.rations == nil {
		b.rations = map[meta.KeyID]*rate.Limiter{}
	}
	if b.rations[partner.ID] == nil {
		b.rations[partner.ID] = rate.NewLimiter(rate.Every(every), exportsPerDay)
	}
	if b.rations[partner.ID].AllowN(time.Now(), exports) {
		return nil
	}
	refusal := base.Errorf(base.Busy, "key %q is at its limit of %d new exports a day", partner.Name, exportsPerDay)
	refusal.RetryAfter = every
	return refusal
}
