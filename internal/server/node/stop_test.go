package node

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// stuckListener stands for anything that takes long to tidy up, such as a large cache on a busy disk.
type stuckListener struct {
	net.Listener
	freed <-chan struct{}
}

func (l stuckListener) Close() error {
	<-l.freed
	return l.Listener.Close()
}

func TestANodeStopsHoweverLongItsTidyingWouldTake(t *testing.T) {
	listener := stuckListener{must.Get(net.Listen("tcp", "127.0.0.1:0")), t.Context().Done()}
	addr := listener.Addr().String()
	cfg := Config{
		Dir: t.TempDir(), Listener: listener, Addr: addr, URL: "http://" + addr, Join: []string{addr},
		Secret: []byte("a secret of at least thirty-two bytes"), Logger: slog.New(slog.DiscardHandler), Memory: memory.Plan{},
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, cfg) }()
	stop()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the node has not stopped")
	}
}
