// Package snapshot has the stream that carries a Raft snapshot, and decides which node sends one, and when.
//
// A Raft snapshot is a replica's whole state, for one that the log cannot bring up to date.
// It is a stream of fields, each preceded by its length as a uvarint:
//
//	the descriptor, the addressee's record, (key, value)*, an empty field
package snapshot

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// StallTime is how long either end waits for the other to make any progress.
const StallTime = 15 * time.Second

const bufferBytes = 64 << 10

// maxField allows for a state with many large prepared transactions.
const maxField = 1 << 30

// Snapshot is a replica's state at one entry, and a way to read the records of its intervals as they were then.
type Snapshot struct {
	Descriptor base.Descriptor
	Record     record.Record
	Intervals  []statemachine.Interval
	Scan       func(start, end string, yield func(key, value []byte) bool) error
}

// Encode writes the stream.
func (s Snapshot) Encode(sink io.Writer) error {
	w := bufio.NewWriterSize(sink, bufferBytes)
	var timeSlice wait.TimeSlice
	field := func(b []byte) error { // the writer's errors are sticky, so the last tells all
		timeSlice.GiveWayIfOver()
		_, _ = w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(b))))
		_, err := w.Write(b)
		return err
	}
	if err := errors.Join(field(statemachine.Encode(nil, &s.Descriptor)), field(s.Record.Encode()), w.Flush()); err != nil {
		return err
	}
	slices.SortFunc(s.Intervals, func(a, b statemachine.Interval) int { return strings.Compare(a.Start, b.Start) })
	for _, in := range s.Intervals {
		if err := s.Scan(in.Start, in.End, func(key, value []byte) bool { return field(key) == nil && field(value) == nil }); err != nil {
			return err
		}
	}
	return errors.Join(field(nil), w.Flush())
}

// Incoming is a stream whose header has been read.
type Incoming struct {
	Descriptor base.Descriptor
	Record     record.Record
	fields     fieldReader
}

// Open reads the header of a stream.
func Open(stream io.Reader) (*Incoming, error) {
	in := &Incoming{fields: fieldReader{Reader: bufio.NewReaderSize(stream, bufferBytes)}}
	descriptor, encoded := in.fields.next(nil), in.fields.next(nil)
	if in.fields.err != nil || len(encoded) < record.HeaderLen {
		return nil, errors.Join(errors.New("the snapshot has no header"), in.fields.err)
	}
	if _, err := in.Descriptor.UnmarshalMsg(descriptor); err != nil {
		return nil, err
	}
	in.Record = record.Decode(encoded)
	return in, nil
}

// CopyTo gives set each key and value, which are valid only during the call. It fails unless the stream is complete.
func (in *Incoming) CopyTo(set func(key, value []byte) error) error {
	var key, value []byte
	var timeSlice wait.TimeSlice
	for key = in.fields.next(key); len(key) > 0; key = in.fields.next(key) {
		timeSlice.GiveWayIfOver()
		value = in.fields.next(value)
		if err := errors.Join(in.fields.err, set(key, value)); err != nil {
			return err
		}
	}
	return in.fields.err
}

// fieldReader reads the fields of a snapshot. After an error, they are all empty.
type fieldReader struct {
	*bufio.Reader
	err error
}

func (r *fieldReader) next(reuse []byte) []byte {
	var size uint64
	if r.err == nil {
		size, r.err = binary.ReadUvarint(r)
	}
	if r.err == nil && size > maxField {
		r.err = fmt.Errorf("a field of %d bytes", size)
	}
	if r.err != nil {
		return nil
	}
	field := slices.Grow(reuse[:0], int(size))[:size]
	_, r.err = io.ReadFull(r, field)
	if r.err != nil {
		return nil
	}
	return field
}
