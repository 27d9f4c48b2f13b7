package runs

import (
	"encoding/hex"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var bucket = statemachine.CommonShelf + strings.Repeat("\x07", 16)

func unpaced(file vfs.File, _ int64) io.Writer { return file }

const (
	goldenName     = "1-6800000000000000010000000007070707070707070707070707070707.run"
	goldenPointers = "feb80498e0010007 fe84b5790f01070b"
	goldenFile     = "05106669727374" + "36147365636f6e64be0600" +
		"680000000000000001000000000707070707070707070707070707070761" + "68000000000000000100000000070707070707070707070707070707076200" +
		"0000001e" + "0000003d" + "920849cc"
)

var goldenRecords = []statemachine.Record{{Key: bucket + "a", Value: []byte("first")}, {Key: bucket + "b", Value: []byte(strings.Repeat("second", 9))}}

func TestTheFormatIsAsItWas(t *testing.T) {
	fs := vfs.NewMem()
	d := must.Get(Open(fs, "runs", 1<<20))
	var pointers []string
	for _, p := range d.NewWriter().Append(bucket, goldenRecords) {
		pointers = append(pointers, hex.EncodeToString(p))
	}
	must.Do(d.Sync(unpaced))
	name := must.Get(fs.List("runs"))[0]
	file := must.Get(io.ReadAll(must.Get(fs.Open("runs/" + name))))
	must.Equal(t, "what is written", []string{name, strings.Join(pointers, " "), hex.EncodeToString(file)}, []string{goldenName, goldenPointers, goldenFile})

	d = must.Get(Open(fs, "runs", 1<<20))
	must.Equal(t, "the file", d.Within(statemachine.WholeBucket(bucket)), []File{{ID: 1, Keys: statemachine.Interval{Start: bucket + "a", End: bucket + "b\x00"}, Bytes: int64(len(file)), found: true}})
	for i, r := range goldenRecords {
		p, _ := ParsePointer([]byte(r.Key), must.Get(hex.DecodeString(pointers[i])))
		must.Equal(t, "a value", must.Get(d.NewReader().Read([]byte(r.Key), p)), r.Value)
	}
}

func FuzzPointersAndTrailers(f *testing.F) {
	d := must.Get(Open(vfs.NewMem(), "runs", 1<<20))
	w, key := d.NewWriter(), []byte(goldenRecords[0].Key)
	for _, p := range w.Append(bucket, goldenRecords) {
		f.Add(p)
	}
	must.Do(d.Sync(unpaced))
	w.Append(bucket, goldenRecords) // these stay in memory
	f.Add(encodeTrailer(statemachine.Interval{Start: "a", End: "b"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, ok := parseTrailer(data); ok && !strings.HasSuffix(string(data), string(encodeTrailer(keys))) {
			t.Errorf("%x is no trailer of %q", data, keys)
		}
		if p, ok := ParsePointer(key, data); ok {
			reader := d.NewReader()
			defer reader.Close()
			if value, err := reader.Read(key, p); err == nil {
				must.Equal(t, "the value", value, goldenRecords[0].Value)
			}
		}
	})
}
