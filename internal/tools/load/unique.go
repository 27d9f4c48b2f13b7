package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
)

// maxRememberedKeys bounds the hashes of keys in memory, to about 150 MB. It is a variable for the sake of tests.
var maxRememberedKeys = 7 << 20

var errTooManyKeys = errors.New("the rows are not sorted by key, and are too many to check for repeated keys in a pipe: " +
	"name a file, or pass --keep-last to keep only each key's last row")

// unique yields the rows up to the first whose key has come before. In a file with more unsorted keys than
// memory holds, it reports that row only after yielding all the others.
func (j *job) unique(ctx context.Context, rows blocks) blocks {
	return func(yield func(block, error) bool) {
		keys := repeats{seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
		for b, err := range rows {
			for i, row := range b.rows {
				var fault error
				if keys.add(row.key) {
					fault = b.from.reading.repeatedKey(row.key)
				} else if keys.inDoubt() && j.piped() {
					fault = errTooManyKeys
				}
				if fault != nil {
					b.rows, err = b.rows[:i], b.from.blame(b.from.reading.blame(b.text, i, fault))
					break
				}
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
		if keys.inDoubt() {
			if err := j.refuseRepeatOnDisk(ctx, keys.count); err != nil {
				yield(block{}, err)
			}
		}
	}
}

// repeats finds keys that occur twice: by their order while they ascend, and otherwise by their 64-bit hashes, while those fit in memory.
type repeats struct {
	seed   maphash.Seed
	seen   map[uint64]struct{} // nil once there are too many
	rising []uint64            // the hashes until the order breaks, since a list is far cheaper to add to
	count  int64
	order  keyOrder
}

// add reports whether key is known to have come before.
func (r *repeats) add(key []byte) (repeated bool) {
	r.count++
	if r.order.add(key) {
		return true
	}
	if len(r.seen)+len(r.rising) == maxRememberedKeys {
		r.seen, r.rising = nil, nil
	}
	if r.seen == nil {
		return false
	}
	hash := maphash.Bytes(r.seed, key)
	if !r.order.broken {
		r.rising = append(r.rising, hash)
		return false
	}
	for _, earlier := range r.rising {
		r.seen[earlier] = struct{}{}
	}
	before := len(r.seen)
	r.seen[hash], r.rising = struct{}{}, nil
	return len(r.seen) == before
}

// inDoubt reports whether a repeat could have gone unseen.
func (r *repeats) inDoubt() bool { return r.seen == nil && r.order.broken }

// keyOrder notices when keys stop ascending.
type keyOrder struct {
	last   []byte
	broken bool
}

// add reports whether key is the same as the last.
func (o *keyOrder) add(key []byte) (same bool) {
	sign := bytes.Compare(key, o.last) // no encoded key is empty
	o.last, o.broken = key, o.broken || sign <= 0
	return sign == 0
}

func (r *reading) repeatedKey(encoded []byte) error {
	key, err := r.table.AppendKeyJSON(nil, encoded)
	if err != nil {
		return err
	}
	return fmt.Errorf("the key %.200s is also that of an earlier row: "+
		"add columns to --key until it is unique, or pass --keep-last to keep only each key's last row", key)
}
