package schema

import (
	"bytes"
	"hash/crc32"

	"github.com/quarrytide/tidemark/internal/base"
)

// RowLen returns the length of the first whole row in rendered, or 0 if there is none.
// The CSV header counts as a row.
func RowLen(f base.Format, rendered []byte) int {
	n := bytes.IndexByte(rendered, '\n') + 1
	if f == base.CSV && bytes.Count(rendered[:n], []byte{'"'})%2 != 0 { // the line ends within a field
		return exportDialect.RecordLen(rendered)
	}
	return n
}

// Checksum returns the sum of the CRC-32s of the lines in rendered, each with its LF.
// A line ends at every LF, even one inside CSV quotes.
func Checksum(rendered []byte) uint64 {
	var s Summer
	s.add(rendered)
	return s.Sum64()
}

// Summer computes [Checksum] of a stream that may be cut anywhere. Its zero value is ready.
type Summer struct {
	sum  uint64 // of the finished lines
	open uint32 // the CRC of the line so far; 0 for no bytes
}

// Write adds p to the stream. It never fails.
func (s *Summer) Write(p []byte) (int, error) {
	s.add(p)
	return len(p), nil
}

func (s *Summer) add(p []byte) {
	for len(p) > 0 {
		end := bytes.IndexByte(p, '\n') + 1
		if end == 0 {
			s.open = crc32.Update(s.open, crc32.IEEETable, p)
			return
		}
		if s.open == 0 {
			s.sum += uint64(LineCRC(p[:end]))
		} else {
			s.sum += uint64(crc32.Update(s.open, crc32.IEEETable, p[:end]))
		}
		s.open, p = 0, p[end:]
	}
}

// Sum64 returns the checksum so far. A last line without its LF counts as a line.
func (s *Summer) Sum64() uint64 { return s.sum + uint64(s.open) }
