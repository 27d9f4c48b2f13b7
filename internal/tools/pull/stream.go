package pull

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
	"github.com/quarrytide/tidemark/internal/system/durable"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// readerGrace is how long an interrupted stream waits for a reader that is not reading.
const readerGrace = 2 * time.Second

// answerGrace is how long an interrupted stream waits to learn of its export. It keeps no state, so no later run could delete that.
const answerGrace = 5 * time.Second

// A window of zstdWindowBytes compresses rows as well as the default one, which is eight times as long and slower.
const zstdWindowBytes = 1 << 20

// ToWriter pulls into w. It rides out dropped links and dead nodes like [Job.ToFile], but keeps no state, and deletes the
// export however it ends. If it fails, w has a right prefix and then bytes that its reader refuses: see marker.go.
// After an interrupt, it may return while a write to w is still blocked.
func (j Job) ToWriter(ctx context.Context, w io.Writer) (Result, error) {
	s := j.newStream(w, j.markerFor(w))
	var export client.Export
	err := s.open(w)
	if err == nil {
		export, err = j.createForStream(ctx)
	}
	result, err := s.deliver(ctx, w, export, err)
	s.end(ctx, export, err)
	return result, err
}

// end deletes the stream's export, if it has one. It reports a verified copy only if the whole pull has succeeded.
func (s *stream) end(ctx context.Context, export client.Export, failure error) {
	export = s.latest(export)
	if failure == nil {
		s.release(ctx, &export, new(s.hashes.sums()))
	} else if export.ID != "" {
		s.release(ctx, &export, nil)
	}
}

// createForStream returns an active export. With an error it may return one that must be released.
func (j Job) createForStream(ctx context.Context) (client.Export, error) {
	req, err := j.request(ctx)
	if err != nil {
		return client.Export{}, err
	}
	patient, cancel := wait.Outlasting(ctx, answerGrace)
	defer cancel()
	export, err := j.Client.StartExport(patient, client.NewIdempotencyKey(), req)
	if err != nil {
		return export, err
	}
	if err := j.checkWhere(ctx, req, export); err != nil {
		return export, err
	}
	return j.Client.AwaitExport(ctx, export, j.Preparing)
}

// stream is one export on its way to a reader.
type stream struct {
	Job
	renewed atomic.Pointer[client.Export] // has taken the first export's place
	hashes  *hashes
	marker  marker
	guard   *guard
}

func (j Job) newStream(w io.Writer, marker marker) *stream {
	j.wire = new(atomic.Int64)
	return &stream{Job: j, hashes: j.newHashes(), marker: marker, guard: startGuard(w, marker)}
}

// deliver writes the stream. failure is why the stream cannot begin, if it cannot.
func (s *stream) deliver(ctx context.Context, w io.Writer, export client.Export, failure error) (Result, error) {
	done := make(chan error, 1)
	go func() { done <- s.write(ctx, w, export, failure) }()

	var outcome error
	select {
	case outcome = <-done:
	case <-ctx.Done():
		select {
		case outcome = <-done:
		case <-time.After(readerGrace):
			return Result{}, context.Cause(ctx) // the guard stays, and writes the marker once the process has ended
		}
	}
	s.guard.dismiss()
	if outcome != nil {
		return Result{}, outcome
	}
	return s.resultOf(s.latest(export), 0, s.hashes.sums()), nil
}

// open puts a zstd stream inside a frame, so that the guard's marker reaches the text's reader even if there is no export yet.
func (s *stream) open(w io.Writer) (err error) {
	if s.Container == Zstd {
		_, err = io.WriteString(s.hashes.ofFile(w), frameHeader)
	}
	return err
}

// write writes the export, or as much as it can and then the marker. failure is why there is no export, if there is none.
func (s *stream) write(ctx context.Context, w io.Writer, export client.Export, failure error) error {
	writeText := func(w io.Writer, portion int) error {
		if failure != nil {
			return failure
		}
		rows := &withholder{w: w, format: s.format(), limit: portion}
		return errors.Join(s.download(ctx, rows, export, func() error { return nil }), rows.flush())
	}
	err := failure
	switch stored := s.hashes.ofFile(w); {
	case s.Container == Plain:
		err = writeText(stored, atomicBytes)
	case s.Container == Zstd:
		err = s.compress(stored, headOf(export, s.Request.Since != ""), writeText)
	case failure == nil:
		err = s.writeParquet(ctx, stored, export)
	}
	if file, ok := w.(interface{ Sync() error }); ok && err == nil {
		err = durable.Sync(file) // some disks report a failed write only now
	}
	if err != nil && s.marker.stored != "" {
		_, _ = io.WriteString(w, s.marker.stored) // if the reader has gone, nobody is misled
	}
	return err
}

// renew is the stream's [client.Renewal].
func (s *stream) renew(ctx context.Context, ended client.Export, cause error) (client.Export, error) {
	req := s.Request
	req.Where = ended.Where
	next, err := s.Client.RenewalOf(req)(ctx, ended, cause)
	if err == nil {
		s.renewed.Store(&next)
	}
	return next, err
}

// latest returns the export that the stream ends with.
func (s *stream) latest(first client.Export) client.Export {
	return *cmp.Or(s.renewed.Load(), &first)
}

// download calls endPiece after each piece has been written.
func (s *stream) download(ctx context.Context, w io.Writer, export client.Export, endPiece func() error) error {
	t := &transfer{Job: s.Job, export: export, hash: s.hashes.export, renew: s.renew}
	return t.run(ctx, func(p *client.Received, _ []byte) error {
		if err := writeAll(w, p.Text); err != nil {
			return err
		}
		t.safe.Store(p.End.Offset)
		return endPiece()
	})
}

// compress writes one frame, so that a stream that is cut anywhere is not valid zstd. After a failure the frame
// ends with the text's marker, for whatever reads the decompressor's output.
func (s *stream) compress(w io.Writer, head zstdfile.Head, writeText func(w io.Writer, portion int) error) error {
	blocks, err := newBlockWriter(w)
	if err != nil {
		return err
	}
	if err = writeText(blocks, blockTextBytes); err != nil {
		if s.marker.text != "" { // or the frame stays open for a guard's marker
			_, _ = io.WriteString(blocks, s.marker.text)
			_ = blocks.Close(nil)
		}
		return err
	}
	return blocks.Close(head.Tail())
}

// writeParquet leaves out the footer after a failure, and nothing takes such a file for a table.
func (s *stream) writeParquet(ctx context.Context, w io.Writer, export client.Export) error {
	rows, err := s.newParquetWriter(w, export, 0)
	if err != nil {
		return err
	}
	if err := s.download(ctx, rows, export, func() error { return rows.Mark(nil) }); err != nil {
		return err
	}
	return rows.Close(nil)
}
