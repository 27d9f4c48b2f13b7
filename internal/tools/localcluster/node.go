package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// stopGrace is how long a node has to hand over its work before it is killed.
const stopGrace = 10 * time.Second

// Node is one node of a local cluster. Its methods may be called concurrently.
type Node struct {
	Number  int    // from 1
	Export  bool   // it is an export node
	Zone    string // empty if the cluster has none
	Addr    string // HOST:PORT
	URL     string
	Dir     string
	Log     string
	Command []string
	Env     []string // added to this process's own
	// Sheltered starts the process with the attributes of [Sheltered].
	Sheltered bool

	onExit func(*Node, error)
	direct *http.Client

	mu   sync.Mutex
	proc *process // the last one started; nil if there was none
}

// process is one run of a node.
type process struct {
	*os.Process
	told atomic.Bool   // it was told to end
	done chan struct{} // closed once it has been reaped
	err  error         // how it ended; valid after done
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (n *Node) process() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.proc
}

// PID returns the node's process id, or 0 if no process that was started here is running.
func (n *Node) PID() int {
	if p := n.process(); p.running() {
		return p.Pid
	}
	return 0
}

// Start starts the node's process, and does not wait for it to serve.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proc.running() {
		return fmt.Errorf("node %d is already running", n.Number)
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // the child has its own descriptor
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Env = append(os.Environ(), n.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = dieWithParent()
	if n.Sheltered {
		cmd.SysProcAttr = Sheltered()
	}

	p := &process{done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel ties a child to the thread that forked it, so that thread must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err != nil {
			return
		}
		p.err = cmd.Wait()
		close(p.done)
		if !p.told.Load() && n.onExit != nil {
			n.onExit(n, p.err)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting node %d: %w", n.Number, err)
	}
	p.Process, n.proc = cmd.Process, p
	return nil
}

// Restart kills the node if it is running, starts it again, and returns once it serves.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// Kill ends the node as a crash would, and returns once it is gone.
func (n *Node) Kill() {
	if p := n.process(); p.running() {
		p.told.Store(true)
		_ = p.Kill() // it fails only if the process has just ended
		<-p.done
	}
}

// KillTogether kills nodes at one moment. It freezes all of them before it waits for any, so that none goes on working
// while another dies. It returns an error if one was not running, and still kills the rest.
func KillTogether(nodes ...*Node) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.signal(syscall.SIGSTOP))
	}
	for _, n := range nodes {
		n.Kill()
	}
	return err
}

// Stop asks the node to shut down, and returns once it has. A node that will not is killed.
func (n *Node) Stop() error {
	p := n.process()
	if !p.running() {
		return nil
	}
	p.told.Store(true)
	_ = p.Signal(syscall.SIGTERM) // these fail only if the process has just ended
	_ = p.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
		return nil
	case <-time.After(stopGrace):
		n.Kill()
		return fmt.Errorf("node %d did not stop within %v, and was killed", n.Number, stopGrace)
	}
}

// Pause freezes the node. Its connections stay open.
// The signal takes effect later, so where the system shows threads, Pause waits until all of the node's have stopped.
func (n *Node) Pause() error {
	err := n.signal(syscall.SIGSTOP)
	for deadline := time.Now().Add(5 * time.Second); err == nil && n.hasLiveThread() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return err
}

func (n *Node) hasLiveThread() bool {
	threads, _ := procfs.AllThreads(n.PID()) // there are none without /proc, or once the process has gone
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S" || stat.State == "D")
	})
}

// Resume undoes Pause.
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

func (n *Node) signal(sig os.Signal) error {
	p := n.process()
	if !p.running() {
		return fmt.Errorf("node %d is not running", n.Number)
	}
	return p.Signal(sig)
}

// ExitError explains why the node's process has ended. It is nil if it has not, or if there never was one.
func (n *Node) ExitError() error {
	p := n.process()
	if p == nil || p.running() {
		return nil
	}
	return fmt.Errorf("node %d exited (%v); %s ends:\n%s", n.Number, p.err, n.Log, n.LogTail(10)) //nolint:errorlint // p.err may be nil
}

// LogTail returns the last lines of the node's log.
func (n *Node) LogTail(lines int) string {
	data, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
