package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	recoveryPollEvery = 250 * time.Millisecond
	// recoveryCheckEvery is how often a wait asks whether the recovery can still end.
	recoveryCheckEvery = 20 * time.Second
)

func newRangesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "ranges", Short: "Recover ranges that are lost", Example: `  tidemark ranges recover ledger`, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	flags := addClientFlags(cmd)
	cmd.AddCommand(newRecoverCommand(flags), newRescueCommand(flags))
	return cmd
}

func newRecoverCommand(flags *clientFlags) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "recover TABLE",
		Short: "Rebuild a table's lost ranges from the best replicas that are left",
		Long: `Recover rebuilds each range that has lost its majority for good, or that has bad blocks on every replica.
It lists the keys whose last writes may be lost, and asks before it changes anything.
A node that is down counts as gone once it has been given up or removed, or has been silent for --dead-after.
A recovery that has begun goes on if the command is interrupted.`,
		Example: `  tidemark nodes give-up 4 && tidemark nodes give-up 5
  tidemark ranges recover ledger`,
		Args: exactArgs("TABLE"),
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "accept the loss without being asked")
	cmd.RunE = flags.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		table, listing := args[0], cmd.OutOrStdout()
		if flags.json {
			listing = cmd.ErrOrStderr()
		}
		planned, err := c.PlanRecovery(cmd.Context(), table)
		if err != nil {
			return err
		}
		var plans []string
		if planned.Plan != "" {
			if err := errors.Join(printPlan(listing, table, planned), confirmLoss(cmd, yes)); err != nil {
				return err
			}
			plans = append(plans, planned.Plan)
		}
		state := planned
		if len(plans) > 0 {
			if state, err = c.Recover(cmd.Context(), table, planned.Plan); err != nil {
				return err
			}
		}
		for _, r := range unfinished(state) {
			plans = append(plans, r.Plan)
		}
		if len(plans) == 0 {
			return printDone(cmd, flags, state, "no range of %s is lost", table)
		}
		if state, err = awaitRecovery(cmd, c, table, state); err != nil {
			return fmt.Errorf("the recovery of %s has begun, and has not finished: %w", table, err)
		}
		done := slices.DeleteFunc(slices.Clone(state.Recovered), func(r client.LostRange) bool { return !slices.Contains(plans, r.Plan) })
		if !slices.EqualFunc(done, planned.Lost, sameLoss) {
			fmt.Fprintln(listing, "These keys were recovered, and their last writes may be lost:")
			if err := printLosses(listing, done); err != nil {
				return err
			}
		}
		return printDone(cmd, flags, state, "recovered %s of %s", rangeCount(len(done)), table)
	})
	return cmd
}

func rangeCount(n int) string { return english.Plural(n, "range", "") }

func sameLoss(a, b client.LostRange) bool {
	return fmt.Sprint(a.KeySpan, a.Empty, a.Unreadable) == fmt.Sprint(b.KeySpan, b.Empty, b.Unreadable)
}

func printPlan(w io.Writer, table string, plan client.Recovery) error {
	fmt.Fprintf(w, "%s has lost %s. The last writes to these keys may be lost too:\n", table, rangeCount(len(plan.Lost)))
	err := printLosses(w, plan.Lost)
	fmt.Fprintln(w, "A transaction that loses its writes there keeps those to other keys and tables, and is not listed.")
	if len(plan.EndsExports) > 0 {
		fmt.Fprintln(w, "These exports will end:", strings.Join(plan.EndsExports, ", "))
	}
	if len(plan.EndsSnapshots) > 0 {
		fmt.Fprintln(w, "These snapshots will end:", strings.Join(plan.EndsSnapshots, ", "))
	}
	return err
}

func printLosses(w io.Writer, lost []client.LostRange) error {
	rows := [][]string{{"FROM", "BEFORE", "WHAT IS LEFT"}}
	add := func(s client.KeySpan, left string) {
		rows = append(rows, []string{cmp.Or(string(s.From), "the start"), cmp.Or(string(s.Before), "the end"), left})
	}
	for _, r := range lost {
		if len(r.Sources) > 0 {
			add(r.KeySpan, fmt.Sprint("the replica on node ", r.Sources[0]))
		}
		for _, s := range r.Unreadable {
			add(s, "a bad block: any of these rows may be missing or out of date")
		}
		for _, s := range r.Empty {
			add(s, "no replica: these keys come back empty")
		}
	}
	return printColumns(w, rows)
}

func confirmLoss(cmd *cobra.Command, yes bool) error {
	if yes {
		return nil
	}
	fmt.Fprint(cmd.ErrOrStderr(), "This cannot be undone. Go on? [y/N] ")
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // an input that has ended says no
		answered <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-cmd.Context().Done():
		return cmd.Context().Err()
	case answer := <-answered:
		if answer != "y" && answer != "yes" {
			return errors.New("nothing was recovered: answer y, or pass --yes")
		}
		return nil
	}
}

func unfinished(state client.Recovery) []client.LostRange {
	return slices.DeleteFunc(slices.Clone(state.Recovered), func(r client.LostRange) bool { return r.Done })
}

// awaitRecovery fails if a node that the recovery needs is down, or is lost as well.
func awaitRecovery(cmd *cobra.Command, c *client.Client, table string, state client.Recovery) (_ client.Recovery, err error) {
	for reported, checked := 0, time.Now(); ; {
		left := unfinished(state)
		if len(left) == 0 {
			return state, nil
		}
		if len(left) != reported {
			fmt.Fprintf(cmd.ErrOrStderr(), "rebuilding %s\n", rangeCount(len(left)))
			reported, checked = len(left), time.Now()
		}
		if time.Since(checked) > recoveryCheckEvery {
			if state, err = c.PlanRecovery(cmd.Context(), table); err != nil {
				return state, err
			} else if state.Plan != "" {
				return state, errors.New("more has been lost since, so run this command again")
			}
			checked = time.Now()
		}
		if err := wait.For(cmd.Context(), recoveryPollEvery); err != nil {
			return state, err
		}
		if state, err = c.Recover(cmd.Context(), table, left[0].Plan); err != nil {
			return state, err
		}
	}
}
