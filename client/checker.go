package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/inorder"
)

// digestsAtOnce is how many digests a [Checker] asks for ahead of the bytes. A node may have to render a piece for each.
const digestsAtOnce = 16

// hashedAtOnce is how many pieces a [Checker] holds, so that it hashes them as quickly as one core can read them.
const hashedAtOnce = 6

// Checker compares a copy of an active export, however it was downloaded, with the digests of the export's pieces.
// Write the whole copy to it, in order. [Client.Download] makes the same comparison by itself.
//
// It passes over bytes whose digests are gone: those below the confirmed progress, and all once the export has ended.
// It does not compare the copy's length or checksum.
type Checker struct {
	format base.Format
	queue  <-chan *expected
	stop   func()

	offset  int64
	next    *expected              // the first piece that ends after offset, once it is known
	text    *[]byte                // of that piece, so far
	hashing *inorder.Queue[[]byte] // fails at the first mismatch
	checked int64
}

// expected is a piece whose digest has been asked for.
type expected struct {
	Piece
	digest string // set before done has a value
	done   chan error
}

// NewChecker starts to fetch an export's digests, from the first that is still there. The caller closes the result.
func (c *Client) NewChecker(ctx context.Context, export Export) *Checker {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	queue := make(chan *expected, digestsAtOnce)
	_, path := splitDownloadURL(export.URL)
	group.Go(func() {
		defer close(queue)
		err := contain.Call(func() error {
			for p, err := range c.allPieces(ctx, export, export.ConfirmedBytes) {
				if err != nil {
					return err
				}
				e := &expected{Piece: p.Piece, done: make(chan error, 1)}
				queue <- e
				group.Go(func() { e.done <- contain.Call(func() error { return c.fetchDigest(ctx, path, e) }) })
			}
			return nil
		})
		if err != nil {
			failed := &expected{done: make(chan error, 1)}
			failed.done <- err
			queue <- failed
		}
	})
	stop := func() {
		cancel()
		for range queue { // which makes room for the lister to end
		}
		group.Wait()
	}
	hashing := inorder.New[[]byte](hashedAtOnce)
	return &Checker{format: formatOf(export), queue: queue, stop: stop, hashing: hashing, text: hashing.Reserve()}
}

// fetchDigest asks a piece's home for one byte of it, since that answer has the digest too.
func (c *Client) fetchDigest(ctx context.Context, path string, e *expected) error {
	home := c.nodes.learn(e.Node)
	c.nodes.awaitFirstProbe(home, stallCheck)
	ask := &call{method: http.MethodGet, path: path, query: offsetQuery(e.Offset) + "&length=1", prefer: home}
	ask.accept = func([]byte) bool { return hasExportBytes(ask.header) }
	if _, err := c.do(ctx, ask); err != nil {
		return err
	}
	e.digest = ask.header.Get(digest.Header)
	return nil
}

// Write takes the copy's next bytes. It fails only if the cluster cannot be asked.
func (c *Checker) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && c.hashing.Err() == nil; {
		if c.next == nil {
			c.next = <-c.queue
			if c.next == nil {
				break
			}
			if err := <-c.next.done; err != nil && CodeOf(err) != SnapshotExpired {
				return len(p) - len(rest), err
			}
		}
		if c.next.digest == "" {
			c.next = nil
			continue
		}
		end := c.next.Offset + c.next.Bytes
		skip := min(max(c.next.Offset-c.offset, 0), int64(len(rest)))
		take := min(end-c.offset, int64(len(rest)))
		*c.text, c.offset, rest = append(*c.text, rest[skip:take]...), c.offset+take, rest[take:]
		if c.offset == end {
			c.endPiece()
		}
	}
	return len(p), nil
}

func (c *Checker) endPiece() {
	p, text := c.next, c.text
	_ = c.hashing.Start(text, func() error {
		if digest.OfPiece(c.format, *text).String() != p.digest {
			return fmt.Errorf("the %d bytes at %d do not match their digest", p.Bytes, p.Offset)
		}
		return nil
	}, nil)
	c.checked, c.text, c.next = c.checked+p.Bytes, c.hashing.Reserve(), nil
	*c.text = (*c.text)[:0]
}

// Mismatch describes the first piece that differed, or returns nil.
func (c *Checker) Mismatch() error { return c.hashing.Wait() }

// Checked returns how many bytes have been compared with a digest.
func (c *Checker) Checked() int64 { return c.checked }

// Close stops the requests for digests.
func (c *Checker) Close() { c.stop() }
