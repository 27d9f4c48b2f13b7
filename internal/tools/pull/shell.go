package pull

import (
	"cmp"
	"context"
	"errors"
	"os/exec"
	"slices"
)

// shells are the command lines that may run a script, best first. Older versions of dash, the /bin/sh of Debian and Ubuntu, have no pipefail.
// In its place bash reads no ~/.bashrc, and echoes and substitutes commands as dash does.
var shells = [][]string{
	{"/bin/sh"},
	slices.Concat([]string{"/bin/bash"}, bashAsDash),
	slices.Concat([]string{"bash"}, bashAsDash),
}

var bashAsDash = []string{"--norc", "-O", "xpg_echo", "-O", "inherit_errexit"}

// strictOptions make a script stop and fail when any program fails, wherever that stands in a pipeline or a list.
var strictOptions = []string{"-e", "-o", "pipefail"}

// findStrictShell returns the first of some shells that takes [strictOptions], with those.
func findStrictShell(ctx context.Context, candidates [][]string) ([]string, error) {
	for _, candidate := range candidates {
		shell := slices.Concat(candidate, strictOptions)
		if exec.CommandContext(ctx, shell[0], slices.Concat(shell[1:], []string{"-c", ":"})...).Run() == nil {
			return shell, nil
		}
	}
	return nil, cmp.Or(context.Cause(ctx), errNoStrictShell)
}

var errNoStrictShell = errors.New("a command needs a shell with pipefail, or a failed filter would go unnoticed: install bash, or write the copy to a file and then run the command")
