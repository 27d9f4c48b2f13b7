package cli

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

// secretNotice is how long a command is refused for want of the meta group before it names the way round that.
const secretNotice = 3 * time.Second

// connectedBySecret is [clientFlags.connected] for a command that takes the cluster's secret in place of an API key. It gives cmd the flag for that.
func (f *clientFlags) connectedBySecret(cmd *cobra.Command, do func(cmd *cobra.Command, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	path := cmd.Flags().String("secret-file", "", "the `file` that the nodes were given; it replaces the API key, and works while the meta group is down")
	return func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			f.onRetry = suggestSecret(cmd)
		} else if secret, err := os.ReadFile(*path); err != nil {
			return err
		} else {
			f.key = client.SecretProof(secret)
		}
		return f.connected(do)(cmd, args)
	}
}

func suggestSecret(cmd *cobra.Command) func(error, time.Duration) {
	began := time.Now()
	var notice sync.Once
	return func(err error, _ time.Duration) {
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.Unavailable && time.Since(began) > secretNotice {
			notice.Do(func() {
				fmt.Fprintf(cmd.ErrOrStderr(), "tidemark: %v. No API key works without the meta group, so try --secret-file.\n", err)
			})
		}
	}
}
