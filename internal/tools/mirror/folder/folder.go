// Package folder is the target of a sync that keeps files.
//
//	current -> copies/NAME
//	copies/NAME/manifest.json, and TABLE/FILE.parquet or TABLE/FILE.csv with its alias TABLE.csv
//	.sync/  the memo, the claim, unfinished downloads, and drafts of a copy and of the link
//
// A copy is whole and synced before it enters copies/, and never changes there. One rename of a link then publishes it.
//
// Where the file system has no locks, a later run takes over from an earlier one: see [pull.Claim]. The earlier one still cannot harm it.
// It drafts its link before it checks its claim, and the later one removes such links before anything else, so that rename either comes first or fails.
// And a run lists the drafts or copies to remove before it checks its claim, so none of those is a later run's. takeover_test.go tries every order of these steps.
package folder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// Current is the name of the link.
const Current = "current"

const (
	copiesDir  = "copies/"
	workDir    = ".sync/"
	memoFile   = workDir + "memo.json"
	stagingDir = workDir + "staging/"
	draftsDir  = workDir + "drafts/"
)

// Options say how a folder holds its copies.
type Options struct {
	Format string // parquet, csv or ndjson
	Zstd   bool
	// Adopt lets a copy take the place of a current that no sync has made.
	Adopt  bool
	Notify func(message string)
}

// Target is a [mirror.Target].
type Target struct {
	options Options
	dir     string // ends with a slash

	claim  *pull.Claim
	name   string   // of the current copy; empty if there is none
	held   Manifest // the zero value unless that copy has a sound one
	intact map[string]bool
}

// New returns the target for a folder, which need not exist.
func New(dir string, options Options) *Target {
	return &Target{options: options, dir: strings.TrimRight(dir, "/") + "/"}
}

// Format implements [mirror.Target].
func (t *Target) Format() string {
	if t.options.Format == "parquet" {
		return "ndjson"
	}
	return t.options.Format
}

// Open implements [mirror.Target].
func (t *Target) Open(context.Context) (_ mirror.Copy, memo mirror.Memo, err error) {
	_ = t.Close()                              // it never fails
	if _, err := t.currentName(); err != nil { // before anything is made in somebody else's folder
		return mirror.Copy{}, memo, err
	}
	if err := os.MkdirAll(t.dir+workDir, 0o777); err != nil {
		return mirror.Copy{}, memo, err
	}
	if t.claim, err = pull.ClaimFile(t.dir + memoFile); err != nil {
		return mirror.Copy{}, memo, err
	} else if t.claim == nil {
		return mirror.Copy{}, memo, fmt.Errorf("%w, %s", mirror.ErrInUse, t.dir)
	}
	memo, err = t.load()
	return t.held.copy(), memo, err
}

func (t *Target) load() (memo mirror.Memo, err error) {
	if err := t.clearDrafts(); err != nil {
		return memo, err
	}
	if t.name, err = t.currentName(); err != nil {
		return memo, err
	}
	t.held, t.intact = Manifest{}, map[string]bool{}
	if t.name != "" {
		if t.held, err = t.manifestOf(t.name); err != nil {
			t.options.Notify(fmt.Sprintf("fetching the copy afresh: %v", err))
		}
	}
	text, err := os.ReadFile(t.dir + memoFile)
	if errors.Is(err, fs.ErrNotExist) {
		return memo, nil
	} else if err == nil && json.Unmarshal(text, &memo) != nil {
		memo = mirror.Memo{ThenAfter: new("")} // the command may have been owed
	}
	return memo, err
}

// clearDrafts removes what earlier runs have drafted. The links go first, so that no run can publish a draft that is half removed.
func (t *Target) clearDrafts() error {
	entries, err := os.ReadDir(t.dir + draftsDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = errors.Join(err, t.claim.Check()); err != nil {
		return err
	}
	for _, links := range []bool{true, false} {
		for _, entry := range entries {
			if entry.IsDir() == links {
				continue
			} else if err := os.RemoveAll(t.dir + draftsDir + entry.Name()); err != nil {
				return err
			}
		}
	}
	return nil
}

// currentName returns the name of the copy that the link leads to, or "" if there is no link yet.
func (t *Target) currentName() (string, error) {
	if _, err := os.Lstat(t.dir + Current); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	to, _ := os.Readlink(t.dir + Current) // it may be no link
	if name, ok := strings.CutPrefix(filepath.Clean(to), copiesDir); ok && copyName.MatchString(name) {
		return name, nil
	} else if t.options.Adopt {
		return "", nil
	}
	return "", fmt.Errorf("%w: no sync has made %s, so move it away, or pass --adopt", mirror.ErrUnfit, t.dir+Current)
}

// Note implements [mirror.Target].
func (t *Target) Note(_ context.Context, memo mirror.Memo) error {
	text, err := json.Marshal(memo)
	if err != nil {
		return err
	}
	return t.claim.Write(text)
}

// Intact implements [mirror.Target]. It reads every file, since a size and a time would not show a bad block.
func (t *Target) Intact(ctx context.Context) (bool, error) {
	if err := t.held.checkNoStrangers(t.copyDir(t.name)); err != nil {
		t.options.Notify(fmt.Sprintf("making a new copy, because %v", err))
		return false, nil
	}
	whole := !slices.ContainsFunc(t.held.Tables, func(e Entry) bool { return !t.isIntact(ctx, e) })
	return whole, context.Cause(ctx)
}

// isIntact reports whether the current copy has a table as it was written, and in the form that is wanted now.
func (t *Target) isIntact(ctx context.Context, e Entry) bool {
	intact, known := t.intact[e.File]
	if known || e.Format != t.options.Format || filepath.Ext(e.File) != filepath.Ext(t.fileOf(t.held.SnapshotTS, e.Table, pull.Sums{})) {
		return intact
	}
	err := pull.CheckSHA256(ctx, t.copyDir(t.name)+e.File, e.SHA256)
	if err == nil {
		err = e.checkAlias(ctx, t.copyDir(t.name))
	}
	if err != nil && ctx.Err() == nil {
		t.options.Notify(fmt.Sprintf("writing table %q afresh, because its file has been altered: %v", e.Table.Table, err))
	}
	t.intact[e.File] = err == nil
	return err == nil
}

func (t *Target) copyDir(name string) string { return t.dir + copiesDir + name + "/" }

// Settle implements [mirror.Target]. What it cannot remove costs only space.
func (t *Target) Settle(_ context.Context, keep int) (env []string, _ error) {
	needless, listErr := t.needless(keep)
	if err := t.claim.Check(); err != nil {
		return nil, err
	}
	err := errors.Join(listErr, os.RemoveAll(t.dir+stagingDir), unlessKept(os.Remove(t.dir+draftsDir)))
	for name, manifest := range needless {
		err = errors.Join(err, t.remove(name, manifest))
	}
	if err != nil {
		t.options.Notify(fmt.Sprintf("some earlier files stay: %v", err))
	}
	path, err := filepath.EvalSymlinks(t.copyDir(t.name))
	if err == nil {
		path, err = filepath.Abs(path)
	}
	return []string{"TIDEMARK_COPY=" + path}, err
}

// Lend implements [mirror.Target].
func (t *Target) Lend() (end func(takeBack bool), _ error) { return t.claim.Lend() }

// Close implements [mirror.Target].
func (t *Target) Close() error {
	if t.claim != nil {
		t.claim.Release()
		t.claim = nil
	}
	return nil
}
