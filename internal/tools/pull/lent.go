package pull

// This file is for a caller that makes and ends the exports itself, as sync does.

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// ErrStartAgain says that what an earlier run left was damaged, and has been dropped. The cluster may have let those bytes go, so new exports are needed.
var ErrStartAgain = errors.New("the download begins again")

// Staged is a whole and verified file that [Stage] has written.
type Staged struct {
	TableCopy
	Path string
	Sums Sums
	file finished
}

// Stage downloads active exports of one instant, one for each job, into a folder that no reader uses, and whose name ends with a slash.
// It goes on from what any earlier call has left there of the same files, under whatever exports. Its working files stay until the caller removes the folder.
// The jobs are as for [ToFolder], but not of [Parts].
func Stage(ctx context.Context, dir string, jobs []Job, exports []client.Export) ([]Staged, error) {
	if len(jobs) == 0 {
		return nil, nil
	}
	f := &folderRun{dir: dir, manifest: &run{Job: jobs[0]}}
	if err := f.makeFolders(jobs); err != nil {
		return nil, err
	}
	for i, j := range jobs {
		j.lent = true
		r, err := j.newRun(f.stemOf(j))
		if err != nil {
			return nil, err
		}
		defer r.claim.release()
		f.tables = append(f.tables, r)
		if err := r.join(state{Request: j.Request, Container: j.Container, Export: &exports[i]}); err != nil {
			return nil, err
		}
		if r.state.Finished == nil {
			_ = removeIfThere(r.paths.target) // it is of another instant, and costs only space
		}
	}
	tables, err := f.fetch(ctx, exports)
	if _, damaged := errors.AsType[unusable](err); damaged {
		err = fmt.Errorf("%w, so %w", err, ErrStartAgain)
		for _, r := range f.tables {
			err = errors.Join(err, r.reset(state{}))
		}
	}
	if err != nil {
		return nil, err
	}
	staged := make([]Staged, len(tables))
	for i, r := range f.tables {
		if staged[i], err = r.seal(tables[i]); err != nil {
			return nil, err
		}
	}
	return staged, nil
}

// seal gives a finished part file the target's name, under which no run writes it again.
func (r *run) seal(t ready) (Staged, error) {
	err := r.claim.check()
	if t.file.info == nil { // an earlier call has sealed it, and this one has checked it
		t.file.info, _ = os.Stat(r.paths.target) // without it, the bytes are checked again
	} else if err == nil {
		err = durable.Rename(r.paths.part, r.paths.target)
	}
	return Staged{t.copy, r.paths.target, *r.state.SHA256, t.file}, err
}

// MustBeAt returns an error unless the file at a path is the staged one, or has the same bytes.
func (s *Staged) MustBeAt(ctx context.Context, path string) error { return s.file.mustBeAt(ctx, path) }

// CheckSHA256 returns an error unless a file has some SHA-256, in hexadecimal.
func CheckSHA256(ctx context.Context, path, want string) error { return checkSHA256(ctx, path, want) }

// Keep keeps an export that the job's request made from going idle, until stop is called.
func (j Job) Keep(ctx context.Context, export client.Export) (stop func()) {
	return j.keep(ctx, export, nil)
}

// Claim is the right to write a file and whatever belongs with it. See claim.go.
type Claim struct{ run *run }

// ClaimFile returns nil and no error if another process is known to have the claim.
func ClaimFile(path string) (*Claim, error) {
	r, err := Job{}.newRun(path)
	if _, inUse := errors.AsType[inUseError](err); inUse {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &Claim{r}, nil
}

// Check fails once another process has taken the claim over, as it may on a file system without locks.
func (c *Claim) Check() error { return c.run.claim.check() }

// Write replaces the file durably, in one step.
func (c *Claim) Write(data []byte) error {
	p := c.run.paths
	return c.run.writeDurably(p.target, p.newState(c.run.claim.token), data, 0o666)
}

// Lend is [filelock.Lock.Lend] for the claim's lock.
func (c *Claim) Lend() (end func(takeBack bool), _ error) { return c.run.claim.lock.Lend() }

// Release gives the claim up.
func (c *Claim) Release() { c.run.claim.release() }
