package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/backup"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

const day = 24 * time.Hour

// longDuration is a flag's duration that may begin with a number of days, as 35d and 1d12h do.
type longDuration time.Duration

func (*longDuration) Type() string { return "duration" }

func (d *longDuration) String() string {
	if *d == 0 {
		return "0"
	} else if time.Duration(*d)%day == 0 {
		return fmt.Sprintf("%dd", time.Duration(*d)/day)
	}
	return time.Duration(*d).String()
}

func (d *longDuration) Set(text string) error {
	days, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		days, rest = "0", text
	} else if rest == "" {
		rest = "0"
	}
	count, notDays := strconv.ParseUint(days, 10, 16)
	length, err := time.ParseDuration(rest)
	if notDays != nil || err != nil || length < 0 || length > math.MaxInt64-time.Duration(count)*day {
		return errors.New("give a duration such as 90s, 12h or 35d")
	}
	*d = longDuration(time.Duration(count)*day + length)
	return nil
}

// continuousFlags are those of a backup that runs until it is stopped.
type continuousFlags struct {
	on          bool
	every, keep longDuration
	movedTo     string
}

func addContinuousFlags(cmd *cobra.Command) *continuousFlags {
	f := &continuousFlags{}
	cmd.Flags().BoolVar(&f.on, "continuous", false, "run until stopped, and add the changes at each interval")
	cmd.Flags().Var(&f.every, "every", "with --continuous, the interval between instants (default: as in the last run, or 1m)")
	cmd.Flags().Var(&f.keep, "keep", "with --continuous, for how long an instant can be restored (default: as in the last run, or 35d)")
	cmd.Flags().StringVar(&f.movedTo, "moved-to", "", "with --continuous, go on although the cluster has moved, and now has this `name`")
	return f
}

func (f *continuousFlags) check(cmd *cobra.Command) error {
	switch changed := cmd.Flags().Changed; {
	case !f.on && (changed("every") || changed("keep") || changed("moved-to")):
		return usageErrorf("--every, --keep and --moved-to need --continuous")
	case f.on && (changed("shard") || changed("name")):
		return usageErrorf("a continuous backup has one writer and no name: leave out --shard and --name")
	case changed("every") && (time.Duration(f.every) < time.Second || time.Duration(f.every) > 365*day):
		return usageErrorf("--every must be from 1s to 365d")
	case changed("keep") && f.keep < max(f.every, longDuration(time.Second)):
		return usageErrorf("--keep must be at least --every")
	}
	return nil
}

// run prints a line for each instant.
func (f *continuousFlags) run(cmd *cobra.Command, job backup.Job, asJSON bool) error {
	covered := func(r backup.Round) {
		if asJSON {
			_ = json.NewEncoder(cmd.OutOrStdout()).Encode(r) // the backup matters more than its report
			return
		}
		what := display.Count(r.ChangedRows) + " changed rows"
		if len(r.Copied) > 0 {
			what += fmt.Sprintf(" and whole copies of %.200s", strings.Join(r.Copied, ", "))
		}
		what += describeMissing(r.MissingSources)
		job.Notify(fmt.Sprintf("covered %s: %s, %s in %.1f s", backup.FormatTime(r.SnapshotTime), what, display.Size(r.FileBytes), r.Seconds))
	}
	return backup.Continue(cmd.Context(), job, backup.Pace{Every: time.Duration(f.every), Keep: time.Duration(f.keep), MovedTo: f.movedTo, Covered: covered})
}

func describeMissing(sources []string) string {
	if len(sources) == 0 {
		return ""
	}
	return ", without the sources " + strings.Join(sources, ", ")
}

func describeSpans(spans []backup.Span) (text string) {
	for i, s := range spans {
		if i > 0 && slices.Equal(s.MissingSources, spans[i-1].MissingSources) {
			text += fmt.Sprintf("gap of %v\n", s.From.Sub(spans[i-1].To).Round(time.Millisecond))
		}
		text += fmt.Sprintf("covers %s to %s, instants: %s%s\n", backup.FormatTime(s.From), backup.FormatTime(s.To), display.Count(int64(s.Instants)), describeMissing(s.MissingSources))
	}
	return text
}
