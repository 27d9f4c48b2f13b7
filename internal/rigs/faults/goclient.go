package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// newClient returns a Go client with its default transport, which knows of the present nodes.
func (w *workload) newClient(retryFor time.Duration) *client.Client {
	c, err := client.New(client.Config{URLs: w.shuffledNodes(), Key: w.key, RetryFor: retryFor, DialContext: w.wire.dial})
	if err != nil {
		panic(err) // the plain requests use the same URLs
	}
	return c
}

// clientPartner takes one copy after another with the product's Go client, which fetches pieces from their homes and applies patches.
func (w *workload) clientPartner(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 500*time.Millisecond)) {
		if d := w.create(anyExport(rng), ""); d != nil {
			w.pullWithClient(w.finish, d, between(rng, 0, 40*time.Millisecond), nil)
			w.release(d, 0)
		}
	}
}

// basePartner gives the Go client each copy as the base of the next. Some bases have a changed bit, are cut short, or are of another table or format.
func (w *workload) basePartner(ctx context.Context, rng *rand.Rand) {
	var last []byte
	for x := anyExport(rng); sleep(ctx, between(rng, 0, 2*time.Second)); {
		switch flaw := rng.IntN(8); {
		case len(last) == 0:
		case flaw == 0:
			x = anyExport(rng)
		case flaw == 1:
			last = last[:rng.IntN(len(last))]
		case flaw == 2:
			last[rng.IntN(len(last))] ^= 1
		}
		if d := w.create(x, ""); d != nil {
			last = w.pullWithClient(w.finish, d, between(rng, 0, 40*time.Millisecond), bytes.NewReader(last))
			w.release(d, 0)
		}
	}
}

// historyPartner takes a copy of a named snapshot, and then a later one with that as its base. The snapshot is deleted during that download or after it.
func (w *workload) historyPartner(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 2*time.Second)) {
		name, call, ts, ok := w.createSnapshot()
		if !ok {
			return
		}
		x := anyExport(rng)
		named := x
		named.Named, named.NamedTS = &call.Span, ts
		var first []byte
		if d := w.create(named, name); d != nil {
			first = w.pullWithClient(w.finish, d, 0, nil)
			w.release(d, 0)
		}
		sleep(ctx, between(rng, 0, time.Second))
		var deleting sync.WaitGroup
		d, heldFor := w.create(x, ""), between(rng, 0, 500*time.Millisecond)
		deleting.Go(func() {
			sleep(ctx, heldFor)
			w.remove("/v1/snapshots/" + name)
		})
		if d != nil {
			w.pullSince(w.finish, d, 0, bytes.NewReader(first), ts)
			w.release(d, 0)
		}
		deleting.Wait()
	}
}

// pullWithClient downloads a whole export in one call, resting after each piece, and returns its bytes. No fault may make that call fail.
// The base may be nil.
func (w *workload) pullWithClient(ctx context.Context, d *download, rest time.Duration, base io.Reader) []byte {
	return w.pullSince(ctx, d, rest, base, 0)
}

// pullSince is [workload.pullWithClient] for a base whose instant is known.
func (w *workload) pullSince(ctx context.Context, d *download, rest time.Duration, base io.Reader, baseTS uint64) []byte {
	c := w.newClient(patience)
	defer c.Close()
	var export client.Export
	if err := json.Unmarshal(d.answer, &export); err != nil {
		w.record.Complain(history.KnownAnswers, "the Go client cannot read export %s: %v", d.ID, err)
		return nil
	}
	out := &pieceRecorder{ctx: ctx, record: w.record, rest: rest, idleSince: w.record.Now()}
	out.next = history.Fetch{Export: d.ID, How: "client", Call: history.Call{Span: history.Span{Start: out.idleSince}, Status: http.StatusOK}}
	if base != nil {
		out.next.How += "+base"
	}
	var copied bytes.Buffer
	options := client.DownloadOptions{Base: base, BaseTS: client.Timestamp(baseTS), Renew: client.NoRenewal} // the record is of this export
	err := c.Download(ctx, export, io.MultiWriter(out, &copied), options)
	if gone, ok := errors.AsType[*client.Error](err); ok && gone.Code == client.SnapshotExpired {
		f := out.next
		f.End, f.Status, f.Code, f.Reason, f.Message = w.record.Now(), http.StatusGone, string(gone.Code), string(gone.Reason), gone.Message
		w.record.Add(history.Event{Fetch: &f})
	} else if err != nil || out.next.Offset != d.Bytes {
		w.record.Complain(history.Progress, "the Go client stopped at byte %d of %d of export %s: %v", out.next.Offset, d.Bytes, d.ID, err)
	}
	return copied.Bytes()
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
