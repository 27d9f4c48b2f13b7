package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// openInput opens a file, or stdin for "-". A regular file comes as it is, so that it can be read twice.
func openInput(cmd *cobra.Command, path string) (in io.Reader, done func(), err error) {
	in, done = cmd.InOrStdin(), func() {}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, nil, err
		}
		in, done = file, func() { file.Close() }
	}
	if regularFile(in) == nil {
		in = interruptible(cmd.Context(), in)
	}
	return in, done, nil
}

// regularFile returns the regular file that a stream is, or nil.
func regularFile(stream any) *os.File {
	if file, ok := stream.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file
		}
	}
	return nil
}

// interruptible returns a reader of r that fails once ctx ends, even while r blocks.
func interruptible(ctx context.Context, r io.Reader) io.Reader {
	out, in := io.Pipe()
	context.AfterFunc(ctx, func() { in.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(in, r)
		in.CloseWithError(err)
	}()
	return out
}
