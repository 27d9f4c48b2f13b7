package cli

import (
	"cmp"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

func newSchedulesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schedules",
		Short: "List, create or delete schedules of snapshots",
		Long: `A schedule takes a snapshot of some tables at set times. Its name stands for the snapshot for its latest time,
so partners who start at different times of night all get the same instant.`,
		Example: `  tidemark schedules create nightly --tables ledger,accounts --cron '0 2 * * *'
  tidemark pull ledger --snapshot nightly -o ledger.ndjson`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		schedules, err := c.Schedules(cmd.Context())
		if err != nil {
			return err
		}
		header := []string{"NAME", "TABLES", "CRON", "TIME ZONE", "LEASE", "NEXT", "LAST SNAPSHOT"}
		return printList(cmd, flags, "schedules", schedules, header, func(s client.Schedule) []string {
			return []string{s.Name, strings.Join(s.Tables, ","), s.Cron, s.TimeZone, display.Seconds(s.LeaseSeconds), display.WallTime(s.NextAt), cmp.Or(s.LastSnapshot, "-")}
		})
	})

	var req client.ScheduleRequest
	var lease time.Duration
	create := &cobra.Command{
		Use:     "create NAME --tables A,B --cron EXPRESSION",
		Short:   "Take a snapshot at set times",
		Example: `  tidemark schedules create nightly --tables ledger --cron '0 2 * * *' --time-zone Europe/Berlin --lease 12h`,
		Args:    exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			if len(req.Tables) == 0 || req.Cron == "" {
				return usageErrorf("name the tables and the times: --tables A,B --cron '0 2 * * *'")
			}
			req.Name = args[0]
			if req.LeaseSeconds, err = optionalSeconds(cmd, "lease", lease); err != nil {
				return err
			}
			s, err := c.CreateSchedule(cmd.Context(), req)
			if err != nil {
				return err
			}
			return printDone(cmd, flags, s, "schedule %s takes its next snapshot at %s", s.Name, display.WallTime(s.NextAt))
		}),
	}
	create.Flags().StringSliceVar(&req.Tables, "tables", nil, "the `tables` to pin together")
	create.Flags().StringVar(&req.Cron, "cron", "", "when, as a cron `expression`: minute, hour, day, month and weekday")
	create.Flags().StringVar(&req.TimeZone, "time-zone", "UTC", "the `zone` of those times, such as Europe/Berlin")
	create.Flags().DurationVar(&lease, "lease", 0, "hold each snapshot for at most this long (default 8h)")

	cmd.AddCommand(create, deletingTagged(&cobra.Command{
		Short:   "Stop a schedule; its snapshots live on under their own names",
		Example: `  tidemark schedules delete nightly`,
	}, flags, (*client.Client).DeleteSchedule, (*client.Client).DeleteScheduleIfMatch))
	return cmd
}
