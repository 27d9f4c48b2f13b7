package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func entry(index, term uint64, size int) raftpb.Entry {
	return raftpb.Entry{Index: index, Term: term, Data: bytes.Repeat([]byte{byte(index ^ term)}, size)}
}

// fill appends entries of 100 bytes to range 1, each in a synced record of its own.
func fill(l *Log, n int) {
	for range n {
		must.Do(appendNext(l))
	}
}

func appendNext(l *Log) error {
	next := must.Get(l.Group(1).LastIndex()) + 1
	return l.Append([]Write{{Range: 1, Replica: 7, Entries: []raftpb.Entry{entry(next, 1, 100)}}}, true)
}

// fullSegment is the size that a node with a large disk uses.
const fullSegment = 64 << 20

func openSmall(fs vfs.FS) *Log { return must.Get(Open(fs, "log", 1000)) }

func allDurable(base.RangeID) uint64 { return math.MaxUint64 }

func segmentPath(id segmentID) string { return "log/" + id.fileName() }

func readFile(fs vfs.FS, path string) []byte {
	f := must.Get(fs.Open(path))
	defer f.Close()
	return must.Get(io.ReadAll(f))
}

func overwrite(fs vfs.FS, path string, offset int, b ...byte) {
	f := must.Get(fs.OpenReadWrite(path, diskCategory))
	must.Get(f.WriteAt(b, int64(offset)))
	must.Do(f.Close())
}

func TestEntriesAgreeWithMemoryStorage(t *testing.T) {
	l, want := openSmall(vfs.NewMem()), raft.NewMemoryStorage()
	defer l.Close()
	must.Do(want.ApplySnapshot(raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: 3, Term: 2}}))
	must.Do(l.Append([]Write{{Range: 1, Replica: 1, Reset: &Position{3, 2}}}, false))
	for first := uint64(2); first < 14; first += 3 { // the first batch starts below the reset
		batch := []raftpb.Entry{entry(first, 3, 300), entry(first+1, 3, 10), entry(first+2, 3, 200)}
		must.Do(want.Append(batch))
		must.Do(l.Append([]Write{{Range: 1, Entries: batch}}, false))
	}
	g := l.Group(1)
	g.Applied(9)
	for lo := range uint64(16) {
		if got, want := fmt.Sprint(g.Term(lo)), fmt.Sprint(want.Term(lo)); got != want {
			t.Errorf("Term(%d) = %s, want %s", lo, got, want)
		}
		for hi := lo + 1; hi <= 14; hi++ {
			for _, maxSize := range []uint64{0, 326, 327, 328, 1000, math.MaxUint64} {
				if got, want := fmt.Sprint(g.Entries(lo, hi, maxSize)), fmt.Sprint(want.Entries(lo, hi, maxSize)); got != want {
					t.Errorf("Entries(%d, %d, %d) = %s, want %s", lo, hi, maxSize, got, want)
				}
			}
		}
	}
	if _, err := g.Entries(5, 15, 1); !errors.Is(err, raft.ErrUnavailable) {
		t.Errorf("reading past the end: %v", err)
	}
}

func TestAppendRefusesGapsWhole(t *testing.T) {
	l := openSmall(vfs.NewMem())
	defer l.Close()
	fill(l, 2)
	before := content(t, l)
	for _, entries := range [][]raftpb.Entry{{entry(4, 1, 1)}, {entry(3, 1, 1), entry(5, 1, 1)}, {entry(2, 1, 1), entry(2, 1, 1)}} {
		err := l.Append([]Write{{Range: 2, Replica: 1, Reset: &Position{}}, {Range: 1, Entries: entries}}, true)
		if err == nil || !reflect.DeepEqual(content(t, l), before) {
			t.Errorf("appending %v: error %v, content %v", entries, err, content(t, l))
		}
	}
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	fill(l, 10)
	want, ends := content(t, l), map[segmentID]int64{}
	for id, s := range l.files.segments {
		ends[id] = s.end // only padding follows, or the closing record, which holds nothing
	}
	must.Do(l.Close())
	for id, end := range ends {
		for offset, b := range readFile(fs, segmentPath(id))[:end] {
			overwrite(fs, segmentPath(id), offset, b^0x10)
			if _, err := Open(fs, "log", fullSegment); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at offset %d of segment %d: %v", offset, id, err)
			}
			overwrite(fs, segmentPath(id), offset, b)
		}
	}
	l = openSmall(fs)
	defer l.Close()
	if got := content(t, l); !reflect.DeepEqual(got, want) {
		t.Errorf("the failed Opens changed the log to %v", got)
	}
	overwrite(fs, segmentPath(1), 120, 0xff)
	if _, err := l.Group(1).Entries(1, 3, math.MaxUint64); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading an entry damaged after Open: %v", err)
	}
}

func TestEveryMissingSegmentIsNoticed(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	fill(l, 50)
	must.Do(l.Trim(4000, allDurable))
	first, last := l.files.floor, l.files.active.id
	must.Do(l.Close())
	if first == 1 || last-first < 2 {
		t.Fatalf("the log has segments %d to %d", first, last)
	}
	for id := first; id <= last; id++ {
		must.Do(fs.Rename(segmentPath(id), "hidden"))
		if _, err := Open(fs, "log", fullSegment); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without segment %d: %v", id, err)
		}
		must.Do(fs.Rename("hidden", segmentPath(id)))
	}
}

func TestRecordBehindTornOneStaysDead(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	vote := func(l *Log, term uint64) {
		must.Do(l.Append([]Write{{Range: 1, Replica: 1, HardState: raftpb.HardState{Term: term}}}, false))
	}
	vote(l, 1)
	vote(l, 2)
	overwrite(fs, segmentPath(1), segmentHeaderSize+recordHeaderSize, 0xff)
	vote(openSmall(fs), 3) // as long as the torn record, so that it ends where the second starts
	if term := openSmall(fs).Group(1).HardState().Term; term != 3 {
		t.Errorf("term = %d, want 3", term)
	}
}

func TestOpenSyncsWhatAKilledProcessLeft(t *testing.T) {
	fs := vfs.NewCrashableMem()
	must.Do(openSmall(fs).Append([]Write{{Range: 1, Replica: 1, Entries: []raftpb.Entry{entry(1, 1, 1)}}}, false))
	seen := content(t, openSmall(fs))
	after := content(t, openSmall(fs.CrashClone(vfs.CrashCloneCfg{})))
	if len(seen.groups[1].entries) != 1 || seen.seq != 0 || !reflect.DeepEqual(after, seen) {
		t.Errorf("saw %v, and after a power cut %v", seen, after)
	}
}

// faulty returns a file system that calls *fault, if set, before each operation of one kind.
func faulty(kind errorfs.OpKind, fault *func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && *fault != nil {
			return (*fault)()
		}
		return nil
	}))
}

func diskFull() error { return syscall.ENOSPC }

func TestFailedSyncIsFinal(t *testing.T) {
	var fault func() error
	l := openSmall(faulty(errorfs.OpFileSyncData, &fault))
	fill(l, 1)
	want := content(t, l)
	fault = diskFull
	first := appendNext(l)
	fault = nil
	for _, err := range []error{first, appendNext(l), l.Append(nil, false), l.Trim(0, allDurable)} {
		if !errors.Is(err, ErrFailed) || errors.Is(err, syscall.ENOSPC) {
			t.Errorf("got %v, want ErrFailed alone", err)
		}
	}
	if got := content(t, l); !reflect.DeepEqual(got, want) {
		t.Errorf("the failed write shows: %v", got)
	}
	if err := l.Close(); !errors.Is(err, ErrFailed) {
		t.Errorf("Close: %v", err)
	}
}

func TestTrimFreesAFullDisk(t *testing.T) {
	var fault func() error
	l := openSmall(faulty(errorfs.OpFilePreallocate, &fault))
	defer l.Close()
	fill(l, 30)
	fault = diskFull
	err := appendNext(l)
	for err == nil {
		err = appendNext(l)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	must.Do(l.Trim(0, allDurable))
	if l.Size() > 1500 {
		t.Errorf("%d bytes remain", l.Size())
	}
}

func TestReadersDoNotWaitForASync(t *testing.T) {
	var fault func() error
	l := openSmall(faulty(errorfs.OpFileSyncData, &fault))
	defer l.Close()
	fill(l, 2)
	l.Group(1).Applied(1)
	want := content(t, l)
	var during model
	fault = func() error { during = content(t, l); return syscall.EIO }
	if err := appendNext(l); err == nil || !reflect.DeepEqual(during, want) {
		t.Errorf("during the sync, which ended with %v, the log held %v", err, during)
	}
}

func TestTrim(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	defer l.Close()
	idle := entry(6, 2, 10)
	must.Do(l.Append([]Write{{Range: 2, Replica: 9, Reset: &Position{5, 2}, Entries: []raftpb.Entry{idle}}}, true))
	fill(l, 70)

	size := l.Size()
	must.Do(l.Trim(3000, func(base.RangeID) uint64 { return 0 }))
	if l.Size() != size {
		t.Errorf("with nothing durable, Trim changed the size from %d to %d", size, l.Size())
	}

	must.Do(l.Trim(3000, func(id base.RangeID) uint64 { return map[base.RangeID]uint64{1: 70}[id] }))
	l.files.janitor.Wait()
	names := must.Get(fs.List("log"))
	if size := l.Size(); size < 2000 || size > 3200 || len(names) > 5 || !slices.Contains(names, spareName) {
		t.Errorf("%d bytes remain, in %v", size, names)
	}
	got := content(t, l).groups
	if n := len(got[1].entries); n < 10 || n > 21 || !reflect.DeepEqual(got[2].entries, []raftpb.Entry{idle}) {
		t.Errorf("the busy range keeps %d entries, and the idle one %v", n, got[2])
	}
}

func TestReadsRaceWithAppendAndTrim(t *testing.T) {
	l := openSmall(vfs.NewMem())
	fill(l, 1)
	g := l.Group(1)
	var readers sync.WaitGroup
	var reads atomic.Int64
	for range 2 {
		readers.Go(func() {
			for {
				first, last := must.Get(g.FirstIndex()), must.Get(g.LastIndex())
				g.Applied(last)
				l.Witness(1, last)
				entries, err := g.Entries(first, last+1, math.MaxUint64)
				reads.Add(1)
				if errors.Is(err, ErrClosed) {
					return
				} else if err != nil && !errors.Is(err, raft.ErrCompacted) {
					t.Error(err)
				}
				for i, e := range entries {
					if !reflect.DeepEqual(e, entry(first+uint64(i), 1, 100)) {
						t.Errorf("entry %d is %v", first+uint64(i), e)
					}
				}
			}
		})
	}
	for i := uint64(0); i < 2000 || reads.Load() < 100; i++ {
		fill(l, 1)
		must.Do(l.Trim(1000, func(base.RangeID) uint64 { return max(i, 8) - 8 }))
	}
	must.Do(l.Close())
	readers.Wait()
}

// BenchmarkAppend writes one entry of 300 bytes to each of 16 groups, on the real disk.
func BenchmarkAppend(b *testing.B) {
	for _, mode := range []string{"unsynced", "synced/new", "synced/recycled"} {
		b.Run(mode, func(b *testing.B) {
			l := must.Get(Open(vfs.Default, b.TempDir(), fullSegment))
			defer l.Close()
			writes := make([]Write, 16)
			for i := range writes {
				writes[i] = Write{Range: base.RangeID(i), Replica: 1, Entries: []raftpb.Entry{entry(0, 1, 300)}}
			}
			step := func(sync bool) {
				for _, w := range writes {
					l.Group(w.Range).Applied(w.Entries[0].Index)
					w.Entries[0].Index++
				}
				must.Do(l.Append(writes, sync))
				must.Do(l.Trim(0, allDurable))
			}
			for mode == "synced/recycled" && l.files.active.id < 3 {
				step(false)
			}
			b.SetBytes(16 * 300)
			b.ReportAllocs()
			for b.Loop() {
				step(mode != "unsynced")
			}
		})
	}
}

func benchmarkLog(b *testing.B, entries uint64) (dir string) {
	dir = b.TempDir()
	l := must.Get(Open(vfs.Default, dir, fullSegment))
	for i := range entries {
		must.Do(l.Append([]Write{{Range: base.RangeID(i % 4), Replica: 1, Entries: []raftpb.Entry{entry(i/4+1, 1, 300)}}}, false))
	}
	b.SetBytes(l.Size())
	must.Do(l.Close())
	return dir
}

func BenchmarkOpen(b *testing.B) {
	dir := benchmarkLog(b, 500_000)
	for b.Loop() {
		must.Do(must.Get(Open(vfs.Default, dir, fullSegment)).Close())
	}
}

func BenchmarkEntriesFromDisk(b *testing.B) {
	l := must.Get(Open(vfs.Default, benchmarkLog(b, 4000), fullSegment))
	defer l.Close()
	b.SetBytes(1000 * 300)
	for b.Loop() {
		must.Get(l.Group(1).Entries(1, 1001, math.MaxUint64))
	}
}
