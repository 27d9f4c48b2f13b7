package raftlog

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var update = flag.Bool("update", false, "rewrite the golden segment")

// The second is of the same writes, by a release that kept no copy of the entry which they replace.
const goldenPath, copylessPath = "testdata/v2-discards.segment", "testdata/v2.segment"

// writeGolden returns a segment that has every kind of change, and what it holds.
func writeGolden() ([]byte, model) {
	fs := vfs.NewMem()
	l := must.Get(Open(fs, "log", fullSegment))
	l.files.active.salt = salt([]byte("goldsalt"))
	overwrite(fs, segmentPath(1), 0, l.files.active.encode()...)

	state := raftpb.HardState{Term: 3, Vote: 7, Commit: 11}
	l.Witness(2, 300)
	must.Do(l.Append([]Write{
		{Range: 1, Replica: 7, Reset: &Position{10, 2}, HardState: state, Entries: []raftpb.Entry{entry(11, 2, 4), entry(12, 2, 4)}},
		{Range: 2, Replica: 8, Reset: &Position{}},
	}, true))
	must.Do(l.Append([]Write{{Range: 1, Entries: []raftpb.Entry{entry(12, 3, 200)}}, {Range: 2, Drop: true}}, false))
	must.Do(l.raiseFloor(1, []trimmedGroup{{Group: l.Group(1)}}))
	must.Do(l.Close())
	return readFile(fs, segmentPath(1))[:l.files.active.end+recordHeaderSize], model{
		seq:    1,
		marks:  [modelNodes]uint64{2: 300},
		groups: map[base.RangeID]modelGroup{1: {7, state, Position{10, 2}, []raftpb.Entry{entry(11, 2, 4), entry(12, 3, 200)}}},
	}
}

func openSegment(data []byte) (*Log, error) {
	fs := vfs.NewMem()
	must.Do(fs.MkdirAll("log", 0o700))
	overwrite(fs, segmentPath(1), 0, data...)
	return Open(fs, "log", fullSegment)
}

func TestGoldenSegment(t *testing.T) {
	written, want := writeGolden()
	if *update {
		must.Do(os.WriteFile(goldenPath, written, 0o644))
	}
	golden := must.Get(os.ReadFile(goldenPath))
	if !bytes.Equal(written, golden) {
		t.Errorf("the format has changed, so it needs a new version:\n got %x\nwant %x", written, golden)
	}
	for path, copies := range map[string][]Discard{goldenPath: {{1, entry(12, 2, 4)}}, copylessPath: nil} {
		l := must.Get(openSegment(must.Get(os.ReadFile(path))))
		if got := content(t, l); !reflect.DeepEqual(got, want) {
			t.Errorf("%s holds %v, want %v", path, got, want)
		}
		discards, _, err := l.Discards(0, 1<<20)
		must.Do(err)
		must.Equal(t, "the copies in "+path, discards, copies)
	}
}

func TestASegmentOfTheFirstVersionIsReadAndThenSealed(t *testing.T) {
	_, want := writeGolden()
	l := must.Get(openSegment(must.Get(os.ReadFile("testdata/v1.segment"))))
	must.Equal(t, "its content", content(t, l), want)
	must.Do(l.Migrate(), l.Close())
	l = must.Get(Open(l.files.fs, "log", fullSegment))
	must.Equal(t, "its content after migrating", content(t, l), want)
	must.Equal(t, "the version in use", l.files.active.version, formatVersion)
}

func TestAFileThatIsCutShortAnywhereIsCorrupt(t *testing.T) {
	whole, _ := writeGolden()
	for length := range len(whole) {
		if _, err := openSegment(whole[:length]); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with %d of %d bytes, Open gave %v", length, len(whole), err)
		}
	}
	must.Get(openSegment(whole))
}

func TestNewerVersionIsNotCorruption(t *testing.T) {
	data := must.Get(os.ReadFile(goldenPath))
	data[8]++
	le.PutUint32(data[36:], checksum(data[:36]))
	if _, err := openSegment(data); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("Open: %v", err)
	}
}

// FuzzRecord checks that whatever decodes points inside its payload, and survives a round trip.
func FuzzRecord(f *testing.F) {
	golden, _ := writeGolden()
	s := salt([]byte("goldsalt"))
	for offset := range s.headersFrom(golden, segmentHeaderSize) {
		payload, _ := s.payload(golden[offset:])
		f.Add(payload)
	}
	encode := func(r *record, payload []byte) []byte {
		var e encoder
		e.begin(r.seq, r.floor, r.marks)
		for _, c := range r.changes {
			e.change(c, len(c.entries))
			for _, x := range c.entries {
				copy(e.entry(x.index, x.term, int(x.size)), payload[x.offset:x.offset+x.size])
			}
		}
		return e.buf[recordHeaderSize:]
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var r record
		if err := r.decode(payload, place{}); err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
			return
		}
		once := encode(&r, payload)
		must.Do(r.decode(once, place{}))
		if twice := encode(&r, once); !bytes.Equal(once, twice) {
			t.Fatalf("%x became %x", once, twice)
		}
	})
}

// FuzzSegment checks that no damage makes Open panic, or invent a state that never was.
func FuzzSegment(f *testing.F) {
	golden, want := writeGolden()
	f.Add(golden)
	f.Add(golden[:len(golden)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := openSegment(data)
		if err != nil {
			return
		}
		defer l.Close()
		if got := content(t, l); got.seq > 0 && got.groups[1].hardState != want.groups[1].hardState {
			t.Fatalf("recovered %v", got)
		}
	})
}
