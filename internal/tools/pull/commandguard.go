package pull

// A read error stops at the first program of a pipeline, and any filter may drop the marker. So when a pull fails, the
// pipes between its command's processes are kept open, and a process that would have seen one of them end is killed.
// That waits until it has read what was in the pipe, since a program such as ssh must still pass the marker on.
// No other process is signalled, so the script can clean up, and the command stays in the terminal's process group.

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const (
	// commandGuardName is the name under which this program runs as a command's guard. It spares the guard a killall.
	commandGuardName = "pull-guard"
	// lookEvery is how often a failed command's processes are looked at.
	lookEvery = 100 * time.Millisecond
	// fillerRepeats makes 4 MiB of blank lines, which push the marker through the buffers of filters. Those of zstd hold 2.5 MiB.
	fillerRepeats = 4 << 20 / smallestWindow
)

// failedInput says how to end a command's input if the pull fails.
type failedInput struct {
	Shell  process
	Tag    string // an entry of the shell's environment that no other command has
	Probe  []byte // one space, which no filter refuses
	Marker []byte
	Filler []byte
}

func (j Job) failedInputOf(shell process, tag string) failedInput {
	probe, filler := " ", padding[:smallestWindow-1]+"\n"
	if j.Container == Zstd {
		probe, filler = textBlocks(probe), textBlocks(filler)
	}
	return failedInput{shell, tag, []byte(probe), []byte(j.markerFor(nil).stored), []byte(filler)}
}

// end closes the input after the marker, and returns once it holds none of the command's pipes.
// It ignores failed writes: if the reader has gone, nobody is misled.
func (f failedInput) end(input *os.File, command *pipeline) {
	command.findOrphans()
	awaitReader := func() {
		for unread := true; unread; time.Sleep(lookEvery) {
			command.killReadersAtTheEnd() // the command may be waiting for a pipe that is held already
			unread = hasUnreadOutput(input)
		}
	}
	// The marker may make a filter exit, so its pipe must be held first. That pipe exists once the filter reads.
	awaitReader()
	_, _ = input.Write(f.Probe)
	awaitReader()
	command.look()
	command.holdPipes()

	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _ = io.WriteString(input, string(f.Marker)+strings.Repeat(string(f.Filler), fillerRepeats))
		_ = input.Close()
	}()
	for command.killReadersAtTheEnd() {
		time.Sleep(lookEvery)
	}
	<-closed
}

// GuardIfAsked does the work of a command's guard and exits, if this process was started as one.
// A program that uses [Job.ToCommand] must call it first.
func GuardIfAsked() {
	if os.Args[0] != commandGuardName {
		return
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	orders := json.NewDecoder(os.Stdin)
	var failed failedInput
	if orders.Decode(&failed) == nil {
		whole := make(chan bool)
		go func() { whole <- orders.Decode(new(bool)) == nil }()
		if command := newPipeline(failed.Shell, failed.Tag); !awaitOutcome(command, whole) {
			failed.end(os.Stdout, command)
		}
	}
	os.Exit(0)
}

// awaitOutcome holds the command's pipes meanwhile, since a Ctrl-C kills a filter as soon as it does the pull.
// That delays a pipe's end by up to a second, so it looks for new ones ever more rarely.
func awaitOutcome(command *pipeline, whole <-chan bool) bool {
	const mostTicksApart = int(30 * time.Second / lookEvery)
	for tick, next := 0, 0; ; tick++ {
		select {
		case outcome := <-whole:
			return outcome
		case <-time.After(lookEvery):
		}
		if command.releaseAtTheEnd(); tick == next {
			command.look()
			command.holdUnnamedPipes()
			next += min(1+tick/2, mostTicksApart)
		}
	}
}

// commandGuard is a process that outlives this one, and ends a command's input as failed unless it is told that it was whole.
type commandGuard struct {
	input  *os.File
	failed failedInput
	orders io.WriteCloser
	gone   chan struct{} // closed once there is no such process
}

func startCommandGuard(input *os.File) *commandGuard {
	g := &commandGuard{input: input, gone: make(chan struct{})}
	process := &exec.Cmd{Path: ownProgram(), Args: []string{commandGuardName}, Stdout: input}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // timeout, for one, kills a whole group
	var err error
	if g.orders, err = process.StdinPipe(); err != nil || process.Start() != nil {
		close(g.gone)
		return g
	}
	go func() { _ = process.Wait(); close(g.gone) }()
	return g
}

// tell fails only if the guard has gone.
func (g *commandGuard) tell(order any) bool {
	return g.orders != nil && json.NewEncoder(g.orders).Encode(order) == nil
}

// watch names the command, which has just started.
func (g *commandGuard) watch(failed failedInput) {
	g.failed = failed
	g.tell(failed)
}

// dismiss returns once the guard has exited without a write.
func (g *commandGuard) dismiss() {
	if g.tell(true) {
		<-g.gone
	}
}

// fail ends the input as failed, and closes it. If the guard has gone, this process does its work.
func (g *commandGuard) fail() {
	select {
	case <-g.gone:
		go g.failed.end(g.input, newPipeline(g.failed.Shell, g.failed.Tag))
	default:
		_, _ = g.input.Close(), g.orders.Close()
	}
}
