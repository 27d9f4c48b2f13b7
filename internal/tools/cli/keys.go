package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/cli/where"
	"github.com/spf13/cobra"
)

func newKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "List, create, change, rotate or revoke API keys",
		Example: `  tidemark keys create acme --role partner --tables ledger
  tidemark keys delete acme`,
	}
	flags := addClientFlags(cmd)
	listing(cmd, flags, func(cmd *cobra.Command, c *client.Client) error {
		keys, err := c.Keys(cmd.Context())
		if err != nil {
			return err
		}
		return printList(cmd, flags, "keys", keys, []string{"NAME", "ROLE", "TABLES", "MAX EXPORTS", "MAX LEASE", "EXPIRES"}, func(k client.Key) []string {
			row := []string{k.Name, k.Role, "-", "-", "-", display.WallTime(k.ExpiresAt)}
			if k.Expired {
				row[5] += " (expired)"
			}
			for _, g := range k.Grants {
				k.Tables = append(k.Tables, describeGrant(g))
			}
			if len(k.Tables) > 0 {
				row[2] = strings.Join(k.Tables, ",")
			} else if k.Role == "partner" {
				row[2] = "(none)" // its tables have been deleted
			}
			if k.MaxExports > 0 {
				row[3] = strconv.Itoa(k.MaxExports)
			}
			if k.MaxLeaseSeconds != nil {
				row[4] = display.Seconds(*k.MaxLeaseSeconds)
			}
			return row
		})
	})
	cmd.AddCommand(newKeysCreateCommand(flags), newKeysUpdateCommand(flags), newKeysRotateCommand(flags), deletingTagged(&cobra.Command{
		Short:   "Revoke a key and end its exports",
		Aliases: []string{"revoke"},
		Example: `  tidemark keys delete acme`,
	}, flags, (*client.Client).DeleteKey, (*client.Client).DeleteKeyIfMatch))
	return cmd
}

func newKeysCreateCommand(flags *clientFlags) *cobra.Command {
	var key client.Key
	var maxLease time.Duration
	var slice sliceFlags
	var expiry expiryFlag
	cmd := &cobra.Command{
		Use:   "create NAME --role ROLE",
		Short: "Create a key and print it, this once",
		Long: `Create prints a new key. The cluster keeps only its hash. The roles:

  admin    everything
  monitor  status and metrics
  reader   reads
  writer   reads and transactions
  partner  its own exports of the tables in --tables

With --columns or --where, a partner gets only that slice of each of those tables.`,
		Example: `  tidemark keys create acme --role partner --tables ledger --max-exports 2 --max-lease 12h
  tidemark keys create bank7 --role partner --tables entries --columns id,amount --where 'bank=7'
  tidemark keys create prometheus --role monitor`,
		Args: exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			key.Name = args[0]
			if key.Role == "" {
				return usageErrorf("give the key a --role: admin, monitor, reader, writer or partner")
			}
			if cmd.Flags().Changed("tables") && len(key.Tables) == 0 {
				return usageErrorf("--tables is empty") // an unset variable must not mean every table
			}
			var err error
			if key.MaxLeaseSeconds, err = optionalSeconds(cmd, "max-lease", maxLease); err != nil {
				return err
			}
			if err := confine(cmd, c, &key, &slice); err != nil {
				return err
			}
			key.ExpiresAt = expiry.At
			created, err := c.CreateKey(cmd.Context(), key)
			if client.CodeOf(err) == client.OutcomeUnknown {
				return fmt.Errorf("%w; if 'tidemark keys' lists %s, delete it and create it again", err, key.Name)
			} else if err != nil {
				return err
			}
			return printSecret(cmd, flags, created)
		}),
	}
	cmd.Flags().StringVar(&key.Role, "role", "", "admin, monitor, reader, writer or partner")
	cmd.Flags().StringSliceVar(&key.Tables, "tables", nil, "the `tables` that a partner may export, or that a reader or writer is confined to")
	cmd.Flags().IntVar(&key.MaxExports, "max-exports", 0, "the most exports that the key may have at once (default 64 for a partner)")
	cmd.Flags().DurationVar(&maxLease, "max-lease", 0, "the longest lease or idle limit that a partner may ask for (default 8h)")
	slice.addSliceFlags(cmd)
	expiry.addTo(cmd)
	roles := []string{"admin", "monitor", "reader", "writer", "partner"}
	_ = cmd.RegisterFlagCompletionFunc("role", cobra.FixedCompletions(roles, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func printSecret(cmd *cobra.Command, flags *clientFlags, key client.Key) error {
	if flags.json {
		return printJSON(cmd.OutOrStdout(), key)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), key.Key)
	return err
}

// confine turns a key's tables into grants, if the flags name a slice.
func confine(cmd *cobra.Command, c *client.Client, key *client.Key, slice *sliceFlags) error {
	if err := slice.check(cmd); err != nil || len(slice.columns)+len(slice.where) == 0 {
		return err
	}
	if key.Role != "partner" || len(key.Tables) == 0 {
		return usageErrorf("--columns and --where need --tables, and a key with --role partner")
	}
	for _, table := range slices.Compact(slices.Sorted(slices.Values(key.Tables))) {
		where, err := slice.conditions(cmd.Context(), c, table)
		if err != nil {
			return err
		}
		key.Grants = append(key.Grants, client.Grant{Table: table, Columns: slice.columns, Where: where})
	}
	key.Tables = nil
	return nil
}

func describeGrant(g client.Grant) string {
	var parts []string
	if len(g.Columns) > 0 {
		parts = append(parts, strings.Join(g.Columns, ","))
	}
	for _, c := range g.Where {
		parts = append(parts, where.Describe(c))
	}
	if len(g.DroppedColumns) > 0 {
		parts = append(parts, "dropped, but in earlier snapshots: "+strings.Join(g.DroppedColumns, ","))
	}
	if len(parts) == 0 {
		return g.Table
	}
	return fmt.Sprintf("%s (%s)", g.Table, strings.Join(parts, "; "))
}
