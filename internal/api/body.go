package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/export"
)

// firstByteTimeout bounds all the steps between finding an export and its first byte.
// With [lookupTimeout] it stays under the 30 seconds of silence that clients are promised.
const firstByteTimeout = 25 * time.Second

var errNoFirstByte = base.Errorf(base.Unavailable, "the export's first bytes could not be read in time: try again")

// untilFirstByte returns a context that ends unless gotBytes is called in time.
func untilFirstByte(request context.Context) (ctx context.Context, gotBytes func()) {
	ctx, cancel := context.WithCancelCause(request) // the server cancels request, which frees ctx
	timer := time.AfterFunc(firstByteTimeout, func() { cancel(errNoFirstByte) })
	return ctx, func() { timer.Stop() }
}

// downloadBody is a response as an [export.Client]. It holds back the status line until
// there are bytes to send, so that a 2xx always means export bytes.
type downloadBody struct {
	w         http.ResponseWriter
	control   *http.ResponseController
	conn      *net.TCPConn    // nil if it cannot be reached
	socket    syscall.RawConn // conn's
	encrypted bool
	writeHead func()
	begun     bool
}

func newDownloadBody(c *call, writeHead func()) *downloadBody {
	b := &downloadBody{w: c.w, control: http.NewResponseController(c.w), encrypted: c.r.TLS != nil, writeHead: writeHead}
	if conn := connectionOf(c.r); conn != nil {
		b.conn = tcpOf(conn.Conn)
	}
	if b.conn != nil {
		b.socket, _ = b.conn.SyscallConn() // which fails only for nil
		limitUnsent(b.socket)
	}
	// The export's idle limit ends a stalled download. A server without deadlines has none to lift.
	_ = b.control.SetWriteDeadline(time.Time{})
	return b
}

// tcpOf looks through wrappers such as TLS.
func tcpOf(conn net.Conn) *net.TCPConn {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return conn
	case interface{ NetConn() net.Conn }:
		return tcpOf(conn.NetConn())
	}
	return nil
}

func (b *downloadBody) begin() {
	if !b.begun {
		b.begun = true
		b.writeHead()
	}
}

// Write flushes, since the next bytes may be long in coming.
func (b *downloadBody) Write(p []byte) (int, error) {
	b.begin()
	n, err := b.w.Write(p)
	if err != nil {
		return n, err
	}
	return n, b.control.Flush()
}

func (b *downloadBody) AnnounceDigest(piece digest.Hash) {
	b.w.Header().Set(digest.Header, piece.String())
}

func (b *downloadBody) CanLend() bool {
	_, counts := b.w.(io.ReaderFrom)
	return counts && b.socket != nil && !b.encrypted
}

func (b *downloadBody) Lend(write func(socket export.Socket, chunked bool) (int64, error)) error {
	n, err := write(b.conn, b.w.Header().Get("Content-Length") == "")
	if err != nil {
		_ = b.conn.CloseWrite()
		return err
	}
	_, err = b.w.(io.ReaderFrom).ReadFrom(sentElsewhere(n))
	return err
}

// sentElsewhere counts towards a response's Content-Length without writing anything.
// Without it net/http would take the response for short, and not use the connection again.
type sentElsewhere int64

func (sentElsewhere) Read([]byte) (int, error)           { return 0, io.EOF }
func (n sentElsewhere) WriteTo(io.Writer) (int64, error) { return int64(n), nil }

func (b *downloadBody) Delivered() uint64 {
	if b.socket == nil {
		return 0
	}
	return acknowledged(b.socket)
}

func (b *downloadBody) Interrupt() { _ = b.control.SetWriteDeadline(time.Unix(1, 0)) }
