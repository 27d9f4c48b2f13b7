package schema

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
)

const (
	uuidBytes = 16
	uuidShape = "00000000-0000-0000-0000-000000000000"
)

// uuidGroups says how many bytes stand between the hyphens.
var uuidGroups = [...]int{4, 2, 2, 2, 6}

var errNotUUID = errors.New("is not a UUID such as 0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f")

// parseUUID reads the form of RFC 9562, in either case. It takes any version.
func parseUUID(text []byte) (id [uuidBytes]byte, _ error) {
	if len(text) != len(uuidShape) {
		return id, errNotUUID
	}
	rest := id[:]
	for _, n := range uuidGroups {
		if _, err := hex.Decode(rest, text[:2*n]); err != nil || len(text) > 2*n && text[2*n] != '-' {
			return id, errNotUUID
		}
		rest, text = rest[n:], text[min(2*n+1, len(text)):]
	}
	return id, nil
}

// AppendUUID appends the text of a UUID's sixteen bytes.
func AppendUUID(dst, id []byte) []byte {
	for _, n := range uuidGroups {
		dst, id = append(hex.AppendEncode(dst, id[:n]), '-'), id[n:]
	}
	return dst[:len(dst)-1]
}

func uuidNumber(id []byte) Number {
	return Number{Hi: int64(binary.BigEndian.Uint64(id)), Lo: binary.BigEndian.Uint64(id[8:])}
}

func appendUUIDNumber(dst []byte, n Number) []byte {
	var id [uuidBytes]byte
	return AppendUUID(dst, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id[:0], uint64(n.Hi)), n.Lo))
}
