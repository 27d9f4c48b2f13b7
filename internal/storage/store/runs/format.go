package runs

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A file is named N-B.run, where N is its number and B is its bucket's prefix in hexadecimal. It has runs, each of which is the values
// of one commit in the order of their keys. Each value is a Snappy block, with nothing around it. Integers are big-endian.
//
// A pointer is the byte 0xfe, the CRC-32C of the record's key and then of the block (4), and three uvarints: the file's number, and the
// block's offset and length. So a pointer finds the value that was written for its key, or none.
//
// Each write to a file ends with a trailer, which bounds the keys of all the values before it: the first key, the key after the last,
// the length of the former (4), the length of both (4), and the CRC-32C of all that (4). Only the last trailer is ever read.

const (
	pointerTag   = 0xfe
	trailerFixed = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ID numbers a file, from 1. A later file has a higher number than any that is still there.
type ID uint64

func fileName(id ID, bucket string) string { return fmt.Sprintf("%d-%x.run", id, bucket) }

func parseName(name string) (id ID, bucket string, ok bool) {
	number, rest, _ := strings.Cut(strings.TrimSuffix(name, ".run"), "-")
	n, _ := strconv.ParseUint(number, 10, 63)
	prefix, _ := hex.DecodeString(rest)
	return ID(n), string(prefix), n > 0 && name == fileName(ID(n), string(prefix))
}

// Pointer says where a value is.
type Pointer struct {
	File           ID
	Offset, Length int64
	sum            uint32
}

// longestBlock is more than any record takes.
const longestBlock = 1 << 30

// ParsePointer reports false for a record that holds its value itself.
func ParsePointer(key, value []byte) (Pointer, bool) {
	if len(value) < 5 || value[0] != pointerTag {
		return Pointer{}, false
	}
	if _, shelved := statemachine.BucketOf(string(key)); !shelved {
		return Pointer{}, false
	}
	var fields [3]uint64
	rest := value[5:]
	for i := range fields {
		field, n := binary.Uvarint(rest)
		if n <= 0 || field >= 1<<62 {
			return Pointer{}, false
		}
		fields[i], rest = field, rest[n:]
	}
	p := Pointer{ID(fields[0]), int64(fields[1]), int64(fields[2]), binary.BigEndian.Uint32(value[1:])}
	return p, len(rest) == 0 && p.Length <= longestBlock
}

func (p Pointer) encode() []byte {
	b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 16), pointerTag), p.sum)
	for _, field := range [...]uint64{uint64(p.File), uint64(p.Offset), uint64(p.Length)} {
		b = binary.AppendUvarint(b, field)
	}
	return b
}

func checksum(key, block []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, block)
}

func encodeTrailer(keys statemachine.Interval) []byte {
	b := []byte(keys.Start + keys.End)
	b = binary.BigEndian.AppendUint32(b, uint32(len(keys.Start)))
	b = binary.BigEndian.AppendUint32(b, uint32(len(keys.Start)+len(keys.End)))
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// parseTrailer takes the last bytes of a file.
func parseTrailer(tail []byte) (keys statemachine.Interval, ok bool) {
	at := len(tail) - trailerFixed
	if at < 0 {
		return keys, false
	}
	split, both := int64(binary.BigEndian.Uint32(tail[at:])), int64(binary.BigEndian.Uint32(tail[at+4:]))
	if split >= both || both > int64(at) {
		return keys, false
	}
	trailer := tail[int64(at)-both:]
	if crc32.Checksum(trailer[:both+8], castagnoli) != binary.BigEndian.Uint32(tail[at+8:]) {
		return keys, false
	}
	return statemachine.Interval{Start: string(trailer[:split]), End: string(trailer[split:both])}, true
}
