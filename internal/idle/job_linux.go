package idle

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/wait"
)

// recallEvery is how often the parent reaches for a baton that the child has.
const recallEvery = 10 * time.Millisecond

// Dial starts a job. Its handler is lent socket, unless that is nil.
func (p *Process) Dial(socket syscall.Conn) (Job, error) {
	p.mu.Lock()
	control, spell := p.control, p.spell
	p.mu.Unlock()
	if control == nil {
		return nil, errors.New("the idle process is not running")
	}
	ours, theirs, err := socketPair(syscall.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(theirs)
	j := &job{File: os.NewFile(uintptr(ours), "job"), process: p, baton: noBaton}
	j.overdue = time.AfterFunc(overdueAfter, func() { p.overdue.Store(true) })
	p.jobs.Add(1)
	wait.Signal(p.wanted) // the pings may have stopped since the caller asked for a spell
	if socket == nil {
		err = sendJob(control, theirs)
	} else {
		err = j.lend(spell, control, theirs, socket)
	}
	if err != nil {
		return nil, errors.Join(err, j.Close())
	}
	return j, nil
}

func sendJob(control *net.UnixConn, fds ...int) error {
	_, _, err := control.WriteMsgUnix([]byte{jobMessage}, syscall.UnixRights(fds...), nil)
	return err
}

type job struct {
	*os.File
	process *Process
	overdue *time.Timer

	mu         sync.Mutex
	baton      baton // noBaton without a loan, and once the job is closed
	stopRecall func() bool
	mark       int64
	recalled   bool
}

func (j *job) lend(spell context.Context, control *net.UnixConn, theirs int, socket syscall.Conn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.baton, err = newBaton(); err != nil {
		return err
	}
	j.stopRecall = context.AfterFunc(spell, func() {
		for !j.recall() {
			time.Sleep(recallEvery)
		}
		_ = j.Close()
	})
	closed := raw.Control(func(fd uintptr) { err = sendJob(control, theirs, int(fd), int(j.baton)) })
	return errors.Join(closed, err)
}

// recall takes the baton if it can, and reports whether there is nothing left to take.
func (j *job) recall() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.takeBaton()
	return j.recalled || j.baton == noBaton
}

func (j *job) takeBaton() {
	if j.baton != noBaton && !j.recalled {
		j.mark, j.recalled = j.baton.take()
	}
}

func (j *job) Recalled() (mark int64, ok bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.mark, j.recalled
}

func (j *job) Close() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.takeBaton(); j.baton != noBaton {
		j.stopRecall()
		j.baton.close()
		j.baton = noBaton
	}
	err := j.File.Close()
	if !errors.Is(err, os.ErrClosed) {
		j.overdue.Stop()
		j.process.jobs.Add(-1)
	}
	return err
}

// baton is a [Baton] that two processes share: an eventfd, which holds the mark plus one, or zero while it is taken.
type baton int

const noBaton baton = -1

func newBaton() (baton, error) {
	fd, err := unix.Eventfd(1, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return noBaton, os.NewSyscallError("eventfd", err)
	}
	return baton(fd), nil
}

func (b baton) take() (mark int64, ok bool) {
	var value [8]byte
	_, err := unix.Read(int(b), value[:])
	return int64(binary.NativeEndian.Uint64(value[:])) - 1, err == nil
}

func (b baton) Take() bool {
	_, ok := b.take()
	return ok
}

func (b baton) Put(mark int64) {
	_, _ = unix.Write(int(b), binary.NativeEndian.AppendUint64(nil, uint64(mark+1))) // if it is lost, the parent waits for the answer
}

func (b baton) close() { _ = unix.Close(int(b)) }
