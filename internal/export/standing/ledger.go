package standing

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A ledger has a line for each row, and one before those. Each has sums over the rows so far, so that a fold need not pass over the rows that it inherits.
//
//	ledger = length | line... | length | key... | (version less the last)...
//	line   = length of the keys (4) | length as CSV (4) | CSV's checksum (8)
const lineBytes = 16

// ledgerWriter makes a ledger. Its zero value is ready for reset.
type ledgerWriter struct {
	lines, keys, versions []byte
	version               base.Timestamp // the last row's
	csv                   base.Size      // of all
}

func (w *ledgerWriter) reset() {
	*w = ledgerWriter{lines: append(w.lines[:0], make([]byte, lineBytes)...), keys: w.keys[:0], versions: w.versions[:0]}
}

func (w *ledgerWriter) add(key []byte, version base.Timestamp, csv base.Size) {
	w.keys, w.versions, w.version = append(w.keys, key...), binary.AppendVarint(w.versions, int64(version-w.version)), version
	w.csv = base.Size{Bytes: w.csv.Bytes + csv.Bytes, Checksum: w.csv.Checksum + csv.Checksum}
	w.lines = binary.LittleEndian.AppendUint32(w.lines, uint32(len(w.keys)))
	w.lines = binary.LittleEndian.AppendUint32(w.lines, uint32(w.csv.Bytes))
	w.lines = binary.LittleEndian.AppendUint64(w.lines, w.csv.Checksum)
}

func (w *ledgerWriter) appendTo(dst []byte) []byte {
	return append(appendCounted(appendCounted(dst, w.lines), w.keys), w.versions...)
}

// Ledger steps through a file's rows in key order. A copy goes on from the same row.
type Ledger struct {
	prefix      int // of the file's span, which keys here and in its log leave out
	lines, keys []byte
	next, rows  int32

	versions  []byte // of the rows from versioned on
	version   base.Timestamp
	versioned int32
}

// Inherited is some consecutive rows of a file.
type Inherited struct {
	First, Rows int32
	CSV         base.Size
}

// Ledger returns a file's. It is read into room, which it keeps.
func (s *Files) Ledger(f *File, room *Room) (Ledger, error) {
	encoded, err := s.readWhole(f, &room.ledger, ledgerRegion)
	if err != nil {
		return Ledger{}, s.Discard(f, err)
	}
	l := Ledger{prefix: len(f.Span.Prefix())}
	l.lines, encoded = cutCounted(encoded)
	l.keys, l.versions = cutCounted(encoded)
	l.rows = int32(len(l.lines)/lineBytes - 1)
	return l, nil
}

func (l *Ledger) line(i int32) *[lineBytes]byte {
	return (*[lineBytes]byte)(l.lines[lineBytes*int(i):])
}

func (l *Ledger) key(row int32) []byte {
	return l.keys[binary.LittleEndian.Uint32(l.line(row)[:]):binary.LittleEndian.Uint32(l.line(row + 1)[:])]
}

// passUpTo passes the rows below a number.
func (l *Ledger) passUpTo(end int32) Inherited {
	first, from, to, order := l.next, l.line(l.next), l.line(end), binary.LittleEndian
	l.next = end
	return Inherited{first, end - first, base.Size{Bytes: int64(order.Uint32(to[4:]) - order.Uint32(from[4:])), Checksum: order.Uint64(to[8:]) - order.Uint64(from[8:])}}
}

// passBelow passes the rows below a key. Those are mostly few, so it looks ever further ahead.
func (l *Ledger) passBelow(key []byte) Inherited {
	isBelow := func(row int32) bool { return row < l.rows && string(l.key(row)) < string(key) }
	end, step := l.next, int32(1)
	for ; isBelow(end + step - 1); step *= 2 {
		end += step
	}
	for step /= 2; step > 0; step /= 2 {
		if isBelow(end + step - 1) {
			end += step
		}
	}
	return l.passUpTo(end)
}

func (l *Ledger) isAt(key []byte) bool {
	return l.next < l.rows && string(l.key(l.next)) == string(key)
}

// Find returns the row that has a key and a version. Each key must be above the last.
func (l *Ledger) Find(key []byte, version base.Timestamp) (_ Inherited, found bool) {
	key = key[l.prefix:]
	if !l.isAt(key) {
		l.passBelow(key)
		if !l.isAt(key) {
			return Inherited{}, false
		}
	}
	for ; l.versioned <= l.next; l.versioned++ {
		step, n := binary.Varint(l.versions)
		l.versions, l.version = l.versions[n:], l.version+base.Timestamp(step)
	}
	return l.passUpTo(l.next + 1), l.version == version
}

// Merge goes through an instant's rows in a span, which must lie after the last, and within the file's. It calls inherit for those that the file has, and add for the others.
func (l *Ledger) Merge(span base.Span, changes Changes, inherit func(Inherited), add func(schema.Row) error) error {
	start, end := []byte(span.Start[l.prefix:]), []byte(span.End[l.prefix:])
	inheritBelow := func(key []byte) {
		if passed := l.passBelow(key); passed.Rows > 0 {
			inherit(passed)
		}
	}
	l.passBelow(start)
	for _, c := range changes[changes.before(start):changes.before(end)] {
		key, _, row := cutRecord(c.record)
		inheritBelow(key)
		if l.isAt(key) {
			l.next++
		}
		if len(row) == 0 {
			continue
		}
		if err := add(row); err != nil {
			return err
		}
	}
	inheritBelow(end)
	return nil
}

// Comparison fills a new log with the differences between its file and the rows as they stood when it began.
type Comparison struct {
	log    *Log
	ledger Ledger
	key    []byte
}

// Compare begins one.
func (l *Log) Compare(with Ledger) *Comparison {
	return &Comparison{l, with, []byte(base.RowKey(l.plan.Kind.Table, nil))}
}

// Add takes the next row in key order.
func (c *Comparison) Add(version base.Timestamp, row schema.Row) {
	c.key = c.log.plan.Table.AppendKey(c.key[:piece.TableKeyLen], row)
	key := c.key[c.ledger.prefix:]
	c.noteDeleted(c.ledger.passBelow(key))
	if _, found := c.ledger.Find(c.key, version); !found {
		c.log.noteDifference(key, version, row, len(row))
	}
}

// Finish comes after the last row.
func (c *Comparison) Finish() { c.noteDeleted(c.ledger.passUpTo(c.ledger.rows)) }

// noteDeleted cannot tell when some rows were deleted, but it was before any write that the log will have for their keys.
func (c *Comparison) noteDeleted(gone Inherited) {
	for i := range gone.Rows {
		c.log.noteDifference(c.ledger.key(gone.First+i), 0, nil, int(gone.CSV.Bytes)/int(gone.Rows))
	}
}
