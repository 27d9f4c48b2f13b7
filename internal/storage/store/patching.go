package store

import (
	"encoding/binary"
	"hash/maphash"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// patchesSince is the first version whose releases can read patches. Each node decides for itself which writes become one.
	patchesSince base.Version = 6
	// A patch makes reads look further, so it is used only if it saves half of the record, and leastSavedBytes more.
	leastSavedBytes = 64
	// mostUnflushedPatches bounds the patches that lie on a row from between two flushes. A flush makes one of them all.
	mostUnflushedPatches = 16
)

// Patch implements [statemachine.Patcher]. The buffer and the row cache keep the whole record, and only the database gets a patch.
func (b *Buffer) Patch(key string, value []byte, change statemachine.Change) {
	known := statemachine.Splice{Base: change.Base, OldBytes: len(change.Old), NewBytes: len(change.New)}
	b.set(key, value, b.patchFor(key, value, known, func(dst []byte, mostBytes int) ([]byte, bool) {
		return change.Table.AppendSplice(dst, change.Old, change.New, mostBytes)
	}))
}

// Splice implements [statemachine.Splicer], likewise.
func (b *Buffer) Splice(key string, value []byte, splice statemachine.Splice) {
	b.set(key, value, b.patchFor(key, value, splice, func(dst []byte, _ int) ([]byte, bool) { return append(dst, splice.Script...), true }))
}

// takesPatches is false for a damaged store, where a whole row is the way to get a bad block out of a read's way.
func (s *Store) takesPatches() bool {
	return !s.cfg.Damaged && s.cfg.Version != nil && s.cfg.Version() >= patchesSince
}

// patchFor returns what makes a record from the one that the database has, or nil if it should be written whole.
func (b *Buffer) patchFor(key string, value []byte, change statemachine.Splice, appendScript func(dst []byte, mostBytes int) ([]byte, bool)) []byte {
	mostBytes := len(value)/2 - leastSavedBytes
	if mostBytes <= 0 || !b.store.takesPatches() {
		return nil
	}
	earlier, buffered := b.writes[key]
	if buffered && earlier.patch == nil {
		return nil
	}
	var timestamp [timestampBytes]byte
	binary.BigEndian.PutUint64(timestamp[:], uint64(change.Base))
	p := patch{base: nameOf(timestamp[:]), baseRowBytes: change.OldBytes, checksum: checksumOf(value), head: value[:len(value)-change.NewBytes]}
	const usualBytes = 64
	encoded, ok := appendScript(p.append(make([]byte, 0, usualBytes)), mostBytes)
	if ok && buffered {
		encoded, ok = appendComposed(make([]byte, 0, usualBytes), earlier.patch, encoded)
	}
	if !ok || len(encoded) > mostBytes {
		return nil
	}
	return encoded
}

// patchCounts has how many patches each row has been given since the last flush ended, or it was last written whole for that reason.
type patchCounts struct {
	seed maphash.Seed

	mu     sync.Mutex
	byHash map[uint32]uint8
}

func newPatchCounts() *patchCounts {
	return &patchCounts{seed: maphash.MakeSeed(), byHash: map[uint32]uint8{}}
}

// limit counts the patches of a batch, and takes away those that are too many. It returns the size of what is left to write.
func (c *patchCounts) limit(writes []keyedWrite) (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range writes {
		w := &writes[i]
		if w.patch != nil && !c.admit(w.key) {
			w.patch = nil
		}
		bytes += w.storedBytes()
	}
	return bytes
}

func (w *keyedWrite) storedBytes() int {
	if w.patch != nil {
		return len(w.key) + len(w.patch)
	}
	return len(w.key) + len(w.value)
}

func (c *patchCounts) admit(key string) bool {
	hash := uint32(maphash.String(c.seed, key))
	if c.byHash[hash] == mostUnflushedPatches {
		delete(c.byHash, hash)
		return false
	}
	c.byHash[hash]++
	return true
}

func (c *patchCounts) reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byHash = map[uint32]uint8{}
}
