package cli

import (
	"context"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// pullError is the failure of a pull that has begun, and has itself ended its stream as it should.
type pullError struct{ error }

func (e pullError) Unwrap() error { return e.error }

// spoilStream ends the stream of a pull that failed before it began, because an empty stream passes for an empty table.
// The command line may be what is wrong, so it reads only the flags that describe the stream, wherever they stand.
// The reader of a named pipe needs nothing: it goes on waiting for a writer.
func spoilStream(ctx context.Context, args []string, stdout io.Writer) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	output, format, zstd := flags.StringP("output", "o", "", ""), flags.String("format", "", ""), flags.Bool("zstd", false, "")
	_ = flags.Parse(args) // the flags before a mistake are still known

	to, err := findTarget(*output)
	if err != nil || to.fd == noFD {
		return
	}
	var job pull.Job
	job.Request.Format, job.Container = formOf(*output, *format, *zstd)
	if job.Request.Format != "" && job.Request.Format != "ndjson" {
		job.Request.Format = "csv" // the reader of any format refuses its marker
	}
	signal.Ignore(syscall.SIGPIPE) // so that the error is still printed if the reader has gone
	if to.fd == stdoutFD {
		job.Spoil(stdout)
	} else if stream, err := to.open(ctx); err == nil {
		job.Spoil(stream)
		_ = stream.Close()
	}
}
