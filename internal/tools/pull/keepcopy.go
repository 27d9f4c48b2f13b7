package pull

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

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/base"
)

// Changes replace only earlier changes. They are of no use without the copy that they apply to, and its instant may be gone from the cluster.
// No bytes can tell the two apart, so a file counts as changes only if a record beside it, or its folder's manifest, says so of just those bytes.

// changesRecord says that a file holds changes.
type changesRecord struct {
	Content fingerprint `json:"content"`
	// BaseGone says that they have rows, and that their own run replaced the copy to which they apply. Nothing can then tell them again.
	BaseGone bool `json:"base_gone,omitempty"`
	// Step lets load apply them in their turn. Release 0.6 wrote none.
	Step base.Step `json:"step,omitzero"`
}

// recordFor returns the record of a run's own file, which is nil for a copy.
func (r *run) recordFor(file finished) *changesRecord {
	if r.Request.Since == "" {
		return nil
	}
	e := r.state.Export
	return &changesRecord{Content: file.Content, Step: stepOf(e.Table, e.Where, e.SinceTS, e.SnapshotTS)}
}

// store writes a target's record, or removes it if c is nil. changes is where those are now. It is a step of a plan, so one that is cut short is written again.
func (c *changesRecord) store(at paths, changes string) error {
	if err := removeIfThere(at.record); err != nil || c == nil {
		return err
	}
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := writeSynced(at.record, text, 0o666); err != nil {
		return err
	}
	// Whoever may replace the changes must be able to read their record, whatever this run's umask is.
	if info, err := os.Stat(changes); err == nil && info.Mode()&0o400 != 0 {
		_ = imitate(at.record, changes, info) // it still serves this user
	}
	_ = unix.Setxattr(changes, changesXattr, text, 0) // the record serves without it, until the file is renamed
	return nil
}

func (c *changesRecord) isStored(at paths) bool {
	stored, _ := loadRecord(at) // one that cannot be read proves nothing
	return c != nil && stored != nil && *stored == *c
}

// loadRecord returns nil if there is no whole record.
func loadRecord(at paths) (record *changesRecord, _ error) {
	text, err := os.ReadFile(at.record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if json.Unmarshal(text, &record) != nil {
		record = nil
	}
	return record, nil
}

// recordOf returns the record of the bytes that a target has now, or nil.
func recordOf(ctx context.Context, at paths) (*changesRecord, error) {
	record, err := loadRecord(at)
	if record == nil {
		return nil, err
	}
	if current, err := record.Content.matches(ctx, at.target); !current {
		return nil, err
	}
	return record, nil
}

func errNotChanges(path string) error {
	return fmt.Errorf("changes must not replace %s, since nothing records that a pull wrote it as changes: choose another place for them, or remove it", path)
}

// checkReplaceable returns an error if the run's target must not be replaced by changes, or else by a copy.
func (r *run) checkReplaceable(ctx context.Context, byChanges bool) error {
	record, err := recordOf(ctx, r.paths)
	switch {
	case err != nil:
		return err
	case record != nil && record.BaseGone:
		return fmt.Errorf("%s has changes from a copy that has since been replaced, so they cannot be told again: apply them, and then remove that file", r.named)
	case record != nil || !byChanges || isAbsent(r.paths.target):
		return nil
	}
	listings := listingsOf(r.named)
	if len(listings) == 0 && isPlaceholder(r.paths.target) {
		return nil
	}
	for _, listed := range listings {
		if listed.Since != "" && listed.describes(ctx, r.paths.target) {
			return nil
		}
	}
	return errNotChanges(r.named)
}

// isPlaceholder reports whether a file is empty, and was put there for this user to fill: it is a mount point, or lies in a folder that is closed to them.
// Any other empty file may be a copy with no rows, and can be removed if it is not.
func isPlaceholder(path string) bool {
	dir, _ := filepath.Split(path)
	info, err := os.Stat(path)
	if label, _ := xattr(path, labelXattr); len(label) > 0 || err != nil {
		return false
	}
	return info.Size() == 0 && (isMountPoint(path) || unix.Access(dir+".", unix.W_OK) != nil)
}

// describes reports whether a file is proved to be the one that is listed. A pull with --no-sha256 lists nothing that could.
func (l listing) describes(ctx context.Context, path string) bool {
	return l.SHA256 != "" && checkSHA256(ctx, path, l.SHA256) == nil
}

// checkManifestReplaceable refuses changes for a folder whose manifest is not one of changes. A copy's manifest is part of it.
func (f *folderRun) checkManifestReplaceable() error {
	if f.manifest.Request.Since == "" {
		return nil
	}
	old, err := readManifest(f.manifest.paths.target)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || slices.ContainsFunc(old.Tables, func(t listing) bool { return t.Since == "" }) {
		return errNotChanges(f.manifest.named)
	}
	return nil
}

// partsRecord returns the path of the file that names a table's parts if they are changes. The manifest will not do alone, since it lists only the last pull's tables.
// It lies beside the table's folder, because some readers take every file in that for a part.
func partsRecord(dir, table string) string { return dir + "." + table + ".changed-parts" }

// recordChanges writes a table's record, or removes it if there are no names. It is a step of a plan.
func recordChanges(dir, table string, names []string) error {
	if err := removeIfThere(partsRecord(dir, table)); err != nil || len(names) == 0 {
		return err
	}
	return writeSynced(partsRecord(dir, table), []byte(strings.Join(names, "\n")+"\n"), 0o666)
}

// checkPartsReplaceable refuses changes that would take the place of parts which neither their record nor the manifest lists as changes.
func (f *folderRun) checkPartsReplaceable(table string, parts []string) error {
	if f.manifest.Request.Since == "" {
		return nil
	}
	folder, isChanges := partsIn(f.dir, table), map[string]bool{}
	record, _ := os.ReadFile(partsRecord(f.dir, table)) // one that cannot be read proves nothing
	for name := range strings.FieldsSeq(string(record)) {
		isChanges[name] = true
	}
	old, _ := readManifest(f.manifest.paths.target) // without one, nothing is listed
	if listed := listingOf(old, table); listed.Since != "" {
		for _, p := range listed.Parts {
			isChanges[p.Name] = true
		}
	}
	for _, name := range parts {
		if !isChanges[name] {
			return errNotChanges(folder.placed(name))
		}
	}
	return nil
}
