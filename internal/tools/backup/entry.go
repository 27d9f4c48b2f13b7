package backup

// This file has the rules of a continuous backup's journal, with no I/O and no clock.

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const (
	// A table is copied afresh once its changes are as large as its copy, and at least leastChanges, or its copy is longestChain entries old,
	// or older than 1/copiesPerKeep of the time for which instants are kept. That bounds what a restore reads, and what is kept only for its sake.
	leastChanges, longestChain, copiesPerKeep = 16 << 20, 10_000, 4
	// copiesAtOnce is how many tables are copied beside the rounds.
	copiesAtOnce = 8
)

// entry is one step of a journal. Whoever creates the next one is the backup's writer.
type entry struct {
	Backup   string `json:"backup"` // its id
	Number   uint64 `json:"number"` // from 1
	Previous string `json:"previous_sha256,omitempty"`
	Writer   string `json:"writer"` // the run that wrote it
	// Takeover says that a run begins here. Such an entry has no files, and repeats the instant before it, if there is one.
	Takeover bool `json:"takeover,omitempty"`
	// Terms are those of the run that wrote it. Release 0.6 wrote none.
	Terms terms `json:"terms,omitzero"`

	Round      uint64           `json:"round,omitempty"`
	Snapshot   string           `json:"snapshot,omitempty"`
	SnapshotTS client.Timestamp `json:"snapshot_ts,string,omitempty"`
	moment
	// Reached is the latest time of any earlier entry. It is after this one's if the clocks have stepped back.
	Reached time.Time `json:"reached,omitzero"`

	Settings       settingsFile `json:"settings,omitzero"`
	Tables         []link       `json:"tables,omitempty"`
	MissingSources []string     `json:"missing_sources,omitempty"` // as in [Manifest]
	// Whole is the last earlier instant that lacked no source, if that is known.
	Whole time.Time `json:"whole,omitzero"`
	// SealedChecksums has those of the tables, if the backup is encrypted. Their own are then zero.
	SealedChecksums []byte `json:"sealed_checksums,omitempty"`

	// Copying is the entry at whose instant some tables are being copied beside the rounds, or zero.
	Copying uint64 `json:"copying,omitempty"`
	retention

	sha256 string
}

// retention says what pruning may have taken. Both are zero until there is an instant.
type retention struct {
	Oldest uint64 `json:"oldest,omitempty"` // the first entry that can be restored
	Needed uint64 `json:"needed,omitempty"` // the first that it, or any later one, needs
}

// mark is an entry's number with its time.
type mark struct {
	Entry uint64    `json:"entry"`
	Time  time.Time `json:"time"`
}

// settingsFile has the keys, schedules and drops. An entry whose settings are unchanged may list an earlier one's.
type settingsFile struct {
	mark
	File
}

// link is a table at an entry's instant: the copy of the instant Base, with the changes of each later entry up to this one.
type link struct {
	Name       string                 `json:"name"`
	SnapshotTS client.Timestamp       `json:"snapshot_ts,string"`
	Source     *client.SourcePosition `json:"source,omitempty"`
	totals
	Base      mark  `json:"base"`
	BaseBytes int64 `json:"base_bytes"`
	Changed   int64 `json:"changed_bytes,omitempty"` // since Base

	// Copy is only in the first entry that has this Base.
	Copy    *Table      `json:"copy,omitempty"`
	Changes []TablePart `json:"changes,omitempty"` // since the instant before
}

// totals are of a table's NDJSON.
type totals struct {
	Rows     int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum uint64 `json:"checksum,string"`
	// Estimated says that only Rows is known, as it is soon after a change of columns.
	Estimated bool `json:"estimated,omitempty"`
}

func (t *totals) add(more totals) {
	t.Rows, t.Bytes, t.Checksum = t.Rows+more.Rows, t.Bytes+more.Bytes, t.Checksum+more.Checksum
}

func (t *totals) allow(made totals) bool { return made == *t || t.Estimated && made.Rows == t.Rows }

func (e *entry) mark() mark { return mark{e.Number, e.Time} }

func (e *entry) hasInstant() bool { return e.Oldest != 0 }

// lastWhole returns the last instant up to this one that lacks no source, or zero.
func (e *entry) lastWhole() time.Time {
	if e.MissingSources == nil {
		return e.Time
	}
	return e.Whole
}

func (e *entry) hasSource(name string) bool {
	return slices.ContainsFunc(e.Tables, func(l link) bool { return l.Source != nil && l.Source.Name == name })
}

func (e *entry) link(table string) *link {
	if i := slices.IndexFunc(e.Tables, func(l link) bool { return l.Name == table }); i >= 0 {
		return &e.Tables[i]
	}
	return nil
}

// needs returns the first entry that a restore of this one reads. No later entry needs an earlier one.
func (e *entry) needs() uint64 {
	first := e.Settings.Entry
	for _, l := range e.Tables {
		first = min(first, l.Base.Entry)
	}
	return first
}

// successor returns the next entry, but for its instant.
func (e *entry) successor(writer string) entry {
	reached := slices.MaxFunc([]time.Time{e.Reached, e.Time}, time.Time.Compare)
	return entry{Backup: e.Backup, Number: e.Number + 1, Previous: e.sha256, Writer: writer, Terms: e.Terms, Reached: reached, Whole: e.lastWhole(), Copying: e.Copying, retention: e.retention}
}

// takeover returns the entry with which a run begins.
func (e *entry) takeover(writer string) entry {
	next := e.successor(writer)
	next.Takeover, next.Copying = true, 0
	next.Round, next.Snapshot, next.SnapshotTS, next.moment, next.Settings = e.Round, e.Snapshot, e.SnapshotTS, e.moment, e.Settings
	next.MissingSources = e.MissingSources
	for _, l := range e.Tables {
		l.Copy, l.Changes = nil, nil
		next.Tables = append(next.Tables, l)
	}
	return next
}

// retain moves the start of what is kept, which never goes back.
func (e *entry) retain(kept retention) {
	if !e.hasInstant() {
		e.retention = retention{e.Number, e.Number}
	} else if kept.Oldest > e.Oldest {
		e.retention = kept
	}
}

// beginWith makes a link the first of a chain.
func (l *link) beginWith(whole Table, at mark) {
	_, bytes, _ := sumOf(whole.Parts)
	l.Base, l.BaseBytes, l.Changed, l.Copy = at, bytes, 0, &whole
}

// follow makes a link the next after another.
func (l *link) follow(before *link, changes []TablePart) {
	_, bytes, _ := sumOf(changes)
	l.Base, l.BaseBytes, l.Changed = before.Base, before.BaseBytes, before.Changed+bytes
	l.Changes = slices.DeleteFunc(changes, func(p TablePart) bool { return p.Rows == 0 })
}

// adopt shortens a table's chain by a copy of an earlier entry's instant, unless the chain has begun again since then.
func (e *entry) adopt(whole Table, of *entry) {
	name := whole.Definition.Name
	if l, then := e.link(name), of.link(name); l != nil && l.Base.Entry == then.Base.Entry {
		changed := l.Changed - then.Changed
		l.beginWith(whole, of.mark())
		l.Changed = changed
	}
}

// isStale reports whether what an earlier entry stored should be stored again.
func (e *entry) isStale(stored mark, keep time.Duration) bool {
	return e.Number-stored.Entry >= longestChain || e.Time.Sub(stored.Time).Abs() > keep/copiesPerKeep
}

// dueForCopies returns the tables to copy at the entry's instant, those with the oldest copies first.
func (e *entry) dueForCopies(keep time.Duration) (names []string) {
	for _, l := range slices.SortedStableFunc(slices.Values(e.Tables), func(a, b link) int { return cmp.Compare(a.Base.Entry, b.Base.Entry) }) {
		if len(names) < copiesAtOnce && (l.Changed >= max(l.BaseBytes, leastChanges) || e.isStale(l.Base, keep)) {
			names = append(names, l.Name)
		}
	}
	return names
}

// tableAt returns a table's copy and changes, given some consecutive entries that end with the one to restore. It reports whether they have the copy.
func tableAt(entries []entry, name string) (t Table, found bool) {
	last := entries[len(entries)-1].link(name)
	var changes [][]TablePart
	for i := range entries {
		l := entries[i].link(name)
		if l == nil || entries[i].Number < last.Base.Entry {
			continue
		}
		if l.Copy != nil && l.Base.Entry == last.Base.Entry {
			t, found = *l.Copy, true
		}
		if entries[i].Number > last.Base.Entry && l.Changes != nil {
			changes = append(changes, l.Changes)
		}
	}
	t.Source, t.changes, t.totals = last.Source, changes, &last.totals
	return t, found
}
