package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See the main job done on this machine, in under a minute",
		Long: `Demo starts three storage nodes and an export node in a temporary folder, loads a ledger and runs
live transfers. It pulls the table over a link that drops, kills the node that serves it,
resumes on another, proves the copy right, and cleans up.`,
		Example: "  tidemark demo",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := demo.Run(cmd.Context(), cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(cmd.OutOrStdout(), result)
			} else {
				err = result.Print(cmd.OutOrStdout())
			}
			if err == nil && !result.Night.Correct {
				return errors.New("the demo's checks failed")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
