package idle

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childArg = "be-the-child"

// TestMain lets the test program be its own child, which answers each job with its process id.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != childArg {
		os.Exit(m.Run())
	}
	err := Serve(func(job io.ReadWriter, socket io.Writer) {
		if socket != nil {
			fmt.Fprintln(socket, "from the child")
		}
		fmt.Fprint(job, os.Getpid())
	})
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startProcess(t *testing.T) *Process {
	p := New(slog.New(slog.DiscardHandler), childArg)
	t.Cleanup(p.Close)
	return p
}

// ask runs a job, and returns the child's process id. A busy machine starves the child, so it does not wait for a spell.
func ask(p *Process, socket syscall.RawConn) int {
	for ; ; time.Sleep(10 * time.Millisecond) {
		p.Spell()
		if job, err := p.Dial(socket); err == nil {
			answer, _ := io.ReadAll(job)
			if pid, err := strconv.Atoi(string(answer)); job.Close() == nil && err == nil {
				return pid
			}
		}
	}
}

func TestEveryThreadIsIdleAndCanWriteToALentSocket(t *testing.T) {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	server := must(listener.Accept())
	defer server.Close()

	pid := ask(startProcess(t), must(server.(*net.TCPConn).SyscallConn()))
	if got := must(bufio.NewReader(client).ReadString('\n')); got != "from the child\n" {
		t.Errorf("the client got %q", got)
	}
	for _, thread := range must(os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))) {
		if attr := must(unix.SchedGetAttr(must(strconv.Atoi(thread.Name())), 0)); attr.Policy != unix.SCHED_IDLE {
			t.Errorf("thread %s has policy %d", thread.Name(), attr.Policy)
		}
	}
	// A socket that had been made blocking would hang here.
	if err := server.SetReadDeadline(time.Now().Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Errorf("reading the lent socket gave %v, not a timeout", err)
	}
}

func TestAChildThatDoesNotRunLosesItsSpellAndIsReplacedWhenItDies(t *testing.T) {
	t.Parallel()
	p := startProcess(t)
	first := ask(p, nil)
	if err := syscall.Kill(first, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	job := must(p.Dial(nil)) // which keeps the pings going
	defer job.Close()
	select {
	case <-p.Spell().Done():
	case <-time.After(killAfter / 2):
		t.Fatal("a stopped child is still taken to be fit")
	}
	if err := syscall.Kill(first, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if second := ask(p, nil); second == first {
		t.Errorf("process %d answered after it was killed", first)
	}
}

func TestCloseEndsTheChild(t *testing.T) {
	t.Parallel()
	p := startProcess(t)
	pid := ask(p, nil)
	p.Close()
	if err := syscall.Kill(pid, 0); err != syscall.ESRCH || context.Cause(p.Spell()) == nil { //nolint:errorlint // Kill returns a bare errno
		t.Errorf("after Close, signalling the child gave %v, and the spell %v", err, p.Spell().Err())
	}
}
