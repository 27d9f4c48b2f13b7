package api

import (
	"context"
	"io"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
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
	w          http.ResponseWriter
	control    *http.ResponseController
	socket     syscall.RawConn // nil if it cannot be reached
	sendsFiles bool            // the kernel can do the copying, since the connection is not encrypted
	writeHead  func()
	begun      bool
}

func newDownloadBody(c *call, writeHead func()) *downloadBody {
	b := &downloadBody{w: c.w, control: http.NewResponseController(c.w), writeHead: writeHead}
	if conn := listener.ConnOf(c.r); conn != nil {
		_, b.sendsFiles = conn.Conn.(io.ReaderFrom)
		b.socket = conn.Socket()
		if b.socket != nil {
			rawconn.LimitUnsent(b.socket) // queued bytes would outlive an export's end, and hide a slow reader after the last write
		}
	}
	// A stalled download ends at the export's idle limit, or when its room is needed, so the write deadline is lifted. That fails only if the server has no deadlines.
	_ = b.control.SetWriteDeadline(time.Time{})
	return b
}

func (b *downloadBody) begin() {
	if !b.begun {
		b.begun = true
		b.writeHead()
	}
}

// Write sends p and flushes it, since the next bytes may not come for a while.
func (b *downloadBody) Write(p []byte) (int, error) {
	b.begin()
	n, err := b.w.Write(p)
	if err != nil {
		return n, err
	}
	return n, b.control.Flush()
}

func (b *downloadBody) AnnounceDigest(piece, textHash digest.Hash) {
	b.w.Header().Set(digest.Header, piece.String())
	if textHash != (digest.Hash{}) {
		b.w.Header().Set(digest.TextHashHeader, textHash.String())
	}
}

var spareWindows = sync.Pool{New: func() any { return new([governor.MaxWrite]byte) }}

// ReadFrom is Write for a stretch of a file, which net/http hands to sendfile if it can.
func (b *downloadBody) ReadFrom(r io.Reader) (int64, error) {
	if !b.sendsFiles {
		window := spareWindows.Get().(*[governor.MaxWrite]byte)
		defer spareWindows.Put(window)
		return io.CopyBuffer(struct{ io.Writer }{b}, r, window[:])
	}
	b.begin()
	n, err := io.Copy(b.w, r)
	if err != nil {
		return n, err
	}
	return n, b.control.Flush()
}

func (b *downloadBody) Delivered() uint64 {
	if b.socket == nil {
		return 0
	}
	return listener.Acknowledged(b.socket)
}

func (b *downloadBody) Interrupt() { _ = b.control.SetWriteDeadline(time.Unix(1, 0)) }
