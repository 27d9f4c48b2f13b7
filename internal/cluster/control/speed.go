package control

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	sampleEvery = 2 * time.Second
	// A speed is averaged over about this many samples. It is trusted for a forecast once it has that many.
	samplesAveraged = 5
	// An export is held back by the cluster if some node keeps it waiting for this part of the time.
	stalledPart = 0.5
)

// speed follows how fast one export is being downloaded, and what holds it back.
type speed struct {
	sent  int64   // with what earlier leaders counted
	rate  int64   // in the last sample
	rates []int64 // of the last minute, from when the download began to move

	samples     int // taken since the download last began to move
	meanRate    float64
	meanStalled float64     // the part of the time, on the node that kept it waiting longest
	stalledOn   base.NodeID // in the last sample

	// The sample that is being taken.
	began     time.Time
	beganWith int64
	stalled   map[base.NodeID]time.Duration
}

func (s *speed) note(node base.NodeID, a meta.Activity) {
	s.sent += a.SentBytes
	if s.stalled == nil {
		s.stalled = map[base.NodeID]time.Duration{}
	}
	s.stalled[node] += a.Stalled
}

// sample ends the present sample, if it is due. active is when the client last did anything.
func (s *speed) sample(now, active time.Time) {
	since := now.Sub(s.began)
	if s.began.IsZero() {
		s.began = now
		return
	} else if since < sampleEvery {
		return
	}
	var longest time.Duration
	for node, stalled := range s.stalled {
		if stalled > longest {
			longest, s.stalledOn = stalled, node
		}
	}
	s.rate = int64(float64(s.sent-s.beganWith) / since.Seconds())
	s.rates = base.KeepLast(s.rates, int(time.Minute/sampleEvery), s.rate)
	if slices.Max(s.rates) == 0 {
		s.rates = nil
	}
	switch {
	case s.stalled != nil || s.samples > 0 && now.Sub(active) < samplesAveraged*sampleEvery:
		s.samples++
		weight := 1 / float64(min(s.samples, samplesAveraged))
		s.meanRate += weight * (float64(s.rate) - s.meanRate)
		s.meanStalled += weight * (float64(longest)/float64(since) - s.meanStalled)
	default:
		s.samples, s.meanRate, s.meanStalled = 0, 0, 0
	}
	s.began, s.beganWith, s.stalled = now, s.sent, nil
}

func (s *speed) minuteRate() int64 {
	var sum int64
	for _, rate := range s.rates {
		sum += rate
	}
	return sum / int64(max(len(s.rates), 1))
}

// carryOn takes over the counts of the last leader. Without them, a download that confirms nothing would seem to have all of its file yet to fetch,
// and one whose node was cut off together with that leader would seem idle.
func (l *Leader) carryOn(counts []meta.Sent) {
	for _, count := range counts {
		r := lookup(l.exports, count.ID)
		r.speed.sent, r.speed.beganWith, r.via = count.Bytes, count.Bytes, slices.Clone(count.Via)
		r.forgiven, r.loggedForgiven = count.Forgiven, count.Forgiven > 0
		r.loggedIdle = count.Idle
		if count.Idle > 0 || r.loggedForgiven {
			r.lived = l.presence.now()
			r.active = r.lived.Add(-count.Idle)
		}
	}
}

// countsToLog returns the exports' counts for the next leader and for their deliveries, or nil if the log has them already.
func (l *Leader) countsToLog(active []meta.Export, logged []meta.Sent, version base.Version) (counts []meta.Sent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ended := maps.Clone(l.exports)
	for _, e := range active {
		if r := l.exports[e.ID]; r != nil {
			count := meta.Sent{ID: e.ID, Bytes: r.speed.beganWith, Via: slices.Clone(r.via)} // the bytes change only once a sample
			if version >= idleSince {
				count.Idle, count.Forgiven = r.idleToLog(&e, l.presence.now()), r.forgivenToLog(l.presence.now())
			}
			r.loggedForgiven = r.loggedForgiven || count.Forgiven > 0
			r.loggedIdle = max(r.loggedIdle, count.Idle)
			if count.Bytes > 0 || count.Via != nil || r.loggedIdle > 0 || r.loggedForgiven {
				counts = append(counts, count)
			}
		}
		delete(ended, e.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(ended)) {
		if sent := ended[id].speed.sent; sent > 0 {
			counts = append(counts, meta.Sent{ID: id, Bytes: sent})
		}
	}
	if slices.EqualFunc(counts, logged, func(a, b meta.Sent) bool {
		return a.ID == b.ID && a.Bytes == b.Bytes && a.Idle == b.Idle && a.Forgiven == b.Forgiven && slices.Equal(a.Via, b.Via)
	}) {
		return nil
	}
	return counts
}

func (s *speed) waitsForCluster() bool { return s.meanStalled >= stalledPart }

// bottleneck returns what holds an export back. The caller holds l.mu.
func (l *Leader) bottleneck(s *speed, storage []meta.Node) meta.Bottleneck {
	diskBound := func(load meta.Load) bool { return load.DiskBound }
	switch slowest := l.nodes[s.stalledOn]; {
	case s.samples == 0:
		return ""
	case !s.waitsForCluster():
		return meta.Link
	case slowest != nil && diskBound(slowest.load) || l.most(storage, diskBound):
		return meta.Disk
	}
	return meta.Cluster
}
