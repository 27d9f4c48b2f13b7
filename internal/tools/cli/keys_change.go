package cli

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

// expiryFlag is a flag's time of day, or never.
type expiryFlag client.Expiry

func (e *expiryFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().Var(e, "expires-at", "when the key stops working, such as 2030-01-31T00:00:00Z, or never")
}

func (e *expiryFlag) Set(text string) error {
	at, err := time.Parse(time.RFC3339, text)
	if *e = (expiryFlag{At: at, Never: text == "never"}); err != nil && !e.Never {
		return errors.New("want a time with its zone, such as 2030-01-31T00:00:00Z, or never")
	}
	return nil
}

func (*expiryFlag) String() string { return "" }

func (*expiryFlag) Type() string { return "time" }

func newKeysUpdateCommand(flags *clientFlags) *cobra.Command {
	rights := client.Key{Role: "partner", Grants: []client.Grant{}}
	var maxLease time.Duration
	var slice sliceFlags
	var expiry expiryFlag
	cmd := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a key's tables, limits or expiry",
		Long: `Update changes the settings that it is given, and keeps the key's secret.

--tables replaces all of the key's tables and grants. Its exports that the new ones do not allow end.`,
		Example: `  tidemark keys update acme --tables entries,accounts --where 'bank=7'
  tidemark keys update acme --expires-at 2030-01-31T00:00:00Z`,
		Args: exactArgs("NAME"),
		RunE: flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			change, given := client.KeyChange{ExpiresAt: client.Expiry(expiry)}, cmd.Flags().Changed
			if given("tables") && len(rights.Tables) == 0 {
				return usageErrorf("--tables is empty")
			}
			if err := confine(cmd, c, &rights, &slice); err != nil {
				return err
			}
			if !slices.ContainsFunc([]string{"tables", "max-exports", "max-lease", "expires-at"}, given) {
				return usageErrorf("say what to change: --tables, --max-exports, --max-lease or --expires-at")
			}
			if given("tables") {
				change.Tables, change.Grants = append([]string{}, rights.Tables...), rights.Grants
			}
			if given("max-exports") {
				change.MaxExports = &rights.MaxExports
			}
			if change.MaxLeaseSeconds, err = optionalSeconds(cmd, "max-lease", maxLease); err != nil {
				return err
			}
			key, err := c.ChangeKey(cmd.Context(), args[0], change)
			if err != nil {
				return err
			}
			return printDone(cmd, flags, key, "updated %s", key.Name)
		}),
	}
	cmd.Flags().StringSliceVar(&rights.Tables, "tables", nil, "all the `tables` that the key may use from now on")
	cmd.Flags().IntVar(&rights.MaxExports, "max-exports", 0, "the most exports that the key may have at once")
	cmd.Flags().DurationVar(&maxLease, "max-lease", 0, "the longest lease or idle limit that a partner may ask for")
	slice.addSliceFlags(cmd)
	expiry.addTo(cmd)
	return cmd
}

func newKeysRotateCommand(flags *clientFlags) *cobra.Command {
	var overlap time.Duration
	cmd := &cobra.Command{
		Use:     "rotate NAME",
		Short:   "Give a key a new secret and print it, this once",
		Long:    `Rotate prints a key's new secret. The key keeps its settings, and its exports run on.`,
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
