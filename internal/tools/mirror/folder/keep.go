package folder

// A sync has made a folder in copies/ only if that has a manifest which gives the folder's own name, and it has made only the files that this lists.
// So a copy that somebody has renamed or duplicated stays, and so does anything that has been put into one.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"syscall"

	"github.com/quarrytide/tidemark/client"
)

// A copy's name has its instant, without the colons that Hadoop's paths cannot have, and some random letters.
const nameTime = "20060102T150405Z"

var copyName = regexp.MustCompile(`^\d{8}T\d{6}Z-[A-Z2-7]{8}$`)

// manifestOf returns the manifest of a copy that a sync has made under that name.
func (t *Target) manifestOf(name string) (Manifest, error) {
	m, err := readManifest(t.copyDir(name))
	if err == nil && m.Name != name {
		return Manifest{}, fmt.Errorf("%s is of another copy", t.copyDir(name)+client.ManifestName)
	}
	return m, err
}

// copies returns the manifests of the folders in copies/ that have a copy's name. One that no sync has made there gets the zero value, which lists nothing.
func (t *Target) copies() (map[string]Manifest, error) {
	entries, err := os.ReadDir(t.dir + copiesDir)
	found := map[string]Manifest{}
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() && copyName.MatchString(name) {
			found[name], _ = t.manifestOf(name)
		}
	}
	return found, unlessKept(err)
}

// byRecency orders the copies that a sync has made: first the last to have been current, for as far back as each names the one before, and then the rest by their instants.
func byRecency(copies map[string]Manifest, current string) (names []string) {
	for name := current; copies[name].Name != "" && !slices.Contains(names, name); name = copies[name].Previous {
		names = append(names, name)
	}
	chained := len(names)
	for name, m := range copies {
		if m.Name != "" && !slices.Contains(names[:chained], name) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names[chained:], func(a, b string) int {
		return cmp.Or(cmp.Compare(copies[b].SnapshotTS, copies[a].SnapshotTS), cmp.Compare(b, a))
	})
	return names
}

// HasMoreThan implements [mirror.Keeper].
func (t *Target) HasMoreThan(_ context.Context, copies int, _ []string) (bool, error) {
	found, err := t.copies()
	return len(byRecency(found, t.name)) > copies, err
}

// needless returns all but the most recent copies, by name. One that is gone, renamed or without its manifest does not count among those.
func (t *Target) needless(keep int) (map[string]Manifest, error) {
	found, err := t.copies()
	recent := byRecency(found, t.name)
	for _, name := range recent[:min(keep, len(recent))] {
		delete(found, name)
	}
	delete(found, t.name)
	return found, err
}

// remove takes the manifest last, so that the next run can finish after a kill.
func (t *Target) remove(name string, m Manifest) error {
	root, err := os.OpenRoot(t.copyDir(name)) // a link may have taken the place of a table's folder
	if err != nil {
		return err
	}
	defer root.Close()
	for _, e := range m.Tables {
		for _, file := range e.names() {
			for ; file != "."; file = path.Dir(file) {
				err = errors.Join(err, unlessKept(root.Remove(file)))
			}
		}
	}
	if err == nil && m.Name != "" {
		err = root.Remove(client.ManifestName)
	}
	return errors.Join(err, unlessKept(os.Remove(t.copyDir(name))))
}

// unlessKept drops the error of removing what is gone already, or a folder that has somebody else's files.
func unlessKept(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTEMPTY) || errors.Is(err, syscall.EEXIST) {
		return nil
	}
	return err
}
