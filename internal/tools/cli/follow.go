package cli

import (
	"cmp"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

func newFollowCommand() *cobra.Command {
	options := follow.Options{Progress: new(follow.Progress)}
	var metrics string
	cmd := &cobra.Command{
		Use:   "follow POSTGRES_URL --publication P",
		Short: "Keep the tables of a live PostgreSQL in the cluster",
		Long: `Follow creates the tables of a PostgreSQL publication, copies them, and then applies every
transaction until it is stopped. Each export of them is a state that PostgreSQL had between two
transactions. It needs an admin's key, PostgreSQL 15.13, 16.9, 17.5 or later with wal_level = logical,
and a role that has REPLICATION and may read the tables. Give the password in PGPASSWORD or ~/.pgpass.

It outlasts outages of either side, and goes on where it was when it is run again. A second
follower of one name takes over, and the first stops. What cannot be followed stops it too.`,
		Example: `  psql -c 'CREATE PUBLICATION ledger FOR TABLE accounts, entries'
  tidemark follow postgres://tidemark@db1/bank --publication ledger`,
		Args: postgresArgs("POSTGRES_URL"),
	}
	flags := addClientFlags(cmd)
	cmd.Flags().StringVar(&options.Publication, "publication", "", "the `name` of the publication to follow")
	cmd.Flags().StringVar(&options.Name, "name", "", "the source's `name` in the cluster (default: the publication's)")
	cmd.Flags().BoolVar(&options.Adopt, "adopt", false, "replace the rows of ordinary tables that have the same names")
	cmd.Flags().BoolVar(&options.Recopy, "recopy", false, "copy the tables afresh if the slot is lost or the server is another, in place of stopping")
	cmd.Flags().StringSliceVar(&options.Drop, "drop", nil, "delete these `tables` from the cluster if they have left the publication or have another key")
	cmd.Flags().StringVar(&options.KeepGrants, "keep-grants", "", "let grants cover tables that may be others than were granted, by the `code` that the follower has printed")
	cmd.Flags().StringVar(&metrics, "metrics", "", "serve /metrics, without a key, at this `address`, such as 127.0.0.1:7410")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		if options.Publication == "" {
			return usageErrorf("name the publication: --publication P")
		}
		server, err := postgresServer(args[0])
		if err != nil {
			return err
		}
		if metrics != "" {
			listener, err := net.Listen("tcp", metrics)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			defer listener.Close()
			go serveFollowMetrics(listener, options.Progress)
		}
		logger := log.New(cmd.ErrOrStderr(), "", log.LstdFlags|log.LUTC)
		options.Name, options.Notify = cmp.Or(options.Name, options.Publication), func(message string) { logger.Print(message) }
		return follow.Run(cmd.Context(), c, server, options)
	})
	return cmd
}

// postgresArgs is exactArgs for a command that takes a URL of PostgreSQL. It repeats no argument, since any may have a password.
func postgresArgs(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != len(names) || len(args) > 1 && looksRemote(args[0]) {
			return usageErrorf("the arguments must be %s", strings.Join(names, " "))
		}
		return nil
	}
}

func postgresServer(location string) (*upstream.Server, error) {
	if !strings.HasPrefix(location, "postgres://") && !strings.HasPrefix(location, "postgresql://") {
		return nil, usageErrorf("give PostgreSQL as a URL, such as postgres://USER@HOST/DATABASE")
	}
	server, err := upstream.NewServer(location)
	if err != nil {
		return nil, usageError{err}
	}
	return server, nil
}

// serveFollowMetrics returns once the listener is closed.
func serveFollowMetrics(listener net.Listener, progress *follow.Progress) {
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	progress.Register(registry)
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	_ = (&http.Server{Handler: routes, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}).Serve(listener)
}
