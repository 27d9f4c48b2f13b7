package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/format/parquetfile"
)

const parquet = "parquet"

// partStore keeps one copy of each Parquet part that a worker's partners have received, by its SHA-256.
// A real partner is done once it has checked that hash, so the parts are decoded only after the night.
type partStore struct {
	mu    sync.Mutex
	parts map[string]*shelved
}

type shelved struct {
	data []byte
	text Digest
	err  error
}

func (s *partStore) put(sha256 string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.parts == nil {
		s.parts = map[string]*shelved{}
	}
	if s.parts[sha256] == nil {
		s.parts[sha256] = &shelved{data: bytes.Clone(data)}
	}
}

// digest gives each copy that consists of parts the digest of the NDJSON that their rows make.
func (s *partStore) digest(ctx context.Context, copies []Copy) {
	var decoding errgroup.Group
	decoding.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range s.parts {
		decoding.Go(func() error {
			var d digester
			text, err := parquetfile.AppendPartText(ctx, nil, p.data)
			if err == nil {
				_, err = d.Write(text)
			}
			*p = shelved{text: d.digest(), err: err}
			return nil
		})
	}
	_ = decoding.Wait() // the errors are the parts' own
	for i := range copies {
		c := &copies[i]
		if c.Format == parquet && c.Received != nil {
			for number, sha256 := range c.parts {
				p := s.parts[sha256]
				*c.Received = c.Received.join(p.text)
				if p.err != nil {
					c.Problem = cmp.Or(c.Problem, fmt.Sprintf("part %d: %v", number, p.err))
				}
			}
			c.PartBytes, c.Bytes = c.Bytes, c.Received.Bytes
		}
	}
}
