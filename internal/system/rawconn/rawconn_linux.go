//go:build !race

package rawconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// maxRawBytes keeps raw calls short, because the garbage collector cannot stop the program during one.
const maxRawBytes = 64 << 10

// Wrap returns a connection that behaves as conn does. One that is not TCP is returned as it is.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &wrapped{TCPConn: tcp}
	c.in.init("read", syscall.SYS_READ, raw.Read)
	c.out.init("write", syscall.SYS_WRITE, raw.Write)
	return c
}

type wrapped struct {
	*net.TCPConn
	in, out direction
	backlog atomic.Pointer[Backlog]
}

// direction holds the arguments and results of the call in progress, so that a call allocates nothing.
type direction struct {
	op   string
	trap uintptr
	poll func(try func(fd uintptr) bool) error
	try  func(fd uintptr) bool
	once func(fd uintptr) bool // the same, but never asks to wait

	mu    sync.Mutex // held for the whole of a Read or a Write
	buf   []byte
	moved int
	errno syscall.Errno
}

func (d *direction) init(op string, trap uintptr, poll func(func(uintptr) bool) error) {
	d.op, d.trap, d.poll = op, trap, poll
	d.once = func(fd uintptr) bool { d.try(fd); return true }
	d.try = func(fd uintptr) bool {
		for {
			n, _, errno := syscall.RawSyscall(d.trap, fd, uintptr(unsafe.Pointer(&d.buf[0])), uintptr(len(d.buf)))
			if errno != syscall.EINTR {
				d.moved, d.errno = int(n), errno
				return errno != syscall.EAGAIN
			}
		}
	}
}

// transfer waits until it can move some of p, which is not empty. Its errors are those that package net would give.
func (c *wrapped) transfer(d *direction, p []byte) (int, error) {
	d.buf = p
	err := d.poll(d.try)
	d.buf = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case d.errno != 0:
		err = os.NewSyscallError(d.op, d.errno)
	default:
		return d.moved, nil
	}
	return 0, &net.OpError{Op: d.op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *wrapped) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > maxRawBytes {
		return c.TCPConn.Read(p)
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.transfer(&c.in, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// WriteBehind makes all further writes to a connection return at once, and returns where they wait for the socket.
// It looks through wrappers such as TLS. It returns nil, and changes nothing, if it finds no connection from [Wrap].
func WriteBehind(conn net.Conn) *Backlog {
	switch c := conn.(type) {
	case *wrapped:
		c.backlog.Store(newBacklog(func(p []byte) int { return TryWrite(c, p) }, c.write))
		return c.backlog.Load()
	case interface{ NetConn() net.Conn }:
		return WriteBehind(c.NetConn())
	}
	return nil
}

func (c *wrapped) Write(p []byte) (int, error) {
	if b := c.backlog.Load(); b != nil {
		return b.Write(p)
	}
	return c.write(p)
}

func (c *wrapped) write(p []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if len(p) == 0 || len(p) > maxRawBytes {
		return c.TCPConn.Write(p)
	}
	for written < len(p) && err == nil {
		var n int
		n, err = c.transfer(&c.out, p[written:])
		written += n
	}
	return written, err
}

// TryWrite writes as much of p as a connection from [Wrap] takes without waiting, which may be nothing. It reports no error, since
// the ordinary write of the rest will. No other write may be under way.
func TryWrite(conn net.Conn, p []byte) (written int) {
	c, ok := conn.(*wrapped)
	if !ok || len(p) == 0 {
		return 0
	}
	d := &c.out
	d.mu.Lock()
	defer d.mu.Unlock()
	d.buf = p[:min(len(p), maxRawBytes)]
	err := d.poll(d.once)
	d.buf = nil
	if err != nil || d.errno != 0 {
		return 0
	}
	return d.moved
}

// NetConn returns the connection underneath, for setting socket options.
func (c *wrapped) NetConn() net.Conn { return c.TCPConn }
