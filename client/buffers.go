package client

import "sync"

var pieceBuffers, wireBuffers, partBuffers bufferPool

// bufferPool recycles buffers of about one size.
type bufferPool struct{ pool sync.Pool }

// get returns an empty buffer with room for at least size bytes.
func (p *bufferPool) get(size int) *[]byte {
	buf, ok := p.pool.Get().(*[]byte)
	if !ok {
		buf = new([]byte)
	}
	*buf = (*buf)[:0]
	if cap(*buf) < size {
		*buf = make([]byte, 0, size+size/4) // so that it will do for most other pieces
	}
	return buf
}

func (p *bufferPool) put(buf *[]byte) { p.pool.Put(buf) }
