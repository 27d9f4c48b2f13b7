package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Parts are fetched in spans, which take the place of pieces in a download, so that a few parts can keep many connections busy.
const (
	// A span is what one of a full link's connections brings in spanTime, up to usualSpanBytes.
	spanTime, usualSpanBytes = 3 * time.Second, 1 << 20
	// As a download goes on, its end matters less and its round trips more. So a span is also one part in spanShare of all before it, up to maxSpanBytes.
	spanShare, maxSpanBytes = 4 * maxAsked, 4 << 20
	// maxPartBytes is far above any real part. It bounds what a wrong list can make us allocate.
	maxPartBytes = 1 << 30
)

var errBadPart = errors.New("does not match its SHA-256")

// PartsOptions adjust [Client.DownloadParts]. The zero value gives the defaults.
type PartsOptions struct {
	// Shard confines the download to some of the parts.
	Shard Shard
	// Has, if set, is asked about the shard's parts, in order and perhaps again after a failure. Those that the caller has already are not fetched.
	// It is called while earlier parts are being taken.
	Has func(Part) bool

	// These are as in [DownloadOptions], where a piece is up to 4 MiB of a part.
	Parallel       int
	BytesPerSecond int64
	Idle           time.Duration
	WireBytes      *atomic.Int64
	Renew          Renewal
}

// DownloadParts hands each part of a Parquet export to take, in order, once it has been checked against its SHA-256.
// The bytes are valid only during that call. It begins while the export is preparing, and is otherwise like [Client.Download].
func (c *Client) DownloadParts(ctx context.Context, export Export, opts PartsOptions, take func(p Part, data []byte) error) error {
	all := &partsDownload{client: c, PartsOptions: opts, take: take}
	return c.renewing(ctx, export, opts.Renew, func(export Export) leg {
		before := all.takenTo
		err := all.from(ctx, export)
		return leg{*all.latest.Load(), all.takenTo > before, err}
	})
}

// from takes the parts that are left from one export.
func (all *partsDownload) from(ctx context.Context, export Export) error {
	all.export = export
	all.latest.Store(&export)
	waiting, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel(nil)
	group.Go(func() {
		orCancel(cancel, func() {
			if active, err := all.client.AwaitExport(waiting, export, nil); err == nil { // the listing reports what is wrong
				all.latest.Store(&active)
			}
		})
	})
	for failures := 1; ; failures++ {
		before := all.takenTo
		err := all.pass(ctx)
		if all.takenTo > before {
			failures = 1
		}
		// The parts' URLs change with the cluster's secret, and a new pass lists them again.
		if !errors.Is(err, errBadPart) && CodeOf(err) != Forbidden || failures == maxBadAnswers {
			return err
		}
	}
}

// partsDownload is one call of [Client.DownloadParts].
type partsDownload struct {
	PartsOptions
	client  *Client
	export  Export
	latest  atomic.Pointer[Export]
	take    func(Part, []byte) error
	takenTo int64 // the end of the last part that was taken
}

// pass takes the parts that are left, up to the first failure.
func (all *partsDownload) pass(ctx context.Context) error {
	opts := DownloadOptions{Parallel: all.Parallel, BytesPerSecond: all.BytesPerSecond, Idle: all.Idle, WireBytes: all.WireBytes}
	d, from, hash := all.client.newDownload(all.export, "", opts), all.takenTo, sha256.New()
	list := func(ctx context.Context, group *sync.WaitGroup, queue chan<- *fetch) {
		if err := all.list(ctx, d, from, func(f *fetch) { queue <- f; d.start(ctx, group, []*fetch{f}, 1) }); err != nil {
			failed := &fetch{done: make(chan error, 1)}
			failed.done <- err
			queue <- failed
		}
	}
	return d.run(ctx, opts, list, func(f *fetch) error {
		s := f.span
		hash.Write(*f.data)
		if f.end() < s.part.Offset+s.part.Bytes {
			return nil
		}
		defer partBuffers.put(s.buffer)
		defer hash.Reset()
		if fmt.Sprintf("%x", hash.Sum(nil)) != s.part.SHA256 {
			return fmt.Errorf("%s of export %s %w", s.part.Name, all.export.ID, errBadPart)
		}
		all.takenTo = f.end()
		if err := all.take(s.part, (*s.buffer)[:s.part.Bytes]); err != nil {
			return takeError{err}
		}
		return nil
	})
}

// takeError is the caller's own, which no further pass or export may hide. So it does not unwrap.
type takeError struct{ error }

// list starts a fetch for each span of the wanted parts from an offset on, as the window has room.
func (all *partsDownload) list(ctx context.Context, d *download, from int64, start func(*fetch)) error {
	nodes := all.client.nodes
	probed := nodes.pick(nil, nil)
	nodes.startProbe(probed)
	index, queued := -1, int64(0)
	for p, err := range all.client.partsOf(ctx, all.latest.Load) {
		if err != nil {
			return err
		}
		index++
		if !all.Shard.Has(index) || p.Offset < from || all.Has != nil && all.Has(p) {
			continue
		}
		home, path := splitDownloadURL(p.URL)
		if path == "" || p.Bytes <= 0 || p.Bytes > maxPartBytes {
			return fmt.Errorf("export %s lists no valid part at byte %d", all.export.ID, p.Offset)
		}
		if nodes.leastRoundTrip() == 0 {
			nodes.answers(probed, stallTime)
		}
		buffer := partBuffers.get(int(p.Bytes))
		for at := int64(0); at < p.Bytes; {
			if _, _, err := d.window.awaitRoom(ctx); err != nil {
				return err
			}
			size := min(spanBytes(nodes.leastRoundTrip(), queued), p.Bytes-at)
			f := &fetch{
				download: d, Piece: Piece{Offset: p.Offset + at, Bytes: size, Node: home},
				listing: nodes.leastRoundTrip(), data: new((*buffer)[at : at : at+size]), done: make(chan error, 1),
			}
			f.span, f.place = &span{fetch: f, part: p, path: path, buffer: buffer}, d.window.enter(f.Piece)
			start(f)
			at, queued = at+size, queued+size
		}
	}
	return nil
}

func spanBytes(roundTrip time.Duration, before int64) int64 {
	byLink := min(flightBytes*int64(spanTime/max(roundTrip, time.Millisecond)), usualSpanBytes)
	return min(max(byLink, before/spanShare, leastStripeBytes), maxSpanBytes)
}

// span is the [payload] of a fetch that gets some bytes of a part.
type span struct {
	fetch  *fetch
	part   Part
	path   string  // signed: it must stay out of errors
	buffer *[]byte // from partBuffers; the fetch's data is a stretch of it
}

// missing returns the first and the last byte of the part that the fetch still needs.
func (s *span) missing() string {
	start := s.fetch.Offset - s.part.Offset
	return fmt.Sprintf("%d-%d", start+int64(len(*s.fetch.data)), start+s.fetch.Bytes-1)
}

func (s *span) request(ctx context.Context, n *node) *http.Request {
	req := s.fetch.client.request(ctx, n, &call{method: http.MethodGet, path: s.path})
	delete(req.Header, "Authorization") // the URL is signed
	req.Header.Set("Range", "bytes="+s.missing())
	return req
}

func (s *span) isAnswer(resp *http.Response) bool {
	return resp.StatusCode == http.StatusPartialContent && resp.Header.Get("Content-Range") == fmt.Sprintf("bytes %s/%d", s.missing(), s.part.Bytes)
}

func (s *span) receive(_ http.Header, body *watchedBody) error {
	data := *s.fetch.data
	n, err := io.ReadFull(body, data[len(data):cap(data)])
	*s.fetch.data = data[:len(data)+n]
	return err
}

// finish leaves the checking to the whole part.
func (s *span) finish() bool { return true }
