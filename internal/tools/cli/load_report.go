package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/load"
	"github.com/spf13/cobra"
)

func printLoadJSON(w io.Writer, report load.Report, failure error, took time.Duration) error {
	out := struct {
		load.Report
		Seconds float64 `json:"seconds"`
		Error   string  `json:"error,omitempty"`
		File    string  `json:"error_file,omitempty"`
		Line    int64   `json:"error_line,omitempty"`
	}{Report: report, Seconds: took.Seconds()}
	if failure != nil {
		out.Error = failure.Error()
	}
	if bad, ok := errors.AsType[*load.FileError](failure); ok {
		out.File = bad.Name
	}
	if bad, ok := errors.AsType[*load.LineError](failure); ok {
		out.Line = bad.Line
	}
	return printJSON(w, out)
}

func printLoadReport(cmd *cobra.Command, report load.Report, failure error, opts load.Options, took time.Duration) error {
	stderr := cmd.ErrOrStderr()
	for _, note := range report.Notes {
		fmt.Fprintln(stderr, "Note:", note)
	}
	if report.Created {
		fmt.Fprintf(stderr, "Created table %s:\n", report.Table.Name)
		failure = cmp.Or(failure, printColumns(stderr, describeColumns(report.Table)))
	}
	switch {
	case failure != nil:
		return failure
	case report.Replaced:
		fmt.Fprintf(stderr, "Loaded %s into %s in %s, in place of all that it had.\n", english.Plural(int(report.Rows), "row", ""), report.Table.Name, took.Round(time.Millisecond))
	case opts.Changes && !opts.DryRun:
		fmt.Fprintf(stderr, "Applied %s to %s in %s.\n", english.Plural(int(report.Rows), "change", ""), report.Table.Name, took.Round(time.Millisecond))
	case !opts.DryRun:
		fmt.Fprintf(stderr, "Loaded %s into %s in %s.\n", english.Plural(int(report.Rows), "row", ""), report.Table.Name, took.Round(time.Millisecond))
	default:
		fmt.Fprintf(stderr, "All %d rows are good. Nothing was changed.\n", report.Checked)
		if report.Proposed {
			return printJSON(cmd.OutOrStdout(), report.Table)
		}
	}
	return nil
}

// loadProgress keeps one line of a terminal up to date. Elsewhere it is quiet.
type loadProgress struct {
	terminal io.Writer
	shown    time.Time
}

func newLoadProgress(w io.Writer) *loadProgress {
	if _, ok := display.TerminalOf(w); !ok {
		w = io.Discard
	}
	return &loadProgress{terminal: w, shown: time.Now()}
}

func (p *loadProgress) show(now load.Progress) {
	if time.Since(p.shown) < display.RedrawEvery {
		return
	}
	p.shown = time.Now()
	p.clear()
	switch {
	case now.Checking:
		fmt.Fprintf(p.terminal, "Checked %s rows", display.Count(now.Rows))
	case now.Total > 0:
		fmt.Fprintf(p.terminal, "Loaded %s of %s rows (%d%%)", display.Count(now.Rows), display.Count(now.Total), 100*now.Rows/now.Total)
	default:
		fmt.Fprintf(p.terminal, "Loaded %s rows", display.Count(now.Rows))
	}
}

func (p *loadProgress) clear() { fmt.Fprint(p.terminal, display.ClearLine) }
