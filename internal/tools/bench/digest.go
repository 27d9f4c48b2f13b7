package bench

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// Digest identifies a sequence of lines. Its hash is a polynomial in the lines' own hashes, so it
// depends on their order, yet the digests of consecutive runs can be joined: a table is digested
// in parallel, and a row that has not changed between two instants is rendered only once.
type Digest struct {
	Lines int64  `json:"lines"`
	Bytes int64  `json:"bytes"`
	Hash  uint64 `json:"hash,string"`
}

// digestBase is 5 modulo 8, which gives its powers the longest period modulo 2^64.
const digestBase = 0x9e3779b97f4a7c15

// lineSum is all that a digest takes from one line.
type lineSum struct {
	hash  uint64
	bytes int64 // with the LF, so never 0
}

// sumLine returns the digest of one line, which is given without its LF.
func sumLine(line []byte) lineSum { return lineSum{xxh3.Hash(line), int64(len(line)) + 1} }

// sumRow returns the digest of a row, which is given without its last LF. In CSV it may have others.
func sumRow(row []byte) (d Digest) {
	for line := range bytes.SplitSeq(row, []byte("\n")) {
		d = d.add(sumLine(line))
	}
	return d
}

func (d Digest) add(line lineSum) Digest {
	return Digest{d.Lines + 1, d.Bytes + line.bytes, d.Hash*digestBase + line.hash}
}

// join returns the digest of d's lines followed by next's.
func (d Digest) join(next Digest) Digest {
	for n, power := next.Lines, uint64(digestBase); n > 0; n, power = n>>1, power*power {
		if n&1 == 1 {
			d.Hash *= power
		}
	}
	return Digest{d.Lines + next.Lines, d.Bytes + next.Bytes, d.Hash + next.Hash}
}

func (d Digest) String() string {
	return fmt.Sprintf("%d lines, %d bytes, hash %016x", d.Lines, d.Bytes, d.Hash)
}

// lineSplitter finds the lines in a stream whose writes may end in the middle of a line.
type lineSplitter struct {
	partial []byte
}

// split calls each with every line that p completes, without its LF.
func (s *lineSplitter) split(p []byte, each func(line []byte)) error {
	for {
		end := bytes.IndexByte(p, '\n')
		if end < 0 {
			break
		}
		line := p[:end]
		if len(s.partial) > 0 {
			line = append(s.partial, line...) //nolint:gocritic // partial is emptied next
			s.partial = line[:0]
		}
		each(line)
		p = p[end+1:]
	}
	s.partial = append(s.partial, p...)
	if len(s.partial) > 2*ledger.MaxWidth {
		return fmt.Errorf("received a line of over %d bytes", 2*ledger.MaxWidth)
	}
	return nil
}

// digester digests the bytes that are written to it, and keeps none.
type digester struct {
	lines lineSplitter
	whole Digest
}

func (d *digester) Write(p []byte) (int, error) {
	return len(p), d.lines.split(p, func(line []byte) { d.whole = d.whole.add(sumLine(line)) })
}

// digest returns the digest so far. It counts the bytes of an unfinished last line, which a correct copy never has.
func (d *digester) digest() Digest {
	return d.whole.join(Digest{Bytes: int64(len(d.lines.partial))})
}
