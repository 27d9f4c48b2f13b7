package cli

import (
	"cmp"
	"fmt"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/cli/where"
	"github.com/spf13/cobra"
)

func newExportsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exports",
		Short: "List, create or end exports",
		Example: `  tidemark exports
  tidemark exports create ledger --format csv
  tidemark exports delete "$ID"`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		exports, err := c.Exports(cmd.Context())
		if err != nil {
			return err
		}
		header := []string{"ID", "TABLE", "FORMAT", "OWNER", "STATE", "SIZE", "SENT", "RATE", "HELD", "LEASE LEFT", "LIMITED BY", "COPY"}
		return printList(cmd, flags, "exports", exports, header, func(e client.Export) []string {
			row := []string{e.ID, e.Table, e.Format, e.Owner, exportState(e), display.Size(e.Bytes)}
			if e.Checksum == "" {
				row[len(row)-1] = "-"
			}
			if e.State != "active" {
				return append(row, "-", "-", "-", "-", "-", copyOf(e))
			}
			return append(row, display.Size(e.SentBytes), display.Size(e.BytesPerSecond)+"/s", display.Size(e.HeldBytes), display.Seconds(e.LeaseLeftSeconds), cmp.Or(e.LimitedBy, "-"), copyOf(e))
		})
	})

	var wanted exportFlags
	var noWait bool
	create := &cobra.Command{
		Use:   "create TABLE",
		Short: "Create an export, to download with another tool",
		Example: `  tidemark exports create ledger --format csv --lease 2h --json | jq -r .url
  tidemark exports create entries --columns id,amount --where 'bank=7'`,
		Args: exactArgs("TABLE"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			req, err := wanted.request(cmd, args[0])
			if err != nil {
				return err
			}
			if req.Where, err = wanted.conditionsIn(cmd.Context(), c, req.Table, req.Snapshot); err != nil {
				return err
			}
			export, err := c.StartExport(cmd.Context(), client.NewIdempotencyKey(), req)
			if err == nil && !noWait {
				export, err = awaitExport(cmd, c, export)
			}
			if err != nil {
				return err
			}
			return printExport(cmd, flags, export)
		}),
	}
	create.Flags().BoolVar(&noWait, "no-wait", false, "print the export even if it is still preparing, and has no size or URL")
	wanted.addExportFlags(create, "ndjson", "csv", "parquet", "ndjson.zst", "csv.zst")

	cmd.AddCommand(create, &cobra.Command{
		Use:     "show ID",
		Short:   "Describe an export",
		Example: `  tidemark exports show "$ID"`,
		Args:    exactArgs("ID"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			export, err := c.Export(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return printExport(cmd, flags, export)
		}),
	}, deleting(&cobra.Command{
		Short:   "Finish or cancel an export",
		Aliases: []string{"cancel"},
		Example: `  tidemark exports delete "$ID"`,
	}, flags, "ID", (*client.Client).DeleteExport))
	return cmd
}

// awaitExport shows an export's progress while it is preparing.
func awaitExport(cmd *cobra.Command, c *client.Client, export client.Export) (client.Export, error) {
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	export, err := c.AwaitExport(cmd.Context(), export, bar.Preparing)
	if err != nil {
		return export, fmt.Errorf("while export %s was preparing: %w", export.ID, err)
	}
	return export, nil
}

func exportState(e client.Export) string {
	if e.Progress != nil {
		return fmt.Sprintf("%s (%.0f%%)", e.State, 100**e.Progress)
	}
	if e.Reason != "" && e.Reason != e.State {
		return fmt.Sprintf("%s (%s)", e.State, e.Reason)
	}
	return e.State
}

// copyOf says what has become of the client's copy, which the export's state does not tell: a cancelled export is released, as a finished one is.
func copyOf(e client.Export) string {
	switch {
	case e.Verified:
		return "verified"
	case e.State == "released" || e.State == "expired":
		return "not verified"
	case e.State == "active" && e.SentBytes > e.Bytes && e.ConfirmedBytes < e.Bytes:
		return "repeating"
	}
	return "-"
}

func printExport(cmd *cobra.Command, flags *clientFlags, e client.Export) error {
	if flags.json {
		return printJSON(cmd.OutOrStdout(), e)
	}
	lines := [][]string{
		{"ID", e.ID},
		{"Table", e.Table},
		{"Format", e.Format},
		{"State", exportState(e)},
		{"Copy", copyOf(e)},
		{"Snapshot", e.SnapshotTS.String()},
		{"Taken", display.WallTime(e.SnapshotTime) + lateness(e.LateSeconds)},
		{"Expires", display.WallTime(e.ExpiresAt)},
	}
	if e.Source != nil {
		lines = append(lines, []string{"Source", positionIn(e.Source)})
	}
	if e.Since != "" {
		lines = append(lines, []string{"Since", e.Since})
	}
	for _, c := range e.Where {
		lines = append(lines, []string{"Where", where.Describe(c)})
	}
	if e.Checksum != "" {
		lines = append(lines, [][]string{{"Rows", display.Count(e.Rows)}, {"Bytes", display.Count(e.Bytes)}, {"Checksum", e.Checksum}, {"Held", display.Size(e.HeldBytes)}, {"URL", e.URL}}...)
	}
	if s3 := e.S3; s3 != nil {
		lines = append(lines, [][]string{
			{"S3 path", "s3://" + s3.Bucket + "/" + s3.Prefix}, {"S3 endpoint", s3.Endpoint}, {"S3 access key", s3.AccessKeyID}, {"S3 secret", s3.SecretAccessKey},
		}...)
	}
	return printColumns(cmd.OutOrStdout(), lines)
}
