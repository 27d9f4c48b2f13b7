package cli

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

// exactArgs requires one argument, not empty, for each name.
func exactArgs(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) > len(names) {
			return usageErrorf("unexpected argument %q", args[len(names)])
		}
		for i, name := range names {
			if i >= len(args) || args[i] == "" {
				return usageErrorf("missing %s: %s", name, cmd.UseLine())
			}
		}
		return nil
	}
}

// byteSize is a flag's positive number of bytes, such as 500kB or 2GiB. Zero means unset.
type byteSize int64

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64 {
		return errors.New("want a positive size such as 4096, 500kB or 2GiB")
	}
	*b = byteSize(n)
	return nil
}

// String does not round, so that the flag's value can be passed on to another command.
func (b *byteSize) String() string { return strconv.FormatInt(int64(*b), 10) }

func (*byteSize) Type() string { return "size" }

// optionalSeconds returns nil for a duration flag that was not given.
func optionalSeconds(cmd *cobra.Command, flag string, value time.Duration) (*float64, error) {
	if !cmd.Flags().Changed(flag) {
		return nil, nil
	}
	if value < time.Second {
		return nil, usageErrorf("--%s must be at least 1s", flag)
	}
	return new(value.Seconds()), nil
}

// exportFlags describe an export.
type exportFlags struct {
	sliceFlags
	formats     []string
	format      string
	snapshot    string
	since       string
	lease, idle time.Duration
	maxLate     time.Duration
	budget      byteSize
}

func (f *exportFlags) addExportFlags(cmd *cobra.Command, formats ...string) {
	f.formats = formats
	f.addSliceFlags(cmd)
	f.addInstantFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.since, "since", "", "export only the changes from the earlier snapshot with this `name` to --snapshot; a first column, _op, says upsert or delete")
	flags.Var(&f.budget, "storage-budget", "end the export if it holds more old versions than this, such as 50GB")
}

// addInstantFlags adds the flags that apply to any table.
func (f *exportFlags) addInstantFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.format, "format", "", "one of "+strings.Join(f.formats, ", "))
	flags.StringVar(&f.snapshot, "snapshot", "", "export the snapshot with this `name`, or that schedule's latest, instead of the present")
	flags.DurationVar(&f.maxLate, "max-late", 0, "accept a scheduled snapshot that was taken up to this long after its time (default 5s)")
	flags.DurationVar(&f.lease, "lease", 0, "hold the snapshot for at most this long (default 8h, or the key's limit if that is less)")
	flags.DurationVar(&f.idle, "idle", 0, "end the export after this long without a download (default 30m)")
	_ = cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(f.formats, cobra.ShellCompDirectiveNoFileComp))
}

// request returns all of a request but its conditions.
func (f *exportFlags) request(cmd *cobra.Command, table string) (req client.ExportRequest, err error) {
	req = client.ExportRequest{Table: table, Format: cmp.Or(f.format, "ndjson"), Snapshot: f.snapshot, Since: f.since, Columns: f.columns}
	if err := f.check(cmd); err != nil {
		return req, err
	}
	if !slices.Contains(f.formats, req.Format) {
		return req, usageErrorf("unknown format %q: use one of %s", req.Format, strings.Join(f.formats, ", "))
	}
	if cmd.Flags().Changed("snapshot") && f.snapshot == "" {
		return req, usageErrorf("--snapshot is empty") // an unset variable must not mean the present
	}
	if cmd.Flags().Changed("since") && (f.since == "" || f.snapshot == "") {
		return req, usageErrorf("--since needs the name of the earlier snapshot, and --snapshot that of the later")
	}
	if f.budget > 0 {
		req.StorageBudgetBytes = new(int64(f.budget))
	}
	if req.LeaseSeconds, err = optionalSeconds(cmd, "lease", f.lease); err != nil {
		return req, err
	}
	if req.MaxLateSeconds, err = optionalSeconds(cmd, "max-late", f.maxLate); err != nil {
		return req, err
	}
	req.IdleSeconds, err = optionalSeconds(cmd, "idle", f.idle)
	return req, err
}
