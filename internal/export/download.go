package export

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/patch"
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
	// AnnounceDigest is called before the first Write if all of the bytes lie in one piece, with that piece's digest.
	AnnounceDigest(piece digest.Hash)
}

// Send writes the bytes from start up to end to a client, as zstd frames if compress is set.
// Nothing is written until the first bytes are in hand, so an early error can still be
// reported properly. After an error, what was written is a right prefix.
func (f *File) Send(ctx context.Context, client Client, start, end int64, compress bool) error {
	return f.send(ctx, client, start, end, compress, nil)
}

// Patches is a client's consent to be sent a piece as another instant's text and patches on it.
type Patches struct {
	Key meta.KeyID // the client has shown it, and it may export the table
	Has patch.Progress
	// Announce is called before the first write, with the shape of what follows.
	// wireBytes is how long that is as it is sent, or zero if that is not known.
	Announce func(shape patch.Shape, wireBytes int64)
}

// SendPatched is [File.Send] with compression, except that it may send a stack if the bytes are one whole piece.
// It leaves out what the client has of that same stack.
func (f *File) SendPatched(ctx context.Context, client Client, start, end int64, patches Patches) error {
	return f.send(ctx, client, start, end, true, &patches)
}

func (f *File) send(ctx context.Context, client Client, start, end int64, compress bool, patches *Patches) (err error) {
	s := f.service
	s.metrics.Downloads.Inc()
	defer s.metrics.Downloads.Dec()

	r := f.newReader(start, end)
	defer r.close()
	d := &download{file: f, client: client, compress: compress, reader: r, delivered: client.Delivered()}
	w := f.watch(ctx, d)
	defer w.close()
	d.watch = w

	switch {
	case !compress:
		defer s.unpacker.join()()
		err = d.sendSlices(w.ctx, end)
	case start == end:
		_, err = client.Write(s.codec.AppendPacked(nil, nil))
	case patches != nil:
		err = d.sendPatched(w.ctx, patches)
	default:
		err = d.sendSlices(w.ctx, end)
	}
	if err == nil && compress && start < end && end < f.Size() { // a client that takes the file piece by piece, or page by page
		f.renderAhead(w.ctx, end, r.entitled)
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
	delivered uint64 // at the last poll
}

func (d *download) sendPatched(ctx context.Context, patches *Patches) error {
	s, r := d.file.service, d.reader
	start, end := r.offset, r.end
	whole, err := r.takePatches(ctx, s.entitled.of(patches.Key), patches.Has)
	if err != nil {
		return err
	}
	if r.shape.Patched() {
		s.metrics.Patched.Inc()
	}
	if whole == nil {
		patches.Announce(r.shape, 0)
		return d.sendSlices(ctx, end)
	}
	defer whole.Close()
	patches.Announce(r.shape, whole.Len())
	return d.sendVerbatim(ctx, whole, end-start)
}

// sendSlices sends all that the reader has. Nothing past end is counted, so a stack counts as its piece.
func (d *download) sendSlices(ctx context.Context, end int64) error {
	for r := d.reader; r.offset < r.end; {
		from := r.offset
		if err := d.advance(ctx); err != nil {
			return err
		}
		d.countSent(min(r.offset, end) - min(from, end))
	}
	return nil
}

func (d *download) countSent(bytes int64) {
	d.file.service.activity.note(d.file.export.ID, bytes)
	d.file.service.metrics.Sent.Add(float64(bytes))
}

// advance sends the next slice.
func (d *download) advance(ctx context.Context) error {
	s := d.file.service
	slice, err := d.reader.next(ctx, d.compress)
	if err == nil && d.reader.unpacked > 0 {
		err = s.pacer.Wait(ctx, pace.Unpacking, d.reader.unpacked)
	}
	if err != nil {
		return err
	}
	return s.pacer.Send(ctx, pace.ToClient, int64(len(slice)), func(from, to int64) error {
		return d.onClientTime(ctx, func() error {
			_, err := d.client.Write(slice[from:to])
			return err
		})
	})
}

// onClientTime calls write if the export is still active. Nothing else waits for the client.
func (d *download) onClientTime(ctx context.Context, write func() error) error {
	if _, _, err := d.file.service.active(d.file.export.ID); err != nil {
		return err
	}
	// The flag goes up before the check, so either this sees the end or interrupt sees the write.
	d.writing.Store(true)
	defer d.writing.Store(false)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if !d.begun && d.reader.digest != nil {
		d.client.AnnounceDigest(*d.reader.digest)
	}
	d.begun = true
	return d.watch.onClientTime(write)
}

func (d *download) poll() bool {
	d.reader.makeRoom()
	before := d.delivered
	d.delivered = d.client.Delivered()
	return !d.writing.Load() || d.delivered != before
}

func (d *download) interrupt() {
	if d.writing.Load() {
		d.client.Interrupt()
	}
}
