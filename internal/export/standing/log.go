package standing

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// rowWeight is what a row counts for beside its bytes.
	rowWeight = 32
	// leastWeight is what the log of even the smallest file may have.
	leastWeight = 256 << 10

	logExtension = ".log"
)

// Log has the writes to a file's keys, so that an instant finds its changes without a scan. It is a [ranges.Follower], and safe for concurrent use.
// Its records are in memory until the node's logs have too many there, and then in frames of a file of its own, which no later run reads.
//
//	record = length of key | key | timestamp (8) | length of row | row, which is empty for a deletion
type Log struct {
	files  *Files
	plan   *Plan
	path   string
	prefix int // see [Ledger]

	mu      sync.Mutex
	from    base.Timestamp // it serves the instants from here on
	tail    []byte         // only ever appended to, or replaced
	spilled int64
	ended   bool
	scratch []byte

	// These say how far the file is behind.
	built             base.Timestamp // the file's Newest; zero until the log begins, if it is being built
	whole             int64          // the weight of the file's rows
	changed, repeated int64          // the weight of the first write to each of those, and of the later ones
	dirtied           time.Time      // when the first was written, if any was
}

// NewLog returns one for a file that is about to be built of an extent. It must be given to [Files.Add], or else ended.
func (s *Files) NewLog(plan *Plan, of base.Extent) *Log {
	return s.register(&Log{plan: plan, prefix: len(of.Span.Prefix()), whole: of.Totals.In[base.NDJSON].Bytes + rowWeight*of.Totals.Rows})
}

// NextLog returns one that is to take the place of any that a file has. It must be given to [Files.SetLog], or else ended.
func (s *Files) NextLog(plan *Plan, f *File) *Log {
	return s.register(&Log{plan: plan, prefix: len(f.Span.Prefix()), built: f.Newest, whole: f.weight()})
}

func (s *Files) register(l *Log) *Log {
	l.files, l.path = s, s.newPath()+logExtension
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logs[l] = true
	return l
}

// SetLog gives a file a log that has all of its changes, and ends its last.
func (s *Files) SetLog(f *File, l *Log) {
	since := f.dirtySince()
	l.mu.Lock()
	l.whole = f.weight()
	if !l.dirtied.IsZero() && !since.IsZero() {
		l.dirtied = since
	}
	l.mu.Unlock()
	f.log.Swap(l).End()
	if f.removed.Load() {
		l.End()
	}
}

// Begin implements [ranges.Follower].
func (l *Log) Begin(revision base.Revision, newest base.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.from = newest
	if l.built == 0 {
		l.built = newest
	}
	if revision != l.plan.Kind.Revision {
		l.giveUp()
	}
}

// From returns the earliest instant that the log serves.
func (l *Log) From() base.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.from
}

// Note implements [ranges.Follower].
func (l *Log) Note(key base.Key, old ranges.Former, ts base.Timestamp, row schema.Row) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return
	}
	weight := int64(max(old.Bytes, len(row)) + rowWeight)
	if old.TS <= l.built {
		l.changed += weight
	} else {
		l.repeated += weight
	}
	if table := l.plan.Table; row != nil && table.Revision() > 0 { // which also leaves out the values of dropped columns
		row, _ = table.FromStored(&l.scratch, row) // the range has these columns
	}
	appendRecord(l, key[l.prefix:], ts, row)
}

func (l *Log) noteDifference(key []byte, ts base.Timestamp, row schema.Row, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.ended {
		l.changed += int64(bytes + rowWeight)
		appendRecord(l, key, ts, row)
	}
}

// appendRecord never waits, since its range is locked. It gives up a log that would take longer to read than a scan, or for which the disk is too slow.
func appendRecord[Key base.Key | []byte](l *Log, key Key, ts base.Timestamp, row schema.Row) {
	if l.dirtied.IsZero() {
		l.dirtied = time.Now()
	}
	had := len(l.tail)
	l.tail = append(binary.AppendUvarint(l.tail, uint64(len(key))), key...)
	l.tail = appendCounted(binary.LittleEndian.AppendUint64(l.tail, uint64(ts)), row)
	switch held := l.files.held.Add(int64(len(l.tail) - had)); {
	case l.isSpent() || l.changed+l.repeated > l.whole+leastWeight || held > 2*l.files.mostHeld:
		l.giveUp()
	case held > l.files.mostHeld:
		wait.Signal(l.files.crowded)
	}
}

func cutRecord(records []byte) (key []byte, ts base.Timestamp, row schema.Row) {
	key, rest := cutCounted(records)
	row, _ = cutCounted(rest[8:])
	return key, base.Timestamp(binary.LittleEndian.Uint64(rest)), row
}

// isSpent reports whether so many of the file's rows have changed that no log is worth keeping. The caller holds mu.
func (l *Log) isSpent() bool { return 2*l.changed > l.whole+leastWeight }

// giveUp leaves the rest of [Log.End] to [Files.Spill]. The caller holds mu.
func (l *Log) giveUp() {
	l.files.held.Add(-int64(len(l.tail)))
	l.ended, l.tail = true, nil
	wait.Signal(l.files.crowded)
}

// Ended implements [ranges.Follower].
func (l *Log) Ended() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended
}

// End drops the records, and takes no more. The log may be nil.
func (l *Log) End() {
	if l == nil {
		return
	}
	l.mu.Lock()
	if !l.ended {
		l.giveUp()
	}
	spilled := l.spilled
	l.spilled = 0
	l.mu.Unlock()

	s := l.files
	s.mu.Lock()
	delete(s.logs, l)
	s.bytes -= spilled
	s.mu.Unlock()
	if err := os.Remove(l.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("could not remove a log of the standing copy", "error", err)
	}
}

// contents returns the records that are in memory, and the length of the frames that have the others.
func (l *Log) contents() (tail []byte, spilled int64, ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail, l.spilled, l.ended
}

// Writer puts some bytes at an offset of a file.
type Writer func(f *os.File, p []byte, at int64) error

// Crowded has a token whenever [Files.Spill] has something to do.
func (s *Files) Crowded() <-chan struct{} { return s.crowded }

// IsCrowded reports whether the logs have too much in memory.
func (s *Files) IsCrowded() bool { return s.held.Load() > s.mostHeld }

// Spill moves the longer logs' records to the disk, if there are too many in memory. A log ends if that fails.
func (s *Files) Spill(write Writer) {
	s.spilling.Lock()
	defer s.spilling.Unlock()
	s.mu.RLock()
	logs := make([]*Log, 0, len(s.logs))
	for l := range s.logs {
		logs = append(logs, l)
	}
	s.mu.RUnlock()
	crowded, mean := s.IsCrowded(), s.held.Load()/int64(max(len(logs), 1))
	for _, l := range logs {
		tail, spilled, ended := l.contents()
		if !ended && crowded && int64(len(tail)) >= max(mean, 1) {
			ended = l.spill(tail, spilled, write) != nil
		}
		if ended {
			l.End()
		}
	}
}

var errEnded = errors.New("the log has ended")

func (l *Log) spill(tail []byte, at int64, write Writer) error {
	s := l.files
	frame := piece.Frames(piece.SpareBins.Grow(nil, int64(len(tail)))).Append(len(tail), func(dst []byte) []byte { return append(dst, tail...) })
	defer piece.SpareBins.Put(frame)
	if err := s.write(l.path, frame, at, write); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return errEnded
	}
	l.tail, l.spilled = slices.Clone(l.tail[len(tail):]), at+int64(len(frame))
	s.held.Add(-int64(len(tail)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += int64(len(frame))
	return nil
}
