package base

import (
	"context"
	"io"
)

// WriterFunc lets a function serve as an [io.Writer].
type WriterFunc func(p []byte) (int, error)

func (f WriterFunc) Write(p []byte) (int, error) { return f(p) }

// ReaderFunc lets a function serve as an [io.Reader].
type ReaderFunc func(p []byte) (int, error)

func (f ReaderFunc) Read(p []byte) (int, error) { return f(p) }

// ContextReader returns a reader of r that fails once ctx has ended, so that reading a huge file can be interrupted.
// It does not interrupt a read that is blocked.
func ContextReader(ctx context.Context, r io.Reader) io.Reader {
	return ReaderFunc(func(p []byte) (int, error) {
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		return r.Read(p)
	})
}
