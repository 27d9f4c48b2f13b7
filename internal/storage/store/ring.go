package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// An entry is a header, the key and the value, padded to entryAlign. The header has three
	// 16-bit lengths: of the whole entry, of the key and of the value. An entry without a key is only padding.
	entryHeaderLen = 6
	entryAlign     = 8
	// usedMark is in the first length, which is a multiple of entryAlign. It says that the entry has been read since it took its place.
	usedMark = 1
	// mostSpared bounds the entries that are moved to make room for one.
	mostSpared = 8

	// A slot of the index is 32 bits: some of the key's hash, which are never all zero, and the entry's offset over entryAlign.
	slotLen      = 4
	offsetBits   = 20
	maxRingBytes = entryAlign << offsetBits
	// A key's slot is in one bucket, which is one line of the processor's cache.
	bucketLen = 64
	// The index is one part in indexShare of the memory. That is a slot for every 60 bytes of entries.
	indexShare  = 16
	indexGrowth = 4
)

// ring is a cache of small values in a fixed piece of memory. New entries overwrite the oldest, except that one
// which has been read stays for another lap, as in the CLOCK algorithm. See journal/second-chance.md. A value that
// fits where its key's last one was takes no new room, so a table that fits stays whole however often it is written.
//
// Every slot in use leads to a whole entry, and no two lead to the same key. It is not safe for concurrent use.
type ring struct {
	hash    func(key []byte) uint64
	index   []byte // it grows with the entries, so that a few rows touch few pages
	entries []byte
	head    int // where the next entry goes
	tail    int // the oldest entry, or the end if none lies after head
	lapped  bool
}

// newRing takes zeroed memory, of at most maxRingBytes, that is a multiple of indexShare buckets.
func newRing(memory []byte, hash func(key []byte) uint64) ring {
	split := len(memory) / indexShare
	return ring{hash: hash, index: memory[:bucketLen:split], entries: memory[split:], tail: len(memory) - split}
}

// entry is a ring's memory from the start of an entry on.
type entry []byte

func (e entry) size() int   { return int(binary.LittleEndian.Uint16(e) &^ usedMark) }
func (e entry) used() bool  { return e[0]&usedMark != 0 }
func (e entry) key() []byte { return e[entryHeaderLen:][:binary.LittleEndian.Uint16(e[2:])] }
func (e entry) value() []byte {
	return e[entryHeaderLen+len(e.key()):][:binary.LittleEndian.Uint16(e[4:])]
}

func (e entry) setLengths(size, key, value int) {
	binary.LittleEndian.PutUint16(e, uint16(size))
	binary.LittleEndian.PutUint16(e[2:], uint16(key))
	binary.LittleEndian.PutUint16(e[4:], uint16(value))
}

func entrySize(key string, valueLen int) int {
	return (entryHeaderLen + len(key) + valueLen + entryAlign - 1) / entryAlign * entryAlign
}

// bucket returns where a hash's slot may be, and the bits of the hash that it has. It ignores the top 16 bits.
func (r *ring) bucket(hash uint64) (slots []byte, tag uint32) {
	at := uint64(uint32(hash)) * uint64(len(r.index)/bucketLen) >> 32
	return r.index[at*bucketLen:][:bucketLen], max(uint32(hash>>32)<<offsetBits, 1<<offsetBits)
}

// find returns a key's slot and entry, or nils.
func (r *ring) find(hash uint64, key string) (slot []byte, _ entry) {
	for slots, tag := r.bucket(hash); len(slots) > 0; slots = slots[slotLen:] {
		if offset := binary.LittleEndian.Uint32(slots) ^ tag; offset < 1<<offsetBits {
			if e := entry(r.entries[offset*entryAlign:]); string(e.key()) == key {
				return slots[:slotLen], e
			}
		}
	}
	return nil, nil
}

// get returns a key's value, which lasts until the next change, or nil.
func (r *ring) get(hash uint64, key string) []byte {
	if _, e := r.find(hash, key); e != nil {
		e[0] |= usedMark
		return e.value()
	}
	return nil
}

func (r *ring) delete(hash uint64, key string) {
	slot, _ := r.find(hash, key)
	clear(slot)
}

// hasRoom reports whether a new entry would leave all others in place.
func (r *ring) hasRoom(key string, valueLen int) bool {
	return !r.lapped && r.head+entrySize(key, valueLen) <= len(r.entries)
}

// put returns the place for a key's value, for the caller to fill.
// The key is not empty, and the entry is smaller than both 64 KiB and the ring.
func (r *ring) put(hash uint64, key string, valueLen int) []byte {
	size := entrySize(key, valueLen)
	slot, e := r.find(hash, key)
	if e != nil && size <= e.size() {
		binary.LittleEndian.PutUint16(e[4:], uint16(valueLen))
		return e.value()
	}
	clear(slot)
	offset := r.allocate(size)
	e = r.entries[offset:]
	e.setLengths(size, len(key), valueLen)
	copy(e.key(), key)
	for len(r.index) < cap(r.index) && r.head > (indexShare-1)*len(r.index) {
		r.growIndex()
	}
	r.link(hash, offset)
	return e.value()
}

func (r *ring) link(hash uint64, offset int) {
	slots, tag := r.bucket(hash)
	binary.LittleEndian.PutUint32(r.vacancy(slots), tag|uint32(offset/entryAlign))
}

func offsetIn(slot []byte) int {
	return int(binary.LittleEndian.Uint32(slot)%(1<<offsetBits)) * entryAlign
}

func isFree(slot []byte) bool { return binary.LittleEndian.Uint32(slot) == 0 }

// growIndex moves to the next of the sizes that lead up to the whole index. It reads the key of every entry.
func (r *ring) growIndex() {
	old, buckets := bytes.Clone(r.index), cap(r.index)/bucketLen
	for buckets/indexGrowth > len(old)/bucketLen {
		buckets /= indexGrowth
	}
	clear(r.index)
	r.index = r.index[:buckets*bucketLen]
	for slot := range slices.Chunk(old, slotLen) {
		if !isFree(slot) {
			r.link(r.hash(entry(r.entries[offsetIn(slot):]).key()), offsetIn(slot))
		}
	}
}

// vacancy returns a free slot of a bucket, or else the one with the oldest entry.
func (r *ring) vacancy(slots []byte) (best []byte) {
	for least := len(r.entries); len(slots) > 0; slots = slots[slotLen:] {
		if isFree(slots) {
			return slots
		}
		if ahead := (offsetIn(slots) - r.head + len(r.entries)) % len(r.entries); ahead < least {
			best, least = slots, ahead
		}
	}
	return best
}

// allocate evicts or moves the entries that are in the way of a new one, and returns its offset.
func (r *ring) allocate(size int) (offset int) {
	for spared := 0; r.tail-r.head < size; {
		if r.tail == len(r.entries) {
			r.beginLap()
			continue
		}
		e := entry(r.entries[r.tail:])
		slot, length := r.slotOf(r.tail), e.size()
		if slot != nil && e.used() && spared < mostSpared {
			r.moveToHead(slot, e[:length])
			spared++
		} else {
			clear(slot)
		}
		r.tail += length
	}
	offset, r.head = r.head, r.head+size
	return offset
}

func (r *ring) beginLap() {
	if r.head < len(r.entries) {
		entry(r.entries[r.head:]).setLengths(len(r.entries)-r.head, 0, 0)
	}
	r.head, r.tail, r.lapped = 0, 0, true
}

// moveToHead makes the oldest entry the newest. The two places may overlap.
func (r *ring) moveToHead(slot []byte, oldest entry) {
	oldest[0] &^= usedMark
	tag := binary.LittleEndian.Uint32(slot) >> offsetBits << offsetBits
	binary.LittleEndian.PutUint32(slot, tag|uint32(r.head/entryAlign))
	r.head += copy(r.entries[r.head:], oldest)
}

// slotOf returns the slot that leads to the entry at an offset, or nil if that has been replaced or deleted.
func (r *ring) slotOf(offset int) []byte {
	slots, tag := r.bucket(r.hash(entry(r.entries[offset:]).key()))
	for its := tag | uint32(offset/entryAlign); len(slots) > 0; slots = slots[slotLen:] {
		if binary.LittleEndian.Uint32(slots) == its {
			return slots[:slotLen]
		}
	}
	return nil
}
