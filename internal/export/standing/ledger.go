package standing

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Ledger steps through a file's rows in key order. A copy goes on from the same row.
type Ledger struct {
	prefix int // of the file's span, which keys here and in its log leave out
	rest   []byte
	ended  bool

	// These are of the next row.
	number  int32
	key     []byte
	version base.Timestamp
	csv     base.Size
}

// Ledger returns a file's. It is read into room, which it keeps.
func (s *Files) Ledger(f *File, room *Room) (Ledger, error) {
	encoded, err := f.readWhole(&room.ledger, ledgerPart)
	if err != nil {
		return Ledger{}, s.Discard(f, err)
	}
	l := Ledger{prefix: len(f.Span.Prefix()), rest: encoded, number: -1}
	l.advance()
	return l, nil
}

func (l *Ledger) advance() {
	l.number, l.ended = l.number+1, len(l.rest) == 0
	if l.ended {
		return
	}
	key, rest := cutCounted(l.rest)
	step, n := binary.Varint(rest)
	l.key, l.version = key, l.version+base.Timestamp(step)
	l.csv, l.rest = cutSize(rest[n:])
}

func (l *Ledger) isBefore(key []byte) bool { return !l.ended && string(l.key) < string(key) }
func (l *Ledger) isAt(key []byte) bool     { return !l.ended && string(l.key) == string(key) }

// Find returns the number of the row that has a key and a version, and that row's size as CSV. Each key must be above the last.
func (l *Ledger) Find(key []byte, version base.Timestamp) (number int32, csv base.Size, found bool) {
	key = key[l.prefix:]
	for l.isBefore(key) {
		l.advance()
	}
	if !l.isAt(key) {
		return 0, base.Size{}, false
	}
	number, csv, found = l.number, l.csv, l.version == version
	l.advance()
	return number, csv, found
}

// Merge goes through an instant's rows in a span, which must lie after the last, and within the file's.
// It calls inherit for those that the file has, with their numbers and their sizes as CSV, and add for the others.
func (l *Ledger) Merge(span base.Span, changes Changes, inherit func(int32, base.Size), add func(schema.Row) error) error {
	start, end := []byte(span.Start[l.prefix:]), []byte(span.End[l.prefix:])
	inheritUpTo := func(key []byte) {
		for ; l.isBefore(key); l.advance() {
			inherit(l.number, l.csv)
		}
	}
	for l.isBefore(start) {
		l.advance()
	}
	for _, c := range changes[changes.before(start):changes.before(end)] {
		key, _, row := cutRecord(c.record)
		inheritUpTo(key)
		if l.isAt(key) {
			l.advance()
		}
		if len(row) == 0 {
			continue
		}
		if err := add(row); err != nil {
			return err
		}
	}
	inheritUpTo(end)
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
	for c.ledger.isBefore(c.key[c.ledger.prefix:]) {
		c.noteDeleted()
	}
	if _, _, found := c.ledger.Find(c.key, version); !found {
		c.log.noteDifference(c.key[c.ledger.prefix:], version, row, len(row))
	}
}

// Finish comes after the last row.
func (c *Comparison) Finish() {
	for !c.ledger.ended {
		c.noteDeleted()
	}
}

// noteDeleted passes a row of the file's. Nothing tells when that was deleted, but it was before any write that the log will have for its key.
func (c *Comparison) noteDeleted() {
	c.log.noteDifference(c.ledger.key, 0, nil, int(c.ledger.csv.Bytes))
	c.ledger.advance()
}
