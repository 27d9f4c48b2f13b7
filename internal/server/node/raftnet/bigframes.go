package raftnet

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	bigFramePath = "/frame"
	// A big frame has as long as it would take at this many bytes a second.
	slowestBigFrame = 256 << 10
)

// bigFrames carries the Raft frames that are too large for a live connection, over bulk ones. No entry of that size is
// proposed, but a log of disk format 2 may hold one, and nothing after it could ever commit if it stayed where it is.
type bigFrames struct{ sending sync.Map } // the addresses to which one is on its way

// send posts a copy of a frame. Raft repeats an entry until it is answered, so any that come meanwhile are dropped.
func (b *bigFrames) send(addr string, frame []byte, post func(ctx context.Context, to string, body io.Reader) error) {
	if _, busy := b.sending.LoadOrStore(addr, nil); busy {
		return
	}
	frame = slices.Clone(frame)
	go func() {
		defer b.sending.Delete(addr)
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(len(frame)/slowestBigFrame)*time.Second)
		defer cancel()
		_ = post(ctx, addr+bigFramePath, bytes.NewReader(frame)) // Raft copes with any that are lost
	}()
}

func serveBigFrames(receive func(frame []byte)) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		if frame, err := io.ReadAll(r.Body); err == nil {
			receive(frame)
		}
	}
}
