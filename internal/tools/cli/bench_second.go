package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/bench"
)

type secondNightCommand struct {
	night  bench.SecondNight
	client *clientFlags
	dev    *benchCluster
}

func newSecondNightCommand() *cobra.Command {
	s := &secondNightCommand{dev: newBenchCluster()}
	cmd := &cobra.Command{
		Use:   "second-night",
		Short: "Measure a night on which partners have the last night's copy",
		Long: `Second-night loads a table of customers' accounts, and then changes a few cells of nearly every row.
All partners pull the new instant with their earlier copy as a base, and then once more without it.
It checks every copy, and reports the longest wait and the bytes in both directions. It needs an admin key.`,
		Example: `  tidemark bench second-night --dev 3 --export-nodes 2
  tidemark bench second-night --dev 3 --export-nodes 2 --json-member --link-round-trip 90ms`,
		Args: cobra.NoArgs,
		RunE: s.run,
	}
	s.client = addClientFlags(cmd)
	f, n := cmd.Flags(), &s.night
	f.SortFlags = false
	f.Int64Var(&n.Table.Rows, "rows", 1_000_000, "rows in the table")
	f.Uint64Var(&n.Table.Seed, "seed", 1, "seed of the rows and the writes")
	f.Float64Var(&n.Table.Touched, "touched", 0.99, "the `share` of the rows that the day's writes touch")
	f.BoolVar(&n.Table.Risks, "json-member", false, "every update also changes one member of a JSON value")
	f.IntVar(&n.Partners, "partners", 40, "partners, all with the same earlier copy")
	f.Float64Var(&n.Megabits, "link-mbit", 50, "each partner's link speed in Mbit/s, each way; 0 for no limit")
	f.DurationVar(&n.RoundTrip, "link-round-trip", 0, "what each partner's link adds to a round trip")
	f.IntVar(&n.Drops, "drops", 0, "times that a link drops during a copy")
	f.BoolVar(&n.Held, "held", false, "the cluster holds the first night's snapshot through the day")
	f.BoolVar(&n.IfQuicker, "if-quicker", false, "partners fetch whole pieces while those are quicker, as pull does without --base")
	f.IntVar(&s.dev.Nodes, "dev", 0, "start a local cluster of `N` storage nodes, rather than use --url")
	for _, name := range []string{"export-nodes", "dir", "port", "tls", "node-binary", "storage-cpus", "export-cpus"} {
		f.AddFlag(s.dev.flags.Lookup(name))
	}
	return cmd
}

func (s *secondNightCommand) run(cmd *cobra.Command, _ []string) (err error) {
	if err := errors.Join(s.dev.validate(), s.night.Validate()); err != nil {
		return usageError{err}
	}
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	env := bench.Env{Logf: func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }}
	if s.dev.Nodes > 0 {
		defer s.dev.stop()
		err = s.dev.start(ctx, &env, cancel)
	} else {
		env.Cluster, err = s.client.config()
	}
	if err != nil {
		return err
	}
	report, err := s.night.Run(ctx, env)
	if err != nil {
		return err
	} else if s.client.json {
		return printJSON(cmd.OutOrStdout(), report)
	}
	return report.Print(cmd.OutOrStdout())
}
