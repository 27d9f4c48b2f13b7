package load

// A pipe ends in the same way whether the command that feeds it has finished or failed, and a compressor between
// the two makes a sound archive of either. So a table is replaced only by input that is known to be whole.

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

var (
	errUnvouchedPipe = errors.New("nothing shows that the pipe is whole, since it also ends when the command that feeds it fails: " +
		"pass --expect-rows N, or load a file once that command has succeeded, or pass --assume-whole to take whatever comes")
	errUnendedRow = errors.New("the last line has no line end, so the input may be cut short: if it is whole, end the line or pass --assume-whole")
	errNoRows     = errors.New("the input has no rows, as when the command that writes it fails: if that is right, pass --expect-rows with the total, or --assume-whole")
)

// destroys reports whether the rows are to take the place of others.
func (j *job) destroys() bool { return j.opts.Replace && !j.missing }

// admitPipe refuses a pipe at its first bytes if [job.doubtOf] is sure to, which spares it a dump of hours. Only zstd from pull states its own length.
func (j *job) admitPipe(magic []byte) error {
	if j.destroys() && !j.opts.AssumeWhole && j.opts.ExpectRows == nil && !isZstd(magic) {
		return errUnvouchedPipe
	}
	return nil
}

// requireWhole judges the files once their rows have been counted. A missing table has nothing to lose, so it may be made from any input but a pipe without rows.
func (j *job) requireWhole(ctx context.Context) error {
	if !j.opts.Replace && j.report.Checked > 0 {
		return nil
	}
	for _, p := range j.parts {
		doubt := j.doubtOf(ctx, p)
		if doubt != nil && j.destroys() {
			return p.blame(doubt)
		} else if doubt != nil && p.fromPipe && j.report.Checked == 0 {
			return p.blame(errNoRows)
		}
		j.doubted = j.doubted || doubt != nil
	}
	return nil
}

// doubtOf returns why a file may lack some of what was meant to be in it, or nil. To name a file that has rows and ends its last line is to vouch for it.
func (j *job) doubtOf(ctx context.Context, p *inputFile) error {
	doubt := errNoRows
	switch {
	case j.opts.AssumeWhole, j.opts.ExpectRows != nil:
		return nil
	case p.fromPipe:
		doubt = errUnvouchedPipe
	case p.unended, p.input.footerUnended.Load():
		return errUnendedRow
	case p.rows > 0:
		return nil
	}
	if is, err := p.input.isFromPull(ctx); !is {
		return cmp.Or(err, doubt)
	}
	return nil
}

// mayEndInCutValue takes the last of an input's text. Only a JSON object shows its own end: even a closing quote may be the first of two.
func (in *input) mayEndInCutValue(l *layout, last []byte) bool {
	return l.csv != nil && !in.opts.AssumeWhole && len(trimLineEnd(last[l.ends.WholeLen(last):])) > 0
}

// count takes note of the file's next block.
func (p *inputFile) count(b block) {
	p.rows += int64(len(b.rows))
	p.unended = endsWithinLine(b.text.text, p.input.ends)
}

// endsWithinLine reports whether text has something after its last line end.
func endsWithinLine(text []byte, ends schema.LineEnds) bool { return ends.WholeLen(text) < len(text) }
