// Package deltalog reads and writes the log of a Delta Lake table, as far as a writer needs it that only ever replaces whole files.
// It follows the Delta protocol, at reader version 1, with classic checkpoints.
package deltalog

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Action is a line of a commit, or a row of a checkpoint. It has one field set, or none if it is of a kind that this package does not need.
type Action struct {
	// CommitInfo may be any JSON. Checkpoints do not have it.
	CommitInfo json.RawMessage `json:"commitInfo,omitempty" parquet:"-"`
	Protocol   *Protocol       `json:"protocol,omitempty" parquet:"protocol"`
	Metadata   *Metadata       `json:"metaData,omitempty" parquet:"metaData"`
	Txn        *Txn            `json:"txn,omitempty" parquet:"txn"`
	Add        *Add            `json:"add,omitempty" parquet:"add"`
	Remove     *Remove         `json:"remove,omitempty" parquet:"remove"`
}

// Protocol says what readers and writers must know.
type Protocol struct {
	MinReaderVersion int32    `json:"minReaderVersion" parquet:"minReaderVersion"`
	MinWriterVersion int32    `json:"minWriterVersion" parquet:"minWriterVersion"`
	WriterFeatures   []string `json:"writerFeatures,omitempty" parquet:"writerFeatures,optional,list"`
}

// Metadata describes the table. Each replaces the one before.
type Metadata struct {
	ID               string            `json:"id" parquet:"id"`
	Name             *string           `json:"name,omitempty" parquet:"name"`
	Description      *string           `json:"description,omitempty" parquet:"description"`
	Format           Format            `json:"format" parquet:"format"`
	SchemaString     string            `json:"schemaString" parquet:"schemaString"`
	PartitionColumns []string          `json:"partitionColumns" parquet:"partitionColumns,list"`
	CreatedTime      *int64            `json:"createdTime,omitempty" parquet:"createdTime"`
	Configuration    map[string]string `json:"configuration" parquet:"configuration"`
}

// Format is that of the data files.
type Format struct {
	Provider string            `json:"provider" parquet:"provider"`
	Options  map[string]string `json:"options" parquet:"options"`
}

// Txn is some other writer's progress, which a checkpoint must keep.
type Txn struct {
	AppID       string `json:"appId" parquet:"appId"`
	Version     int64  `json:"version" parquet:"version"`
	LastUpdated *int64 `json:"lastUpdated,omitempty" parquet:"lastUpdated"`
}

// Add puts a file in the table. Times are milliseconds since 1970.
type Add struct {
	Path             string            `json:"path" parquet:"path"`
	PartitionValues  map[string]string `json:"partitionValues" parquet:"partitionValues"`
	Size             int64             `json:"size" parquet:"size"`
	ModificationTime int64             `json:"modificationTime" parquet:"modificationTime"`
	DataChange       bool              `json:"dataChange" parquet:"dataChange"`
	Stats            string            `json:"stats,omitempty" parquet:"stats,optional"`
	Tags             map[string]string `json:"tags,omitempty" parquet:"tags,optional"`
}

// Remove takes a file out of the table.
type Remove struct {
	Path              string `json:"path" parquet:"path"`
	DeletionTimestamp int64  `json:"deletionTimestamp" parquet:"deletionTimestamp,optional"`
	DataChange        bool   `json:"dataChange" parquet:"dataChange"`
}

// EncodeCommit returns the text of a commit.
func EncodeCommit(actions []Action) ([]byte, error) {
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	for _, action := range actions {
		if err := lines.Encode(action); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// DecodeCommit returns the actions of a commit.
func DecodeCommit(text []byte) (actions []Action, _ error) {
	for line := range bytes.Lines(text) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var action Action
		if err := json.Unmarshal(line, &action); err != nil {
			return nil, fmt.Errorf("action %d: %w", len(actions)+1, err)
		}
		actions = append(actions, action)
	}
	return actions, nil
}
