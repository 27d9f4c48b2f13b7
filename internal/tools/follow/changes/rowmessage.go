package changes

import (
	"encoding/binary"
	"errors"

	"github.com/jackc/pglogrepl"
)

var errMalformed = errors.New("a row is malformed")

// rowMessage is an insert, an update or a delete, which is read in place. pglogrepl allocates for each value, and so costs as much as converting the row.
//
// It has an old tuple, a new one, or both. A tuple is a tag, a count and the values.
type rowMessage struct {
	kind     pglogrepl.MessageType
	relation uint32
	rest     []byte
}

func cutRowMessage(data []byte) (_ rowMessage, ok bool) {
	if len(data) < 5 {
		return rowMessage{}, false
	}
	m := rowMessage{pglogrepl.MessageType(data[0]), binary.BigEndian.Uint32(data[1:]), data[5:]}
	return m, m.kind == pglogrepl.MessageTypeInsert || m.kind == pglogrepl.MessageTypeUpdate || m.kind == pglogrepl.MessageTypeDelete
}

// takeTag steps over a byte, if that comes next.
func (m *rowMessage) takeTag(tag byte) bool {
	found := len(m.rest) > 0 && m.rest[0] == tag
	if found {
		m.rest = m.rest[1:]
	}
	return found
}

// takeWidth returns a tuple's count, or -1 if it is cut short.
func (m *rowMessage) takeWidth() int {
	if len(m.rest) < 2 {
		return -1
	}
	width := binary.BigEndian.Uint16(m.rest)
	m.rest = m.rest[2:]
	return int(width)
}

// takeValue returns nil for a null.
func (m *rowMessage) takeValue() (value []byte, unchanged bool, _ error) {
	const headBytes = 5
	rest := m.rest
	switch {
	case len(rest) >= headBytes && rest[0] == pglogrepl.TupleDataTypeText && uint64(binary.BigEndian.Uint32(rest[1:])) <= uint64(len(rest)-headBytes):
		end := headBytes + int(binary.BigEndian.Uint32(rest[1:]))
		m.rest = rest[end:]
		return rest[headBytes:end], false, nil
	case len(rest) > 0 && (rest[0] == pglogrepl.TupleDataTypeNull || rest[0] == pglogrepl.TupleDataTypeToast):
		m.rest = rest[1:]
		return nil, rest[0] == pglogrepl.TupleDataTypeToast, nil
	}
	return nil, false, errMalformed
}
