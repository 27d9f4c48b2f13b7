package standing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Room is the memory in which a file's ledger and log are read. Its zero value is ready.
type Room struct {
	ledger, log piece.Frames
	changes     Changes
}

// Changes has, in key order, each key's last write up to an instant.
type Changes []change

type change struct {
	head   uint64 // the key's first bytes, which mostly decide the order
	record []byte
}

func (c Changes) before(key []byte) int {
	return sort.Search(len(c), func(i int) bool {
		own, _ := cutCounted(c[i].record)
		return bytes.Compare(own, key) >= 0
	})
}

// Changes returns those up to an instant, in room. The log's range must have told it of them all.
// It reports false if the log began after the instant, or has ended. One that cannot be read ends.
func (l *Log) Changes(ts base.Timestamp, room *Room) (_ Changes, ok bool) {
	tail, spilled, ended := l.contents()
	if ended || l.From() > ts {
		return nil, false
	}
	if err := l.readSpilled(&room.log, spilled); err != nil {
		l.End()
		return nil, false
	}
	clear(room.changes)
	all := room.changes[:0]
	for frames := room.log; len(frames) > 0; {
		records, _, rest := frames.Cut()
		all, frames = all.appendUpTo(ts, records), rest
	}
	room.changes = all.appendUpTo(ts, tail).lastOfEachKey()
	return room.changes, true
}

func (l *Log) readSpilled(into *piece.Frames, bytes int64) error {
	*into = slices.Grow((*into)[:0], int(bytes))[:bytes]
	if bytes == 0 {
		return nil
	}
	file, err := os.Open(l.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.ReadAt(*into, 0); err != nil {
		return err
	}
	return into.Check(into.PlainLen())
}

func (c Changes) appendUpTo(instant base.Timestamp, records []byte) Changes {
	for len(records) > 0 {
		key, rest := cutCounted(records)
		ts := base.Timestamp(binary.LittleEndian.Uint64(rest))
		_, rest = cutCounted(rest[8:])
		if ts <= instant {
			var head [8]byte
			copy(head[:], key)
			c = append(c, change{binary.BigEndian.Uint64(head[:]), records[:len(records)-len(rest)]})
		}
		records = rest
	}
	return c
}

func (c Changes) lastOfEachKey() Changes {
	slices.SortFunc(c, func(a, b change) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		aKey, aTS, _ := cutRecord(a.record)
		bKey, bTS, _ := cutRecord(b.record)
		return cmp.Or(bytes.Compare(aKey, bKey), cmp.Compare(bTS, aTS))
	})
	return slices.CompactFunc(c, func(a, b change) bool {
		aKey, _ := cutCounted(a.record)
		bKey, _ := cutCounted(b.record)
		return a.head == b.head && bytes.Equal(aKey, bKey)
	})
}
