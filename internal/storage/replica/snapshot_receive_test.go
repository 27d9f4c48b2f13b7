package replica

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"testing"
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
			if got = in.next(got); !bytes.Equal(got, want) || whole != (in.err == nil) {
				t.Fatalf("field %d of %x is %q (%v), want %q", i, stream, got, in.err, want)
			}
		}
	})
}
