package idle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
	"golang.org/x/sys/unix"
)

const childArg = "be-the-child"

// stuckArg makes a child that never ends a job with a loan. It holds the baton until it is sent a byte.
const stuckArg = "stuck"

// TestMain lets the test program be its own child, which answers each job with its process id.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != childArg {
		os.Exit(m.Run())
	}
	err := Serve(func(job io.ReadWriter, loan *Loan) {
		if loan != nil && loan.Take() {
			fmt.Fprintln(loan.Socket, "from the child")
			if os.Args[1] == stuckArg {
				_, _ = job.Read(make([]byte, 1))
				loan.Put(7)
				select {}
			}
			loan.Put(7)
		}
		fmt.Fprint(job, os.Getpid())
	})
	if err != nil {
		panic(err)
	}
}

func startProcess(t *testing.T, args ...string) *Process {
	p := New(slog.New(slog.DiscardHandler), append(args, childArg)...)
	t.Cleanup(p.Close)
	return p
}

// ask runs a job, and returns the child's process id. A busy machine starves the child, so it does not wait for a spell.
func ask(p *Process) int {
	for ; ; time.Sleep(10 * time.Millisecond) {
		p.Spell()
		if job, err := p.Dial(nil); err == nil {
			answer, _ := io.ReadAll(job)
			if pid, err := strconv.Atoi(string(answer)); job.Close() == nil && err == nil {
				return pid
			}
		}
	}
}

func connect(t *testing.T) (client net.Conn, server *net.TCPConn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client = must.Get(net.Dial("tcp", listener.Addr().String()))
	server = must.Get(listener.Accept()).(*net.TCPConn)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestASocketIsTakenBackFromAChildThatDoesNotRun(t *testing.T) {
	t.Parallel()
	client, server := connect(t)
	p := startProcess(t)
	pid := ask(p)
	stop(t, pid)
	p.Spell()
	job := must.Get(p.Dial(server))
	if answer, err := io.ReadAll(job); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("the job ended with %q and %v", answer, err)
	}
	if mark, ok := job.Recalled(); mark != 0 || !ok {
		t.Errorf("recalled: %v, at %d", ok, mark)
	}
	if err := errors.Join(server.Close(), syscall.Kill(pid, syscall.SIGCONT)); err != nil {
		t.Fatal(err)
	}
	if got := must.Get(io.ReadAll(client)); len(got) > 0 {
		t.Errorf("after the recall, the client got %q", got)
	}
}

// stop returns once a child has stopped.
func stop(t *testing.T, pid int) {
	if err := errors.Join(syscall.Kill(pid, syscall.SIGSTOP), unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil)); err != nil {
		t.Fatal(err)
	}
}

func TestEveryThreadIsIdleAndCanWriteToALentSocket(t *testing.T) {
	t.Parallel()
	client, server := connect(t)
	p, pid := startProcess(t), 0
	for written := false; !written; { // a busy machine may have the loan recalled first
		ask(p)
		job := must.Get(p.Dial(server))
		answer, _ := io.ReadAll(job)
		_ = job.Close()
		mark, recalled := job.Recalled()
		pid, _ = strconv.Atoi(string(answer))
		written = recalled && mark == 7 && pid != 0
	}
	if got := must.Get(bufio.NewReader(client).ReadString('\n')); got != "from the child\n" {
		t.Errorf("the client got %q", got)
	}
	for _, thread := range must.Get(os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))) {
		if attr := must.Get(unix.SchedGetAttr(must.Get(strconv.Atoi(thread.Name())), 0)); attr.Policy != unix.SCHED_IDLE {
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
	first := ask(p)
	stop(t, first)
	job := must.Get(p.Dial(nil)) // which keeps the pings going
	defer job.Close()
	select {
	case <-p.Spell().Done():
	case <-time.After(killAfter / 2):
		t.Fatal("a stopped child is still taken to be fit")
	}
	if err := syscall.Kill(first, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if second := ask(p); second == first {
		t.Errorf("process %d answered after it was killed", first)
	}
}

func TestAChildWithAnOverdueJobFinishesItsWriteAndIsReplaced(t *testing.T) {
	t.Parallel()
	client, server := connect(t)
	p, fromChild := startProcess(t, stuckArg), bufio.NewReader(client)
	var job Job
	var first int
	for writing := false; !writing; { // a busy machine may have the loan recalled first
		first, job = ask(p), must.Get(p.Dial(server))
		for recalled := false; !writing && !recalled; _, recalled = job.Recalled() {
			must.Do(client.SetReadDeadline(time.Now().Add(pingEvery)))
			_, err := fromChild.Peek(1)
			writing = err == nil
		}
	}
	time.Sleep(overdueAfter + 10*pingEvery)
	if p.Spell().Err() == nil {
		t.Fatal("a child with an overdue job is still taken to be fit")
	}

	must.Get(job.Write([]byte{0}))
	if _, err := io.ReadAll(job); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("the job ended with %v", err)
	}
	if mark, ok := job.Recalled(); mark != 7 || !ok {
		t.Errorf("recalled: %v, at %d", ok, mark)
	}
	// The connection ends only once the child has lost its copy of the socket too.
	must.Do(errors.Join(server.Close(), client.SetReadDeadline(time.Now().Add(time.Minute))))
	must.Equal(t, "what the client got", string(must.Get(io.ReadAll(fromChild))), "from the child\n")
	if second := ask(p); second == first {
		t.Errorf("process %d was not replaced", first)
	}
}

func TestCloseEndsTheChild(t *testing.T) {
	t.Parallel()
	p := startProcess(t)
	pid := ask(p)
	alive := p.CPU()
	p.Close()
	if alive <= 0 || p.CPU() < alive {
		t.Errorf("the child had used %v of the CPU while it lived, and %v in the end", alive, p.CPU())
	}
	if err := syscall.Kill(pid, 0); err != syscall.ESRCH || context.Cause(p.Spell()) == nil { //nolint:errorlint // Kill returns a bare errno
		t.Errorf("after Close, signalling the child gave %v, and the spell %v", err, p.Spell().Err())
	}
}
