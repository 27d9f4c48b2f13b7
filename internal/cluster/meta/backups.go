package meta

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A continuous backup takes a snapshot of every table in each of its rounds, and may have thousands of those a day. So its snapshots and their exports
// leave no record when they end, and hold up no table's deletion. One number for each backup, its latest round, is what keeps a late duplicate from doing harm.

// BackupsSince is the first version that has continuous backups.
const BackupsSince base.Version = 6

// BorrowingSince is the version from which an export of a round's snapshot leaves a record unless its backup asked for it.
const BorrowingSince base.Version = 7

const (
	maxBackups = 256
	// roundPrefix begins the names of the rounds' snapshots. No user's name has a slash.
	roundPrefix = "backup/"
	// settingsSpace has the [Settings] of each pin that keeps them.
	settingsSpace = historySpace + "settings at "
)

// Backup is a continuous backup, as it last described itself.
type Backup struct {
	ID       string
	Location string // for people
	Interval time.Duration
	Round    uint64    // the only one that may take a snapshot
	Covered  time.Time // the last instant that it has stored, or zero
	Since    time.Time // when the cluster first heard of it
	Key      KeyID     `msg:",omitempty" since:"7"` // that last advanced it
}

// AdvanceBackup moves a backup on to a round, and ends the snapshots of all others but one.
type AdvanceBackup struct {
	Backup Backup
	Keep   uint64 // the round of its last instant
}

// Settings are the keys and schedules of an instant, and the tables that there were.
type Settings struct {
	Tables    []base.TableID
	Keys      []Key
	Schedules []Schedule
}

// RoundName returns the name of a round's snapshot.
func RoundName(backup string, round uint64) string {
	return fmt.Sprintf("%s%s/%d", roundPrefix, backup, round)
}

// IsRound reports whether a snapshot's name is that of a continuous backup's round.
func IsRound(snapshot string) bool { return strings.HasPrefix(snapshot, roundPrefix) }

// IsBackupsOwn reports whether a continuous backup took an export itself.
func (e *Export) IsBackupsOwn() bool { return IsRound(e.Snapshot) && !e.Borrowed }

// RunsBackupOf reports whether a key runs the continuous backup to which a snapshot belongs.
func (c *Catalog) RunsBackupOf(key KeyID, snapshot string) bool {
	id, _ := roundOf(snapshot)
	return slices.ContainsFunc(c.Backups, func(b Backup) bool { return b.ID == id && b.Key == key })
}

// roundOf is the inverse of [RoundName], and ignores what follows the number. The backup is "" for a name of any other form.
func roundOf(snapshot string) (backup string, round uint64) {
	if IsRound(snapshot) {
		_, _ = fmt.Sscan(strings.ReplaceAll(snapshot[len(roundPrefix):], "/", " "), &backup, &round) // no backup has round zero
	}
	return backup, round
}

// TakesRound reports whether a claim is for a round's snapshot.
func (c *Claim) TakesRound() bool { return c.Snapshot != nil && IsRound(c.Snapshot.Name) }

// IsForPresentRound reports whether a claim is for the snapshot of the round that a backup is in, or for an export of that.
func (m *Machine) IsForPresentRound(c Claim) bool {
	if c.Export != nil {
		return IsRound(c.Export.Snapshot) && m.vetRound(c.Export.Snapshot) == nil
	}
	return c.TakesRound()
}

func (m *Machine) backup(id string) *Backup {
	return find(m.Catalog.Backups, func(b Backup) bool { return b.ID == id })
}

func (m *Machine) advanceBackup(c *AdvanceBackup) Result {
	next, known := c.Backup, m.backup(c.Backup.ID)
	switch {
	case known == nil && len(m.Catalog.Backups) >= maxBackups:
		return failure(base.BadRequest, "the cluster is at its limit of %d continuous backups: delete those that have stopped", maxBackups)
	case known == nil:
		m.Catalog.Backups = append(m.Catalog.Backups, next)
	case known.Round > next.Round:
		return failure(base.ConditionFailed, "backup %s is in round %d already", known.ID, known.Round)
	default:
		next.Since = known.Since
		*known = next
	}
	m.endSnapshots(base.EndReleased, func(s Snapshot) bool {
		backup, round := roundOf(s.Name)
		return backup == next.ID && round != next.Round && round != c.Keep
	})
	m.changed()
	return Result{}
}

func (m *Machine) deleteBackup(id string) Result {
	if m.backup(id) == nil {
		return failure(base.NotFound, "there is no continuous backup %q", id)
	}
	isOwn := func(snapshot string) bool {
		backup, _ := roundOf(snapshot)
		return backup == id
	}
	m.Catalog.Backups = slices.DeleteFunc(m.Catalog.Backups, func(b Backup) bool { return b.ID == id })
	m.endSnapshots(base.EndReleased, func(s Snapshot) bool { return isOwn(s.Name) })
	m.endExports(base.EndReleased, func(e Export) bool { return isOwn(e.Snapshot) })
	m.changed()
	return Result{}
}

func (m *Machine) vetRound(snapshot string) *Result {
	id, round := roundOf(snapshot)
	if b := m.backup(id); b == nil || b.Round != round {
		return new(failure(base.ConditionFailed, "backup %s is not in round %d", id, round))
	}
	return nil
}

// giveUpTable takes a table that is about to be deleted out of the rounds' snapshots and its source's hold, and ends the rounds' exports of it. It does nothing if anyone else holds the table.
func (m *Machine) giveUpTable(name string) *Result {
	holdYields := m.Format >= yieldingHoldsSince && m.hold(m.Catalog.OwnerOf(name)) != nil
	if len(m.Catalog.Backups) == 0 && !holdYields {
		return nil
	}
	yields := func(s Snapshot) bool { return IsRound(s.Name) || s.Hold && holdYields }
	named := func(id base.TableID) bool { return m.pinnedTable(id).Definition.Name == name }
	switch {
	case slices.ContainsFunc(m.Catalog.Snapshots, func(s Snapshot) bool { return !yields(s) && slices.ContainsFunc(s.Tables, named) }),
		slices.ContainsFunc(m.Catalog.Exports, func(e Export) bool { return e.Ended == "" && !IsRound(e.Snapshot) && e.TableName == name }):
		return nil
	case slices.ContainsFunc(m.Catalog.Pins, func(p Pin) bool {
		return !p.Ready && slices.ContainsFunc(p.Tables, func(t PinnedTable) bool { return named(t.Table) })
	}):
		return new(failure(base.Unavailable, "an instant of table %q is being pinned: try again", name))
	}
	for i := range m.Catalog.Snapshots {
		s := &m.Catalog.Snapshots[i]
		s.Tables = slices.DeleteFunc(slices.Clone(s.Tables), named)
	}
	m.endExports(base.EndReleased, func(e Export) bool { return e.TableName == name })
	m.trimPins()
	return nil
}

func settingsKey(ts base.Timestamp) string { return settingsSpace + strconv.FormatUint(uint64(ts), 10) }

// keepSettings goes with the cut of a pin, so that a change of a key is on the same side of the instant as the writes around it.
func (m *Machine) keepSettings(p *Pin) {
	s := Settings{Keys: m.Catalog.Keys, Schedules: m.Catalog.Schedules}
	for _, t := range m.Catalog.Tables {
		s.Tables = append(s.Tables, t.ID)
	}
	p.HasSettings = true
	m.store.Set(settingsKey(p.TS), statemachine.Encode(nil, &s))
}

func (m *Machine) dropSettings(p Pin) {
	if p.HasSettings {
		m.store.Delete(settingsKey(p.TS))
	}
}

// SettingsAt returns those of a round's instant, or nil if that is no longer pinned.
func (m *Machine) SettingsAt(ts base.Timestamp) *Settings {
	s := new(Settings)
	if !m.load(settingsKey(ts), s) {
		return nil
	}
	return s
}

// Age returns for how long the backup has covered nothing new.
func (b *Backup) Age(now time.Time) time.Duration {
	if b.Covered.IsZero() {
		return max(now.Sub(b.Since), 0)
	}
	return max(now.Sub(b.Covered), 0)
}
