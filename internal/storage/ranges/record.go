package ranges

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// recordKind says what a record of a row, or of its history, holds. Its bytes are described in store/format.go.
type recordKind byte

// A record of any kind but the first has its kind in place of the first byte of its timestamp, which is zero in all that an oracle issues.
const (
	plainRow  recordKind = 0
	linkedRow recordKind = 0x80 // a current row, with its [link] as the note
	undoCells recordKind = 0x81 // the hot cells of a replaced version, with their places as the note
	coldCells recordKind = 0x82 // cells that have become hot, likewise
	coldRest  recordKind = 0x83 // all the cells that were still cold when a link ended, with the other places as the note
)

const (
	timestampLen = 8
	// These find a timestamp's first byte.
	spareShift                = 8 * (timestampLen - 1)
	spareByte  base.Timestamp = 0xff << spareShift
)

// record is a decoded one. Its timestamp is its version's, or for cold cells that from which they had their values.
type record struct {
	kind       recordKind
	ts         base.Timestamp
	note, body []byte
}

func kindOf(value []byte) recordKind {
	if kind := recordKind(value[0]); linkedRow <= kind && kind <= coldRest {
		return kind
	}
	return plainRow
}

func decodeRecord(value []byte) record {
	kind, ts, rest := kindOf(value), base.Timestamp(binary.BigEndian.Uint64(value)), value[timestampLen:]
	if kind == plainRow {
		return record{ts: ts, body: rest}
	}
	length, width := binary.Uvarint(rest)
	end := width + int(length)
	return record{kind, ts &^ spareByte, rest[width:end:end], rest[end:]}
}

// beginRecord returns all of a record but its body, with room for that.
func beginRecord(kind recordKind, ts base.Timestamp, note []byte, bodyLen int) []byte {
	if kind == plainRow {
		return appendTimestamp(make([]byte, 0, timestampLen+bodyLen), ts)
	}
	head := appendTimestamp(make([]byte, 0, timestampLen+binary.MaxVarintLen16+len(note)+bodyLen), base.Timestamp(kind)<<spareShift|ts)
	return append(binary.AppendUvarint(head, uint64(len(note))), note...)
}

// link ties a current row to the undo records that leave out its cold cells. It has their timestamp (8),
// the number of layers on which cold cells have been filed (1), and the places of the hot cells.
type link []byte

func newLink(since base.Timestamp, layers Layer, hot schema.PlaceSet) link {
	return append(append(appendTimestamp(make([]byte, 0, timestampLen+1+len(hot)), since), byte(layers)), hot...)
}

// since is the version from which the cells that are not hot have stayed the same.
func (l link) since() base.Timestamp { return base.Timestamp(binary.BigEndian.Uint64(l)) }
func (l link) layers() Layer         { return Layer(l[timestampLen]) }
func (l link) hot() schema.PlaceSet  { return schema.PlaceSet(l[timestampLen+1:]) }
