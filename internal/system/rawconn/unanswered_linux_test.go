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

// startUpload sends some bytes on a connection with shortLimit.
func startUpload(t *testing.T, bytes int64) (peer *net.TCPConn, sent <-chan error) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	conn := CloseIfUnanswered(must.Get(net.Dial("tcp", l.Addr().String())), shortLimit)
	peer = must.Get(l.Accept()).(*net.TCPConn)
	t.Cleanup(func() { peer.Close() })
	result := make(chan error, 1)
	go func() {
		defer conn.Close()
		var err error
		for mib := make([]byte, 1<<20); bytes > 0 && err == nil; bytes -= 1 << 20 {
			_, err = conn.Write(mib)
		}
		result <- err
	}()
	return peer, result
}

func TestAPeerThatAcknowledgesAndDoesNotReadIsWaitedFor(t *testing.T) {
	t.Parallel()
	peer, sent := startUpload(t, 64<<20)
	time.Sleep(3 * shortLimit)
	got, err := io.Copy(io.Discard, peer)
	must.Equal(t, "what was read, and both errors", []any{got, err, <-sent}, []any{int64(64 << 20), nil, nil})
}

func TestAPeerThatHearsNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, reads := range map[string]bool{"behind a closed window": false, "though it still sends": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer, sent := startUpload(t, 1<<40)
			if reads {
				go func() { _, _ = io.Copy(io.Discard, peer) }() // it ends with the connection
			}
			time.Sleep(shortLimit / 2)
			must.Do(must.Get(peer.SyscallConn()).Control(func(fd uintptr) {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				must.Do(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
			}))
			for range 30 * 10 {
				select {
				case err := <-sent:
					must.Equal(t, "it timed out", errors.Is(err, syscall.ETIMEDOUT), true)
					return
				case <-time.After(100 * time.Millisecond):
					if reads {
						_, _ = peer.Write([]byte{0}) // the link is dead one way only
					}
				}
			}
			t.Fatal("the connection is still open")
		})
	}
}
