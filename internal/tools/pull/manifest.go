package pull

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// Manifest describes the tables in a folder. While its file exists, the files that it names are those of its instant.
type Manifest = client.FolderManifest[TableCopy]

// TableCopy describes one table's file in a folder.
type TableCopy struct {
	Result
	File   string             `json:"file"` // within the folder; for Parquet parts, their own folder
	Schema *client.Table      `json:"schema,omitempty"`
	Where  []client.Condition `json:"where,omitempty"`
}

// manifestOf returns a manifest with one entry for each table.
func manifestOf[T any](tables []ready, shard client.Shard, entry func(ready) T) client.FolderManifest[T] {
	first := tables[0].copy
	m := client.FolderManifest[T]{SnapshotTS: first.SnapshotTS, SnapshotTime: first.SnapshotTime, Snapshot: first.Snapshot, LateSeconds: first.LateSeconds, Source: first.Source, Shard: shard}
	for _, t := range tables {
		m.Tables = append(m.Tables, entry(t))
	}
	return m
}

// describe takes a run whose file is finished.
func (r *run) describe(resumedFrom int64) TableCopy {
	e := *r.state.Export
	return TableCopy{r.resultOf(e, resumedFrom, *r.state.SHA256), r.FileName(), e.Schema, e.Where}
}

func encodeManifest(m client.FolderManifest[any]) (string, error) {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(m)
	return text.String(), err
}

// stageManifest writes a manifest to the run's part file, with the permissions of the one that it will replace.
// If an earlier run has removed that one, the part file has them from that run.
func (r *run) stageManifest(text string) error {
	err := writeSynced(r.paths.part, []byte(text), 0o666)
	if err == nil && !isAbsent(r.paths.target) {
		r.inheritAccess(r.paths)
	}
	return errors.Join(err, r.claim.check())
}

// folderListing is what a manifest of either kind says of the files in its folder.
type folderListing = client.FolderManifest[listing]

type listing struct {
	Table, Since string
	File, SHA256 string
	Parts        []client.ManifestPart
	Where        []client.Condition
	SnapshotTS   client.Timestamp `json:"snapshot_ts,string"`
	SinceTS      client.Timestamp `json:"since_ts,string"`
}

func readManifest(path string) (m folderListing, _ error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // opening a pipe could wait for ever
		return m, fmt.Errorf("%s is not a regular file", path)
	}
	text, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(text, &m) != nil || m.SnapshotTS == 0) {
		return folderListing{}, fmt.Errorf("%s is not the manifest of a pull", path)
	}
	return m, err
}

// listingOf returns the zero value for a table that a manifest lacks.
func listingOf(m folderListing, table string) listing {
	if i := slices.IndexFunc(m.Tables, func(t listing) bool { return t.Table == table }); i >= 0 {
		return m.Tables[i]
	}
	return listing{}
}

// listingsOf returns what the manifests beside a file, and beside the links on the way to it, say of it, by the manifests' paths.
func listingsOf(path string) map[string]listing {
	found := map[string]listing{}
	for _, link := range Links(path) {
		dir, name := filepath.Split(link)
		m, _ := readManifest(dir + client.ManifestName) // another program's file lists nothing
		for _, t := range m.Tables {
			if t.File == name || SameFile(dir+t.File, path) && filepath.Base(Followed(dir+t.File)) == filepath.Base(Followed(path)) {
				found[dir+client.ManifestName] = t
			}
		}
	}
	return found
}

// listings is [listingsOf] for a table's parts.
func (f partsFolder) listings() map[string]listing {
	found := map[string]listing{}
	path := f.path
	for range maxLinks {
		path = strings.TrimRight(path, "/") // with a slash, the system would follow the link
		dir, table := filepath.Split(path)
		m, _ := readManifest(dir + client.ManifestName) // another program's file lists nothing
		if listed := listingOf(m, table); len(listed.Parts) > 0 {
			found[dir+client.ManifestName] = listed
		}
		chain := Links(path)
		if len(chain) == 1 {
			break
		}
		path = chain[1]
	}
	return found
}

// samePlace reports whether two paths lead to one name in one folder, which two hard links do not.
func samePlace(a, b string) bool {
	dirA, nameA := filepath.Split(Followed(a))
	dirB, nameB := filepath.Split(Followed(b))
	return nameA == nameB && SameFile(dirA+".", dirB+".")
}

// withdrawManifests removes the manifests that would no longer be true once what they list under a name is replaced.
func (r *run) withdrawManifests(named string, listings map[string]listing) error {
	for path := range listings {
		if err := removeDurably(Followed(path)); err != nil {
			return fmt.Errorf("%s is left as it was, since a manifest describes it: %w", named, err)
		}
		r.Notify(fmt.Sprintf("removed %s, which described the earlier %s; a pull into the folder writes a new one", path, named))
	}
	return nil
}
