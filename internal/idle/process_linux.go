package idle

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	pingEvery = 100 * time.Millisecond
	// starvedAfter is far more than a ping takes on a machine with any room to spare.
	starvedAfter = 300 * time.Millisecond
	// A starved child must answer so many pings in time, in a row, before it gets work again.
	recoveryPings = 10
	// killAfter bounds how long a job that cannot be taken back may be stuck.
	killAfter = 10 * time.Second
	// overdueAfter is far more than a job takes, and leaves its caller time to do the work before a client is told to come back.
	overdueAfter = 5 * time.Second
	// restartAfter keeps a child that cannot run from being started again and again.
	restartAfter = 5 * time.Second
)

var errOverdue = errors.New("it answered pings, but a job was overdue")

// Process is a child at idle priority. It starts when it is first wanted, and again if it dies or a job is overdue.
type Process struct {
	args []string
	log  *slog.Logger

	wanted    chan struct{}
	tried     chan struct{} // closed once the first child has been started, or could not be
	markTried func()
	jobs      atomic.Int32 // that are open
	overdue   atomic.Bool  // one of this child's has been open for too long
	stop      context.CancelFunc
	done      sync.WaitGroup

	mu      sync.Mutex
	control *net.UnixConn   // nil unless the child is running
	pid     int             // likewise zero
	spent   time.Duration   // of the CPU, by children that have died
	spell   context.Context // ends when the child starves or dies
	end     context.CancelFunc
}

// New returns a process that runs this program with the given arguments, which must lead to [Serve].
func New(log *slog.Logger, args ...string) *Process {
	p := &Process{args: args, log: log, wanted: make(chan struct{}, 1), tried: make(chan struct{})}
	p.markTried = sync.OnceFunc(func() { close(p.tried) })
	p.spell, p.end = NoSpell(), func() {}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(context.Background())
	p.done.Go(func() { p.supervise(ctx) })
	return p
}

// Close kills the child.
func (p *Process) Close() {
	p.stop()
	p.done.Wait()
}

// Spell returns a context that lasts while the child is fit for work. It may have ended already.
func (p *Process) Spell() context.Context {
	wait.Signal(p.wanted)
	<-p.tried
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spell
}

func socketPair(kind int) (ours, theirs int, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, kind|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	return fds[0], fds[1], os.NewSyscallError("socketpair", err)
}

func (p *Process) supervise(ctx context.Context) {
	defer p.markTried()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wanted:
		}
		if err := p.run(ctx); ctx.Err() == nil {
			p.log.Warn("the idle process has ended, and the node does its work meanwhile", "error", err)
		}
		p.markTried()
		_ = wait.For(ctx, restartAfter)
	}
}

// run starts the child, and returns when that has died.
func (p *Process) run(ctx context.Context) error {
	ours, theirs, err := socketPair(syscall.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	childEnd := os.NewFile(uintptr(theirs), "control")
	control, err := unixConn(os.NewFile(uintptr(ours), "control"))
	if err != nil {
		return errors.Join(err, childEnd.Close())
	}
	defer control.Close()
	defer context.AfterFunc(ctx, func() { _ = control.Close() })()

	// The link names the program that is running, even if an upgrade has replaced its file.
	child := exec.Command("/proc/self/exe", p.args...)
	child.Args[0], child.Stderr, child.ExtraFiles = os.Args[0], os.Stderr, []*os.File{childEnd}
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(child.Start(), childEnd.Close()); err != nil {
		return err
	}
	p.overdue.Store(false)
	p.started(control, child.Process.Pid)
	p.setFit(true) // jobs can queue while it starts
	p.markTried()
	err = p.watch(ctx, control)
	p.setFit(false)
	p.ended()
	_ = child.Process.Kill() // it may be dead already
	return errors.Join(err, child.Wait())
}

// watch pings the child while it has work, or might be given some.
//
// An overdue job ends the spell for good, since the child may hold its memory and a client's socket for ever.
// But the child may only be slow, so it is left to finish the writes that it has begun.
func (p *Process) watch(ctx context.Context, control *net.UnixConn) error {
	for doubts := 0; ; {
		timely, err := p.ping(control)
		if err != nil {
			return err
		}
		if doubts--; !timely {
			doubts = recoveryPings
		}
		overdue := p.overdue.Load()
		p.setFit(doubts <= 0 && !overdue)
		if err := wait.For(ctx, pingEvery); err != nil {
			return err
		}
		if p.jobs.Load() > 0 {
			continue
		} else if overdue {
			return errOverdue
		}
		select {
		case <-ctx.Done():
		case <-p.wanted:
		}
	}
}

// ping ends the spell as soon as the answer is late.
func (p *Process) ping(control *net.UnixConn) (timely bool, err error) {
	late := time.AfterFunc(starvedAfter, func() {
		p.log.Info("the idle process gets no CPU time, so the node does its work meanwhile")
		p.setFit(false)
	})
	defer func() { timely = late.Stop() }()
	if err := control.SetDeadline(time.Now().Add(killAfter)); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, control.SetDeadline(time.Time{})) }()
	message := []byte{pingMessage}
	if _, err = control.Write(message); err == nil {
		_, err = control.Read(message)
	}
	return false, err
}

func (p *Process) started(control *net.UnixConn, pid int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.control, p.pid = control, pid
}

// ended must be called before the child is reaped.
func (p *Process) ended() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.control, p.pid, p.spent = nil, 0, p.cpu()
}

// CPU returns the processor time that all children have used.
func (p *Process) CPU() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cpu()
}

func (p *Process) cpu() time.Duration {
	var used unix.Timespec
	if p.pid != 0 {
		const schedulerClock = 2 // with the process id, this is what clock_getcpuclockid returns
		_ = unix.ClockGettime(int32(^p.pid<<3|schedulerClock), &used)
	}
	return p.spent + time.Duration(used.Nano())
}

func (p *Process) setFit(fit bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !fit {
		p.end()
	} else if p.spell.Err() != nil {
		p.spell, p.end = context.WithCancel(context.Background())
	}
}
