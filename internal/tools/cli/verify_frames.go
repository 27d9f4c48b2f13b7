package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"iter"

	"github.com/quarrytide/tidemark/client"
)

// frameChecker is written a compressed export as it was downloaded, and compares each part with the hash that the cluster lists.
type frameChecker struct {
	next          func() (client.Part, error, bool)
	stop          func()
	part          client.Part
	hash          hash.Hash
	written, size int64
}

func newFrameChecker(parts iter.Seq2[client.Part, error], size int64) *frameChecker {
	c := &frameChecker{hash: sha256.New(), size: size}
	c.next, c.stop = iter.Pull2(parts)
	return c
}

func (c *frameChecker) left() int64 { return c.part.Offset + c.part.Bytes - c.written }

func (c *frameChecker) Write(p []byte) (_ int, err error) {
	for rest := p; len(rest) > 0; {
		if c.left() == 0 {
			var more bool
			c.part, err, more = c.next()
			if err != nil {
				return 0, err
			} else if !more {
				return 0, errors.New("it is longer than the export")
			}
			c.hash.Reset()
		}
		n, _ := c.hash.Write(rest[:min(int64(len(rest)), c.left())])
		rest, c.written = rest[n:], c.written+int64(n)
		if c.left() == 0 && fmt.Sprintf("%x", c.hash.Sum(nil)) != c.part.SHA256 {
			return 0, fmt.Errorf("its bytes from %d to %d are not those of the compressed export", c.part.Offset, c.written)
		}
	}
	return len(p), nil
}
