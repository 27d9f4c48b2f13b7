package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang/snappy"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// Buffers that wait for room may have this part of [Config.CacheBytes]. Beyond that the limit on history gives way, and not live writes.
	waitingPart = 4
	// They may always have leastWaitingBytes, which holds the rows and the history of the largest transaction.
	leastWaitingBytes = 32 << 20
	// The store reaches its [SoftLimit], and then its [HardLimit], once they have these parts of what they may.
	softLimitPart, hardLimitPart = 8, 2
	// longestHardLimit is time enough to end an instant. If that cannot be done, live writes come before the limit.
	longestHardLimit = 5 * time.Second
	// filesAge is how long a measurement of history's files stands, unless a flush has added to them.
	filesAge = 10 * time.Millisecond
	// sampleBytes of a buffer's history are compressed, to tell how much room all of it needs.
	sampleBytes = 8 * blockBytes
)

// Backpressure says how near a burst of writes has come to making the limit on history give way.
type Backpressure uint8

// The degrees of backpressure.
const (
	NoBackpressure Backpressure = iota
	SoftLimit                   // large writes should wait
	HardLimit                   // all writes should
)

// quota keeps history's files within a limit, by keeping buffers and imports waiting for which they have no room.
type quota struct {
	limit       atomic.Int64 // zero for none
	limited     atomic.Bool
	hardLimitAt atomic.Pointer[time.Time] // nil unless this backpressure has come so far

	mu       sync.Mutex
	waiting  claim // of all the buffers that have been refused
	files    int64
	measured time.Time
	flushed  uint64 // how far flushes had come by then
}

// claim is what a buffer that waits for room holds.
type claim struct{ memory, fileBytes int64 }

// SetHistoryLimit replaces [Config.HistoryBytes] as the limit that [Buffer.Admit] keeps to.
func (s *Store) SetHistoryLimit(bytes int64) {
	q := &s.quota
	q.limit.Store(max(bytes, 1))
	if q.limited.Load() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if s.historyRoom() >= q.waiting.fileBytes {
			q.limited.Store(false)
			q.hardLimitAt.Store(nil)
		}
	}
}

// Backpressure is [NoBackpressure] unless much history lacks room. Backpressure stands until [Store.SetHistoryLimit] finds room, and reaches the hard limit only once.
func (s *Store) Backpressure() Backpressure {
	if !s.quota.limited.Load() {
		return NoBackpressure
	}
	if at := s.quota.hardLimitAt.Load(); at != nil && time.Since(*at) < longestHardLimit {
		return HardLimit
	}
	return SoftLimit
}

// WaitingHistoryBytes estimates how much the history that waits for room would take in files.
func (s *Store) WaitingHistoryBytes() int64 {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	return s.quota.waiting.fileBytes
}

func (s *Store) mostWaitingBytes() int64 { return max(s.cfg.CacheBytes/waitingPart, leastWaitingBytes) }

// historyRoom returns how much more history the files may be given. The caller holds the quota's lock.
func (s *Store) historyRoom() int64 {
	q := &s.quota
	admitted := s.unflushed.admittedAfter(s.fresh.flushed.Load()) // first, so that a flush in between is counted twice and not missed
	if now := s.fresh.flushed.Load(); now != q.flushed || time.Since(q.measured) >= filesAge {
		q.files, q.measured, q.flushed = s.heldTableBytes(), time.Now(), now
	}
	return q.limit.Load() - q.files - s.runs.Bytes() - admitted
}

// Admit reports whether the files have room for a finished import's history. If they have, that room is taken.
func (im *Import) Admit() bool {
	s, q := im.store, &im.store.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	if im.history > im.admitted && q.limit.Load() != 0 && im.history > s.historyRoom() {
		return false
	}
	s.unflushed.admitted.Add(im.history - im.admitted)
	im.admitted = im.history
	return true
}

// AwaitRoom waits until [Import.Admit] says yes, or for as long as a repair may be put off. Meanwhile the import counts as waiting history.
func (im *Import) AwaitRoom(ctx context.Context) {
	s := im.store
	count := func(bytes int64) {
		s.quota.mu.Lock()
		defer s.quota.mu.Unlock()
		s.quota.waiting.fileBytes += bytes
		s.unflushed.bytes.Add(bytes)
	}
	count(im.history)
	defer count(-im.history)
	ctx, cancel := context.WithTimeout(ctx, longestOvershoot)
	defer cancel()
	for !im.Admit() {
		if wait.For(ctx, OvershootPause) != nil {
			return
		}
	}
}

// leaveRoom gives up the room that an import has taken. If it was committed, the files have its history now.
func (im *Import) leaveRoom() {
	q := &im.store.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	im.store.unflushed.admitted.Add(-im.admitted)
	im.admitted, q.measured = 0, time.Time{}
}

// Admit reports whether the files have room for the buffer's history. If they have, that
// room is taken, and the caller must Commit. Otherwise it should go on buffering, and ask again.
func (b *Buffer) Admit() bool {
	s, q := b.store, &b.store.quota
	if b.history == 0 || q.limit.Load() == 0 {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	b.restate(claim{})
	if room := s.historyRoom(); b.history > room {
		need := claim{int64(b.bytes), b.packedHistory()}
		wanted, most := q.waiting.memory+need.memory, s.mostWaitingBytes()
		if need.fileBytes > room && wanted > most/softLimitPart {
			q.limited.Store(true)
			if wanted > most/hardLimitPart && q.hardLimitAt.Load() == nil {
				q.hardLimitAt.Store(new(time.Now()))
			}
		}
		if need.fileBytes > room && wanted <= most {
			b.restate(need)
			return false
		}
	}
	b.admit()
	return true
}

// admit counts the buffer's history as on its way to the files.
func (b *Buffer) admit() {
	b.store.unflushed.admitted.Add(b.history - b.admitted)
	b.admitted = b.history
}

// restate replaces the buffer's claim. The caller holds the quota's lock.
func (b *Buffer) restate(c claim) {
	all := &b.store.quota.waiting
	all.memory += c.memory - b.claim.memory
	all.fileBytes += c.fileBytes - b.claim.fileBytes
	b.claim = c
}

// withdraw ends the buffer's wait for room, if it is waiting.
func (b *Buffer) withdraw() {
	b.sampledAt = 0
	if b.claim != (claim{}) {
		b.store.quota.mu.Lock()
		defer b.store.quota.mu.Unlock()
		b.restate(claim{})
	}
}

// packedHistory estimates the size of the buffer's history after compression. It takes a new sample once that has grown by a quarter.
func (b *Buffer) packedHistory() int64 {
	if b.history > b.sampledAt+b.sampledAt/4 {
		var sample []byte
		for key, w := range b.writes {
			if isHeld(key) {
				sample = append(append(sample, key...), w.value[:min(len(w.value), sampleBytes)]...)
				if len(sample) >= sampleBytes {
					break
				}
			}
		}
		b.sampledAt, b.packing = b.history, packingOf(sample)
	}
	return int64(b.packing * float64(b.history))
}

// packingOf returns the part of its size that some data would take in the store's files.
func packingOf(data []byte) float64 {
	packed := 0
	for block := range slices.Chunk(data, blockBytes) {
		size := len(snappy.Encode(nil, block))
		if size > len(block)-len(block)/8 { // Pebble stores a block as it is for so small a gain
			size = len(block)
		}
		packed += size
	}
	return float64(packed) / float64(max(len(data), 1))
}

// CommitReleases commits just the buffer's deletions of history, so that their room can come back while the other writes wait for it.
// If there are any, one record goes into the same batch. With that the owner can tell, after a crash, that they ran ahead of the rest.
func (b *Buffer) CommitReleases(key string, value []byte) (committed bool) {
	releases := b.store.NewBuffer()
	var others []statemachine.Interval
	for _, in := range b.cleared {
		if isHeld(in.Start) {
			releases.DeleteRange(in.Start, in.End)
		} else {
			others = append(others, in)
		}
	}
	if len(releases.cleared) == 0 {
		return false
	}
	releases.Set(key, value)
	releases.Commit()

	writes, bytes, history := map[string]write{}, 0, int64(0)
	for _, w := range b.sorted(func(string) bool { return true }) {
		writes[w.key], bytes = write{w.value, len(others), w.patch}, bytes+len(w.key)+len(w.value)
		if isHeld(w.key) {
			history += int64(len(w.key) + len(w.value))
		}
	}
	b.withdraw()
	b.store.unflushed.bytes.Add(history - b.history)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes, b.cleared, b.released, b.bytes, b.history = writes, others, nil, bytes, history
	return true
}
