// Package backup copies a whole cluster into a folder or a bucket, once or continuously, and back. The reasons for its design are in journal/backups.md and journal/continuous-backups.md.
//
// Invariants:
//   - A manifest, or an entry of a continuous backup's journal, appears only once every file that it lists is durable. It has the SHA-256 of each, and of itself.
//   - Neither is ever changed, nor is a file that it lists. A restore writes nothing to its location.
//   - A cluster stores no part from a file that has not been checked, and a restore's tables take their names in one step.
//   - With recipients, no row, key or grant is written anywhere in the clear.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Manifest describes a whole backup.
type Manifest struct {
	Snapshot     string                   `json:"snapshot,omitempty"`
	SnapshotTS   client.Timestamp         `json:"snapshot_ts,string,omitempty"`
	SnapshotTime time.Time                `json:"snapshot_time,omitzero"`
	KeysSHA256   string                   `json:"keys_sha256,omitempty"` // in format 1, as the file of keys gives it
	Keys         File                     `json:"keys,omitzero"`         // in format 2
	Recipients   Recipients               `json:"recipients,omitempty"`
	Schedules    []client.ScheduleRequest `json:"schedules,omitempty"`
	Drops        []client.Drop            `json:"drops,omitzero"`
	Tables       []Table                  `json:"tables,omitempty"`
	// MissingSources had no whole state at the instant, so their tables are left out.
	MissingSources []string `json:"missing_sources,omitempty"`
	// Continuous is set in format 3, which has nothing else but the recipients.
	Continuous *Origin `json:"continuous,omitempty"`

	sha256 string
}

// Table lists a table's parts in key order. It has at least one.
type Table struct {
	Definition client.Table `json:"definition"`
	Parts      []TablePart  `json:"parts"`
	// Source is the position of a followed table. It comes back as an ordinary one.
	Source *client.SourcePosition `json:"source,omitempty"`

	// A restore from a continuous backup applies changes to those parts, a round at a time, and must then have the totals.
	changes [][]TablePart
	totals  *totals
}

// TablePart is some consecutive rows of a table, in a file of compressed NDJSON. A part without rows has no file.
type TablePart struct {
	Number int   `json:"number"` // within the whole backup
	Rows   int64 `json:"rows"`
	Bytes  int64 `json:"bytes"` // of NDJSON
	File
	// An encrypted backup has SealedKey in place of FirstKey.
	FirstKey  json.RawMessage `json:"first_key,omitempty"`
	SealedKey []byte          `json:"sealed_first_key,omitempty"`
}

// storedParts returns those of its copy and its changes that have files.
func (t Table) storedParts() []TablePart {
	return slices.DeleteFunc(slices.Concat(t.Parts, slices.Concat(t.changes...)), func(p TablePart) bool { return p.Rows == 0 })
}

func (p TablePart) checkSize(ctx context.Context, s store) error {
	if p.Rows == 0 {
		return nil
	}
	return p.File.checkSize(ctx, s)
}

func (p TablePart) check(ctx context.Context, s store, ids Identities) error {
	if p.Rows == 0 {
		return nil
	}
	return p.File.check(ctx, s, ids)
}

// findFile gives a part of format 1 the name of its file.
func (p *TablePart) findFile(instant client.Timestamp, table string) {
	if p.Name == "" && p.Rows > 0 {
		p.Name = partName(instant, table, p.Number) + partSuffix
	}
}

func readManifest(ctx context.Context, s store) (m Manifest, _ error) {
	e, err := readJSON(ctx, s, manifestName, &m)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && seems(ctx, s.Sub(partialFolder), manifestName):
		return m, fmt.Errorf("the backup in %s was never finished, but %s has some of its tables", s.URL(""), s.URL(partialFolder))
	case missing && seems(ctx, s, workFolder):
		return m, fmt.Errorf("the backup in %s was never finished", s.URL(""))
	case missing:
		return m, fmt.Errorf("there is no backup in %s: it lacks %s", s.URL(""), manifestName)
	case err != nil:
		return m, err
	case (e.Format == continuousFormat) != (m.Continuous != nil) || (e.Format == namingFormat) != (m.Keys != File{}) || e.Format == plainFormat && m.KeysSHA256 == "":
		return m, fmt.Errorf("%s is damaged: it is no manifest of format %d", s.URL(manifestName), e.Format)
	}
	m.sha256 = e.SHA256
	for _, t := range m.Tables {
		if err := t.vet(s.URL(manifestName)); err != nil {
			return m, err
		}
		for i := range t.Parts {
			t.Parts[i].findFile(m.SnapshotTS, t.Definition.Name)
		}
	}
	return m, nil
}

func (t Table) vet(where string) error {
	if _, err := schema.Compile(t.Definition); err != nil { // which makes its name safe in a path
		return fmt.Errorf("%s has a bad table: %w", where, err)
	} else if len(t.Parts) == 0 {
		return fmt.Errorf("%s lists no part of table %q", where, t.Definition.Name)
	}
	return nil
}

// readKeys returns the settings that are secret.
func (m Manifest) readKeys(ctx context.Context, s store, ids Identities) (keys client.Settings, err error) {
	if m.Keys != (File{}) {
		err = m.Keys.readJSON(ctx, s, ids, &keys)
		return keys, err
	}
	e, err := readJSON(ctx, s, keysName, &keys)
	if err == nil && e.SHA256 != m.KeysSHA256 {
		err = fmt.Errorf("%s is from another backup", s.URL(keysName))
	}
	return keys, err
}

// Summary says what a backup has, or what was restored of it.
type Summary struct {
	// Finished is false if one shard is done, and others are not.
	Finished bool `json:"finished"`
	// Partial says that it lacks the tables that were down.
	Partial        bool                    `json:"partial,omitempty"`
	SnapshotTS     client.Timestamp        `json:"snapshot_ts,string"`
	SnapshotTime   time.Time               `json:"snapshot_time,omitzero"`
	Tables         []string                `json:"tables"`
	Rows           int64                   `json:"rows"`
	Bytes          int64                   `json:"bytes"` // of NDJSON
	FileBytes      int64                   `json:"file_bytes"`
	Sources        []client.SourcePosition `json:"sources,omitempty"`
	MissingSources []string                `json:"missing_sources,omitempty"`
	// Spans are the times that a continuous backup covers. Only [Verify] gives them.
	Spans []Span `json:"spans,omitempty"`
	// Withheld are the grants that it lacks. Only [Verify] gives them.
	Withheld []client.WithheldGrant `json:"withheld,omitempty"`
}

func (m Manifest) summary(finished bool) Summary {
	s := Summary{Finished: finished, Partial: isPartial(m.Snapshot), SnapshotTS: m.SnapshotTS, SnapshotTime: m.SnapshotTime, Tables: []string{}, MissingSources: m.MissingSources}
	for _, t := range m.Tables {
		s.Tables = append(s.Tables, t.Definition.Name)
		if t.Source != nil && !slices.ContainsFunc(s.Sources, func(p client.SourcePosition) bool { return p.Name == t.Source.Name }) {
			s.Sources = append(s.Sources, *t.Source)
		}
		rows, bytes, fileBytes := sumOf(t.Parts)
		if t.totals != nil {
			rows, bytes = t.totals.Rows, t.totals.Bytes
		}
		_, _, changes := sumOf(slices.Concat(t.changes...))
		s.Rows, s.Bytes, s.FileBytes = s.Rows+rows, s.Bytes+bytes, s.FileBytes+fileBytes+changes
	}
	return s
}

func sumOf(parts []TablePart) (rows, bytes, fileBytes int64) {
	for _, p := range parts {
		rows, bytes, fileBytes = rows+p.Rows, bytes+p.Bytes, fileBytes+p.FileBytes
	}
	return rows, bytes, fileBytes
}
