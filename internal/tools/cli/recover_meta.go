package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
)

var tableFates = map[string]string{
	"deleted":   "had been deleted or replaced, and is dropped with its grants and schedules",
	"found":     "is entered, since you say that its load or creation had finished",
	"altered":   "takes the columns that its replicas have, and loses its grants on slices",
	"unaltered": "keeps its columns, since their last change may never have committed, and loses its grants on slices",
	"set_aside": "has the rows of a load that had not finished, or of a table that may have been deleted or replaced. It has no grants or schedules",
}

func recoverMeta(cmd *cobra.Command, flags *clientFlags, c *client.Client, listing io.Writer, yes bool, ends client.LoadEnds) error {
	planned, err := c.PlanMetaRecovery(cmd.Context(), ends)
	if err != nil {
		return err
	}
	if planned.Plan == "" {
		defer reportRemainingOutages(cmd, c, wordTime)
		return printDone(cmd, flags, planned, "the meta group has not lost its majority. To recover a table's ranges, name the table")
	}
	if open := slices.DeleteFunc(slices.Clone(planned.Loads), func(l client.OpenLoad) bool { return l.End != "" }); len(open) > 0 {
		return askAboutLoads(listing, open)
	}
	if err := errors.Join(printMetaPlan(listing, planned), confirmLoss(cmd, yes)); err != nil {
		return err
	}
	done, err := c.RecoverMeta(cmd.Context(), planned.Plan, ends)
	if err != nil {
		return err
	}
	if !done.Done { // the answer to a first try was lost, or the old group has come back
		return printDone(cmd, flags, done, "the meta group has a majority again. 'tidemark status' shows the tables that need 'tidemark ranges recover TABLE'")
	}
	return printDone(cmd, flags, done, "recovered the meta group. 'tidemark status' shows the tables that need 'tidemark ranges recover TABLE'")
}

// askAboutLoads always fails, since the answer takes some looking into, and --yes cannot give it.
func askAboutLoads(w io.Writer, open []client.OpenLoad) error {
	fmt.Fprintln(w, "The meta group has lost its majority, and no running node knows whether these loads, restores or creations of tables had finished:")
	rows := [][]string{{"LOAD", "RESTORE", "SIGN"}}
	for _, l := range open {
		sign := "none"
		if l.Used {
			sign = "it has been used, so it had finished"
		}
		rows = append(rows, []string{l.ID, cmp.Or(l.Restore, "-"), sign})
	}
	if err := printColumns(w, rows); err != nil {
		return err
	}
	fmt.Fprintln(w, "The command that made each knows, and so do the audit log and whoever has used the table. The tables of one run of a restore finish together.")
	fmt.Fprintln(w, "One that had finished takes its name. The rows of the others, and of any table that is replaced, are kept under new names.")
	return fmt.Errorf("nothing was recovered: name each of them in --finished or --unfinished, as in --unfinished %s", open[0].ID)
}

func printMetaPlan(w io.Writer, plan client.MetaRecovery) error {
	fmt.Fprintf(w, "The meta group has lost its majority. It goes on from the replica on node %d, without %s.\n", plan.Source, nameNodes(plan.Gone))
	fmt.Fprintln(w, "The last changes to keys, grants, tables and schedules are lost, if no running node has heard of them.")
	fmt.Fprintln(w, "The tables will be:", strings.Join(plan.Tables, ", "))
	for _, t := range plan.TableChanges {
		fmt.Fprintln(w, " ", t.Table, tableFates[t.Change])
	}
	fmt.Fprintln(w, "These API keys will work. If one was lately deleted, rotated or limited, do that again at once:")
	rows := [][]string{{"KEY", "ROLE"}}
	for _, k := range plan.Keys {
		rows = append(rows, []string{k.Name, k.Role})
	}
	err := printColumns(w, rows)
	if len(plan.InDoubt) > 0 {
		fmt.Fprintln(w, "These transactions were under way, and may be torn:")
		rows = [][]string{{"TRANSACTION", "TABLE", "FIRST KEY", "LAST KEY"}}
		for _, d := range plan.InDoubt[:min(len(plan.InDoubt), mostShown)] {
			rows = append(rows, []string{d.Transaction, d.Table, string(d.FirstKey), string(d.LastKey)})
		}
		if err = errors.Join(err, printColumns(w, rows)); len(plan.InDoubt) > mostShown {
			fmt.Fprintf(w, "and %d more, which --json lists\n", len(plan.InDoubt)-mostShown)
		}
	}
	printEndings(w, plan.EndsExports, plan.EndsSnapshots)
	return err
}
