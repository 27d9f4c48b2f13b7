package host

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheDialersSocketIsFound(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := must.Get(net.Dial("tcp", listener.Addr().String()))
	near := must.Get(listener.Accept())
	defer near.Close()

	var want unix.Stat_t
	must.Do(must.Get(far.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { must.Do(unix.Fstat(int(fd), &want)) }))
	find := func() Socket {
		return must.Get(FarSocket(near.LocalAddr().(*net.TCPAddr).AddrPort(), near.RemoteAddr().(*net.TCPAddr).AddrPort()))
	}
	must.Equal(t, "the socket", find(), Socket{Inode: uint32(want.Ino)})
	must.Do(far.Close())
	must.Equal(t, "the inode once it is closed", find().Inode, 0)
}
