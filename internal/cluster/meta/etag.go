package meta

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// ETag tells a table, a key, a snapshot or a schedule from every other that has had its name, or ever will.
// It follows from what the catalog keeps of the object, so those that an earlier release made have one too.
type ETag string

func etag(kind, name string, identity ...any) ETag {
	sum := sha256.Sum256(fmt.Append(nil, subject(kind, name), identity))
	return ETag(hex.EncodeToString(sum[:12]))
}

// ETag returns the table's tag, which changes with its columns.
func (t *Table) ETag() ETag {
	return etag("table", t.Definition.Name, t.ID, int64(t.Created), t.Revision())
}

// SeenETag returns a table's tag for a key that sees the given columns of it.
func SeenETag(id base.TableID, seen schema.Definition) ETag {
	return etag("table", seen.Name, id, statemachine.Encode(nil, &seen))
}

// ETag returns the key's tag, which changes with its settings and its secret.
func (k *Key) ETag() ETag { return etag("key", k.Name, k.ID, k.Hash, k.Revision) }

// ETag returns the snapshot's tag.
func (s *Snapshot) ETag() ETag { return etag("snapshot", s.Name, uint64(s.TS)) }

// ETag returns the schedule's tag.
func (s *Schedule) ETag() ETag { return etag("schedule", s.Name, s.Created.UnixNano()) }

// doomed returns the tag of what a command would delete or change, or "" if nothing has that name.
func (m *Machine) doomed(c *Command) ETag {
	switch {
	case c.DeleteTable != "" && m.table(c.DeleteTable) != nil:
		return m.table(c.DeleteTable).ETag()
	case c.AlterTable != nil && m.table(c.AlterTable.Name) != nil:
		return m.table(c.AlterTable.Name).ETag()
	case c.DeleteKey != "" && m.keyNamed(c.DeleteKey) != nil:
		return m.keyNamed(c.DeleteKey).ETag()
	case c.changedKey() != "" && m.keyNamed(c.changedKey()) != nil:
		return m.keyNamed(c.changedKey()).ETag()
	case c.DeleteSnapshot != "" && m.liveSnapshot(c.DeleteSnapshot) != nil:
		return m.liveSnapshot(c.DeleteSnapshot).ETag()
	case c.DeleteSource != "" && m.Catalog.Source(c.DeleteSource) != nil:
		return m.Catalog.Source(c.DeleteSource).ETag()
	case c.DeleteSchedule != "" && m.Catalog.Schedule(c.DeleteSchedule) != nil:
		return m.Catalog.Schedule(c.DeleteSchedule).ETag()
	}
	return ""
}

// deletionKey is where it is recorded that an API key has deleted an object by its tag. The record makes the
// same key's next such deletion a repeat, which succeeds. To any other key the tag is one that does not match.
func deletionKey(by KeyID, s Subject, tag ETag) string {
	return fmt.Sprintf("%s%d %s %s", doneSpace, by, s, tag)
}

// hasDeleted reports whether a deletion by tag is a repeat of one that was made.
func (m *Machine) hasDeleted(c *Command) bool {
	if c.Origin == nil || c.Origin.IfMatch == nil || slices.Contains(c.Origin.IfMatch, m.doomed(c)) && m.doomed(c) != "" {
		return false
	}
	s, deletes := c.Subject()
	return deletes && slices.ContainsFunc(c.Origin.IfMatch, func(tag ETag) bool { return m.store.Get(deletionKey(c.Origin.Key, s, tag)) != nil })
}
