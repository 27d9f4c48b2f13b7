package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
)

const initGrace = 5 * time.Second

func newInitCommand() *cobra.Command {
	var secretFile string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster and print its first admin key",
		Long: `Init creates the cluster, once, from the nodes named in --join. They must all be running.
--secret-file is needed unless the node listens only on loopback, has no --public-url, and is run by you.
With --secret-file, init prints the same key again for as long as the cluster has had no table and has no other key.`,
		Example: `  tidemark init --url https://db1:7400 --secret-file /etc/tidemark/secret`,
		Args:    exactArgs(),
	}
	flags := addClientFlags(cmd)
	cmd.Flags().StringVar(&secretFile, "secret-file", "", "the `file` that the nodes were given")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := flags.config()
		if err != nil {
			return err
		}
		cfg.Key = "" // a key from the environment can only belong to another cluster
		var secret []byte
		if secretFile != "" {
			if secret, err = os.ReadFile(secretFile); err != nil {
				return err
			}
		}
		c, err := newClient(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		// The cluster may exist already, so an interrupt leaves a moment for its key to come.
		ctx, cancel := context.WithCancel(context.WithoutCancel(cmd.Context()))
		defer cancel()
		defer context.AfterFunc(cmd.Context(), func() { time.AfterFunc(initGrace, cancel) })()
		key, err := c.Init(ctx, secret)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(cmd.OutOrStdout(), map[string]string{"key": key})
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), key)
		return err
	}
	return cmd
}
