package snapshot

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// FuzzSnapshotFields checks that fields are read back as they were written,
// and that a stream which is cut short never yields a part of one.
func FuzzSnapshotFields(f *testing.F) {
	f.Add([]byte("key,value,,"+string(make([]byte, 200))), uint(7))
	f.Fuzz(func(t *testing.T, text []byte, cut uint) {
		fields := bytes.Split(text, []byte(","))
		var stream []byte
		var ends []int
		for _, field := range fields {
			stream = append(binary.AppendUvarint(stream, uint64(len(field))), field...)
			ends = append(ends, len(stream))
		}
		stream = stream[:cut%uint(len(stream)+1)]
		in := fieldReader{Reader: bufio.NewReader(bytes.NewReader(stream))}
		var got []byte
		for i, want := range fields {
			whole := ends[i] <= len(stream)
			if !whole {
				want = nil
			}
			got = in.next(got)
			if !bytes.Equal(got, want) || whole != (in.err == nil) {
				t.Fatalf("field %d of %x is %q (%v), want %q", i, stream, got, in.err, want)
			}
		}
	})
}

func TestAStreamIsTakenOnlyIfItIsComplete(t *testing.T) {
	sent := Snapshot{
		Descriptor: base.Descriptor{ID: 7, Generation: 3}, Record: record.Record{ID: 9, Applied: record.Origin, State: []byte("state")},
		Intervals: []statemachine.Interval{{Start: "m", End: "n"}, {Start: "a", End: "b"}},
		Scan: func(start, end string, yield func(key, value []byte) bool) error {
			yield([]byte(start), []byte(end))
			return nil
		},
	}
	var stream bytes.Buffer
	must.Do(sent.Encode(&stream))
	for length := range stream.Len() + 1 {
		var got []string
		in, err := Open(bytes.NewReader(stream.Bytes()[:length]))
		if err == nil {
			err = in.CopyTo(func(key, value []byte) error { got = append(got, string(key), string(value)); return nil })
		}
		must.Equal(t, fmt.Sprint("whether it is taken at ", length), err == nil, length == stream.Len())
		if err == nil {
			must.Equal(t, "what arrived", []any{in.Descriptor.ID, in.Record, got}, []any{sent.Descriptor.ID, sent.Record, []string{"a", "b", "m", "n"}})
		}
	}
}
