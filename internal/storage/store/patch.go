package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/format/splice"
)

// A row's record is a head, which begins with the version's timestamp, and then the row. A patch makes a record from the one before it,
// which is its base. It has the whole of the new head, and of the row only the cells that differ. See journal/patches.md.

const (
	// patchMark begins every patch, and no record.
	patchMark = 0xff
	// brokenMark begins what a row becomes if its patches do not fit. The last version that could be made follows it, if there is one.
	// No patch begins like that, since none has an empty head.
	brokenMark = "\xff\x00broken"

	timestampBytes = 8
	checksumBytes  = 4
)

// versionName is a timestamp without its first byte, in which a record may have flags.
type versionName [timestampBytes - 1]byte

// nameOf takes a record or its head.
func nameOf(head []byte) versionName { return versionName(head[1:timestampBytes]) }

type patch struct {
	base         versionName
	baseRowBytes int
	checksum     uint32 // of the record that it makes
	head         []byte
	script       []byte // a splice of the base's row
}

func checksumOf(record []byte) uint32 { return uint32(xxh3.Hash(record)) }

func isBroken(value []byte) bool { return bytes.HasPrefix(value, []byte(brokenMark)) }

func isWhole(value []byte) bool { return len(value) >= timestampBytes && value[0] != patchMark }

// append ends with the script, so a caller may append that itself.
func (p *patch) append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, patchMark), uint64(len(p.head)))
	dst = binary.AppendUvarint(dst, uint64(p.baseRowBytes))
	dst = binary.BigEndian.AppendUint32(append(dst, p.base[:]...), p.checksum)
	return append(append(dst, p.head...), p.script...)
}

// cutLength returns a negative length if b does not begin with one.
func cutLength(b []byte) (length int, rest []byte) {
	value, n := binary.Uvarint(b)
	if n <= 0 || value > 1<<30 {
		return -1, nil
	}
	return int(value), b[n:]
}

// decodePatch returns one that points into b.
func decodePatch(b []byte) (p patch, ok bool) {
	if len(b) == 0 || b[0] != patchMark {
		return p, false
	}
	headBytes, b := cutLength(b[1:])
	p.baseRowBytes, b = cutLength(b)
	if headBytes < timestampBytes || p.baseRowBytes < 0 || len(b) < len(p.base)+checksumBytes+headBytes {
		return p, false
	}
	b = b[copy(p.base[:], b):]
	p.checksum, b = binary.BigEndian.Uint32(b), b[checksumBytes:]
	p.head, p.script = b[:headBytes], b[headBytes:]
	return p, isWhole(p.head)
}

// appendComposed appends a patch that does what two do in turn. It reports false unless the first makes the base of the second.
func appendComposed(dst, first, second []byte) (_ []byte, ok bool) {
	earlier, ok := decodePatch(first)
	later, alsoOK := decodePatch(second)
	if !ok || !alsoOK || later.base != nameOf(earlier.head) {
		return dst, false
	}
	both := patch{base: earlier.base, baseRowBytes: earlier.baseRowBytes, checksum: later.checksum, head: later.head}
	composed, err := splice.Compose(both.append(dst), earlier.script, later.script)
	if err != nil {
		return dst, false
	}
	return composed, true
}

// appendPatched appends the record that a patch makes. It reports false unless that has just the bytes from which the patch was made.
func appendPatched(dst, base, encoded []byte) (_ []byte, ok bool) {
	p, ok := decodePatch(encoded)
	if !ok || !isWhole(base) || p.base != nameOf(base) || p.baseRowBytes > len(base)-timestampBytes {
		return dst, false
	}
	record, err := splice.Apply(append(dst, p.head...), base[len(base)-p.baseRowBytes:], p.script)
	if err != nil || checksumOf(record[len(dst):]) != p.checksum {
		return dst, false
	}
	return record, true
}

// TryPatch returns the record that another replica's patch makes, or nil. Replicas flush and compact at different times,
// so the caller may lack the patch's own base. It makes a row from the script in whatever way it can, and the checksum decides.
func TryPatch(encoded []byte, makeRow func(script []byte) []byte) []byte {
	p, ok := decodePatch(encoded)
	if !ok {
		return nil
	}
	if record := slices.Concat(p.head, makeRow(p.script)); checksumOf(record) == p.checksum {
		return record
	}
	return nil
}

// chain is some consecutive values of one row, the latest first. All are patches, but that the last may be a record, and any may be broken.
type chain [][]byte

// appendMerged returns one value that stands for them all, which is a patch only if there may be earlier ones. It also returns dst with whatever it has appended.
func (c chain) appendMerged(dst []byte, noEarlier bool) (all, merged []byte) {
	all, merged, ok := c.appendFitted(dst)
	if ok && (isWhole(merged) || !noEarlier) {
		return all, merged
	}
	for ; len(c) > 0; c = c[1:] {
		if isBroken(c[0]) && len(c[0]) > len(brokenMark) {
			return dst, c[0]
		}
		if _, last, ok := c.appendFitted(nil); ok && isWhole(last) {
			return dst, append([]byte(brokenMark), last...)
		}
	}
	return dst, []byte(brokenMark)
}

// toLatest returns a patch from each base that leads to the latest version.
func (c chain) toLatest() (patches [][]byte) {
	for n := range c {
		_, merged, ok := c[:n+1].appendFitted(nil)
		if !ok || isWhole(merged) {
			break
		}
		patches = append(patches, merged)
	}
	return patches
}

// appendFitted composes the patches before it applies them, so that it copies a long row only once.
func (c chain) appendFitted(dst []byte) (all, merged []byte, ok bool) {
	merged = c[0]
	for _, earlier := range c[1:] {
		start := len(dst)
		if isWhole(earlier) {
			dst, ok = appendPatched(dst, earlier, merged)
		} else {
			dst, ok = appendComposed(dst, earlier, merged)
		}
		if !ok {
			return dst, nil, false
		}
		merged = dst[start:]
	}
	return dst, merged, !isBroken(merged)
}
