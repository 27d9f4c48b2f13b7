package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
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
	var ends client.LoadEnds
	cmd := &cobra.Command{
		Use:   "recover [TABLE]",
		Short: "Rebuild a table's lost ranges, or the meta group, from the best replicas that are left",
		Long: `Recover rebuilds each range that has lost its majority for good, or that has bad blocks on every replica.
It lists the keys whose last writes may be lost, and asks before it changes anything.
A node that is down counts as gone once it has been given up or removed, or has been silent for --dead-after.
A recovery that has begun goes on if the command is interrupted.

Without a table, it recovers a meta group that has lost its majority. That needs --secret-file, and every node must be running or given up.
If no node knows whether a load or a restore had finished, it lists that, and refuses until --finished or --unfinished names it.`,
		Example: `  tidemark nodes give-up 4 && tidemark nodes give-up 5
  tidemark ranges recover ledger
  tidemark ranges recover --secret-file /etc/tidemark/secret   # the meta group`,
		Args: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("secret-file") {
				if ends.Finished != nil || ends.Unfinished != nil {
					return usageErrorf("--finished and --unfinished are for the recovery of the meta group, which needs --secret-file")
				}
				return exactArgs("TABLE")(cmd, args)
			}
			if len(args) > 0 {
				return usageErrorf("--secret-file recovers the meta group, and takes no table. A table is recovered afterwards, with an admin's key")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "accept the loss without being asked")
	cmd.Flags().StringSliceVar(&ends.Finished, "finished", nil, "the plan's `loads` that had finished, each by its id, table or restore; they take their names")
	cmd.Flags().StringSliceVar(&ends.Unfinished, "unfinished", nil, "the plan's `loads` that had not; their rows are kept under other names")
	cmd.RunE = flags.connectedBySecret(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		listing := cmd.OutOrStdout()
		if flags.json {
			listing = cmd.ErrOrStderr()
		}
		if len(args) == 0 {
			return recoverMeta(cmd, flags, c, listing, yes, ends)
		}
		table := args[0]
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
			if status, err := c.Status(cmd.Context()); err == nil {
				printOutagesOf(cmd.ErrOrStderr(), table, status)
			}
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

// printOutagesOf says what a table's ranges wait for.
func printOutagesOf(w io.Writer, table string, status client.Status) {
	for _, o := range status.Outages {
		if o.Table == table {
			fmt.Fprintln(w, "Unavailable:", describeOutage(o))
		}
	}
}

func rangeCount(n int) string { return english.Plural(n, "range", "") }

func sameLoss(a, b client.LostRange) bool {
	a.Sources, a.Plan, a.Done = b.Sources, b.Plan, b.Done
	return reflect.DeepEqual(a, b)
}

func printPlan(w io.Writer, table string, plan client.Recovery) error {
	fmt.Fprintf(w, "%s has lost %s. The last writes to these keys may be lost too:\n", table, rangeCount(len(plan.Lost)))
	err := printLosses(w, plan.Lost)
	printEndings(w, plan.EndsExports, plan.EndsSnapshots)
	return err
}

func printEndings(w io.Writer, exports, snapshots []string) {
	if len(exports) > 0 {
		fmt.Fprintln(w, "These exports will end:", strings.Join(exports, ", "))
	}
	if len(snapshots) > 0 {
		fmt.Fprintln(w, "These snapshots will end:", strings.Join(snapshots, ", "))
	}
}

func printLosses(w io.Writer, lost []client.LostRange) error {
	rows := [][]string{{"FROM", "BEFORE", "WHAT IS LEFT"}}
	add := func(s client.KeySpan, left string) {
		rows = append(rows, []string{cmp.Or(string(s.From), "the start"), cmp.Or(string(s.Before), "the end"), left})
	}
	for _, r := range lost {
		if r.Replaced {
			add(r.KeySpan, "rows from before a replacement: a retry of a write to those is applied again if its outcome is lost")
			continue
		}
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
	err := printColumns(w, rows)
	printTransactions(w, lost)
	return err
}

// mostShown is how many transactions of each kind are listed in text.
const mostShown = 20

func printTransactions(w io.Writer, lost []client.LostRange) {
	var torn, unconfirmed []client.NamedTransaction
	var after []client.Timestamp
	for _, r := range lost {
		torn, unconfirmed = append(torn, r.Torn...), append(unconfirmed, r.Unconfirmed...)
		if r.TornAfter != nil {
			after = append(after, *r.TornAfter)
		} else if r.Torn == nil { // an earlier release names none
			after = append(after, 0)
		}
	}
	list := func(heading string, all []client.NamedTransaction) {
		slices.SortFunc(all, func(a, b client.NamedTransaction) int { return cmp.Compare(a.TS, b.TS) })
		all = slices.CompactFunc(all, func(a, b client.NamedTransaction) bool { return a.TS == b.TS })
		if len(all) > 0 {
			fmt.Fprintln(w, heading)
		}
		for _, t := range all[:min(len(all), mostShown)] {
			keys := strings.Join(slices.Compact([]string{string(t.FirstKey), string(t.LastKey)}), " to ")
			fmt.Fprintln(w, strings.TrimRight(fmt.Sprintf("  ts %d  %s", t.TS, keys), " "))
		}
		if len(all) > mostShown {
			fmt.Fprintf(w, "  and %d more, which --json lists\n", len(all)-mostShown)
		}
	}
	list("These transactions may be torn. They lose their writes to those keys, and keep any others:", torn)
	if len(after) > 0 {
		fmt.Fprintf(w, "The record of commits is incomplete, so any transaction that wrote to those keys after ts %d may be torn.\n", slices.Min(after))
	}
	if slices.ContainsFunc(lost, func(r client.LostRange) bool { return len(r.Empty)+len(r.Unreadable) > 0 }) {
		fmt.Fprintln(w, "Any transaction that wrote a row which is missing or out of date keeps its other writes.")
	} else if len(torn)+len(after) == 0 {
		fmt.Fprintln(w, "No transaction is torn.")
	}
	list("These transactions are kept, although nobody can tell whether they had committed:", unconfirmed)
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
