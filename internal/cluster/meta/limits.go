package meta

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
)

// PageBytes is about the most of anything that grows with the cluster to go in one message or entry.
// Those share their links with Raft and with live requests, and a heartbeat has little time to be answered.
const PageBytes = 256 << 10

// Every node holds the whole catalog, so it has limits. The leader checks them before it proposes. The machine
// must not, since it would then refuse what an older log has granted.
const (
	maxDefinedBytes = 32 << 20 // of tables, keys and schedules
	maxPinnedBytes  = 16 << 20 // of pins and named snapshots
)

func sizeOf[T any, P interface {
	*T
	Msgsize() int
}](items []T) (bytes int) {
	for i := range items {
		bytes += P(&items[i]).Msgsize()
	}
	return bytes
}

// Defines returns the size of the table, load, key or schedule that a command creates or changes, or zero.
func (c *Command) Defines() int {
	switch {
	case c.CreateTable != nil:
		return c.CreateTable.Definition.Msgsize()
	case c.AlterTable != nil:
		return 2 * c.AlterTable.Msgsize() // in the definition, and in the evolution
	case c.BeginLoad != nil:
		return c.BeginLoad.Msgsize()
	case c.BeginRestore != nil:
		return c.BeginRestore.Msgsize()
	case c.FinishRestore != nil:
		return c.FinishRestore.Msgsize()
	case c.CreateKey != nil:
		return c.CreateKey.Msgsize()
	case c.ChangeKey != nil:
		return c.ChangeKey.Msgsize()
	case c.OpenSource != nil:
		return c.OpenSource.Msgsize()
	case c.CreateSchedule != nil:
		return c.CreateSchedule.Msgsize()
	}
	return 0
}

// RoomFor refuses a command that would take the catalog past its limit. pending is the size of all that is being created, this included.
// A command whose name is taken adds nothing, and is left to get its usual answer.
func (m *Machine) RoomFor(c *Command, pending int) *Result {
	switch all := &m.Catalog; {
	case c.CreateTable != nil && m.table(c.CreateTable.Definition.Name) != nil:
	case c.CreateKey != nil && find(all.Keys, func(k Key) bool { return k.Name == c.CreateKey.Name }) != nil:
	case c.BeginRestore != nil && m.hasBegun(c.BeginRestore):
	case c.OpenSource != nil && all.Source(c.OpenSource.Name) != nil:
	case c.ChangeKey != nil && !m.enlarges(c.ChangeKey):
	case c.CreateSchedule != nil && all.Schedule(c.CreateSchedule.Name) != nil:
	case sizeOf(all.Tables)+sizeOf(all.Closing)+sizeOf(all.Loads)+sizeOf(all.Keys)+sizeOf(all.Schedules)+sizeOf(all.Sources)+pending > maxDefinedBytes:
		return new(failure(base.BadRequest, "the definitions of the cluster's tables, keys and schedules would pass their limit of %d MiB: delete some first", maxDefinedBytes>>20))
	}
	return nil
}

// RoomForPin refuses a new instant while those that are held fill their part of the catalog.
func (c *Catalog) RoomForPin() *Result {
	if sizeOf(c.Pins)+sizeOf(c.Snapshots) > maxPinnedBytes {
		return new(failure(base.Busy, "the lists of tables in the live exports and snapshots are at their limit of %d MiB", maxPinnedBytes>>20))
	}
	return nil
}

// maxExportsEver bounds the records that a partner can leave in the meta group. They are kept for good, and only an admin makes keys.
const maxExportsEver = 1_000_000

func exportCountKey(owner KeyID) string {
	return string(binary.BigEndian.AppendUint64([]byte(exportCountSpace), uint64(owner)))
}

// exportsMadeBy returns how many exports have been counted against a key.
func (m *Machine) exportsMadeBy(owner KeyID) uint64 {
	count, _ := binary.Uvarint(m.store.Get(exportCountKey(owner))) // zero if there is no record
	return count
}

// countExport counts a partner's export, unless an earlier release logged it. Such a log must replay as it did.
func (m *Machine) countExport(owner KeyID) {
	if m.KeepTables && m.key(owner).Role == Partner {
		m.store.Set(exportCountKey(owner), binary.AppendUvarint(nil, m.exportsMadeBy(owner)+1))
	}
}
