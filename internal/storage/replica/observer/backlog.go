package observer

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// While partners wait for a node's cores, its observers put off applying what they fetch, since a partner needs only the entries
// up to its instant. They go on fetching, so they need no more of a voter's log than otherwise. See journal/passing-the-night.md.
const (
	// longestDelay is how long an entry may wait. It is well under the lag that raises an alert.
	longestDelay = 20 * time.Second
	// Once the cores are free, the delay shrinks this many times as fast as it grew. Dropping it at once would fill them again.
	recoveryRate = 3
	// maxBacklogBytes is what one core applies in about half a second, since a scan of a later instant must wait for that.
	maxBacklogBytes = 1 << 20
	// maxBacklogsBytes bounds those of all observers together.
	maxBacklogsBytes = 64 << 20
	// entryOverhead is about the memory that an entry takes besides its data.
	entryOverhead = 48
)

// delay is how long a node's observers now leave entries unapplied.
type delay struct {
	length time.Duration
	at     time.Duration
}

func (d *delay) advance(now time.Duration, yield bool) {
	if yield {
		d.length = min(d.length+now-d.at, longestDelay)
	} else {
		d.length = max(d.length-recoveryRate*(now-d.at), 0)
	}
	d.at = now
}

// allowance says what may stay in a [backlog]. The zero value allows nothing.
type allowance struct {
	after time.Duration // entries that were fetched later
	bytes int
}

// backlog is an observer with the entries that it has fetched and has yet to apply.
type backlog struct {
	replica Replica
	batches []batch
	bytes   int
}

// batch is the entries of one answer.
type batch struct {
	entries   []raftpb.Entry
	bytes     int
	fetchedAt time.Duration
}

func (b *backlog) isEmpty() bool { return len(b.batches) == 0 }

// last returns the position after which to fetch.
func (b *backlog) last() raftlog.Position {
	if b.isEmpty() {
		return b.replica.Applied()
	}
	entries := b.batches[len(b.batches)-1].entries
	return raftlog.Position{Index: entries[len(entries)-1].Index, Term: entries[len(entries)-1].Term}
}

// lastIndex is that of [backlog.last], and waits for no command.
func (b *backlog) lastIndex() uint64 {
	if b.isEmpty() {
		return b.replica.Progress()
	}
	return b.last().Index
}

// add takes the entries that follow [backlog.last].
func (b *backlog) add(entries []raftpb.Entry, now time.Duration) {
	if len(entries) == 0 {
		return
	}
	added := batch{entries: entries, bytes: int(wire.DataBytes(entries)) + entryOverhead*len(entries), fetchedAt: now}
	b.batches, b.bytes = append(b.batches, added), b.bytes+added.bytes
}

func (b *backlog) exceeds(a allowance) bool {
	return !b.isEmpty() && (b.bytes > a.bytes || b.batches[0].fetchedAt <= a.after)
}

// applyDownTo applies the oldest entries, until the rest may stay.
func (b *backlog) applyDownTo(a allowance) {
	for b.exceeds(a) {
		oldest := b.batches[0]
		b.batches[0] = batch{}
		b.batches, b.bytes = b.batches[1:], b.bytes-oldest.bytes
		b.replica.Follow(oldest.entries)
	}
}
