package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The pace of repair is measured over the last two minutes, which allows for copying a range over a slow link.
const backlogEvery, backlogSamples = 2 * time.Second, 60

// backlogLog has the bytes that repair had left to copy, at intervals of backlogEvery, since it last had none.
type backlogLog []int64

func (b backlogLog) with(bytes int64) backlogLog {
	if bytes == 0 {
		return nil
	}
	return base.KeepLast(b, backlogSamples, bytes)
}

// rate returns the bytes that are rebuilt in a second. A rise counts as no progress, since it comes from a further failure.
func (b backlogLog) rate() int64 {
	var copied int64
	for i := 1; i < len(b); i++ {
		copied += max(b[i-1]-b[i], 0)
	}
	return int64(float64(copied) / (float64(max(len(b)-1, 1)) * backlogEvery.Seconds()))
}

// backlog counts the replicas that must be copied whole. One whose node may yet return to it is not among them. The caller holds l.mu.
func (l *Leader) backlog(s situation) meta.Backlog {
	b, stays := meta.Backlog{Rate: l.backlogs.rate()}, map[base.NodeID]bool{}
	for _, n := range s.storage {
		stays[n.ID] = !l.leaving(n)
	}
	down := setOf(l.outages.Ranges)
	for _, r := range s.ranges {
		missing := s.want(r)
		for _, member := range r.Descriptor.Replicas {
			if holds := !member.Learner || member.Demoted || r.Descriptor.Voters() == 1; holds && stays[member.ID.Node()] {
				missing--
			}
		}
		if missing > 0 && !r.Remnant && !down[r.Descriptor.ID] {
			b.Replicas += missing
			b.Bytes += int64(missing) * l.reportOf(r.Descriptor.ID).bytes
		}
	}
	return b
}

func (l *Leader) sampleBacklog() {
	s := l.situation()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backlogs = l.backlogs.with(l.backlog(s).Bytes)
}

// rangesBehind counts, for each node, the ranges whose leaders say that it has much to catch up on, or in which it has lost its vote. The caller holds l.mu.
func (l *Leader) rangesBehind(s situation) map[base.NodeID]int {
	behind := map[base.NodeID]int{}
	for _, r := range s.ranges {
		reported := l.reportOf(r.Descriptor.ID).behind
		for _, member := range r.Descriptor.Replicas {
			if member.Demoted || slices.Contains(reported, member.ID.Node()) {
				behind[member.ID.Node()]++
			}
		}
	}
	return behind
}
