package pull

import (
	"cmp"
	"io"

	"github.com/quarrytide/tidemark/internal/system/inorder"
)

// fanOutChunks is how many chunks the slowest writer of a [fanOut] may lag by.
const fanOutChunks = 4

// fanOut passes what it is given to several writers, each on a core of its own. A failure is reported by a later call.
type fanOut struct {
	writers []io.Writer
	queues  []*inorder.Queue[struct{}]
	// The queues hold at most fanOutChunks, so no writer still has the chunk that comes round again.
	chunks [fanOutChunks + 1][]byte
	open   int
}

func newFanOut(writers ...io.Writer) *fanOut {
	f := &fanOut{writers: writers}
	for range writers {
		f.queues = append(f.queues, inorder.New[struct{}](fanOutChunks))
	}
	for i := range f.chunks {
		f.chunks[i] = make([]byte, 0, copyBufferBytes)
	}
	return f
}

func (f *fanOut) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := copy(f.room(), p[written:])
		written, err = written+n, f.add(n)
	}
	return written, err
}

// ReadFrom spares [io.Copy] a copy.
func (f *fanOut) ReadFrom(r io.Reader) (total int64, err error) {
	for {
		n, readErr := r.Read(f.room())
		total, err = total+int64(n), f.add(n)
		if err != nil || readErr == io.EOF {
			return total, err
		} else if readErr != nil {
			return total, readErr
		}
	}
}

func (f *fanOut) room() []byte { return f.chunks[f.open][len(f.chunks[f.open]):copyBufferBytes] }

// add counts some more bytes of the open chunk, and passes it on if it is full.
func (f *fanOut) add(n int) error {
	f.chunks[f.open] = f.chunks[f.open][:len(f.chunks[f.open])+n]
	if len(f.room()) > 0 {
		return nil
	}
	return f.pass()
}

func (f *fanOut) pass() (err error) {
	chunk := f.chunks[f.open]
	for i, w := range f.writers {
		err = cmp.Or(err, f.queues[i].Then(func() error { return writeAll(w, chunk) }))
	}
	f.open = (f.open + 1) % len(f.chunks)
	f.chunks[f.open] = f.chunks[f.open][:0]
	return err
}

// Flush waits until every writer has had everything. It must be called even after a failure.
func (f *fanOut) Flush() error {
	err := f.pass()
	for _, q := range f.queues {
		err = cmp.Or(err, q.Wait())
	}
	return err
}
