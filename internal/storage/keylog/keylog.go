// Package keylog remembers which keys of a range were written between its last few instants.
//
// History cannot tell that, because it has no record of inserts, and is dropped when the earlier
// pin ends. A log lives only in memory, and is not part of the replicated state. If a log has
// been lost, or has grown too long, it reports that it does not know, and exports scan instead.
package keylog

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// A log may have this part of its range's keys, beyond which a scan is as cheap as looking them up, and this part of the rows' size.
	partOfKeys, partOfRows = 4, 256
	leastBytes             = 4 << 10 // which it may always take
	// maxGaps bounds the log of a range that is pinned, but seldom written.
	maxGaps = 256
)

// Log has the keys that were written after each of some instants. Its zero value knows of no instant.
type Log struct {
	gaps       []gap // oldest first, and none is missing in between
	room, used size
}

type size struct{ keys, bytes int }

// gap has the keys that were written after one instant, and not after the next.
type gap struct {
	after  base.Timestamp
	prefix base.Key // of all the range's keys
	count  int
	keys   []byte // the rest of each, after its length; only ever appended to
}

// Begin adds an instant, which must be later than every write and instant so far. The range may shrink afterwards, but not grow.
func (l *Log) Begin(ts base.Timestamp, of base.Extent) {
	l.room = size{int(of.Totals.Rows / partOfKeys), int(of.Totals.In[base.NDJSON].Bytes / partOfRows)}
	l.gaps = append(l.gaps, gap{after: ts, prefix: of.Span.Prefix()})
	l.trim()
}

// Add notes a write at ts. replaced is the version that it replaces, or zero.
func (l *Log) Add(key base.Key, replaced, ts base.Timestamp) {
	i := len(l.gaps) - 1
	for i >= 0 && l.gaps[i].after >= ts {
		i--
	}
	if i < 0 || replaced > l.gaps[i].after { // the gap has the key already, so a hot key takes no more room than any other
		return
	}
	g := &l.gaps[i]
	key, before := key[len(g.prefix):], len(g.keys)
	g.keys = append(binary.AppendUvarint(g.keys, uint64(len(key))), key...)
	g.count++
	l.used = size{l.used.keys + 1, l.used.bytes + len(g.keys) - before}
	l.trim()
}

// trim may drop even the last gap. So once instants stop coming, writes empty the log, and then cost nothing.
func (l *Log) trim() {
	for l.used.bytes > leastBytes && (l.used.keys > l.room.keys || l.used.bytes > l.room.bytes) || len(l.gaps) > maxGaps {
		l.used = size{l.used.keys - l.gaps[0].count, l.used.bytes - len(l.gaps[0].keys)}
		l.gaps = slices.Delete(l.gaps, 0, 1)
	}
}

// Clone returns a copy that may be read while l goes on changing. It shares the keys, and must not be added to.
func (l *Log) Clone() Log { return Log{gaps: slices.Clone(l.gaps)} }

// Between returns, in order, the keys of a span that were written after the earlier of two instants and not after the later. It
// covers only the writes that have been added so far. It reports that it does not know unless the log still has both instants.
func (l *Log) Between(a, b base.Timestamp, span base.Span) (keys []base.Key, known bool) {
	find := func(ts base.Timestamp) int {
		return slices.IndexFunc(l.gaps, func(g gap) bool { return g.after == ts })
	}
	first, end := find(min(a, b)), find(max(a, b))
	if first < 0 || end < 0 {
		return nil, false
	}
	for _, g := range l.gaps[first:end] {
		key := []byte(g.prefix)
		for rest := g.keys; len(rest) > 0; {
			length, width := binary.Uvarint(rest)
			key, rest = append(key[:len(g.prefix)], rest[width:][:length]...), rest[width:][length:]
			if string(key) >= string(span.Start) && string(key) < string(span.End) {
				keys = append(keys, base.Key(key))
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), true
}
