package export

import (
	"context"
	"io"
	"sync/atomic"
)

// Client is the receiving end of a download. Delivered and Interrupt are called from another
// goroutine than Write.
type Client interface {
	// Write blocks while the client does not read.
	io.Writer
	// Delivered returns a count that rises when the client takes bytes, even during a Write.
	// It may be constant if the system cannot tell.
	Delivered() uint64
	// Interrupt makes a blocked Write fail, and all later ones.
	Interrupt()
}

// Send writes the bytes from start up to end to a client, as zstd frames if compress is set.
// Nothing is written until the first bytes are in hand, so an early error can still be
// reported properly. After an error, what was written is a right prefix.
func (f *File) Send(ctx context.Context, client Client, start, end int64, compress bool) error {
	s := f.service
	s.metrics.downloads.Inc()
	defer s.metrics.downloads.Dec()

	d := &download{client: client, reader: f.newReader(start, end), delivered: client.Delivered()}
	defer d.reader.close()
	w := f.watch(ctx, d)
	defer w.close()

	if start == end && compress {
		_, err := client.Write(s.codec.encoder.EncodeAll(nil, nil))
		return err
	}
	if !compress {
		defer s.unpacker.join()()
	}
	for start < end {
		slice, err := d.reader.next(w.ctx, compress)
		if err == nil && d.reader.unpacked > 0 {
			err = s.pace(w.ctx, unpacking, d.reader.unpacked)
		}
		if err == nil {
			err = s.pace(w.ctx, toClient, len(slice))
		}
		if err == nil {
			_, _, err = s.active(f.export.ID)
		}
		if err == nil {
			err = w.onClientTime(func() error { return d.write(w.ctx, slice) })
		}
		if err != nil {
			return err
		}
		sent := d.reader.offset - start
		s.activity.note(f.export.ID, sent)
		s.metrics.sent.Add(float64(sent))
		start += sent
	}
	if compress && end < f.Size() { // a client that takes the file piece by piece, or page by page
		f.renderAhead(w.ctx, end)
	}
	return nil
}

// download is the state that [File.Send] shares with its watch.
type download struct {
	client    Client
	reader    *reader
	writing   atomic.Bool
	delivered uint64 // at the last poll
}

func (d *download) write(ctx context.Context, slice []byte) error {
	// The flag goes up before the check, so either this sees the end or interrupt sees the write.
	d.writing.Store(true)
	defer d.writing.Store(false)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	_, err := d.client.Write(slice)
	return err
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
