package pull

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
)

// checkpointEvery bounds the work that a kill loses. Checkpoints run beside the download.
const checkpointEvery = 200 * time.Millisecond

// download makes the part file hold the whole export, synced and counted in the state.
func (r *run) download(ctx context.Context) (err error) {
	start := r.state.Mark
	damaged := unusable(r.paths.part + " is not as the last run left it")
	if info, err := os.Stat(r.paths.part); start.File.Size > 0 && (errors.Is(err, os.ErrNotExist) || (err == nil && info.Size() < start.File.Size)) {
		return damaged
	}
	f, err := r.open(r.paths.part, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := f.Truncate(start.File.Size); err != nil {
		return err
	}

	p := &part{run: r, file: f, digest: start.File}
	p.latest.Store(&start)
	p.transfer = &transfer{Job: r.Job, export: *r.state.Export, from: start.Position, written: p.advance}
	p.transfer.Request = r.state.Request
	p.transfer.safe.Store(start.Offset)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.fill(ctx) })
	// Reading back terabytes takes long enough for the export to go idle, so it does not come first.
	group.Go(func() error {
		got, err := digestOf(ctx, r.paths.part, start.File.Size)
		if err == nil && got != start.File {
			return damaged
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// Bytes written to a file that has been removed or replaced meanwhile are not at this path.
	if info, err := os.Stat(r.paths.part); err != nil {
		return err
	} else if info.Size() != r.state.Mark.File.Size {
		return errors.New(r.paths.part + " was changed by another program")
	}
	return nil
}

// part is the part file while it is being filled.
type part struct {
	run      *run
	transfer *transfer
	file     file
	digest   digest               // of all that has been written
	latest   atomic.Pointer[mark] // written, but perhaps not synced
}

func (p *part) advance(at client.Position) { p.latest.Store(&mark{Position: at, File: p.digest}) }

func (p *part) fill(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var syncErr error
	stop := every(ctx, checkpointEvery, func(context.Context) {
		if syncErr = p.checkpoint(); syncErr != nil {
			fail(syncErr)
		}
	})
	err := p.transfer.run(ctx, io.MultiWriter(p.file, &p.digest))
	stop()
	if syncErr != nil {
		return syncErr // a second sync could succeed although the bytes are gone
	}
	return errors.Join(err, p.checkpoint())
}

func (p *part) checkpoint() error {
	latest := *p.latest.Load()
	if latest == p.run.state.Mark {
		return nil
	}
	if err := p.file.Sync(); err != nil {
		return err
	}
	p.run.state.Mark = latest
	if err := p.run.save(); err != nil {
		return err
	}
	p.transfer.safe.Store(latest.Offset)
	return nil
}
