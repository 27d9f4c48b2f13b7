package rawconn

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const shortLimit = 2 * time.Second

// startUpload sends more than the peer's window can hold, on a connection with shortLimit.
func startUpload(t *testing.T) (peer *net.TCPConn, sent <-chan error) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	conn := CloseIfUnanswered(must.Get(net.Dial("tcp", l.Addr().String())), shortLimit)
	peer = must.Get(l.Accept()).(*net.TCPConn)
	t.Cleanup(func() { peer.Close() })
	result := make(chan error, 1)
	go func() {
		defer conn.Close()
		_, err := conn.Write(make([]byte, 64<<20))
		result <- err
	}()
	return peer, result
}

func TestAPeerThatAcknowledgesAndDoesNotReadIsWaitedFor(t *testing.T) {
	t.Parallel()
	peer, sent := startUpload(t)
	time.Sleep(3 * shortLimit)
	got, err := io.Copy(io.Discard, peer)
	must.Equal(t, "what was read, and both errors", []any{got, err, <-sent}, []any{int64(64 << 20), nil, nil})
}

func TestAPeerThatFallsSilentBehindAClosedWindowIsGivenUp(t *testing.T) {
	t.Parallel()
	peer, sent := startUpload(t)
	time.Sleep(shortLimit / 2)
	must.Do(must.Get(peer.SyscallConn()).Control(func(fd uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		must.Do(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	select {
	case err := <-sent:
		must.Equal(t, "it timed out", errors.Is(err, syscall.ETIMEDOUT), true)
	case <-time.After(time.Minute):
		t.Fatal("the connection is still open")
	}
}
