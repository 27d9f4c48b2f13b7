package sim

import (
	"maps"
	"slices"
)

// records maps store keys to values. In a batch, a nil value is a deletion.
type records map[string][]byte

// Scan implements [machine.Scanner].
func (r records) Scan(start, end string, yield func(key, value []byte) bool) {
	for _, key := range r.keys(start, end) {
		if !yield([]byte(key), r[key]) {
			return
		}
	}
}

func (r records) keys(start, end string) (keys []string) {
	for key := range r {
		if start <= key && key < end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// write applies a batch, and returns the batch that undoes it.
func (r records) write(batch records) records {
	undo := make(records, len(batch))
	for key, value := range batch {
		undo[key] = r[key]
		if value == nil {
			delete(r, key)
		} else {
			r[key] = value
		}
	}
	return undo
}

// disk is a store that replicas share, as the two halves of a split do.
type disk struct {
	records
	unflushed []records // how to undo each batch that a crash can still lose, oldest first
}

func newDisk() *disk { return &disk{records: records{}} }

func (d *disk) flush() { d.unflushed = nil }

// crash loses all but some of the unflushed batches.
func (d *disk) crash(survivors int) {
	for _, undo := range slices.Backward(d.unflushed[survivors:]) {
		d.write(undo)
	}
	d.flush()
}

// buffer is a [statemachine.Store] whose writes reach the disk only on commit.
type buffer struct {
	disk   *disk
	writes records
	watch  func(key string, value []byte) // if not nil, sees each Set and Delete
}

func (b *buffer) Get(key string) []byte {
	if value, ok := b.writes[key]; ok {
		return value
	}
	return b.disk.records[key]
}

func (b *buffer) Set(key string, value []byte) {
	b.writes[key] = value
	if b.watch != nil {
		b.watch(key, value)
	}
}

func (b *buffer) Delete(key string) { b.Set(key, nil) }

func (b *buffer) DeleteRange(start, end string) {
	for key := range b.between(start, end) {
		b.Delete(key)
	}
}

func (b *buffer) Scan(start, end string, yield func(key, value []byte) bool) {
	b.between(start, end).Scan(start, end, yield)
}

func (b *buffer) between(start, end string) records {
	found := records{}
	for _, layer := range []records{b.disk.records, b.writes} {
		for key, value := range layer {
			if start <= key && key < end {
				found[key] = value
			}
		}
	}
	maps.DeleteFunc(found, func(_ string, value []byte) bool { return value == nil })
	return found
}

func (b *buffer) commit() {
	b.disk.unflushed = append(b.disk.unflushed, b.disk.write(b.writes))
	clear(b.writes)
}
