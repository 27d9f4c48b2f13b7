package folder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// Manifest is a copy's manifest.json. It has the members of a [client.FolderManifest].
type Manifest struct {
	mirror.Copy
	// Name is that of its folder in copies/, and Previous that of the copy which it replaced.
	Name     string  `json:"name"`
	Previous string  `json:"previous,omitempty"`
	Tables   []Entry `json:"tables"`
}

// Entry describes a table's file.
type Entry struct {
	mirror.Table
	Format string `json:"format"`
	File   string `json:"file"`
	// Alias is a second name of a CSV or NDJSON file, which is the same in every copy.
	Alias      string `json:"alias,omitempty"`
	SHA256     string `json:"sha256"`      // of the file as it is stored
	TextSHA256 string `json:"text_sha256"` // of the export that it holds
}

// names returns the paths that the file has within its copy.
func (e Entry) names() []string {
	if e.Alias == "" {
		return []string{e.File}
	}
	return []string{e.File, e.Alias}
}

// checkAlias fails if the file's second name has come to mean other bytes.
func (e Entry) checkAlias(ctx context.Context, dir string) error {
	if e.Alias == "" || pull.SameFile(dir+e.File, dir+e.Alias) {
		return nil
	}
	return pull.CheckSHA256(ctx, dir+e.Alias, e.SHA256)
}

func (m Manifest) copy() mirror.Copy {
	c := m.Copy
	c.Tables = nil
	for _, e := range m.Tables {
		c.Tables = append(c.Tables, e.Table)
	}
	return c
}

func (m Manifest) entry(table string) (Entry, bool) {
	if i := slices.IndexFunc(m.Tables, func(e Entry) bool { return e.Table.Table == table }); i >= 0 {
		return m.Tables[i], true
	}
	return Entry{}, false
}

func (m Manifest) write(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(m)
}

// readManifest takes a folder whose name ends with a slash.
func readManifest(dir string) (Manifest, error) {
	path := dir + client.ManifestName
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // opening a pipe could wait for ever
		return Manifest{}, fmt.Errorf("%s is not a regular file", path)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Manifest{}, err
	}
	m, ok := decodeManifest(text)
	if !ok {
		return Manifest{}, fmt.Errorf("%s is damaged, or not the manifest of a sync", path)
	}
	return m, nil
}

func decodeManifest(text []byte) (m Manifest, ok bool) {
	ok = json.Unmarshal(text, &m) == nil && m.ID != "" && m.SnapshotTS != 0 && len(m.Tables) > 0
	return m, ok && !slices.ContainsFunc(m.Tables, func(e Entry) bool {
		return !filepath.IsLocal(e.File) || e.Alias != "" && !filepath.IsLocal(e.Alias) || e.SHA256 == ""
	})
}

// checkNoStrangers fails if a copy has a file that the manifest lacks, and that a reader would take for a table's.
func (m Manifest) checkNoStrangers(dir string) error {
	for _, pattern := range []string{"*/*.parquet", "*.parquet", "*.csv", "*.ndjson", "*.zst", "*/*.csv", "*/*.ndjson", "*/*.zst"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // only a bad pattern fails
		for _, name := range names {
			if !slices.ContainsFunc(m.Tables, func(e Entry) bool { return slices.Contains(e.names(), name) || e.Table.Table == name }) {
				return fmt.Errorf("%s is not in the manifest", dir+name)
			}
		}
	}
	return nil
}

// Find returns the folder of the copy that a path means, if that is a sync's target, one of its copies, or a manifest of one. The folder has no links in its path.
func Find(path string) (dir string, found bool) {
	if parent, name := filepath.Split(path); name == client.ManifestName {
		path = parent + "."
	} else if to, _ := os.Readlink(path + "/" + Current); strings.HasPrefix(to, copiesDir) {
		path += "/" + Current
	}
	dir, err := filepath.EvalSymlinks(path)
	if err != nil {
		return path + "/", filepath.Base(path) == Current && errors.Is(err, fs.ErrNotExist)
	}
	_, err = readManifest(dir + "/")
	return dir + "/", err == nil || copyName.MatchString(filepath.Base(dir))
}

// Verify checks, with no cluster, that a folder from [Find] has the files that its manifest lists, that each holds its export, and that it has no others.
func Verify(ctx context.Context, dir string) (Manifest, error) {
	m, err := readManifest(dir)
	if err != nil {
		return m, err
	}
	for _, e := range m.Tables {
		if err := e.verify(ctx, dir, m.SnapshotTS); err != nil {
			return m, fmt.Errorf("table %q: %w", e.Table.Table, err)
		}
	}
	return m, m.checkNoStrangers(dir)
}

func (e Entry) verify(ctx context.Context, dir string, instant client.Timestamp) error {
	f, err := os.Open(dir + e.File)
	if err != nil {
		return err
	}
	defer f.Close()
	got, err := pull.Measure(ctx, f, io.Discard, pull.Wanted{File: true})
	switch checksum := client.FormatChecksum(got.Checksum); {
	case err != nil:
		return err
	case got.SHA256.File != e.SHA256:
		return fmt.Errorf("the SHA-256 of %s is %s, not %s", e.File, got.SHA256.File, e.SHA256)
	case got.Bytes != e.Bytes || checksum != e.Checksum:
		return fmt.Errorf("%s holds %d bytes with the checksum %s, not %d with %s", e.File, got.Bytes, checksum, e.Bytes, e.Checksum)
	case got.SnapshotTS != "" && got.SnapshotTS != instant.String():
		return fmt.Errorf("the footer of %s gives the snapshot_ts %.40q, not %s", e.File, got.SnapshotTS, instant)
	}
	return e.checkAlias(ctx, dir)
}
