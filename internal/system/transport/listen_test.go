package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestFewSilentConnectionsAreKeptFromTheHTTPServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent = 10 * sniffSlots
		port := newHandoff(t.Context(), &net.TCPAddr{})
		n := startOutsider(t, port, "here", testSecret)
		var handed atomic.Int64
		go func() {
			for _, err := n.public.Accept(); err == nil; _, err = n.public.Accept() {
				handed.Add(1)
			}
		}()
		began := time.Now()
		for i := range int64(silent) {
			conn, client := net.Pipe()
			defer client.Close()
			port.give(conn)
			synctest.Wait()
			must.Equal(t, "few are uncounted", i-handed.Load() <= 2*sniffSlots, true)
		}
		must.Equal(t, "accepting them took a moment", time.Since(began) < time.Second, true)
		time.Sleep(2 * sniffTimeout)
		must.Equal(t, "handed over in the end", handed.Load(), silent)
	})
}
