package upkeep

import (
	"time"

	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// loadEvery is the time over which a replica's load is measured.
const loadEvery = 2 * time.Second

// replicaStats is what the keeper last saw of a replica.
type replicaStats struct {
	progress uint64
	report   ranges.Report // empty for the meta group
	sighted  sightings

	requests int64
	loadAt   time.Duration
	load     int64 // requests a second
}

func newReplicaStats(r *replica.Replica, now time.Duration) *replicaStats {
	w := &replicaStats{loadAt: now}
	w.inspect(r)
	return w
}

// quiet reports whether the replica has had no activity since the last update, and so needs no
// visit. Thousands of replicas may be quiet, so it reads only one word of the replica's memory.
func (w *replicaStats) quiet(r *replica.Replica) bool {
	return w.load == 0 && !w.report.InFlight && w.progress == r.Progress()
}

func (w *replicaStats) update(r *replica.Replica, now time.Duration) {
	if w.progress != r.Progress() {
		w.inspect(r)
	}
	if since := now - w.loadAt; since >= loadEvery {
		requests := r.Requests.Total()
		w.load = int64(float64(requests-w.requests) / since.Seconds())
		w.requests, w.loadAt = requests, now
	}
}

// divisibleLoad leaves out the hottest key, which no split can relieve. Each split would only pause that key, and send its clients to a new leader.
func (w *replicaStats) divisibleLoad(r *replica.Replica) int64 {
	if w.load <= hotLoad {
		return w.load
	}
	return int64(float64(w.load) * (1 - r.Requests.HottestShare()))
}

func (w *replicaStats) inspect(r *replica.Replica) {
	w.progress = r.Progress()
	r.Inspect(func(m statemachine.Machine) {
		if rng, ok := m.(*ranges.Range); ok {
			w.report = rng.Report()
		}
	})
}
