package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

func newPublicKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "public-key",
		Short: "Print the key that checks the cluster's manifests",
		Example: `  tidemark public-key > cluster.pub
  tidemark verify books/ --public-key cluster.pub`,
		Args: exactArgs(),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := flags.config()
		if err != nil {
			return err
		}
		c, err := newClient(config) // it needs no API key
		if err != nil {
			return err
		}
		defer c.Close()
		key, err := c.PublicKey(cmd.Context())
		if err != nil {
			return err
		} else if flags.json {
			return printJSON(cmd.OutOrStdout(), client.PublicKeyAnswer{PublicKey: key})
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), key)
		return err
	}
	return cmd
}
