package faults

import (
	"encoding/binary"
	"math"
	"net"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// socketID is inet_diag_sockid of sock_diag(7).
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// farInode returns the inode of the socket at the other end of a loopback connection, or 0 if that is closed.
// It asks the kernel for that one socket. Reading all of /proc/net/tcp for each would starve the relays on two cores.
func farInode(conn net.Conn) uint32 {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], uint16(far.Port))
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], uint16(near.Port))
	copy(request.ID.Source[:], far.IP.To4())
	copy(request.ID.Destination[:], near.IP.To4())

	fd := must.Get(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG))
	defer func() { _ = unix.Close(fd) }()
	must.Get(unix.Write(fd, must.Get(binary.Append(nil, binary.NativeEndian, request))))
	var answer struct {
		unix.NlMsghdr
		_     [4]byte
		ID    socketID
		_     [4]uint32
		Inode uint32
	}
	buf := make([]byte, 1024)
	must.Get(unix.Read(fd, buf))
	if must.Get(binary.Decode(buf, binary.NativeEndian, &answer)); answer.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return answer.Inode
}
