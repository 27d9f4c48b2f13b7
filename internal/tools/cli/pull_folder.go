package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/pull"
	"github.com/spf13/cobra"
)

// tableArgs requires the names of one or more tables.
func tableArgs(cmd *cobra.Command, args []string) error {
	if len(args) == 0 || slices.Contains(args, "") {
		return usageErrorf("missing TABLE: %s", cmd.UseLine())
	}
	for i, table := range args {
		if slices.Contains(args[:i], table) {
			return usageErrorf("the table %q is named twice", table)
		}
	}
	return nil
}

func (p *pullCommand) runToFolder(cmd *cobra.Command, tables []string) error {
	model, err := p.job(cmd, "")
	if err != nil {
		return err
	}
	bar := display.NewBar(cmd.ErrOrStderr())
	defer bar.Close()
	model.Notify, p.onRetry = bar.Println, bar.Waiting
	if model.Client, err = p.connect(); err != nil {
		return err
	}
	defer model.Client.Close()
	var jobs []pull.Job
	for _, table := range tables {
		job := model
		job.Request.Table = table
		job.Where = p.whereOf(job.Client, table)
		job.Progress = func(done, total int64) { bar.TurnTo(table); bar.Set(done, total) }
		job.Preparing = func(done float64) { bar.TurnTo(table); bar.Preparing(done) }
		if job.BaseIfQuicker {
			job.Base = p.output + job.FileName()
		} else if job.Base != "" {
			job.Base = pull.BaseIn(job.Base, job)
		}
		jobs = append(jobs, job)
	}

	start := time.Now()
	manifest, err := pull.ToFolder(cmd.Context(), p.output, jobs)
	bar.Close()
	if err != nil {
		return err
	}
	if p.json {
		return printJSON(cmd.OutOrStdout(), struct {
			pull.Manifest
			Folder  string  `json:"folder"`
			Seconds float64 `json:"seconds"`
		}{manifest, p.output, time.Since(start).Seconds()})
	}
	for _, t := range manifest.Tables {
		if bar.OnTerminal() {
			bar.Println(fmt.Sprintf("%s: %s rows, %s at snapshot %s, verified", t.Table, display.Count(t.Rows), display.Size(t.Bytes), t.SnapshotTS))
		}
	}
	return nil
}
