package raftlog

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/host"
)

// Trim deletes the oldest segments for as long as the log is larger than keepBytes; the segment
// being written always stays. durable gives the index up to which a group's state is safely in the
// store, or zero. Entries up to it that lie in deleted segments are compacted away. All else that is
// needed from those segments is rewritten and synced first.
//
// Trim leaves segments alone if it would have to rewrite more than half of what it deletes: the
// store is then behind, and copying would only stall the appender, again and again.
func (l *Log) Trim(keepBytes int64, durable func(base.RangeID) uint64) error {
	if l.files.err != nil {
		return l.files.err
	}
	candidates, groups := l.trimCandidates(keepBytes, durable)
	for _, step := range planTrim(candidates, l.files.segmentSize) {
		if err := l.raiseFloor(l.files.floor+segmentID(step), groups); err != nil {
			return err
		}
	}
	return nil
}

// Shed is a Trim that appends hardly notice. It takes only the oldest segment, whose file
// the next one will reuse, and only if next to nothing has to be rewritten.
func (l *Log) Shed(durable func(base.RangeID) uint64) error {
	if l.files.err != nil {
		return l.files.err
	}
	oldest, groups := l.trimCandidates(l.Size()-1, durable)
	if len(oldest) == 0 || oldest[0].needed > oldest[0].total/shedRatio {
		return nil
	}
	return l.raiseFloor(l.files.floor+1, groups)
}

// shedRatio is how many bytes Shed must free for each that it rewrites.
const shedRatio = 64

// trimCandidates returns the segments, from the floor on, that must go for the log to come down to keepBytes.
func (l *Log) trimCandidates(keepBytes int64, durable func(base.RangeID) uint64) (candidates []usage, groups []trimmedGroup) {
	f := l.files
	for id, size := f.floor, l.Size(); id < f.active.id && size > keepBytes; id++ {
		candidates = append(candidates, usage{total: f.segments[id].end})
		size -= f.segments[id].end
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	for _, id := range l.storedGroups() {
		g := trimmedGroup{Group: l.Group(id)}
		if id != discardsGroup {
			g.durable = min(max(durable(id), g.compacted.Index), g.last())
		}
		groups = append(groups, g)
		for _, loc := range g.index[g.slot(g.durable+1):] {
			if i := int(loc.segment - f.floor); i < len(candidates) {
				candidates[i].needed += int64(loc.size)
			}
		}
	}
	return candidates, groups
}

type trimmedGroup struct {
	*Group
	durable uint64
}

// usage gives a segment's bytes, and how many of them would have to be rewritten.
type usage struct{ total, needed int64 }

// planTrim picks the longest prefix of the segments that is worth deleting, and cuts it into steps
// that each rewrite about stepBytes at most. It returns the number of segments in each step.
func planTrim(segments []usage, stepBytes int64) (steps []int) {
	var sum usage
	worthwhile := 0
	for i, s := range segments {
		sum = usage{sum.total + s.total, sum.needed + s.needed}
		if 2*sum.needed <= sum.total {
			worthwhile = i + 1
		}
	}
	var rewritten int64
	for i, s := range segments[:worthwhile] {
		rewritten += s.needed
		if i == 0 || rewritten > stepBytes {
			steps, rewritten = append(steps, 0), s.needed
		}
		steps[len(steps)-1]++
	}
	return steps
}

// raiseFloor writes a checkpoint that makes the segments below floor needless, and retires them.
func (l *Log) raiseFloor(floor segmentID, groups []trimmedGroup) error {
	f := l.files
	// If the disk has no room for a new segment, the checkpoint goes into the old one's reserve.
	if err := f.makeRoom(l.Seq()); err != nil && (!host.DiskIsFull(err) || f.next != nil) {
		return err
	}
	l.encoder.begin(l.Seq(), floor, l.marks.all())
	l.encoder.buf = slices.Grow(l.encoder.buf, checkpointBytes(groups, floor)) // growing step by step would hold it twice
	for _, g := range groups {
		if err := l.encodeCheckpoint(g, floor); err != nil {
			return err
		}
	}
	if err := l.commit(true, nil); err != nil {
		return err
	}
	f.retire()
	return nil
}

// checkpointBytes returns a little more than the size of the checkpoints that raise the floor.
func checkpointBytes(groups []trimmedGroup, floor segmentID) (bytes int) {
	const groupBytes, headBytes = 11 * binary.MaxVarintLen64, 3 * binary.MaxVarintLen64
	for _, g := range groups {
		bytes += groupBytes
		for _, loc := range g.index[g.slot(max(g.durable, g.compacted.Index)+1):] {
			if loc.segment < floor {
				bytes += headBytes + int(loc.size)
			}
		}
	}
	return bytes
}

func (l *Log) encodeCheckpoint(g trimmedGroup, floor segmentID) error {
	c := change{
		group:     g.id,
		replica:   g.replica,
		flags:     flagCheckpoint | flagHardState,
		compacted: g.compacted,
		last:      g.last(),
		hardState: g.hardState,
	}
	var indexes []uint64
	var moved []location
	for i, loc := range g.index {
		switch index := g.compacted.Index + 1 + uint64(i); {
		case loc.segment >= floor:
		case index <= g.durable:
			c.compacted = Position{index, loc.term}
		default:
			indexes, moved = append(indexes, index), append(moved, loc)
		}
	}
	l.encoder.change(c, len(moved))
	return l.readEntries(moved, func(i int, encoded []byte) error {
		copy(l.encoder.entry(indexes[i], moved[i].term, len(encoded)), encoded)
		return nil
	})
}
