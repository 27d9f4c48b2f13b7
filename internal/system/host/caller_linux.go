package host

import (
	"encoding/binary"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketID is inet_diag_sockid of sock_diag(7).
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// FarSocket returns the other end of a loopback connection. It asks the kernel for that
// one socket, since reading all of /proc/net/tcp is slow on a machine with many.
func FarSocket(near, far netip.AddrPort) (Socket, error) {
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], far.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], near.Port())
	copy(request.ID.Source[:], far.Addr().Unmap().AsSlice())
	copy(request.ID.Destination[:], near.Addr().Unmap().AsSlice())
	if far.Addr().Unmap().Is6() {
		request.Family = unix.AF_INET6
	}

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return Socket{}, err
	}
	defer func() { _ = unix.Close(fd) }()
	question, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	buf := make([]byte, 1024)
	if _, err = unix.Write(fd, question); err == nil {
		_, err = unix.Read(fd, buf)
	}
	var answer struct {
		unix.NlMsghdr
		_           [4]byte
		ID          socketID
		_           [3]uint32
		User, Inode uint32
	}
	_, _ = binary.Decode(buf, binary.NativeEndian, &answer)
	if err != nil || answer.Type != unix.SOCK_DIAG_BY_FAMILY {
		return Socket{}, err
	}
	return Socket{Inode: answer.Inode}, nil
}
