package base

import "github.com/tinylib/msgp/msgp"

//msgp:ignore Extent

// Extent is a span with the totals of its rows.
type Extent struct {
	Span   Span
	Totals Totals
	// Revision, in a piece of a table, is that of the columns by which its totals were counted. A section has the lowest of its pieces'.
	Revision Revision
}

// Tile reports whether the extents, in order, cover a span with no gap and no overlap.
func Tile(extents []Extent, span Span) bool {
	for _, e := range extents {
		if e.Span.Start != span.Start {
			return false
		}
		span.Start = e.Span.End
	}
	return span.Start == span.End
}

// MarshalMsg writes a tuple that leaves out a revision of zero, so that an old log replays to the same records.
func (e *Extent) MarshalMsg(b []byte) (_ []byte, err error) {
	if b, err = e.Span.MarshalMsg(msgp.AppendArrayHeader(b, 2+uint32(min(e.Revision, 1)))); err == nil {
		b, err = e.Totals.MarshalMsg(b)
	}
	if e.Revision != 0 {
		b = msgp.AppendUint16(b, uint16(e.Revision))
	}
	return b, err
}

// UnmarshalMsg is the inverse of [Extent.MarshalMsg].
func (e *Extent) UnmarshalMsg(b []byte) ([]byte, error) {
	e.Revision = 0
	return readTuple(b, e.Span.UnmarshalMsg, e.Totals.UnmarshalMsg, e.Revision.UnmarshalMsg)
}

// Msgsize bounds the length of the encoding.
func (e *Extent) Msgsize() int { return 1 + e.Span.Msgsize() + e.Totals.Msgsize() + msgp.Uint16Size }
