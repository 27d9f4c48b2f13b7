package faults

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Without this, a partition would hold up no link, and its tests would pass for nothing.
func TestTheDialersSocketIsFound(t *testing.T) {
	listener := must.Get(net.Listen("tcp", relayHost+":0"))
	defer listener.Close()
	far := must.Get(net.Dial("tcp", listener.Addr().String()))
	near := must.Get(listener.Accept())
	defer near.Close()

	var want unix.Stat_t
	must.Do(must.Get(far.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { must.Do(unix.Fstat(int(fd), &want)) }))
	must.Equal(t, "the inode", uint64(farInode(near)), want.Ino)
	must.Do(far.Close())
	must.Equal(t, "the inode once it is closed", farInode(near), 0)
}
