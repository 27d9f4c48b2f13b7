package deltalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Snapshot is a table at one version.
type Snapshot struct {
	// Version is -1 for a table that does not exist.
	Version  int64
	Protocol Protocol
	Metadata Metadata
	// Files has those that are in the table, by path.
	Files map[string]Add

	tombstones map[string]Remove
	txns       map[string]Txn
}

// Basic is the protocol of a new table, which every reader has.
var Basic = Protocol{MinReaderVersion: 1, MinWriterVersion: 2}

// NewSnapshot returns a table that does not exist.
func NewSnapshot() *Snapshot {
	return &Snapshot{Version: -1, Files: map[string]Add{}, tombstones: map[string]Remove{}, txns: map[string]Txn{}}
}

// Apply makes the snapshot that of a later version, by the next commit or, if it is new, by a checkpoint.
func (s *Snapshot) Apply(version int64, actions []Action) {
	s.Version = version
	for _, a := range actions {
		switch {
		case a.Protocol != nil:
			s.Protocol = *a.Protocol
		case a.Metadata != nil:
			s.Metadata = *a.Metadata
		case a.Txn != nil:
			s.txns[a.Txn.AppID] = *a.Txn
		case a.Add != nil:
			s.Files[a.Add.Path] = *a.Add
			delete(s.tombstones, a.Add.Path)
		case a.Remove != nil:
			s.tombstones[a.Remove.Path] = *a.Remove
			delete(s.Files, a.Remove.Path)
		}
	}
}

// harmlessFeatures ask nothing of a writer that replaces whole files, unless the table has the settings that [Snapshot.CheckWritable] looks for.
// They are also all that writer versions up to 4 have.
var harmlessFeatures = []string{"appendOnly", "invariants", "checkConstraints", "changeDataFeed", "generatedColumns"}

// CheckWritable returns why the protocol forbids a commit by this package, if it does.
func (s *Snapshot) CheckWritable() error {
	p := s.Protocol
	switch {
	case s.Version < 0:
		return nil
	case p.MinReaderVersion == 0 || s.Metadata.ID == "":
		return errors.New("its log lacks the protocol or the metadata")
	case p.MinReaderVersion > 1 || p.MinWriterVersion > 4 && p.MinWriterVersion != 7:
		return fmt.Errorf("it needs version %d of Delta's readers and %d of its writers, as for deletion vectors or column mapping", p.MinReaderVersion, p.MinWriterVersion)
	}
	for _, feature := range p.WriterFeatures {
		if !slices.Contains(harmlessFeatures, feature) {
			return fmt.Errorf("it has Delta's feature %.100q", feature)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Metadata.Configuration)) {
		if name == "delta.appendOnly" && strings.EqualFold(s.Metadata.Configuration[name], "true") || strings.HasPrefix(name, "delta.constraints.") {
			return fmt.Errorf("it has the property %.100q", name)
		}
	}
	return checkNoRules(s.Metadata.SchemaString)
}
