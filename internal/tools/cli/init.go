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
It needs the nodes' --secret-file, of which it sends only a proof.
Run again, it prints the same key again for as long as the cluster has had no table and has no other key.`,
		Example: `  tidemark init --url https://db1:7400 --secret-file /etc/tidemark/secret`,
		Args:    exactArgs(),
	}
	flags := addClientFlags(cmd)
	cmd.Flags().StringVar(&secretFile, "secret-file", "", "the `file` that the nodes were given (required)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if secretFile == "" {
			return usageErrorf("init needs --secret-file, with the file that the nodes were given")
		}
		cfg, err := flags.config()
		if err != nil {
			return err
		}
		cfg.Key = "" // a key from the environment can only belong to another cluster
		secret, err := os.ReadFile(secretFile)
		if err != nil {
			return err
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
