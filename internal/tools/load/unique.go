package load

import (
	"fmt"
	"hash/maphash"
	"maps"
	"math/bits"
)

// maxRememberedKeys bounds the hashes of keys in memory, to about 150 MB. It is a variable for the sake of tests.
var maxRememberedKeys = 7 << 20

// repeats finds keys that occur twice, by their 64-bit hashes. When the hashes no longer fit in memory, it
// keeps only those that end in a zero bit, then in two, and so on. That still finds repeats if there are many.
type repeats struct {
	seed     maphash.Seed
	seen     map[uint64]struct{}
	halvings int

	last     string // the latest key, while they all ascend
	unsorted bool
}

func newRepeats() *repeats { return &repeats{seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}} }

// first returns the index of the first row whose key has come before, or -1.
func (r *repeats) first(rows []row) int {
	last := []byte(r.last)
	for i, row := range rows {
		if string(row.key) == string(last) {
			return i
		}
		r.unsorted = r.unsorted || string(row.key) < string(last)
		last = row.key
		if r.remember(maphash.Bytes(r.seed, row.key)) && r.unsorted {
			return i
		}
	}
	r.last = string(last)
	return -1
}

// remember reports whether it knew the hash already.
func (r *repeats) remember(hash uint64) (known bool) {
	ignored := func(hash uint64, _ struct{}) bool { return bits.TrailingZeros64(hash) < r.halvings }
	if ignored(hash, struct{}{}) {
		return false
	}
	before := len(r.seen)
	r.seen[hash] = struct{}{}
	known = len(r.seen) == before
	if len(r.seen) > maxRememberedKeys {
		r.halvings++
		kept := make(map[uint64]struct{}, len(r.seen)) // deleting in place would leave tombstones, and the map would grow
		maps.DeleteFunc(r.seen, ignored)
		maps.Copy(kept, r.seen)
		r.seen = kept
	}
	return known
}

// doubts returns a note if a repeat could have gone unseen.
func (r *repeats) doubts() []string {
	if !r.unsorted || r.halvings == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the input is large and not sorted by key, so only one key in %d was checked for repeats: "+
		"compare the rows of an export with the rows loaded", 1<<r.halvings)}
}

// refuse cuts a block short at the first key that has come before, with an error for its line.
func (r *repeats) refuse(b *block, how *reading) error {
	i := r.first(b.rows)
	if i < 0 {
		return nil
	}
	key, err := how.table.AppendKeyJSON(nil, b.rows[i].key)
	if err != nil {
		return err
	}
	b.rows = b.rows[:i]
	return how.blame(b.text, i, fmt.Errorf("the key %.200s is also that of an earlier row: "+
		"add columns to --key until it is unique, or pass --keep-last to keep only each key's last row", key))
}
