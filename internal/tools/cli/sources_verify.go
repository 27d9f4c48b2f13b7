package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/follow"
)

func newSourcesVerifyCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "verify NAME POSTGRES_URL",
		Short: "Compare a source's tables with PostgreSQL's at one instant",
		Long: `Verify compares each table's count of rows, length, checksum and sum of 128-bit hashes, and fails if any differs.
It reads all of the tables, in PostgreSQL and in the cluster, and stops neither the writers nor the follower.
If it is killed, its snapshot verify-... stays for 8 hours, or until you delete it.`,
		Example: `  tidemark sources verify ledger postgres://tidemark@db1/bank`,
		Args:    postgresArgs("NAME", "POSTGRES_URL"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			server, err := postgresServer(args[1])
			if err != nil {
				return err
			}
			notify := func(message string) { fmt.Fprintln(cmd.ErrOrStderr(), message) }
			verdict, err := follow.Verify(cmd.Context(), c, server, args[0], notify)
			if err == nil {
				err = printVerdict(cmd, flags, verdict)
			}
			switch {
			case err != nil:
				return err
			case verdict.Equal:
				notify(fmt.Sprintf("%s equals PostgreSQL at %v", verdict.Source, verdict.LSN))
				return nil
			case verdict.Behind:
				return fmt.Errorf("%s differs from PostgreSQL, but has stopped at %v, and may only be behind: start its follower, and verify again", verdict.Source, verdict.LSN)
			}
			return fmt.Errorf("%s differs from PostgreSQL at %v: to have a table copied afresh, drop it from the publication and add it again in one transaction", verdict.Source, verdict.LSN)
		}),
	}
}

func printVerdict(cmd *cobra.Command, flags *clientFlags, verdict follow.Verdict) error {
	if flags.json {
		return printJSON(cmd.OutOrStdout(), verdict)
	}
	rows := [][]string{{"TABLE", "ROWS", "CHECKSUM", "POSTGRESQL"}}
	for _, c := range verdict.Tables {
		other := "equal"
		if !c.Equal && c.Postgres.Checksum == c.Cluster.Checksum && c.Postgres.Hashes != c.Cluster.Hashes {
			other = "differs, although it has the same checksum"
		} else if !c.Equal {
			other = fmt.Sprintf("differs: %s rows, checksum %s", display.Count(c.Postgres.Rows), c.Postgres.Checksum)
		}
		rows = append(rows, []string{c.Table, display.Count(c.Cluster.Rows), c.Cluster.Checksum, other})
	}
	return printColumns(cmd.OutOrStdout(), rows)
}
