package pull

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// checkpointEvery bounds the work that a kill loses. Checkpoints run beside the download.
const checkpointEvery = 200 * time.Millisecond

// download makes the part file hold the whole export, synced and counted in the state.
func (r *run) download(ctx context.Context) (_ finished, _ Sums, err error) {
	start := r.state.Mark
	damaged := unusable(r.paths.part + " is not as the last run left it")
	if info, err := os.Stat(r.paths.part); start.File.Size > 0 && (errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() < start.File.Size)) {
		return finished{}, Sums{}, damaged
	}
	f, err := r.openPart(ctx)
	if err != nil {
		return finished{}, Sums{}, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	// The file is this export's only if no other run had begun when it was opened.
	if err := r.claim.check(); err != nil {
		return finished{}, Sums{}, err
	}
	if _, err := f.Seek(start.File.Size, io.SeekStart); err != nil {
		return finished{}, Sums{}, err
	}

	p := &partialFile{run: r, file: f, content: start.File, hashes: r.newHashes(), saved: &start}
	p.hashed = start.File.Size == 0 || r.SkipSHA256 || p.hashes.restore(start.Hashes)
	p.latest.Store(&start)
	p.transfer = &transfer{Job: r.Job, export: *r.state.Export, from: start.Position, hash: p.hashes.export, takesFrames: r.state.Writers.LockedUnder != ""}
	p.transfer.Request = r.state.Request
	p.transfer.safe.Store(start.Offset)

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.fill(groupCtx) })
	// Reading back terabytes takes so long that the export could go idle, so the download does not wait for it.
	group.Go(func() error {
		got, err := fingerprintOf(groupCtx, r.paths.part, start.File.Size)
		if err == nil && got != start.File {
			return damaged
		}
		return changedIfGone(r.paths.part, err)
	})
	err = group.Wait()
	if rows, ok := p.packer.(*parquetfile.Writer); ok && err == nil {
		err = p.closeParquet(rows)
	}
	if err != nil {
		return finished{}, Sums{}, err
	}
	return p.finish(ctx)
}

// packer turns an export's text into the file's bytes, some time after it is written.
type packer interface {
	io.Writer
	// Mark arranges for stored to be called when the file ends exactly with the text so far. That may never happen.
	Mark(stored func()) error
	// Flush stores what it can.
	Flush() error
}

// partialFile is the partialFile file while it is being filled.
type partialFile struct {
	run      *run
	transfer *transfer
	file     file
	content  fingerprint // of all that has been written
	hashes   *hashes
	packer   packer               // nil for a plain copy
	hashed   bool                 // the hashes cover what earlier runs wrote
	latest   atomic.Pointer[mark] // written, but perhaps not synced
	saved    *mark
	varied   bool       // see [partialFile.vary]
	saving   sync.Mutex // guards the run's state
}

// Write overwrites any bytes that an earlier run wrote and did not count. It does not cut them off, because
// a run that is being taken over may rely on them.
func (p *partialFile) Write(b []byte) (int, error) {
	if info, err := p.file.Stat(); err != nil {
		return 0, err
	} else if info.Size() < p.content.Size { // the write would leave a hole
		return 0, changedError(p.run.paths.part)
	}
	return io.MultiWriter(p.file, &p.content).Write(b)
}

// store writes a piece, or hands it to the packer.
func (p *partialFile) store(piece *client.Received, ofExport []byte) (err error) {
	switch frames, ok := p.packer.(*frameWriter); {
	case ok && piece.Zstd != nil:
		if err = p.vary(); err == nil {
			err = frames.Keep(piece.Zstd)
		}
	case p.packer != nil:
		err = writeAll(p.packer, piece.Text)
	default:
		err = writeAll(p, piece.Text)
	}
	if err != nil {
		return err
	}
	return p.advance(piece.End, ofExport)
}

// advance marks a position as soon as the file holds just the text below it.
func (p *partialFile) advance(at client.Position, ofExport []byte) error {
	p.run.received.Store(true)
	stored := func() {
		reached := &mark{Position: at, File: p.content}
		if p.hashed && ofExport != nil {
			reached.Hashes = &hashState{Export: ofExport, File: stateOf(p.hashes.file)}
		}
		p.latest.Store(reached)
	}
	if p.packer != nil {
		return p.packer.Mark(stored)
	}
	stored()
	return nil
}

func (p *partialFile) fill(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var syncErr error
	stop := every(ctx, checkpointEvery, func(context.Context) {
		syncErr = p.checkpoint()
		if syncErr != nil {
			fail(syncErr)
		}
	})
	err := p.receive(ctx)
	stop()
	if syncErr != nil {
		return syncErr // a second sync could succeed although the bytes are gone
	}
	return errors.Join(err, p.checkpoint())
}

func (p *partialFile) receive(ctx context.Context) (err error) {
	switch w := p.hashes.ofFile(p); p.run.Container {
	case Zstd:
		if p.packer, err = newFrameWriter(w); err == nil && p.content.Size == 0 {
			_, err = w.Write(headOf(p.transfer.export, p.transfer.Request.Since != "").Bytes())
		}
	case Parquet:
		p.packer, err = p.run.newParquetWriter(w, p.transfer.export, p.content.Size)
		if !p.run.lent {
			p.transfer.renew = p.renew
		}
	default:
		return p.transfer.run(ctx, p.store)
	}
	if err != nil {
		return err
	}
	if p.run.Container == Zstd && p.transfer.export.Bytes == 0 {
		err = p.advance(client.Position{}, stateOf(p.hashes.export)) // the head is all of the file
	}
	if err == nil {
		err = p.transfer.run(ctx, p.store)
	}
	return cmp.Or(err, p.packer.Flush()) // what has been packed is kept even after a failure
}

// closeParquet adds the last row group and the footer. The footer repeats what earlier runs wrote, so that must have been checked.
// The state does not count the footer: a later run would write the same one again.
func (p *partialFile) closeParquet(rows *parquetfile.Writer) error {
	earlier, err := os.Open(p.run.paths.part)
	if err != nil {
		return changedIfGone(p.run.paths.part, err)
	}
	defer earlier.Close()
	if err := rows.Close(earlier); err != nil {
		return err
	}
	if err := durable.Sync(p.file); err != nil {
		return err
	}
	return p.checkpoint()
}

func (p *partialFile) checkpoint() error {
	latest := p.latest.Load()
	if latest == p.saved {
		return nil
	}
	if err := durable.Sync(p.file); err != nil {
		return err
	}
	p.saving.Lock()
	defer p.saving.Unlock()
	p.run.state.Mark = *latest
	if err := p.run.save(); err != nil {
		return err
	}
	p.saved, p.run.kept = latest, true
	p.transfer.safe.Store(latest.Offset)
	return nil
}

// finish cuts off anything that follows the export's last byte.
func (p *partialFile) finish(ctx context.Context) (f finished, sums Sums, err error) {
	f = finished{Content: p.content}
	if f.info, err = p.file.Stat(); err == nil && f.info.Size() > p.content.Size {
		err = errors.Join(p.file.Truncate(p.content.Size), durable.Sync(p.file))
	}
	if err == nil {
		err = f.mustBeAt(ctx, p.run.paths.part)
	}
	sums = p.hashes.sums()
	if err == nil && !p.hashed {
		sums, err = sumsOf(ctx, p.run.paths.part)
	}
	return f, sums, err
}
