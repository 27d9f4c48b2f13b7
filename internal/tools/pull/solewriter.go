package pull

// A run that has been taken over may still write to the part file (see [claim]). That is harmless only while all runs write the same
// bytes, which they do not if they keep the nodes' zstd frames: those differ from one answer to the next. So the rule is that
// a part file holds such frames only while its writer is sure to be the only one.
//
// A run is sure of that if it has locked the file itself, and either made the file, or every earlier writer locked it under the same kernel.
// A run that is not sure keeps no such frames. If the file may have some already, it goes on with a copy.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// copyStepBytes is how much of a part file is copied between two looks for an interrupt.
const copyStepBytes = 64 << 20

// writers is what a state knows of the runs that have written its part file.
type writers struct {
	// LockedUnder names the kernel and the file, if every one of them has held that lock.
	LockedUnder string `json:"locked_under,omitempty"`
	// Varied says that one of them may have written the nodes' frames.
	Varied bool `json:"varied,omitempty"`
}

// openPart opens the part file for writing, and has the state say who may be writing it.
func (r *run) openPart(ctx context.Context) (file, error) {
	if r.Container != Zstd {
		return r.open(r.paths.part, os.O_WRONLY|os.O_CREATE)
	}
	f, err := r.open(r.paths.part, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	isNew := err == nil
	if errors.Is(err, fs.ErrExist) {
		f, err = r.open(r.paths.part, os.O_WRONLY|os.O_CREATE)
	}
	if err != nil {
		return nil, err
	}
	switch lock, known := lockOf(f), &r.state.Writers; {
	case isNew:
		*known = writers{LockedUnder: lock}
	case lock != "" && lock == known.LockedUnder:
	case known.Varied:
		_ = f.Close() // nothing has been written
		if f, err = r.copyPart(ctx); err != nil {
			return nil, err
		}
		*known = writers{LockedUnder: lockOf(f)}
	default:
		*known = writers{}
	}
	if err := r.save(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// lockOf locks a file until it is closed, and names that lock. The name is empty if it cannot.
func lockOf(f file) string {
	locked, ok := f.(*os.File)
	info, err := f.Stat()
	if !ok || err != nil || boottime.Boot() == "" || syscall.Flock(int(locked.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return ""
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(boottime.Boot(), " ", stat.Dev, " ", stat.Ino)
}

// copyPart replaces the part file with a copy of the bytes that the state counts, and returns that open.
func (r *run) copyPart(ctx context.Context) (file, error) {
	defer r.attend(ctx, *r.state.Export, nil)()
	old, err := os.Open(r.paths.part)
	if err != nil {
		return nil, err
	}
	defer old.Close()
	temporary := r.paths.newState(r.claim.token) // which a run that takes over removes
	f, err := r.open(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	for left := r.state.Mark.File.Size; left > 0 && err == nil; left -= copyStepBytes {
		_, err = io.CopyN(f, old, min(left, copyStepBytes))
		err = errors.Join(err, context.Cause(ctx))
	}
	if err = errors.Join(err, durable.Sync(f), r.claim.check()); err == nil {
		err = durable.Rename(temporary, r.paths.part)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copying %s, which an earlier run might still be writing: %w", r.paths.part, err), f.Close())
	}
	return f, nil
}

// vary must succeed before any of the nodes' frames are written.
func (p *partialFile) vary() error {
	if p.varied {
		return nil
	}
	p.saving.Lock()
	defer p.saving.Unlock()
	p.run.state.Writers.Varied, p.varied = true, true
	return p.run.save()
}
