package pull

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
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
	m := client.FolderManifest[T]{SnapshotTS: first.SnapshotTS, SnapshotTime: first.SnapshotTime, Snapshot: first.Snapshot, Shard: shard}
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

// writeManifest writes a manifest to the run's part file, with the permissions of the one that it will replace, and returns that file's path.
func (r *run) writeManifest(m client.FolderManifest[any]) (string, error) {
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
	return r.paths.part, errors.Join(encoder.Encode(m), durable.Sync(f), f.Close(), r.claim.check())
}
