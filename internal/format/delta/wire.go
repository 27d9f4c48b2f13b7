package delta

import "encoding/binary"

// Messages are made of counts, which are unsigned LEB128, of hashes, whose low bytes come first, and of strings, which follow their lengths.

func appendCounts(dst []byte, counts ...int) []byte {
	for _, n := range counts {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func appendString(dst, s []byte) []byte { return append(appendCounts(dst, len(s)), s...) }

func appendHash(dst []byte, hash uint64, width int) []byte {
	return binary.LittleEndian.AppendUint64(dst, hash)[:len(dst)+width]
}

// shorten returns as much of a hash as is sent in so many bytes.
func shorten(hash uint64, width int) uint64 { return hash & (1<<(8*width) - 1) }

// message is what is left to read of one. Once it has failed, it gives the least values that were asked for.
type message struct {
	rest   []byte
	failed bool
}

func (m *message) require(ok bool) {
	if !ok {
		m.rest, m.failed = nil, true
	}
}

func (m *message) count(least, most int) int {
	n, width := binary.Uvarint(m.rest)
	m.require(width > 0 && least <= most && uint64(least) <= n && n <= uint64(most))
	if m.failed {
		return least
	}
	m.rest = m.rest[width:]
	return int(n)
}

func (m *message) take(n int) (taken []byte) {
	m.require(n <= len(m.rest))
	if m.failed {
		return nil
	}
	taken, m.rest = m.rest[:n:n], m.rest[n:]
	return taken
}

func (m *message) string() []byte { return m.take(m.count(0, len(m.rest))) }

func (m *message) hash(width int) (hash uint64) {
	for i, b := range m.take(width) {
		hash |= uint64(b) << (8 * i)
	}
	return hash
}

// end fails unless the message has been read soundly, and to its end.
func (m *message) end() error {
	if m.failed || len(m.rest) > 0 {
		return ErrMalformed
	}
	return nil
}
