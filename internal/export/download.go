package export

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// Client is the receiving end of a download. Delivered and Interrupt are called from another
// goroutine than Write.
type Client interface {
	// Write blocks while the client does not read. If the client is also an [io.ReaderFrom], that is given whole stretches of files.
	io.Writer
	// Delivered returns a count that rises when the client takes bytes, even during a Write.
	// It may be constant if the system cannot tell.
	Delivered() uint64
	// Interrupt makes a blocked Write fail, and all later ones.
	Interrupt()
	// AnnounceDigest is called before the first Write if all of the bytes lie in one piece, with that piece's digest and any text hash.
	AnnounceDigest(piece, textHash digest.Hash)
}

// Send writes the bytes from start up to end to a client, as zstd frames if compress is set.
// Nothing is written until the first bytes are in hand, so an early error can still be
// reported properly. After an error, what was written is a right prefix.
func (f *File) Send(ctx context.Context, client Client, start, end int64, compress bool) error {
	return f.send(ctx, client, start, end, compress, nil)
}

// Accept says in which forms a client takes a piece, besides its own
// compressed text. A client that takes another form checks each piece itself.
type Accept struct {
	// Key, unless it is zero, allows another instant's text and patches on it. The client has shown it, and it may export the table.
	Key meta.KeyID
	// Stack says how much the client has already received of a stack that was sent as text.
	Stack patch.Progress
	// Columns, unless it is nil, allows frames of columns, and says how much of them the client has already received.
	Columns *piece.Progress
	// ColumnsEnd, unless it is zero, is where those frames stop if the client's progress is of them.
	ColumnsEnd int64
	// Announce is called before the first write.
	Announce func(Encoding)
}

// Encoding describes what [File.SendPiece] is about to write.
type Encoding struct {
	Shape   patch.Shape // of the text, once that is decoded
	Columns piece.Tag   // zero unless frames of columns follow
	Bytes   int64       // as they are sent, or zero if that is not known
}

// SendPiece is [File.Send] with compression. If the bytes are one whole piece, it may send them as patches or columns, as the client's [Accept] allows.
// It leaves out whatever the client has already received of the same stack or columns.
func (f *File) SendPiece(ctx context.Context, client Client, start, end int64, accept Accept) error {
	return f.send(ctx, client, start, end, true, &accept)
}

func (f *File) send(ctx context.Context, client Client, start, end int64, compress bool, accept *Accept) (err error) {
	s := f.service
	s.metrics.Downloads.Inc()
	defer s.metrics.Downloads.Dec()

	d := f.startDownload(ctx, client, start, end, compress)
	defer d.close()
	r, w := d.reader, d.watch

	switch {
	case !compress:
		defer s.unpacker.join()()
		err = d.sendPortions(w.ctx, sameOffset)
	case start == end:
		_, err = client.Write(s.codec.AppendPacked(nil, nil))
	case accept != nil:
		err = d.sendPiece(w.ctx, accept)
	default:
		err = d.sendPortions(w.ctx, sameOffset)
	}
	if err == nil && compress && start < end && end < f.Size() { // a client that takes the file piece by piece, or page by page
		f.renderAhead(w.ctx, end, r.form)
	}
	return err
}

// download is one call of [File.Send]. Its watch uses the client, the reader and writing.
type download struct {
	file      *File
	client    Client
	compress  bool
	reader    *reader
	watch     *watch
	begun     bool // there has been a write
	writing   atomic.Bool
	delivered uint64 // at the last poll during a write
	// stalledSince is nil unless a write has been blocked for a while, and the client has taken nothing meanwhile.
	stalledSince atomic.Pointer[time.Time]
}

func (f *File) startDownload(ctx context.Context, client Client, start, end int64, compress bool) *download {
	d := &download{file: f, client: client, compress: compress, reader: f.newReader(start, end), delivered: client.Delivered()}
	d.watch = f.watch(ctx, d)
	f.service.downloads.Store(d, nil)
	return d
}

func (d *download) close() {
	d.file.service.downloads.Delete(d)
	d.watch.close()
	d.reader.close()
}

func (d *download) sendPiece(ctx context.Context, accept *Accept) error {
	s, r := d.file.service, d.reader
	start, end := r.offset, r.end
	whole, err := r.takeWhole(ctx, s.entitled.of(accept.Key), accept)
	if err != nil {
		return err
	}
	encoding := Encoding{Shape: r.holds.Shape}
	if encoding.Shape.Patched() {
		s.metrics.Patched.Inc()
	}
	// Progress is counted in the piece's own bytes, however many are sent for them.
	progress := func(offset int64) int64 { return min(offset, end) }
	if whole != nil || r.columns {
		total := r.holds.Tag.Bytes
		progress = func(offset int64) int64 { return (end - start) * (offset - start) / total }
		encoding.Bytes = total - (r.offset - start)
		if r.columns && r.holds.Tag == accept.Columns.Of && accept.ColumnsEnd > 0 {
			r.end = start + accept.ColumnsEnd
			encoding.Bytes = r.end - r.offset
		}
	}
	if r.columns {
		encoding.Columns = r.holds.Tag
	}
	accept.Announce(encoding)
	if whole == nil {
		return d.sendPortions(ctx, progress)
	}
	defer whole.Close()
	return d.sendVerbatim(ctx, whole, r.offset-start, encoding.Bytes, func(sent int64) int64 { return progress(start + sent) })
}

// sendPortions sends all that the reader has. progress turns its offsets into a count of the file's bytes.
func (d *download) sendPortions(ctx context.Context, progress func(offset int64) int64) error {
	for r := d.reader; r.offset < r.end; {
		from := r.offset
		if err := d.advance(ctx); err != nil {
			return err
		}
		d.countSent(progress(r.offset) - progress(from))
	}
	return nil
}

// abandonable returns once ctx has ended, although its work may go on with a rendering, or be stuck on a disk.
func abandonable(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	contain.Go(work, func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func sameOffset(offset int64) int64 { return offset }

func (d *download) countSent(bytes int64) {
	d.file.service.activity.note(d.file.export.ID, bytes)
	d.file.service.metrics.Sent.Add(float64(bytes))
}

// advance sends the next portion.
func (d *download) advance(ctx context.Context) error {
	s := d.file.service
	portion, err := d.reader.next(ctx, d.compress)
	if err == nil && d.reader.unpacked > 0 {
		err = s.pacer.Wait(ctx, pace.Unpacking, d.reader.unpacked)
	}
	if err != nil {
		return err
	}
	return d.write(ctx, portion)
}

func (d *download) write(ctx context.Context, portion []byte) error {
	return d.file.service.pacer.Send(ctx, pace.ToClient, int64(len(portion)), func(from, to int64) error {
		return d.onClientTime(ctx, func() error {
			_, err := d.client.Write(portion[from:to])
			return err
		})
	})
}

// onClientTime calls write if the export is still active. It is the only place where a download waits for its client.
func (d *download) onClientTime(ctx context.Context, write func() error) error {
	if _, _, err := d.file.service.active(d.file.export.ID); err != nil {
		return err
	}
	// writing is set before the export is checked. So if the export ends, either this check sees that, or interrupt sees the write.
	d.writing.Store(true)
	defer d.writing.Store(false)
	d.stalledSince.Store(nil)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if !d.begun && d.reader.digest != nil {
		d.client.AnnounceDigest(*d.reader.digest, d.reader.textHash)
	}
	d.begun = true
	return d.watch.onClientTime(write)
}

func (d *download) poll() bool {
	d.reader.makeRoom()
	active := true
	if d.writing.Load() { // the count costs a system call, and a thousand downloads may be waiting for their pieces
		before := d.delivered
		d.delivered = d.client.Delivered()
		active = d.delivered != before
	}
	if active {
		d.stalledSince.Store(nil)
	} else {
		d.stalledSince.CompareAndSwap(nil, new(time.Now()))
	}
	return active
}

func (d *download) interrupt() {
	if d.writing.Load() {
		d.client.Interrupt()
	}
}
