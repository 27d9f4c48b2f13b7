package cli

import (
	"cmp"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/spf13/cobra"
)

func newDeliveriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deliveries",
		Short: "List who took which rows of which instant",
		Long: `Deliveries lists the exports of the last 35 days, newest first. A partner sees its own.

VERIFIED says whether the client reported a whole, checked copy, as pull does.`,
		Example: `  tidemark deliveries --latest
  tidemark deliveries --snapshot nightly@2027-01-06T01:00:00Z
  tidemark deliveries --owner acme --table entries --json`,
	}
	var filter client.DeliveryFilter
	flags := addClientFlags(cmd)
	cmd.PersistentFlags().StringVar(&filter.Owner, "owner", "", "only those of the key with this `name`")
	cmd.PersistentFlags().StringVar(&filter.Table, "table", "", "only those of this `table`")
	cmd.PersistentFlags().StringVar(&filter.Snapshot, "snapshot", "", "only those of the snapshot with this `name`, or of all that a schedule of that name took")
	cmd.PersistentFlags().BoolVar(&filter.Latest, "latest", false, "only each partner's last request")
	cmd.PersistentFlags().IntVar(&filter.Limit, "limit", 0, "only this many of the newest")
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		deliveries, err := c.Deliveries(cmd.Context(), filter)
		if err != nil {
			return err
		}
		header := []string{"CREATED", "OWNER", "TABLE", "SNAPSHOT", "ROWS", "SIZE", "SENT", "VERIFIED", "STATE", "EXPORT"}
		return printList(cmd, flags, "deliveries", deliveries, header, deliveryRow)
	})
	return cmd
}

func deliveryRow(d client.Delivery) []string {
	taken := client.Grant{Table: d.Table}
	if d.Grant != nil {
		taken = *d.Grant
	}
	taken.Where = append(taken.Where, d.Where...)
	if len(d.Columns) > 0 {
		taken.Columns = d.Columns
	}
	rows, bytes, verified := "-", "-", "no"
	if d.Rows != nil && d.Bytes != nil {
		rows, bytes = display.Count(*d.Rows), display.Size(*d.Bytes)
	}
	if d.Verified {
		verified = "yes"
	}
	instant := cmp.Or(d.Snapshot, d.SnapshotTS.String()) + lateness(d.LateSeconds)
	if d.Since != "" {
		instant += " since " + d.Since
	}
	return []string{
		display.WallTime(d.CreatedAt), d.Owner, describeGrant(taken), instant, rows, bytes, display.Size(d.SentBytes), verified,
		exportState(client.Export{State: d.State, Reason: d.Reason}), d.Export,
	}
}
