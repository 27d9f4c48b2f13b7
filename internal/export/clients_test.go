package export_test

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/digest"
)

// eagerClient takes all that it is sent.
type eagerClient struct{ bytes.Buffer }

func (*eagerClient) Delivered() uint64               { return 0 }
func (*eagerClient) Interrupt()                      {}
func (*eagerClient) AnnounceDigest(_, _ digest.Hash) {}

// stalledClient takes nothing until it is let go.
type stalledClient struct {
	bytes.Buffer
	stalled, resume, interrupted chan struct{}
	once                         sync.Once
	delivered                    atomic.Uint64
}

func newStalledClient() *stalledClient {
	return &stalledClient{stalled: make(chan struct{}), resume: make(chan struct{}), interrupted: make(chan struct{})}
}

func (c *stalledClient) Write(p []byte) (int, error) {
	c.once.Do(func() { close(c.stalled) })
	select {
	case <-c.resume:
		return c.Buffer.Write(p)
	case <-c.interrupted:
		return 0, io.ErrClosedPipe
	}
}
func (c *stalledClient) Delivered() uint64             { return c.delivered.Load() }
func (c *stalledClient) Interrupt()                    { close(c.interrupted) }
func (*stalledClient) AnnounceDigest(_, _ digest.Hash) {}

// stall starts a download, and returns once it is blocked on its client.
func stall(t *testing.T, f *export.File) (*stalledClient, <-chan error) {
	c := newStalledClient()
	result := make(chan error, 1)
	go func() { result <- f.Send(t.Context(), c, 0, f.Size(), false) }()
	<-c.stalled
	return c, result
}

// milestoneClient calls reached once it has so many bytes.
type milestoneClient struct {
	eagerClient
	at      int
	reached func()
}

func (c *milestoneClient) Write(p []byte) (int, error) {
	if c.Len()+len(p) >= c.at {
		c.reached()
	}
	return c.eagerClient.Write(p)
}

func open(t testing.TB, n *exporttest.Node, e meta.Export) *export.File {
	t.Helper()
	f, err := n.Open(e.ID)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func read(t testing.TB, f *export.File, start, end int64, compress bool) ([]byte, error) {
	var c eagerClient
	if err := f.Send(t.Context(), &c, start, end, compress); err != nil || !compress {
		return c.Bytes(), err
	}
	decoder, err := zstd.NewReader(&c)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return io.ReadAll(decoder)
}

func wantWholeFile(t *testing.T, c *exporttest.Cluster, n *exporttest.Node, e meta.Export) {
	t.Helper()
	got, err := read(t, open(t, n, e), 0, e.Size.Bytes, false)
	if want := c.File(e.Format); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes and the error %v; want the file's %d", len(got), err, len(want))
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

func scanned(c *exporttest.Cluster) (rows int) {
	for _, n := range c.Nodes {
		rows += int(n.Scanned.Load())
	}
	return rows
}
