package pull

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// ManifestName is the file that describes a folder. While it exists, the files that it names are those of its instant.
const ManifestName = "manifest.json"

// Manifest describes the tables in a folder.
type Manifest struct {
	SnapshotTS   client.Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time        `json:"snapshot_time,omitzero"`
	Snapshot     string           `json:"snapshot,omitempty"`
	Tables       []TableCopy      `json:"tables"`
}

// TableCopy describes one table's file in a folder.
type TableCopy struct {
	Result
	File   string             `json:"file"` // within the folder
	Schema *client.Table      `json:"schema,omitempty"`
	Where  []client.Condition `json:"where,omitempty"`
}

// describe takes a run whose file is finished.
func (r *run) describe(resumedFrom int64) TableCopy {
	e := *r.state.Export
	return TableCopy{r.resultOf(e, resumedFrom, *r.state.SHA256), r.FileName(), e.Schema, e.Where}
}

// writeManifest writes a manifest to the run's part file, with the permissions of the one that it will replace, and returns that file's path.
func (r *run) writeManifest(m Manifest) (string, error) {
	f, err := os.Create(r.paths.part)
	if err != nil {
		return "", err
	}
	if old, err := os.Stat(r.paths.target); err == nil {
		_ = f.Chmod(old.Mode().Perm()) // some file systems refuse all such calls
	}
	encoder := json.NewEncoder(f)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return r.paths.part, errors.Join(encoder.Encode(m), syncFile(f), f.Close(), r.claim.check())
}
