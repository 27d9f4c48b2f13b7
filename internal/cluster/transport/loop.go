package transport

import (
	"io"
	"iter"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A trial, for Linux only: $POLLERS goroutines wait in their own epoll, and run the readers of all links as coroutines.
// A packet then wakes one thread, and is read with one call. It never closes its descriptors.
var pollers, _ = strconv.Atoi(os.Getenv("POLLERS"))
var looped [65536]atomic.Pointer[loopConn]
var epfd = sync.OnceValue(func() int {
	fd, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	for range pollers {
		go func() {
			var evs [8]unix.EpollEvent
			for {
				n, _ := unix.EpollWait(fd, evs[:], -1)
				for _, e := range evs[:max(n, 0)] {
					c := looped[e.Fd].Load()
					if e.Events&^unix.EPOLLIN != 0 {
						c.hup.Store(true)
					}
					c.kick()
				}
			}
		}()
	}
	return fd
})

type loopConn struct {
	net.Conn
	fd      int
	events  atomic.Int32
	hup     atomic.Bool
	drained bool
	next    func() (struct{}, bool)
	yield   func(struct{}) bool
}

func (c *loopConn) kick() {
	for seen := c.events.Add(1); seen == 1; {
		n := c.events.Load()
		c.next()
		if c.events.CompareAndSwap(n, 0) {
			return
		}
	}
}
func (c *loopConn) Read(p []byte) (int, error) {
	for {
		if c.drained && !c.hup.Load() {
			c.yield(struct{}{})
		}
		n, _, e := syscall.RawSyscall(syscall.SYS_READ, uintptr(c.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if c.drained = int(n) < len(p); e == syscall.EAGAIN {
			continue
		} else if e != 0 {
			return 0, e
		} else if n == 0 {
			return 0, io.EOF
		}
		return int(n), nil
	}
}
func (c *loopConn) try(p []byte) int {
	if len(p) == 0 {
		return 0
	}
	n, _, _ := syscall.RawSyscall(syscall.SYS_WRITE, uintptr(c.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	return max(int(n), 0)
}
func (c *loopConn) Write(p []byte) (w int, _ error) {
	for w < len(p) {
		n, err := unix.Write(c.fd, p[w:])
		if w += max(n, 0); err == unix.EAGAIN {
			unix.Poll([]unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLOUT}}, -1)
		} else if err != nil {
			return w, err
		}
	}
	return w, nil
}
func (c *loopConn) Close() error { return unix.Shutdown(c.fd, unix.SHUT_RDWR) }

func (s *socket) detach() func(func()) {
	sc, ok := s.Conn.(syscall.Conn)
	if !ok || pollers == 0 {
		return func(f func()) { f() }
	}
	raw, _ := sc.SyscallConn()
	c := &loopConn{Conn: s.Conn}
	if raw.Control(func(fd uintptr) { c.fd, _ = unix.Dup(int(fd)) }) != nil {
		return func(f func()) { f() }
	}
	s.Conn.Close()
	s.Conn = c
	return func(f func()) {
		done := make(chan struct{})
		c.next, _ = iter.Pull(func(y func(struct{}) bool) { c.yield = y; f(); close(done) })
		looped[c.fd].Store(c)
		unix.EpollCtl(epfd(), unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET | unix.EPOLLRDHUP, Fd: int32(c.fd)})
		c.kick()
		<-done
	}
}
