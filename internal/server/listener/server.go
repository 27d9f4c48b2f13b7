// Package listener runs a node's HTTP server. It bounds the number of connections, the time that a slow client
// may hold one, and the memory that unfinished headers may take. It knows nothing of routes.
package listener

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/system/memory"
)

// maxConnections is well above the calls and downloads together, so that some are always idle.
const maxConnections = 16384

// maxHeaderBytes has room for the longest key. A URL with a 2 KiB key takes 6 KiB if that is a string, and over 12 KiB if it is 256 timestamps.
const maxHeaderBytes = 16 << 10

// maxHeaderLines is more than proxies let through. A request keeps its header until it ends, at over 100 bytes a line.
const maxHeaderLines = 200

func refuseManyLines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lines := 0
		for _, values := range r.Header {
			lines += len(values)
		}
		if lines <= maxHeaderLines {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		http.Error(w, fmt.Sprintf("431 the request has more than %d header lines", maxHeaderLines), http.StatusRequestHeaderFieldsTooLarge)
	})
}

// NewServer returns a server that keeps at most maxOpen connections open, and gives up on slow clients.
// The handler tells it which connections are in use, through [ConnOf].
func NewServer(h http.Handler, log *slog.Logger, maxOpen int, scale memory.Scale) *http.Server {
	// Only on HTTP/1 does a download have a connection of its own, to watch and to abort.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	conns := newConnections(maxOpen, scale)
	return &http.Server{
		Handler:           outlastHalfClose(refuseManyLines(h)),
		Protocols:         &protocols,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      2 * time.Minute, // downloads lift it
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ConnContext:       conns.admit,
		ConnState:         conns.track,
	}
}
