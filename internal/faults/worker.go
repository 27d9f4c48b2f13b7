package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/localcluster"
)

// workerOf returns the process that renders and sends a node's exports, if it runs. A node has no other child.
func workerOf(node *localcluster.Node) (worker procfs.Proc, ok bool) {
	parent := node.PID()
	all, _ := procfs.AllProcs() // without /proc, none is found
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && parent != 0 && stat.PPID == parent && running(p) {
			return p, true
		}
	}
	return worker, false
}

func running(p procfs.Proc) bool {
	stat, err := p.Stat()
	return err == nil && stat.State != "Z"
}

var workerJobs = regexp.MustCompile(`(?m)^tidemark_export_worker_jobs_total (\S+)$`)

// jobsDone returns a node's count of its workers' jobs as it is written, or "".
func (n *nemesis) jobsDone(ctx context.Context, node *localcluster.Node) string {
	_, resp := n.open(ctx, node.URL, request{path: "/metrics"})
	if resp == nil {
		return ""
	}
	defer resp.Body.Close()
	metrics, _ := io.ReadAll(resp.Body) // if they are cut short, the count may be missing
	if match := workerJobs.FindSubmatch(metrics); match != nil {
		return string(match[1])
	}
	return ""
}

// busyWorker waits until a node's worker has done another job, so that harming it tests something.
func (n *nemesis) busyWorker(ctx context.Context, node *localcluster.Node) (*os.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for before := ""; sleep(ctx, 50*time.Millisecond); {
		worker, ok := workerOf(node)
		switch jobs := n.jobsDone(ctx, node); {
		case !ok || jobs == "":
		case before == "":
			before = jobs
		case jobs != before:
			status, _ := worker.NewStatus() // only for the log
			fmt.Fprintf(n.cfg.Log, "          its workers have done %s jobs; this one has had %d MiB resident\n", jobs, status.VmHWM>>20)
			return os.FindProcess(worker.PID)
		}
	}
	return nil, fmt.Errorf("the worker of node %d has done no job for %v", node.Number, healLimit)
}

// harmWorker makes a fault of some harm to a working worker. Afterwards that one, or another, must work again.
func harmWorker(harm func(context.Context, *blow, *os.Process) error) func(*nemesis, context.Context, *blow) error {
	return func(n *nemesis, ctx context.Context, b *blow) error {
		worker, err := n.busyWorker(ctx, b.node)
		if err == nil {
			err = harm(ctx, b, worker)
		}
		if err == nil {
			_, err = n.busyWorker(ctx, b.node)
		}
		return err
	}
}

func killWorker(_ context.Context, _ *blow, worker *os.Process) error { return worker.Kill() }

// pauseWorker lasts from less than the node's patience with it to more.
func pauseWorker(ctx context.Context, b *blow, worker *os.Process) error {
	if err := worker.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	sleep(ctx, between(b.Rand, time.Second, 14*time.Second))
	if err := worker.Signal(syscall.SIGCONT); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// starveWorker keeps every core busy, which leaves next to nothing for a process at idle priority.
func starveWorker(ctx context.Context, b *blow, _ *os.Process) error {
	ctx, cancel := context.WithTimeout(ctx, between(b.Rand, 3*time.Second, 12*time.Second))
	defer cancel()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * runtime.NumCPU())) // the clients keep their threads
	var hogs sync.WaitGroup
	for range runtime.NumCPU() {
		hogs.Go(func() {
			for ctx.Err() == nil { //nolint:revive // it only spins
			}
		})
	}
	hogs.Wait()
	return nil
}

// killWithWorker kills a node, and checks that its worker does not outlive it.
func killWithWorker(ctx context.Context, node *localcluster.Node) error {
	worker, had := workerOf(node)
	node.Kill()
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for had && running(worker) {
		if !sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("process %d has outlived node %d", worker.PID, node.Number)
		}
	}
	return nil
}

// crashLine is what a Go process writes as it crashes, or a node when its worker has exited by itself.
var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |.*the idle process has ended.*exit status).*`)

// HiddenCrash returns an error if a node's log shows a crash. The node carries on without a worker, so no client would notice.
func HiddenCrash(node *localcluster.Node) error {
	log, err := os.ReadFile(node.Log)
	if line := crashLine.Find(log); line != nil {
		return fmt.Errorf("%s has: %s", node.Log, line)
	}
	return err
}
