package client

import (
	"slices"
	"sync"
)

var pieceBuffers, wireBuffers bufferPool

// bufferPool recycles buffers of about one size.
type bufferPool struct{ pool sync.Pool }

// get returns an empty buffer with room for at least size bytes.
func (p *bufferPool) get(size int) *[]byte {
	buf, ok := p.pool.Get().(*[]byte)
	if !ok {
		buf = new([]byte)
	}
	*buf = slices.Grow((*buf)[:0], size)
	return buf
}

func (p *bufferPool) put(buf *[]byte) { p.pool.Put(buf) }
