package rawconn

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// looks is how many times within its limit a connection is looked at.
const looks = 8

// watched is a connection that is closed once something that it has sent has gone unacknowledged for too long.
// TCP_USER_TIMEOUT would also end one whose peer acknowledges every probe, and only keeps its window closed.
type watched struct {
	net.Conn
	timedOut atomic.Bool
}

func limitRetransmission(tcp *net.TCPConn, socket syscall.RawConn, limit time.Duration) net.Conn {
	c := &watched{Conn: Wrap(tcp)}
	var look func(since time.Time, acknowledged uint64)
	look = func(since time.Time, acknowledged uint64) {
		var info *unix.TCPInfo
		var err error
		if socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) != nil || err != nil {
			return // it has been closed
		}
		now := time.Now()
		// The time of the last acknowledgement would not do, since a peer that hears nothing may go on repeating an old one.
		if info.Probes == 0 && info.Retransmits == 0 || info.Bytes_acked != acknowledged {
			since = now
		}
		if now.Sub(since) < limit {
			time.AfterFunc(limit/looks, func() { look(since, info.Bytes_acked) })
			return
		}
		c.timedOut.Store(true)
		_ = tcp.SetLinger(0) // so that what is queued is not delivered later
		_ = tcp.Close()
	}
	look(time.Now(), 0)
	return c
}

func (c *watched) Read(p []byte) (int, error)  { return c.explain(c.Conn.Read(p)) }
func (c *watched) Write(p []byte) (int, error) { return c.explain(c.Conn.Write(p)) }

func (c *watched) explain(n int, err error) (int, error) {
	if err != nil && c.timedOut.Load() {
		err = syscall.ETIMEDOUT
	}
	return n, err
}
