package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quarrytide/tidemark/internal/load"
)

// apiKeyShape tells the two uses of --key apart.
var apiKeyShape = regexp.MustCompile(`^tm_[A-Z2-7]{26,}$`)

// loadFlags are the flags of load that need checking before they are options.
type loadFlags struct {
	create                       bool
	key                          repeatedFlag
	decimalMark, dateOrder, zone string
}

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load TABLE FILE",
		Short: "Load an NDJSON or CSV file into a table",
		Long: `Load puts the rows of FILE (- is stdin) into TABLE. The file may be compressed with gzip or zstd.
Each row replaces the one with its key, so it is safe to load a file again.

A file is checked first: if a line is bad, nothing is loaded. From a pipe, the rows before that line are.`,
		Example: `  tidemark load ledger ledger.ndjson.zst
  tidemark load accounts accounts.csv --create --key tenant,id --dry-run
  psql -c 'COPY ledger TO STDOUT CSV HEADER' | tidemark load ledger -`,
		Args: cobra.ExactArgs(2),
	}
	var opts load.Options
	var own loadFlags
	common := addClientFlags(cmd)
	key := cmd.PersistentFlags().Lookup("key")
	key.Value, key.Usage = &own.key, key.Usage+"; with --create, also the primary key's comma-separated columns"
	flags := cmd.Flags()
	flags.BoolVar(&own.create, "create", false, "create the table from the file, unless it exists")
	flags.BoolVar(&opts.KeepLast, "keep-last", false, "with --create, let a key repeat, and keep its last row")
	flags.BoolVar(&opts.DryRun, "dry-run", false, "check the file and change nothing; with --create, print the table")
	flags.StringVar(&opts.Format, "format", "", "`ndjson` or csv (default: by the content)")
	flags.IntVar(&opts.SkipLines, "skip-lines", 0, "ignore the first `N` lines")
	flags.BoolVar(&opts.NoHeader, "no-header", false, "the CSV has no header, and the table's columns in order")
	flags.BoolVar(&opts.SkipUnknown, "skip-unknown", false, "leave out columns that the table lacks")
	flags.StringVar(&opts.Null, "null", "", "unquoted CSV `text` that means null, such as NULL")
	flags.BoolVar(&opts.KeepEmpty, "keep-empty", false, `"" is the empty string even in a CSV that quotes every field`)
	flags.StringVar(&own.decimalMark, "decimal-mark", "", "the `mark` in numbers, . or , (default: by the content)")
	flags.StringVar(&own.dateOrder, "date-order", "", "`dmy` or mdy, for dates such as 01/02/2027 (default: by the content)")
	flags.StringVar(&own.zone, "time-zone", "UTC", "the `zone` of times that name none, such as Europe/Berlin")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := own.apply(&opts, common); err != nil {
			return err
		}
		c, err := common.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		input := cmd.InOrStdin()
		if args[1] != "-" {
			file, err := os.Open(args[1])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}

		start, progress := time.Now(), newLoadProgress(cmd.ErrOrStderr())
		opts.OnProgress = progress.show
		report, err := load.Load(cmd.Context(), c, args[0], input, opts)
		progress.clear()
		if common.json {
			return errors.Join(err, printLoadJSON(cmd.OutOrStdout(), report, err, time.Since(start)))
		}
		return printLoadReport(cmd, report, err, opts.DryRun, time.Since(start))
	}
	return cmd
}

func (f *loadFlags) apply(opts *load.Options, common *clientFlags) (err error) {
	for _, value := range f.key {
		if !f.create || apiKeyShape.MatchString(strings.TrimSpace(value)) {
			common.key = value
		} else {
			opts.CreateKey = append(opts.CreateKey, strings.Split(value, ",")...)
		}
	}
	if f.create && len(opts.CreateKey) == 0 {
		return usageErrorf("--create needs the primary key: pass --key COLUMNS")
	}
	switch opts.DateOrder = load.DateOrder(f.dateOrder); {
	case opts.DateOrder != "" && opts.DateOrder != load.DayFirst && opts.DateOrder != load.MonthFirst:
		return usageErrorf("--date-order is dmy or mdy, not %q", f.dateOrder)
	case opts.Format != "" && opts.Format != "ndjson" && opts.Format != "csv":
		return usageErrorf("--format is ndjson or csv, not %q", opts.Format)
	case opts.SkipLines < 0:
		return usageErrorf("--skip-lines cannot be negative")
	case f.decimalMark == "." || f.decimalMark == ",":
		opts.DecimalMark = f.decimalMark[0]
	case f.decimalMark != "":
		return usageErrorf("--decimal-mark is a point or a comma, not %q", f.decimalMark)
	}
	if opts.Zone, err = time.LoadLocation(f.zone); err != nil {
		return usageErrorf("--time-zone: %v", err)
	}
	return nil
}

// repeatedFlag keeps every value of a flag. Were only the last of --key a --key b kept,
// rows that differ in a would replace each other.
type repeatedFlag []string

func (r *repeatedFlag) String() string { return strings.Join(*r, ",") }
func (r *repeatedFlag) Type() string   { return "string" }
func (r *repeatedFlag) Set(value string) error {
	*r = append(*r, value)
	return nil
}

func printLoadJSON(w io.Writer, report load.Report, failure error, took time.Duration) error {
	out := struct {
		load.Report
		Seconds float64 `json:"seconds"`
		Error   string  `json:"error,omitempty"`
		Line    int64   `json:"error_line,omitempty"`
	}{Report: report, Seconds: took.Seconds()}
	if failure != nil {
		out.Error = failure.Error()
	}
	if bad, ok := errors.AsType[*load.LineError](failure); ok {
		out.Line = bad.Line
	}
	return printJSON(w, out)
}

func printLoadReport(cmd *cobra.Command, report load.Report, failure error, dryRun bool, took time.Duration) error {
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
	case !dryRun:
		fmt.Fprintf(stderr, "Loaded %d rows into %s in %s.\n", report.Rows, report.Table.Name, took.Round(time.Millisecond))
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
	if f, ok := w.(*os.File); !ok || !term.IsTerminal(int(f.Fd())) {
		w = io.Discard
	}
	return &loadProgress{terminal: w, shown: time.Now()}
}

func (p *loadProgress) show(now load.Progress) {
	if time.Since(p.shown) < redrawEvery {
		return
	}
	p.shown = time.Now()
	p.clear()
	switch {
	case now.Checking:
		fmt.Fprintf(p.terminal, "Checked %s rows", count(now.Rows))
	case now.Total > 0:
		fmt.Fprintf(p.terminal, "Loaded %s of %s rows (%d%%)", count(now.Rows), count(now.Total), 100*now.Rows/now.Total)
	default:
		fmt.Fprintf(p.terminal, "Loaded %s rows", count(now.Rows))
	}
}

func (p *loadProgress) clear() { fmt.Fprint(p.terminal, clearLine) }
