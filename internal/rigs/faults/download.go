package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const (
	maxLegBytes = 256 << 10 // the most that arrives before a partner's link drops
	minStall    = 100 * time.Millisecond
)

// download is an export as its partner knows it.
type download struct {
	history.Export
	path     string
	answer   json.RawMessage // to the POST, for the Go client
	snapshot string          // the own name of the snapshot that it came from, if any
	confirms bool
}

// leg is one request for bytes, and what came of it.
type leg struct {
	history.Fetch
	request
	dropAfter int64
	firstByte time.Duration
	nextPage  string
}

func (d *download) leg(how string, offset int64, query string) *leg {
	return &leg{
		Fetch:     history.Fetch{Export: d.ID, How: how, Offset: offset, Until: math.MaxInt64},
		request:   request{path: d.path + query, header: http.Header{}},
		dropAfter: math.MaxInt64,
	}
}

func (d *download) byOffset(offset int64) *leg {
	return d.leg("offset", offset, fmt.Sprint("?offset=", offset))
}

func (d *download) byRange(offset, length int64) *leg {
	l := d.leg("range", offset, "")
	l.Until = offset + length
	l.header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, l.Until-1))
	return l
}

// anyLeg picks one of the ways to go on from an offset. token is that place's, if known.
func (w *workload) anyLeg(ctx context.Context, rng *rand.Rand, node string, d *download, offset int64, token string) *leg {
	haul := 1 + rng.Int64N(maxLegBytes)
	if token == "" && rng.IntN(5) == 0 {
		var answer struct{ Token string }
		w.once(ctx, node, firstTimeout, request{path: fmt.Sprintf("/v1/exports/%s/token?offset=%d", d.ID, offset), into: &answer})
		token = answer.Token
	}
	l := d.byOffset(offset)
	switch {
	case token != "":
		l = d.leg("token", offset, "?resume="+token)
	case rng.IntN(3) == 0:
		return d.byRange(offset, haul)
	}
	if rng.IntN(2) == 0 {
		l.How, l.PageBytes, l.path = l.How+"+page", haul, fmt.Sprint(l.path, "&page_bytes=", haul)
	} else {
		l.dropAfter = haul
	}
	if rng.IntN(2) == 0 {
		l.How += "+zstd"
		l.header.Set("Accept-Encoding", "zstd")
	}
	return l
}

// pull downloads an export leg by leg, each from another node, until it is whole or has ended.
func (w *workload) pull(ctx context.Context, rng *rand.Rand, d *download, maxRest time.Duration) {
	for offset, token := int64(0), ""; offset < d.Bytes && ctx.Err() == nil; {
		stall := history.Span{Start: w.record.Now()}
		var l *leg
		for node, timeout := range w.rounds(ctx) {
			l = w.fetch(ctx, node, timeout, w.anyLeg(ctx, rng, node, d, offset, token), io.Discard)
			w.record.Add(history.Event{Fetch: &l.Fetch})
			if l.Bytes > 0 || l.Final() && !l.OK() {
				break
			}
		}
		if l == nil || l.Bytes == 0 {
			return
		}
		stall.End = l.firstByte
		if stall.Length() > minStall {
			w.record.Add(history.Event{Stall: &stall})
		}
		offset, token = offset+l.Bytes, l.nextPage
		if d.confirms && rng.IntN(3) == 0 {
			w.release(d, offset)
			w.probe(ctx, rng, d)
		}
		sleep(ctx, between(rng, 0, maxRest))
	}
}

// probe asks any node for a few bytes from anywhere in an export.
func (w *workload) probe(ctx context.Context, rng *rand.Rand, d *download) *leg {
	l := w.fetch(ctx, w.shuffledNodes()[0], firstTimeout, d.byRange(rng.Int64N(d.Bytes), 2000), io.Discard)
	w.record.Add(history.Event{Fetch: &l.Fetch})
	return l
}

// fetch makes a leg's request, copies the body to out, and gives up after a silence.
func (w *workload) fetch(ctx context.Context, node string, silence time.Duration, l *leg, out io.Writer) *leg {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	r := l.request
	if present, known := w.links.Load(l.Export); known {
		first, _, _ := strings.Cut(r.path, "?")
		r.path = present.(string) + r.path[len(first):]
	}
	call, resp := w.open(ctx, node, r)
	l.Call = call
	if resp == nil {
		return l
	}
	defer resp.Body.Close()
	w.serving.Store(&node)

	raw := &watchedReader{Reader: resp.Body, progress: func() { watchdog.Reset(silence) }}
	var body io.Reader = raw
	if resp.Header.Get("Content-Encoding") == "zstd" {
		decoder, err := zstd.NewReader(raw, zstd.WithDecoderConcurrency(1))
		if err != nil {
			panic(err) // the options are constant
		}
		defer decoder.Close()
		body = decoder
	}
	body = &watchedReader{Reader: body, progress: func() {
		if l.firstByte == 0 {
			l.firstByte = w.record.Now()
		}
	}}
	crc := crc32.NewIEEE()
	n, err := io.CopyN(io.MultiWriter(crc, out), body, l.dropAfter)
	l.End, l.Bytes, l.CRC = w.record.Now(), n, crc.Sum32()
	switch {
	case err == nil || raw.broken:
	case errors.Is(err, io.EOF):
		l.Whole, l.LastPage, l.nextPage = true, resp.Header.Get("Tidemark-Complete") == "true", resp.Header.Get("Tidemark-Resume-Token")
	default:
		w.record.Complain(history.IdenticalBytes, "export %s from %d, %v: the body does not decode: %v", l.Export, l.Offset, l.Call, err)
	}
	return l
}

// watchedReader tells of progress, and remembers whether its source failed.
type watchedReader struct {
	io.Reader
	progress func()
	broken   bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.progress()
	}
	r.broken = r.broken || err != nil && !errors.Is(err, io.EOF)
	return n, err
}
