package idle

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/wait"
)

// The messages on the control socket are one byte long. A job's carries its connection, and perhaps a socket and its baton.
const (
	pingMessage = 'p'
	jobMessage  = 'j'
)

// controlFD is where exec puts the first extra file.
const controlFD = 3

// Serve is the child's main loop. It returns when the parent has gone.
func Serve(handle Handler) error {
	control, err := unixConn(os.NewFile(controlFD, "control"))
	if err != nil {
		return fmt.Errorf("only a node can start this process: %w", err)
	}
	defer control.Close()
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or top would call it "exe"
	if err := demote(); err != nil {
		return fmt.Errorf("taking idle priority: %w", err)
	}
	message, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(3*4))
	for {
		_, n, _, _, err := control.ReadMsgUnix(message, rights)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if message[0] == jobMessage {
			err = start(handle, rights[:n])
		} else {
			// A thread that has just woken gets a turn even beside a hog. Work does not, so the answer must not.
			Yield()
			Yield()
			_, err = control.Write(message)
		}
		if err != nil {
			return err
		}
	}
}

func start(handle Handler, rights []byte) error {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return errors.Join(errors.New("a job came without its connection"), err)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return err
	}
	go func() {
		job := os.NewFile(uintptr(fds[0]), "job")
		defer job.Close()
		if len(fds) != 3 {
			handle(job, nil)
			return
		}
		baton := baton(fds[2])
		defer baton.close()
		file := os.NewFile(uintptr(fds[1]), "socket")
		socket, err := net.FileConn(file) // unlike a file, it can write several buffers at once
		if _ = file.Close(); err != nil {
			handle(job, nil)
			return
		}
		defer socket.Close()
		handle(job, &Loan{socket, baton})
	}()
	return nil
}

// demote gives every thread idle priority. A new one inherits it, unless its maker has yet to be demoted.
func demote() error {
	for demoted, more := map[string]bool{}, true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if demoted[thread.Name()] {
				continue
			}
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			demoted[thread.Name()], more = true, true
		}
	}
	return nil
}

// Yield must be called after every few hundred microseconds of work. The kernel sometimes picks an
// idle thread over one that is waiting, and would then leave it running until the next tick.
func Yield() {
	wait.YieldThread()
	runtime.Gosched()
}

// unixConn closes file.
func unixConn(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	if conn, ok := conn.(*net.UnixConn); ok {
		return conn, nil
	}
	return nil, errors.Join(errors.New("not a Unix socket"), conn.Close())
}
