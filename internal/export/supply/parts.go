package supply

import (
	"encoding/binary"
	"errors"
	"io"
	"time"
)

// A peer's governor may space the parts of an answer widely, and asking another node would then only add to the load.
// But it never pauses inside a part. So the time that passes there is the link's, and only that time is limited.
const (
	leastLinkRate = 128 << 10 // bytes a second, for one call
	linkSlack     = 4 * time.Second
)

var errSlowLink = errors.New("the link from the peer is too slow")

// writePart writes data after its length, a big-endian 32-bit word.
func writePart(w io.Writer, data []byte) (int, error) {
	if err := binary.Write(w, binary.BigEndian, uint32(len(data))); err != nil {
		return 0, err
	}
	return w.Write(data)
}

// partReader joins the parts of an answer. Unless it is patient, it fails once the link has fallen linkSlack behind leastLinkRate.
type partReader struct {
	r       io.Reader
	patient bool
	left    uint32 // of the present part
	behind  time.Duration
}

func (p *partReader) Read(data []byte) (int, error) {
	for p.left == 0 {
		if err := binary.Read(p.r, binary.BigEndian, &p.left); err != nil {
			return 0, err
		}
	}
	if p.behind > linkSlack && !p.patient {
		return 0, errSlowLink
	}
	began := time.Now()
	n, err := p.r.Read(data[:min(len(data), int(p.left))])
	p.left -= uint32(n)
	p.behind = max(0, p.behind+time.Since(began)-time.Duration(n)*time.Second/leastLinkRate)
	return n, err
}
