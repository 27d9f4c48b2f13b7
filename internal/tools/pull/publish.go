package pull

// Files, changes, folders and Parquet parts are all put in place by one procedure.
//
//  1. Everything new is whole and synced under a working name.
//  2. A plan that names it all is saved. Until then the earlier copy is untouched.
//  3. The manifest is removed. Each table is replaced in one step, by a rename of its file or an exchange of its folder
//     (see exchange.go). The new manifest comes last.
//  4. The plan is removed.
//
// A run that finds a plan carries it out before it does anything else, and needs no cluster for that. So from step 2 on,
// the new copy cannot be lost. Each step can be repeated, and several shards may carry out a plan at once.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

// plan is all that one publication does to a folder. Its names are relative to that.
type plan struct {
	Files    []placement `json:"files,omitempty"`
	Parts    []partsSwap `json:"parts,omitempty"`
	Manifest string      `json:"manifest,omitempty"` // its text, if the run's target is a manifest
}

// placement gives a name the bytes of its part file.
type placement struct {
	finished
	Name    string         `json:"name"`
	Changes *changesRecord `json:"changes,omitempty"` // nil for a copy
}

// finished describes a part file that holds all that its target is to hold.
type finished struct {
	Content fingerprint `json:"content"`
	info    fs.FileInfo // of the file that was written or checked, wherever that is now
}

// isAt reports whether the file at path is f, or has the same bytes.
func (f *finished) isAt(ctx context.Context, path string) (bool, error) {
	info, err := os.Stat(path)
	if err == nil && os.SameFile(info, f.info) {
		return info.Size() == f.Content.Size, nil
	}
	same, err := f.Content.matches(ctx, path)
	if same {
		f.info = info
	}
	return same, err
}

func (f *finished) mustBeAt(ctx context.Context, path string) error {
	there, err := f.isAt(ctx, path)
	if err == nil && !there {
		return changedError(path)
	}
	return err
}

// changedError is the path of a file that is not as a pull left it.
type changedError string

func (e changedError) Error() string { return string(e) + " was changed by another program" }

// changedIfGone names the cause of a failure to open a file that this run has open already.
func changedIfGone(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return changedError(path)
	}
	return err
}

// stagedFile is a run's finished part file.
type stagedFile struct {
	*run
	file   finished
	record *changesRecord // nil for a copy
}

// publishFiles puts files in place, in order, that no new manifest will describe.
func (r *run) publishFiles(ctx context.Context, files ...stagedFile) error {
	dir, name := filepath.Split(r.paths.target)
	var p plan
	for _, f := range files {
		next := placement{f.file, name, f.record}
		err := cmp.Or(f.claim.check(), f.checkReplaceable(ctx, f.record != nil), next.mustBeAt(ctx, f.paths.part))
		if err == nil && f.run != r {
			next.Name, err = wayFrom(dir, f.paths.target)
		}
		if err != nil {
			return err
		}
		f.label(f.file)
		p.Files = append(p.Files, next)
	}
	for _, f := range files {
		if err := f.withdrawManifests(f.named, listingsOf(f.named)); err != nil {
			return err
		}
	}
	return r.publish(ctx, dir, p)
}

// publish saves a plan and carries it out.
func (r *run) publish(ctx context.Context, dir string, p plan) error {
	text, err := json.Marshal(p)
	if err = errors.Join(err, p.check(ctx, dir), context.Cause(ctx)); err != nil {
		return err
	}
	if err := r.writeDurably(r.paths.plan, r.paths.newState(r.claim.token), text, 0o666); err != nil {
		return err
	}
	return r.carryOut(ctx, dir, p)
}

// finishPublishing carries out the plan that another run has left, if there is one.
func (r *run) finishPublishing(ctx context.Context, dir string) error {
	text, err := os.ReadFile(r.paths.plan)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var p plan
	if err = changedError(r.paths.plan); json.Unmarshal(text, &p) == nil && p.isConfined() {
		err = p.check(ctx, dir)
	}
	if _, void := errors.AsType[changedError](err); void {
		r.Notify(fmt.Sprintf("the last run's files cannot be put in place, because %v", err))
		return removeIfThere(r.paths.plan)
	} else if err != nil {
		return err
	}
	return r.carryOut(ctx, dir, p)
}

// isConfined reports whether the plan names only what a pull into its folder could.
func (p plan) isConfined() bool {
	return !slices.ContainsFunc(p.Files, func(f placement) bool { return f.Changes == nil && !isFileName(f.Name) }) &&
		!slices.ContainsFunc(p.Parts, func(s partsSwap) bool { return !s.isConfined() })
}

// check returns an error unless each new file is there, under its working name or its own.
func (p plan) check(ctx context.Context, dir string) error {
	for i := range p.Files {
		f := &p.Files[i]
		at, err := pathsFor(dir+f.Name, noShard)
		if err != nil {
			return err
		}
		path := at.part
		if isAbsent(path) {
			if f.Changes.isStored(at) {
				continue // they were put in place, and their reader may have removed them
			}
			path = at.target
		}
		if err := f.mustBeAt(ctx, path); err != nil && !isWriteOnly(at, path, err) {
			return err
		}
	}
	for _, s := range p.Parts {
		if err := s.check(dir); err != nil {
			return err
		}
	}
	return nil
}

// isWriteOnly reports whether an error came from reading a target that may only be written. Its length has been checked by then.
func isWriteOnly(at paths, path string, err error) bool {
	return path == at.target && errors.Is(err, fs.ErrPermission)
}

// carryOut is not stopped by an interrupt, since the folder is of no use until it has ended.
func (r *run) carryOut(ctx context.Context, dir string, p plan) error {
	ctx = context.WithoutCancel(ctx)
	if p.Manifest != "" {
		if err := r.stageManifest(p.Manifest); err != nil {
			return err
		}
		if err := removeDurably(r.paths.target); err != nil {
			return err
		}
	}
	for _, s := range p.Parts {
		if err := s.carryOut(dir); err != nil {
			return err
		}
	}
	for _, f := range p.Files {
		if err := r.place(ctx, dir, f); err != nil {
			return err
		}
	}
	if err := r.claim.check(); err != nil {
		return err
	}
	if p.Manifest != "" {
		if err := durable.Rename(r.paths.part, r.paths.target); err != nil {
			return err
		}
	}
	return removeDurably(r.paths.plan)
}

// place replaces a file in one step, unless the system refuses that.
func (r *run) place(ctx context.Context, dir string, f placement) error {
	at, err := pathsFor(dir+f.Name, noShard)
	if err != nil || isAbsent(at.part) {
		return err
	}
	r.inheritAccess(at)
	if err := f.Changes.store(at, at.part); err != nil {
		return err
	}
	if err = durable.Rename(at.part, at.target); renameRefused(err) {
		if err = overwrite(at.target, at.part); err == nil {
			err = os.Remove(at.part)
		}
	}
	if err != nil {
		return err
	}
	if err := f.mustBeAt(ctx, at.target); !isWriteOnly(at, at.target, err) {
		return err
	}
	return nil
}
