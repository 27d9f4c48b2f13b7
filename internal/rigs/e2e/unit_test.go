package e2e

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Go ends a process with the same status on a panic, on a fatal error and on SIGABRT.
func TestTheSystemdUnitRestartsANodeThatCrashed(t *testing.T) {
	t.Parallel()
	exited := make(chan error, 1)
	c, err := localcluster.Start(t.Context(), localcluster.Config{
		Nodes: 1, Binary: binary(t), Dir: t.TempDir(), OnExit: func(_ *localcluster.Node, err error) { exited <- err },
	})
	noError(t, err)
	defer c.Kill()
	noError(t, syscall.Kill(c.Nodes()[0].PID(), syscall.SIGABRT))
	exit, ok := errors.AsType[*exec.ExitError](<-exited)
	if !ok {
		t.Fatal("the node exited with 0")
	}
	unit := readText(t, "../../../deploy/tidemark.service")
	if !strings.Contains(unit, "\nRestart=on-failure\n") {
		t.Error("the unit does not restart a node that failed")
	}
	for _, line := range regexp.MustCompile(`(?m)^(?:RestartPrevent|Success)ExitStatus=(.*)$`).FindAllStringSubmatch(unit, -1) {
		if slices.Contains(strings.Fields(line[1]), strconv.Itoa(exit.ExitCode())) {
			t.Errorf("a crash gives the status %d, and the unit has %s", exit.ExitCode(), line[0])
		}
	}
}

// systemd takes SIGPIPE for a clean exit.
func TestTheUnitRestartsANodeWhoseLogStreamHasClosed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	n := c.Nodes()[0]
	n.Kill()
	reader, writer, err := os.Pipe()
	noError(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	cmd := exec.CommandContext(t.Context(), n.Command[0], n.Command[1:]...)
	cmd.Stderr = writer
	if err := cmd.Run(); err == nil || cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGPIPE {
		t.Fatalf("the node ended with %v", err)
	}
	if !strings.Contains(readText(t, "../../../deploy/tidemark.service"), "\nRestartForceExitStatus=SIGPIPE\n") {
		t.Error("the unit does not restart it")
	}
}
