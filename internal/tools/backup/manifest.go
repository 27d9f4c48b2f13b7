// Package backup copies a whole cluster into a folder, and back. The reasons for its design are in journal/backups.md.
//
// Invariants:
//   - A folder has a manifest only once every file that it lists is durable. The manifest has the SHA-256 of each, and of itself.
//   - A finished backup is never changed, and a restore writes nothing to its folder.
//   - No row is sent to a cluster from a file that has not been checked, and a restore's tables take their names in one step.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const currentFormat = 1

// Manifest describes a whole backup.
type Manifest struct {
	Snapshot     string                   `json:"snapshot"`
	SnapshotTS   client.Timestamp         `json:"snapshot_ts,string"`
	SnapshotTime time.Time                `json:"snapshot_time,omitzero"`
	KeysSHA256   string                   `json:"keys_sha256"` // as the file of keys gives it
	Schedules    []client.ScheduleRequest `json:"schedules,omitempty"`
	Drops        []client.Drop            `json:"drops,omitzero"`
	Tables       []Table                  `json:"tables,omitempty"`

	sha256 string
}

// Table lists a table's parts in key order. It has at least one.
type Table struct {
	Definition client.Table `json:"definition"`
	Parts      []Part       `json:"parts"`
}

// Part is some consecutive rows of a table, in a file of compressed NDJSON. A part without rows has no file.
type Part struct {
	Number    int             `json:"number"` // within the whole backup
	Rows      int64           `json:"rows"`
	Bytes     int64           `json:"bytes"` // of NDJSON
	FileBytes int64           `json:"file_bytes,omitempty"`
	SHA256    string          `json:"sha256,omitempty"` // of the file
	FirstKey  json.RawMessage `json:"first_key,omitempty"`
}

// envelope is the form of every JSON file in a backup. The hash is that of the content without white space.
type envelope struct {
	Format  int             `json:"format"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

func hashOf(content json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, content) // if there is no content, the hash does not match
	sum := sha256.Sum256(compact.Bytes())
	return hex.EncodeToString(sum[:])
}

// readJSON checks a file's envelope, and returns its hash.
func readJSON(path string, into any) (sum string, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	var e envelope
	switch err = json.Unmarshal(text, &e); {
	case err != nil:
	case e.Format > currentFormat:
		return "", fmt.Errorf("%s has format %d, and needs a later release", path, e.Format)
	case e.Format != currentFormat || hashOf(e.Content) != e.SHA256:
		err = errors.New("it does not match its own SHA-256")
	default:
		err = json.Unmarshal(e.Content, into)
	}
	if err != nil {
		return "", fmt.Errorf("%s is damaged: %w", path, err)
	}
	return e.SHA256, nil
}

func (f folder) readManifest() (m Manifest, err error) {
	switch m.sha256, err = readJSON(f.manifest(), &m); {
	case errors.Is(err, fs.ErrNotExist) && exists(folderAt(f.partial()).manifest()):
		return m, fmt.Errorf("the backup in %s was never finished, but %s has some of its tables", f, f.partial())
	case errors.Is(err, fs.ErrNotExist) && exists(f.work()):
		return m, fmt.Errorf("the backup in %s was never finished", f)
	case errors.Is(err, fs.ErrNotExist):
		return m, fmt.Errorf("there is no backup in %s: it lacks %s", f, manifestName)
	case err != nil:
		return m, err
	}
	for _, t := range m.Tables {
		if _, err := schema.Compile(t.Definition); err != nil { // which makes its name safe in a path
			return m, fmt.Errorf("%s has a bad table: %w", f.manifest(), err)
		} else if len(t.Parts) == 0 {
			return m, fmt.Errorf("%s lists no part of table %q", f.manifest(), t.Definition.Name)
		}
	}
	return m, nil
}

// readKeys returns the settings that are secret.
func (f folder) readKeys(m Manifest) (s client.Settings, _ error) {
	sum, err := readJSON(f.keys(), &s)
	if err == nil && sum != m.KeysSHA256 {
		err = fmt.Errorf("%s is from another backup", f.keys())
	}
	return s, err
}

// Summary says what a backup has, or what was restored of it.
type Summary struct {
	// Finished is false if one shard is done, and others are not.
	Finished bool `json:"finished"`
	// Partial says that it lacks the tables that were down.
	Partial      bool             `json:"partial,omitempty"`
	SnapshotTS   client.Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time        `json:"snapshot_time,omitzero"`
	Tables       []string         `json:"tables"`
	Rows         int64            `json:"rows"`
	Bytes        int64            `json:"bytes"` // of NDJSON
	FileBytes    int64            `json:"file_bytes"`
}

func (m Manifest) summary(finished bool) Summary {
	s := Summary{Finished: finished, Partial: isPartial(m.Snapshot), SnapshotTS: m.SnapshotTS, SnapshotTime: m.SnapshotTime, Tables: []string{}}
	for _, t := range m.Tables {
		s.Tables = append(s.Tables, t.Definition.Name)
		for _, p := range t.Parts {
			s.Rows, s.Bytes, s.FileBytes = s.Rows+p.Rows, s.Bytes+p.Bytes, s.FileBytes+p.FileBytes
		}
	}
	return s
}
