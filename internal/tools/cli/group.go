package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

// listing makes a command such as "tables" list its things, both alone and as "tables list".
func listing(cmd *cobra.Command, flags *clientFlags, list func(*cobra.Command, *client.Client) error) {
	cmd.Args = cobra.NoArgs
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error { return list(cmd, c) })
	cmd.AddCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the " + cmd.Name(), Args: exactArgs(), RunE: cmd.RunE,
		Example: "  tidemark " + cmd.Name() + " list --json",
	})
}

// deleting completes a subcommand that deletes the thing named by its one argument.
func deleting(cmd *cobra.Command, flags *clientFlags, argument string, remove func(*client.Client, context.Context, string) error) *cobra.Command {
	cmd.Use, cmd.Args = "delete "+argument, exactArgs(argument)
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := remove(c, cmd.Context(), args[0]); err != nil {
			return err
		}
		return printDone(cmd, flags, map[string]string{"deleted": args[0]}, "deleted %s", args[0])
	})
	return cmd
}

// deletingTagged is deleting for a thing whose name can be used again.
func deletingTagged(cmd *cobra.Command, flags *clientFlags,
	remove func(*client.Client, context.Context, string) error, removeIfMatch func(*client.Client, context.Context, string, string) error,
) *cobra.Command {
	etag := cmd.Flags().String("if-match", "", "delete only what has this `etag`, which 'list --json' gives")
	return deleting(cmd, flags, "NAME", func(c *client.Client, ctx context.Context, name string) error {
		if cmd.Flags().Changed("if-match") {
			return removeIfMatch(c, ctx, name, *etag)
		}
		return remove(c, ctx, name)
	})
}
