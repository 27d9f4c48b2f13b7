package ranges

import (
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// mostEffectsBytes bounds what a range keeps for one stretch, and apart from that the locks that it sends with one.
	mostEffectsBytes = 1 << 20
	// effectOverhead is about what a row or a record takes in [Effects] beside its key and value.
	effectOverhead = 32
	// leastSplicedBytes is the shortest record for which any store takes a patch.
	leastSplicedBytes = 128
)

// recording stands between a range and its store during a stretch. So whatever the range writes is either recorded, or spoils the stretch.
// It copies nothing until the end, since a store's values never change.
type recording struct {
	statemachine.Store
	// These are as they were when it began.
	segments listEnd[Segment]
	pins     listEnd[Pin]
	buckets  listEnd[Bucket]

	rows           []RowEffect
	olds           []schema.Row   // which those replace
	open           map[string]int // the rows that may take in a further write, by their keys
	records        []StoredRecord
	bytes          int
	saveBeforeScan bool

	unnoted int // the writes to rows that [recording.note] has not been told of
	spoiled bool
}

// isRecordable reports whether a command is a step of a transaction. Those change only what [Effects] has.
func (c *Command) isRecordable() bool {
	return c.OnePhase != nil || c.Prepare != nil || c.Decide != nil || c.Vote != nil || c.Commit != nil || c.Findings != nil || c.Abort != nil || c.Forget != nil
}

// Record implements [statemachine.Recorder].
func (r *Range) Record() {
	s := &r.state
	growing, _ := r.growingBuckets()
	ready := 0
	for ready < len(s.Pins) && s.Pins[ready].Ready {
		ready++
	}
	r.recording = &recording{Store: r.store, segments: endOf(s.Segments, 0), pins: endOf(s.Pins, ready), buckets: endOf(s.Buckets, growing), open: map[string]int{}}
	r.store = r.recording
}

// RecordedBytes implements [statemachine.Recorder].
func (r *Range) RecordedBytes() int { return r.recording.bytes }

// Set implements [statemachine.Store].
func (c *recording) Set(key string, value []byte) {
	c.Store.Set(key, value)
	if strings.HasPrefix(key, statemachine.RowSpace) {
		c.unnoted++
	} else if c.takes(effectOverhead + len(key) + len(value)) {
		c.records = append(c.records, StoredRecord{key, value})
	}
}

// Patch implements [statemachine.Patcher].
func (c *recording) Patch(key string, value []byte, change statemachine.Change) {
	statemachine.SetRow(c.Store, key, value, change)
	c.unnoted++
}

// Delete implements [statemachine.Store].
func (c *recording) Delete(key string) {
	c.Store.Delete(key)
	c.unnoted++
}

// DeleteRange implements [statemachine.Store]. A transaction's command calls it only as an epoch ends.
func (c *recording) DeleteRange(start, end string) {
	c.Store.DeleteRange(start, end)
	c.spoiled = true
}

// takes counts more bytes, and reports whether the stretch is still worth recording.
func (c *recording) takes(bytes int) bool {
	c.bytes += bytes
	c.spoiled = c.spoiled || c.bytes > mostEffectsBytes
	return !c.spoiled
}

// note follows the write of a row's record, which is nil for a deletion. A range arms no pin below its writes,
// so no instant ever sees a version that has been replaced, and that is later than the last pin to be armed.
func (c *recording) note(key string, old Version, ts, lastArmed base.Timestamp, record []byte) {
	c.unnoted--
	if i, ok := c.open[key]; ok {
		e := &c.rows[i]
		if c.takes(len(record) - len(e.Record)) {
			e.TS, e.Record = ts, record
		}
		return
	}
	if !c.takes(effectOverhead + len(key) + max(len(record), len(old.Row))) {
		return
	}
	if ts > lastArmed {
		c.open[key] = len(c.rows)
	}
	c.rows, c.olds = append(c.rows, RowEffect{Key: key, Old: old.former(), TS: ts, Record: record}), append(c.olds, old.Row)
}

// Cut implements [statemachine.Recorder].
func (r *Range) Cut() []byte {
	c := r.recording
	r.store, r.recording = c.Store, nil
	if c.spoiled || c.unnoted != 0 || r.lockedBytes() > mostEffectsBytes {
		return nil
	}
	e := Effects{State: r.gather(), Rows: c.rows, Records: c.records, SaveBeforeScan: c.saveBeforeScan}
	s := &e.State
	s.Descriptor, s.Table, s.Changes, s.Naming = base.Descriptor{}, schema.Definition{}, nil, nil
	e.Segments, s.Segments = c.segments.editsTo(s.Segments, equal)
	e.Buckets, s.Buckets = c.buckets.editsTo(s.Buckets, equal)
	e.Pins, s.Pins = c.pins.editsTo(s.Pins, func(a, b *Pin) bool { return a.Ready && a.TS == b.TS })
	r.splice(c.rows, c.olds)
	for key, l := range r.locks {
		if l.current.Row != nil {
			e.Locked = append(e.Locked, StoredRecord{string(key), l.current.encode()})
		}
	}
	if e.Msgsize() > 4*mostEffectsBytes { // the state can be long by itself
		return nil
	}
	return statemachine.Encode(nil, &e)
}

func equal[T comparable](a, b *T) bool { return *a == *b }

// lockedBytes is about what the prepared writes and their rows take.
func (r *Range) lockedBytes() (bytes int) {
	for _, l := range r.locks {
		bytes += len(l.current.Row)
	}
	for _, txn := range r.prepared {
		for i := range txn.Writes {
			w := &txn.Writes[i]
			bytes += effectOverhead*(1+len(w.Adds)) + len(w.Key) + len(w.Row) + w.setBytes()
		}
	}
	return bytes
}

// splice gives a script to each row of which at most half has changed.
func (r *Range) splice(rows []RowEffect, olds []schema.Row) {
	const usualScriptBytes = 16
	scripts := make([]byte, 0, usualScriptBytes*len(rows))
	for i := range rows {
		e, start := &rows[i], len(scripts)
		if olds[i] != nil && len(e.Record) > leastSplicedBytes {
			scripts, e.Spliced = r.columns.AppendSplice(scripts, olds[i], decodeVersion(e.Record).Row, len(e.Record)/2)
			e.Script = scripts[start:]
		}
	}
}
