package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/node"
)

const workerCommand = "export-worker"

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:     workerCommand,
		Short:   "Render and send exports at idle priority, for the node that started it",
		Example: "  tidemark node ...   # starts this when it needs it",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return node.RunWorker(slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil)))
		},
	}
}
