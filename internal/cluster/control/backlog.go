package control

import (
	"iter"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The pace of repair is measured over the last two minutes, which allows for copying a range over a slow link.
const backlogEvery, backlogSamples = 2 * time.Second, 60

// replication is how many whole replicas a range has and lacks, and the bytes of each that it lacks.
type replication struct {
	held, missing int
	bytes         int64
}

// backlogLog has the bytes that repair has copied in each interval of backlogEvery, since it last had none to copy.
// Only a replica that a range has gained counts, since a backlog also shrinks when rows or tables are deleted.
type backlogLog struct {
	lacking map[base.RangeID]replication // at the last sample
	copied  []int64
}

func (b backlogLog) with(ranges iter.Seq2[base.RangeID, replication]) backlogLog {
	next, copied := backlogLog{lacking: map[base.RangeID]replication{}}, int64(0)
	for id, r := range ranges {
		was := b.lacking[id]
		copied += int64(min(max(r.held-was.held, 0), was.missing)) * was.bytes
		if r.missing > 0 {
			next.lacking[id] = r
		}
	}
	if len(b.lacking) > 0 && len(next.lacking) > 0 {
		next.copied = base.KeepLast(b.copied, backlogSamples, copied)
	}
	return next
}

// rate returns the bytes that are rebuilt in a second.
func (b backlogLog) rate() int64 {
	var total int64
	for _, copied := range b.copied {
		total += copied
	}
	return int64(float64(total) / (float64(max(len(b.copied), 1)) * backlogEvery.Seconds()))
}

// replications yields the ranges that repair can work on. A replica whose node may yet return to it is not missing. The caller holds l.mu.
func (l *Leader) replications(s situation) iter.Seq2[base.RangeID, replication] {
	return func(yield func(base.RangeID, replication) bool) {
		stays, down := map[base.NodeID]bool{}, setOf(l.outages.Ranges)
		for _, n := range s.storage {
			stays[n.ID] = !l.leaving(n)
		}
		for _, r := range s.ranges {
			id, held := r.Descriptor.ID, 0
			for _, member := range r.Descriptor.Replicas {
				if holds := !member.Learner || member.Demoted || r.Descriptor.Voters() == 1; holds && stays[member.ID.Node()] {
					held++
				}
			}
			if r.Remnant || down[id] {
				continue
			}
			state := replication{held: held, missing: max(s.want(r)-held, 0)}
			if state.missing > 0 {
				state.bytes = l.reportOf(id).bytes
			}
			if !yield(id, state) {
				return
			}
		}
	}
}

// backlog counts the replicas that must be copied whole. The caller holds l.mu.
func (l *Leader) backlog(s situation) meta.Backlog {
	b := meta.Backlog{Rate: l.backlogs.rate()}
	for _, r := range l.replications(s) {
		b.Replicas += r.missing
		b.Bytes += int64(r.missing) * r.bytes
	}
	return b
}

func (l *Leader) sampleBacklog() {
	s := l.situation()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backlogs = l.backlogs.with(l.replications(s))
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
