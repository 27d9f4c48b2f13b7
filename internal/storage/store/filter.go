package store

import (
	"context"
	"hash/maphash"
	"math"
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A key sets four bits of one word. With four keys to a word, the filter lets one absent key in 200 pass.
	keysPerWord    = 4
	minFilterWords = 8 << 10
)

// repeatFilter knows which outcomes the database cannot have. Each transaction asks for its own on
// three replicas, and almost never finds one, which is the database's slowest answer: it tries every level.
//
// It is a Bloom filter, so it cannot forget or grow. When it is full, a scan of the database makes a new one.
// It learns of a key after the database has it, and before the writer's buffer forgets it.
type repeatFilter struct {
	seed maphash.Seed
	full chan struct{} // has a token when a rebuild is due

	mu         sync.RWMutex
	words      bloomWords // nil until the first rebuild ends
	room       int        // for more keys
	rebuilding bool
	meanwhile  []uint64 // the hashes that were added during the rebuild
}

type bloomWords []uint64

func (w bloomWords) place(hash uint64) (word *uint64, bits uint64) {
	return &w[(hash>>24)%uint64(len(w))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (w bloomWords) add(hashes []uint64) {
	for _, hash := range hashes {
		word, bits := w.place(hash)
		*word |= bits
	}
}

func newRepeatFilter() *repeatFilter {
	f := &repeatFilter{seed: maphash.MakeSeed(), full: make(chan struct{}, 1)}
	f.full <- struct{}{}
	return f
}

func (f *repeatFilter) hash(key string) uint64 { return maphash.String(f.seed, key) }

func (f *repeatFilter) mayHave(key string) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.words == nil {
		return true
	}
	word, bits := f.words.place(f.hash(key))
	return *word&bits == bits
}

// add notes keys that the database has.
func (f *repeatFilter) add(hashes []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.words != nil {
		f.words.add(hashes)
	}
	if f.rebuilding {
		f.meanwhile = append(f.meanwhile, hashes...)
	} else {
		f.room -= len(hashes)
		if f.room < 0 {
			wait.Signal(f.full)
		}
	}
}

func (f *repeatFilter) run(ctx context.Context, s *Store) {
	for {
		select {
		case <-f.full:
			f.rebuild(ctx, s)
		case <-ctx.Done():
			return
		}
	}
}

// rebuild leaves room for as many keys again as it finds, so each key is scanned about twice in its life.
func (f *repeatFilter) rebuild(ctx context.Context, s *Store) {
	f.mu.Lock()
	f.rebuilding = true
	f.mu.Unlock()

	var found []uint64
	var turn turn // it takes no rests, because until it ends the filter is missing or full
	view := s.View()
	defer view.Close()
	all := spaceOf(statemachine.RepeatSpace[0])
	hidden := view.TryScan(all.Start, all.End, func(key, _ []byte) bool {
		found = append(found, maphash.Bytes(f.seed, key))
		turn.endIfDue()
		return ctx.Err() == nil
	})
	if ctx.Err() != nil {
		return
	}
	words := make(bloomWords, max(2*len(found)/keysPerWord, minFilterWords))
	words.add(found)

	f.mu.Lock()
	defer f.mu.Unlock()
	words.add(f.meanwhile)
	f.words, f.room = words, len(words)*keysPerWord-len(found)-len(f.meanwhile)
	f.rebuilding, f.meanwhile = false, nil
	if hidden != nil { // a damaged store does without a filter
		f.words, f.room = nil, math.MaxInt
	}
}
