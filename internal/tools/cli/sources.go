package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

func newSourcesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sources",
		Short: "List, verify, release or delete the databases that are followed",
		Long:  `A source is a PostgreSQL publication that 'tidemark follow' keeps in the cluster. Only its follower may change its tables.`,
		Example: `  tidemark sources
  tidemark sources release ledger`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		sources, err := c.Sources(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "sources", sources, []string{"NAME", "TABLES", "STATE", "LSN", "LAG", "NOTE"}, func(s client.Source) []string {
			return []string{s.Name, strings.Join(s.Tables, ","), s.State, s.LSN.String(), sourceLag(s), remarkOn(s)}
		})
	})
	cmd.AddCommand(newSourcesVerifyCommand(flags), newReleaseCommand(flags), newDeleteSourceCommand(flags))
	return cmd
}

func sourceLag(s client.Source) string {
	return time.Duration(s.LagSeconds * float64(time.Second)).Round(10 * time.Millisecond).String()
}

func remarkOn(s client.Source) string {
	switch {
	case s.Reason != "":
		return strings.Join(strings.Fields(s.Reason), " ")
	case s.LSN == 0:
		return "no exports until the copy is whole"
	case s.Split && !s.Pinned:
		return "within a transaction; no exports until it ends"
	case s.Split:
		return "within a transaction; exports use its pin"
	case s.Releasing:
		return "being released"
	}
	return "-"
}

// positionIn describes the state of a source that an instant holds.
func positionIn(p *client.SourcePosition) string {
	return fmt.Sprintf("%s at %s, %s", p.Name, p.LSN, display.WallTime(p.Time))
}

const dropSlotAdvice = "drop its slot in PostgreSQL if it is still in pg_replication_slots, or the slot will fill that disk"

func newReleaseCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release NAME",
		Short: "Make a source's tables ordinary ones, once its follower has caught up",
		Long: `Release is the step of moving an application over. Stop its writes to PostgreSQL first.
The follower then catches up with all that had committed, drops its slot and exits, and any writer may change the tables. That cannot be undone.`,
		Example: `  tidemark sources release ledger`,
		Args:    exactArgs("NAME"),
	}
	var req client.ReleaseRequest
	cmd.Flags().BoolVar(&req.Force, "force", false, "do not wait for the follower, and so give up what it has yet to apply")
	cmd.Flags().BoolVar(&req.AsIs, "as-is", false, "like --force, even if the tables have a part of a transaction or of a copy; for when PostgreSQL is lost")
	limit := cmd.Flags().Duration("wait", 10*time.Minute, "give up if the follower has not caught up after this long")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *limit)
		defer cancel()
		forced := req.Force || req.AsIs
		s, err := c.Source(ctx, args[0])
		if err == nil && s.State == "stopped" && !s.Released && !forced {
			return fmt.Errorf("source %q has no running follower, and is %s behind: start 'tidemark follow', or pass --force to give up what it lacks", s.Name, sourceLag(s))
		}
		if err == nil {
			s, err = c.ReleaseSource(ctx, args[0], req)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the follower of source %q has not caught up within %v: the request lapses in 10 s, so see 'tidemark sources' then", args[0], *limit)
		} else if err != nil {
			return err
		}
		advice := ""
		if s.Split {
			advice = ", with a part of what came after"
		}
		if forced {
			advice += "; " + dropSlotAdvice
		}
		return printDone(cmd, flags, s, "released %s%s", positionIn(&client.SourcePosition{Name: s.Name, LSN: s.LSN, Time: s.Time}), advice)
	})
	return cmd
}

func newDeleteSourceCommand(flags *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete NAME --yes",
		Short:   "Delete a source and its tables, or free the name of one that was released",
		Example: `  tidemark sources delete ledger --yes`,
		Args:    exactArgs("NAME"),
	}
	yes := cmd.Flags().Bool("yes", false, "delete its tables too, which cannot be undone")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		s, err := c.Source(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if !s.Released && !*yes {
			return usageErrorf("this also deletes the tables %s: pass --yes, or keep them with 'tidemark sources release'", strings.Join(s.Tables, ", "))
		}
		if err := c.DeleteSourceIfMatch(cmd.Context(), s.Name, s.ETag); err != nil {
			return err
		}
		return printDone(cmd, flags, map[string]string{"deleted": s.Name}, "deleted %s; %s", s.Name, dropSlotAdvice)
	})
	return cmd
}
