package cli

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// expiryFlag is a flag's time of day, or never.
type expiryFlag client.Expiry

func (e *expiryFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().Var(e, "expires-at", "when the key stops working, such as 2030-01-31T00:00:00Z, or never")
}

func (e *expiryFlag) Set(text string) error {
	at, err := time.Parse(time.RFC3339, text)
	*e = (expiryFlag{At: at, Never: text == "never"})
	if err != nil && !e.Never {
		return errors.New("want a time with its zone, such as 2030-01-31T00:00:00Z, or never")
	}
	return nil
}

func (*expiryFlag) String() string { return "" }

func (*expiryFlag) Type() string { return "time" }

func newKeysUpdateCommand(flags *clientFlags) *cobra.Command {
	var grants grantFlags
	var maxExports int
	var maxLease time.Duration
	var expiry expiryFlag
	cmd := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a key's tables, limits or expiry",
		Long: `Update changes what it is given, keeps everything else, and prints the key's grants.

--columns and --where apply to the tables in --grant or --tables, or else to the key's only table.
--columns replaces the list of columns, and --where replaces the conditions on the columns that it tests.

A change that would show more rows or columns of a table is refused without --widen.
The key's exports that it no longer allows end.`,
		Example: `  tidemark keys update acme --columns id
  tidemark keys update acme --grant accounts --where 'bank=7'
  tidemark keys update acme --grant entries --where 'bank in 7,8' --widen
  tidemark keys update acme --revoke accounts
  tidemark keys update acme --expires-at 2030-01-31T00:00:00Z`,
		Args: exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			change, given := client.KeyChange{ExpiresAt: client.Expiry(expiry)}, cmd.Flags().Changed
			if err := grants.check(cmd); err != nil {
				return err
			}
			if !grants.changesAny() && !slices.ContainsFunc([]string{"max-exports", "max-lease", "expires-at"}, given) {
				return usageErrorf("say what to change: --grant, --revoke, --tables, --columns, --where, --max-exports, --max-lease or --expires-at")
			}
			if given("max-exports") {
				change.MaxExports = &maxExports
			}
			change.MaxLeaseSeconds, err = optionalSeconds(cmd, "max-lease", maxLease)
			if err != nil {
				return err
			}
			key, err := updateKey(cmd.Context(), c, args[0], change, &grants)
			if err == nil {
				err = printDone(cmd, flags, key, "updated %s", key.Name)
			}
			if key.Name != "" && !flags.json { // a change that is pending has its key too
				printGrants(cmd.ErrOrStderr(), key)
			}
			return err
		}),
	}
	grants.addTo(cmd)
	cmd.Flags().IntVar(&maxExports, "max-exports", 0, "the most exports that the key may have at once, or 0 for the default")
	cmd.Flags().DurationVar(&maxLease, "max-lease", 0, "the longest lease or idle limit that a partner may ask for")
	expiry.addTo(cmd)
	return cmd
}

// updateKey makes a change, with the grants that the flags leave. Those follow from a listing, so the key must still be as that had it.
func updateKey(ctx context.Context, c *client.Client, name string, change client.KeyChange, flags *grantFlags) (client.Key, error) {
	if !flags.changesAny() {
		return c.ChangeKey(ctx, name, change)
	}
	keys, err := c.Keys(ctx)
	if err != nil {
		return client.Key{}, err
	}
	i := slices.IndexFunc(keys, func(k client.Key) bool { return k.Name == name })
	if i < 0 {
		return client.Key{}, base.Errorf(base.NotFound, "there is no key named %q", name)
	}
	grants, err := flags.applied(keys[i], func(table string) ([]client.Condition, error) { return flags.slice.conditions(ctx, c, table) })
	if err != nil {
		return client.Key{}, err
	}
	change.Tables, change.Grants = splitGrants(grants)
	if flags.widen {
		change.Widen, err = judgesWidening(ctx, c)
	} else {
		err = refuseWidening(ctx, c, keys[i], grants)
	}
	if err != nil {
		return client.Key{}, err
	}
	key, err := c.ChangeKeyIfMatch(ctx, name, keys[i].ETag, change)
	if client.CodeOf(err) == client.PreconditionFailed {
		return key, base.Errorf(base.PreconditionFailed, "key %q was changed meanwhile, so this changed nothing: look at it with 'tidemark keys', and run this again", name)
	}
	return key, err
}

// judgesWidening reports whether the cluster is to be told of --widen. Until then it may have nodes that refuse the field.
func judgesWidening(ctx context.Context, c *client.Client) (bool, error) {
	status, err := c.Status(ctx)
	return status.ClusterVersion >= int(meta.WideningSince), err
}

// refuseWidening makes the cluster's own check, which that does not until its upgrade is finished.
func refuseWidening(ctx context.Context, c *client.Client, key client.Key, next []client.Grant) error {
	for _, was := range key.Grants {
		i := indexOfTable(next, was.Table)
		if i < 0 || reflect.DeepEqual(was, next[i]) {
			continue
		}
		def, err := c.Table(ctx, was.Table)
		if err != nil {
			return err
		}
		table, err := schema.Compile(def)
		if err != nil {
			return err
		}
		if err := table.RefuseWidening(key.Name, sliceOf(was), sliceOf(next[i])); err != nil {
			return err
		}
	}
	return nil
}

func sliceOf(g client.Grant) schema.Slice { return schema.Slice{Columns: g.Columns, Where: g.Where} }

func newKeysRotateCommand(flags *clientFlags) *cobra.Command {
	var overlap time.Duration
	cmd := &cobra.Command{
		Use:   "rotate NAME",
		Short: "Give a key a new secret and print it, this once",
		Long: `Rotate prints a key's new secret. The key keeps its settings and its exports.

The URLs and S3 credentials that were given to the old secret stop working with it.
A pull that has the old secret goes on when it is run again with the new one.`,
		Example: `  tidemark keys rotate acme --overlap 72h`,
		Args:    exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			key, err := c.RotateKey(cmd.Context(), args[0], overlap)
			if key.Key == "" {
				return err
			}
			return cmp.Or(printSecret(cmd, flags, key), err) // a rotation that is pending has a secret too
		}),
	}
	cmd.Flags().DurationVar(&overlap, "overlap", 0, "how long the old secret goes on working (by default it stops at once)")
	return cmd
}
