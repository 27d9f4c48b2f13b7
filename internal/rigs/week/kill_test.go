package week

import (
	"bufio"
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// A step is one of some system calls. fileSteps change what a folder holds, and allSteps also has whatever is written to a file or a socket.
const (
	fileSteps = "/^(fsync|rename|link|symlink|unlink|mkdir|execve)"
	allSteps  = fileSteps + ",write"
)

// killAt runs a sync, and kills it and its command at some step, counted from 1 over all threads. It returns that step, or "" if the sync succeeded first.
func (r *rig) killAt(steps string, n int, args ...string) (step string) {
	r.t.Helper()
	reports, w, err := os.Pipe()
	must.Do(err)
	defer reports.Close()
	// strace counts for each thread alone. So it only reports each call, and then holds it for as long as the kill needs.
	options := []string{"-f", "-qq", "--seccomp-bpf", "-o", "/dev/fd/3", "-e", "signal=none", "-e", "trace=" + steps, "-e", "inject=" + steps + ":delay_exit=1ms"}
	cmd := r.command(needTool(r.t, "strace"), slices.Concat(options, []string{binary(), "sync"}, args)...)
	var said bytes.Buffer
	cmd.ExtraFiles, cmd.Stderr = []*os.File{w}, &said
	must.Do(cmd.Start())
	must.Do(w.Close())
	for lines := bufio.NewScanner(reports); n > 0 && lines.Scan(); {
		step = lines.Text()
		if !strings.Contains(step, "<unfinished") {
			n--
		}
	}
	if n == 0 {
		must.Do(syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL))
	}
	if err := cmd.Wait(); err == nil {
		return ""
	} else if n > 0 || cmd.ProcessState.Exited() {
		r.t.Fatalf("sync %v: %v\n%s", args, err, said.String())
	}
	return step
}
