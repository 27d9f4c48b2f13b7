package week

import (
	"math"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const never = math.MaxInt64

// link relays a partner's connections to a node. It can drop them all, and be down.
type link struct {
	listener net.Listener

	mu         sync.Mutex
	to         string
	conns      map[net.Conn]bool
	carried    int64 // both ways
	downAt     int64 // of carried
	downAtText string
	dropAt     int64
	dropEvery  int64
	drops      int
}

func newLink(t *testing.T) *link {
	l := &link{listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), conns: map[net.Conn]bool{}, downAt: never, dropAt: never}
	t.Cleanup(func() { _ = l.listener.Close() })
	go func() {
		for {
			near, err := l.listener.Accept()
			if err != nil {
				return
			}
			go l.relay(near)
		}
	}()
	return l
}

func (l *link) url() string { return "http://" + l.listener.Addr().String() }

func (l *link) with(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

func (l *link) leadTo(url string) { l.with(func() { l.to = strings.TrimPrefix(url, "http://") }) }

// failAfter takes the link down once it has carried that many more bytes.
func (l *link) failAfter(bytes int64) { l.with(func() { l.downAt = l.carried + bytes }) }

// failAt takes the link down in the place of carrying a message that begins with some text.
func (l *link) failAt(text string) { l.with(func() { l.downAtText = text }) }

// dropAfterEvery breaks all connections each time that it has carried that many more.
func (l *link) dropAfterEvery(bytes int64) {
	l.with(func() { l.dropAt, l.dropEvery = l.carried+bytes, bytes })
}

func (l *link) mend() { l.with(func() { l.downAt, l.dropAt, l.downAtText = never, never, "" }) }

func (l *link) isDown() (down bool) {
	l.with(func() { down = l.carried >= l.downAt })
	return down
}

func (l *link) totals() (carried int64, drops int) {
	l.with(func() { carried, drops = l.carried, l.drops })
	return carried, drops
}

func (l *link) relay(near net.Conn) {
	defer near.Close()
	var to string
	l.with(func() { to = l.to })
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	l.with(func() { l.conns[near] = true })
	defer l.with(func() { delete(l.conns, near) })
	go l.pump(far, near)
	l.pump(near, far)
}

func (l *link) pump(dst, src net.Conn) {
	defer dst.Close()
	for buffer := make([]byte, 4<<10); ; {
		n, err := src.Read(buffer)
		if err != nil || !l.carries(buffer[:n]) {
			return
		}
		if _, err := dst.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (l *link) carries(message []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.downAtText != "" && strings.HasPrefix(string(message), l.downAtText) {
		l.downAt = l.carried
	}
	if l.carried >= l.downAt {
		return false
	}
	l.carried += int64(len(message))
	if l.carried < l.dropAt {
		return true
	}
	l.dropAt, l.drops = l.carried+l.dropEvery, l.drops+1
	for conn := range l.conns {
		_ = conn.Close()
	}
	return false
}
