package faults

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/faults/history"
)

// clientPartner takes one copy after another with the product's Go client, which fetches pieces from their homes and applies patches.
func (w *workload) clientPartner(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 500*time.Millisecond)) {
		if d := w.create(anyExport(rng), ""); d != nil {
			w.pullWithClient(w.finish, d, between(rng, 0, 40*time.Millisecond))
			w.release(d, 0)
		}
	}
}

// pullWithClient downloads a whole export in one call, resting after each piece. No fault may make that call fail.
func (w *workload) pullWithClient(ctx context.Context, d *download, rest time.Duration) {
	c, err := client.New(client.Config{URLs: w.tour(), Key: w.key, RetryFor: patience, DialContext: dialPastRelay})
	if err != nil {
		panic(err) // the plain requests use the same URLs
	}
	defer c.Close()
	var export client.Export
	if err := json.Unmarshal(d.answer, &export); err != nil {
		w.record.Complain(history.KnownAnswers, "the Go client cannot read export %s: %v", d.ID, err)
		return
	}
	out := &pieceRecorder{ctx: ctx, record: w.record, rest: rest, idleSince: w.record.Now()}
	out.next = history.Fetch{Export: d.ID, How: "client", Call: history.Call{Span: history.Span{Start: out.idleSince}, Status: http.StatusOK}}
	err = c.Download(ctx, export, out, client.DownloadOptions{})
	if gone, ok := errors.AsType[*client.Error](err); ok && gone.Code == client.SnapshotExpired {
		f := out.next
		f.End, f.Status, f.Code, f.Reason, f.Message = w.record.Now(), http.StatusGone, string(gone.Code), string(gone.Reason), gone.Message
		w.record.Add(history.Event{Fetch: &f})
	} else if err != nil || out.next.Offset != d.Bytes {
		w.record.Complain(history.Progress, "the Go client stopped at byte %d of %d of export %s: %v", out.next.Offset, d.Bytes, d.ID, err)
	}
}

// dialPastRelay keeps the client, like the others, out of the partitions, though it is given the addresses that nodes advertise.
func dialPastRelay(ctx context.Context, network, addr string) (net.Conn, error) {
	if port, relayed := strings.CutPrefix(addr, relayHost+":"); relayed {
		addr = "127.0.0.1:" + port
	}
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// pieceRecorder records each write as a fetch. Pieces are asked for ahead of time, so each counts from the start of the download.
type pieceRecorder struct {
	ctx       context.Context
	record    *history.Recorder
	rest      time.Duration
	next      history.Fetch
	idleSince time.Duration
}

func (r *pieceRecorder) Write(piece []byte) (int, error) {
	f := r.next
	f.End, f.Bytes, f.CRC = r.record.Now(), int64(len(piece)), crc32.ChecksumIEEE(piece)
	r.record.Add(history.Event{Fetch: &f})
	if stall := (history.Span{Start: r.idleSince, End: f.End}); stall.Length() > minStall {
		r.record.Add(history.Event{Stall: &stall})
	}
	sleep(r.ctx, r.rest)
	r.next.Offset, r.idleSince = f.Offset+f.Bytes, r.record.Now()
	return len(piece), nil
}
