package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/zones"
	"github.com/quarrytide/tidemark/internal/tools/load"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// apiKeyShape tells the two uses of --key apart.
var apiKeyShape = regexp.MustCompile(`^tm_[A-Z2-7]{26,}$`)

// loadFlags are the flags of load that need checking before they are options.
type loadFlags struct {
	create                       bool
	key                          repeatedFlag
	decimalMark, dateOrder, zone string
	delimiter                    string
	definition                   string
	expectRows                   int64
}

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load TABLE FILE...",
		Short: "Load NDJSON or CSV files into a table",
		Long: `Load puts the rows of each FILE (- is stdin) into TABLE. A file may be compressed with gzip or zstd.
Each row replaces the one with its key, so it is safe to load a file again. With --replace, the table
ends up with only these rows. That, and a table that --create makes, is whole or nothing.
A pipe can end early, so to replace a table from one, pass --expect-rows or --assume-whole.

With --changes, each FILE has changes, as from pull --since or pull --changes, and may also be Parquet.
Its upserts are put, and its deletes remove their rows. They must lead from the copy that the table has.

Each CSV has its own header, and every record between that and the footer is a row.

Files are checked first: if a line is bad, nothing is loaded. From a pipe that adds to a table, the rows before that line are.`,
		Example: `  tidemark load ledger ledger.ndjson.zst --replace
  tidemark load accounts accounts.csv --create --key tenant,id --dry-run
  tidemark load ledger monday.changes.parquet --changes
  tidemark load sales jan.csv feb.csv --skip-lines 2 --skip-footer 1 --expect-rows 5120
  psql -c 'COPY ledger TO STDOUT CSV HEADER' | tidemark load ledger -`,
		Args: func(cmd *cobra.Command, args []string) error {
			return exactArgs("TABLE", "FILE")(cmd, args[:min(len(args), 2)])
		},
	}
	var opts load.Options
	var own loadFlags
	common := addClientFlags(cmd)
	common.explainStalls()
	key := cmd.PersistentFlags().Lookup("key")
	key.Value, key.Usage = &own.key, key.Usage+"; with --create, also the primary key's comma-separated columns"
	flags := cmd.Flags()
	flags.BoolVar(&own.create, "create", false, "create the table from the file, unless it exists")
	flags.StringVar(&own.definition, "definition", "", "create the table from this JSON `file`, unless it exists with that definition")
	cmd.MarkFlagsMutuallyExclusive("create", "definition")
	flags.BoolVar(&opts.KeepLast, "keep-last", false, "with --create, let a key repeat, and keep its last row")
	flags.BoolVar(&opts.Verbatim, "verbatim", false, "load lines that look like no data as rows, and keep doubtful values as text")
	flags.BoolVar(&opts.Replace, "replace", false, "have the rows take the place of all of the table's, in one step")
	flags.BoolVar(&opts.DiscardWrites, "discard-writes", false, "with --replace, go on even if the table is written to meanwhile, and lose those writes")
	flags.Bool("merge", false, "keep the table's other rows, which is the default")
	flags.Lookup("merge").Hidden = true
	cmd.MarkFlagsMutuallyExclusive("merge", "replace")
	flags.BoolVar(&opts.Changes, "changes", false, "apply a file of changes, deletes included")
	flags.BoolVar(&opts.AssumeBase, "assume-base", false, "with --changes, go on although nothing shows that they lead from the table's rows")
	for _, other := range []string{"create", "definition", "replace"} {
		cmd.MarkFlagsMutuallyExclusive("changes", other)
	}
	flags.BoolVar(&opts.DryRun, "dry-run", false, "check the file and change nothing; with --create, print the table")
	flags.StringVar(&opts.Format, "format", "", "`ndjson` or csv (default: by the content)")
	flags.StringVar(&own.delimiter, "delimiter", "", "the `character` between CSV fields, or tab (default: by the content)")
	flags.StringVar((*string)(&opts.Quoting), "quoting", "", "`csv` if quotes enclose fields, or none if they are text (default: by the content)")
	flags.IntVar(&opts.SkipLines, "skip-lines", 0, "ignore the first `N` lines of each file; the header comes next")
	flags.IntVar(&opts.SkipFooter, "skip-footer", 0, "ignore the last `N` lines of each file, not counting blank ones at its end")
	flags.Int64Var(&own.expectRows, "expect-rows", 0, "load nothing unless the files have `N` rows in all")
	flags.BoolVar(&opts.AssumeWhole, "assume-whole", false, "take an unended last line as it comes, and with --replace a pipe or an empty file, even if its source failed")
	flags.BoolVar(&opts.NoHeader, "no-header", false, "the CSV has no header, and the table's columns in order")
	flags.BoolVar(&opts.SkipUnknown, "skip-unknown", false, "leave out columns that the table lacks")
	flags.BoolVar(&opts.NullMissing, "null-missing", false, "make columns that the input lacks null, which erases their values in the table")
	flags.StringVar(&opts.Null, "null", "", "CSV `text` that means null, such as NULL or \"\"")
	flags.BoolVar(&opts.KeepEmpty, "keep-empty", false, `"" is the empty string even in a CSV that quotes every field`)
	flags.StringVar(&own.decimalMark, "decimal-mark", "", "the `mark` in numbers, . or , (default: by the content)")
	flags.StringVar(&own.dateOrder, "date-order", "", "`dmy` or mdy, for dates such as 01/02/2027 (default: by the content)")
	flags.StringVar(&own.zone, "time-zone", "UTC", "the `zone` of times that name none, such as Europe/Berlin")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts.NoTitle = flags.Changed("skip-lines")
		if flags.Changed("expect-rows") {
			opts.ExpectRows = &own.expectRows
		}
		if err := own.apply(&opts, common); err != nil {
			return err
		}
		if flags.Changed("definition") {
			if own.definition == "-" && slices.Contains(args[1:], "-") {
				return usageErrorf("stdin can be read only once")
			}
			def, err := readDefinition(cmd, own.definition)
			if err != nil {
				return err
			}
			opts.Definition = &def
		}
		c, err := common.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		var files []load.File
		for i, path := range args[1:] {
			if path == "-" && slices.Contains(args[1:1+i], path) {
				return usageErrorf("stdin can be read only once")
			}
			input, done, err := openInput(cmd, path)
			if err != nil {
				return err
			}
			defer done()
			if err := refuseEmptyArchive(path); err != nil {
				return err
			}
			files = append(files, load.File{Name: path, Content: input, Provenance: provenanceOf(cmd.Context(), path, opts.Changes)})
		}

		start, progress := time.Now(), newLoadProgress(cmd.ErrOrStderr())
		opts.OnProgress = progress.show
		report, err := load.Load(cmd.Context(), c, args[0], opts, files...)
		progress.clear()
		if common.json {
			return errors.Join(err, printLoadJSON(cmd.OutOrStdout(), report, err, time.Since(start)))
		}
		return printLoadReport(cmd, report, err, opts, time.Since(start))
	}
	return cmd
}

func provenanceOf(ctx context.Context, path string, changes bool) base.Provenance {
	switch {
	case path == "-":
		return base.Provenance{}
	case changes:
		return pull.ChangesProvenance(ctx, path)
	}
	return pull.CopyProvenance(ctx, path)
}

// refuseEmptyArchive refuses a compressed file that was cut at its first byte. Only its name tells it from a text without rows.
func refuseEmptyArchive(path string) error {
	info, err := os.Stat(path)
	if ending := strings.ToLower(filepath.Ext(path)); err == nil && info.Mode().IsRegular() && info.Size() == 0 && (ending == ".zst" || ending == ".gz") {
		return fmt.Errorf("%s is empty, which a whole compressed file never is. Nothing was loaded", path)
	}
	return nil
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
	opts.DateOrder = load.DateOrder(f.dateOrder)
	switch {
	case opts.DateOrder != "" && opts.DateOrder != load.DayFirst && opts.DateOrder != load.MonthFirst:
		return usageErrorf("--date-order is dmy or mdy, not %q", f.dateOrder)
	case opts.Format != "" && opts.Format != "ndjson" && opts.Format != "csv":
		return usageErrorf("--format is ndjson or csv, not %q", opts.Format)
	case opts.Quoting != "" && opts.Quoting != load.CSVQuoting && opts.Quoting != load.NoQuoting:
		return usageErrorf("--quoting is csv or none, not %q", opts.Quoting)
	case opts.SkipLines < 0, opts.SkipFooter < 0, f.expectRows < 0:
		return usageErrorf("--skip-lines, --skip-footer and --expect-rows cannot be negative")
	case f.decimalMark == "." || f.decimalMark == ",":
		opts.DecimalMark = f.decimalMark[0]
	case f.decimalMark != "":
		return usageErrorf("--decimal-mark is a point or a comma, not %q", f.decimalMark)
	}
	switch d := f.delimiter; {
	case d == "tab" || d == `\t`:
		opts.Delimiter = '\t'
	case len(d) == 1 && d[0] < utf8.RuneSelf && !strings.ContainsAny(d, "\"\r\n"):
		opts.Delimiter = d[0]
	case d != "":
		return usageErrorf("--delimiter is tab, or one ASCII character other than a quote or a line end, not %q", d)
	}
	if opts.Zone, err = zones.Load(f.zone); err != nil {
		return usageErrorf("--time-zone: %v", err)
	}
	return nil
}

// repeatedFlag keeps every value of a flag. If --key a --key b kept only b, rows that differ only in a would replace each other.
type repeatedFlag []string

func (r *repeatedFlag) String() string { return strings.Join(*r, ",") }
func (r *repeatedFlag) Type() string   { return "string" }
func (r *repeatedFlag) Set(value string) error {
	*r = append(*r, value)
	return nil
}
