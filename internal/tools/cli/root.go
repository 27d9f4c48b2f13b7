// Package cli is the tidemark command, one subcommand to a file.
//
// A command writes data to its stdout and everything else to its stderr, stops when its
// context is cancelled, and returns its error. Only [Run] prints errors and picks exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	exitOK      = 0
	exitFailure = 1
	exitUsage   = 2
	exitExpired = 3
	// These are only for sync.
	exitDeadline = 4
	exitTooOld   = 5
	exitRefused  = 6
	exitUnfit    = 7
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidemark",
		Short: "Download a huge, live table as it stood at one instant",
		Long: `Tidemark stores live tables and exports them as they stood at one instant.

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 snapshot expired. Sync has more.`,
		Example: `  tidemark demo
  tidemark pull ledger -o ledger.ndjson --url https://db1:7400 --key "$KEY"`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newDevCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newLoadCommand(),
		newFollowCommand(),
		newSourcesCommand(),
		newBackupCommand(),
		newBackupsCommand(),
		newRestoreCommand(),
		newNodeCommand(),
		newPullCommand(),
		newSyncCommand(),
		newVerifyCommand(),
		newPublicKeyCommand(),
		newInitCommand(),
		newStatusCommand(),
		newTablesCommand(),
		newScanCommand(),
		newReadCommand(),
		newRowsCommand(),
		newExportsCommand(),
		newDeliveriesCommand(),
		newCopiesCommand(),
		newSnapshotsCommand(),
		newSchedulesCommand(),
		newLoadsCommand(),
		newKeysCommand(),
		newNodesCommand(),
		newRangesCommand(),
		newUpgradeCommand(),
		newVersionCommand(),
	)
	return root
}

// Main runs the command line of this process and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal kills at once
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Cobra's complaints about arguments have no type, but they all come before RunE.
	started := false
	beforeRun(root, func(cmd *cobra.Command, args []string) error {
		started = true
		return refuseURLs(cmd, args)
	})

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if _, began := errors.AsType[pullError](err); cmd.Name() == "pull" && !began {
		spoilStream(ctx, args, stdout)
	}
	code := explain(ctx, cmd, err, started)
	if cmd.Name() == "sync" {
		printSyncError(stdout, args, code, err)
	}
	return code
}

// postgresPassword finds one in an error that repeats a URL which was given in the wrong place.
var postgresPassword = regexp.MustCompile(`(postgres(?:ql)?://[^\s:/@]*:)\S*(@)|(password=)(?:'(?:\\.|[^'\\])*'|[^\s&"]+)`)

// explain prints a command's error, and returns its exit code.
func explain(ctx context.Context, cmd *cobra.Command, err error, started bool) int {
	stderr := cmd.ErrOrStderr()
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		fmt.Fprintln(stderr, "tidemark: interrupted")
		return exitFailure
	}
	fmt.Fprintln(stderr, "tidemark:", postgresPassword.ReplaceAllString(err.Error(), "${1}${3}***${2}"))
	if _, usage := errors.AsType[usageError](err); usage || !started {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	}
	if failed, ok := errors.AsType[syncError](err); ok {
		code, _ := failed.exit()
		return code
	}
	if base.CodeOf(err) == base.SnapshotExpired {
		return exitExpired
	}
	if errors.Is(err, latency.ErrVoid) {
		return latency.VoidExitCode
	}
	return exitFailure
}

// beforeRun makes cmd and all commands below it call hook as they start, and stop at its error.
func beforeRun(cmd *cobra.Command, hook func(*cobra.Command, []string) error) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := hook(cmd, args); err != nil {
				return err
			}
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		beforeRun(sub, hook)
	}
}

// usageError is a mistake in the command line.
type usageError struct{ error }

func usageErrorf(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}
