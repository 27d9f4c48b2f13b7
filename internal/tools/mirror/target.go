package mirror

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// Target is a place that holds a copy of some tables. A [Job] calls Open, then the other methods one at a time, and then Close.
// After an error that is [ErrUnreachable] or [ErrInUse] it may call Open again, with no Close before. It calls Close even if Open has failed.
type Target interface {
	// Format names the text that the target takes: "csv" or "ndjson".
	Format() string
	// Open keeps other syncs out until Close. It returns the copy that the target holds, or the zero value, and the last memo.
	Open(ctx context.Context) (Copy, Memo, error)
	// Note replaces the memo durably. Readers do not see it.
	Note(ctx context.Context, memo Memo) error
	// Intact reports whether the copy that Open returned is still as it was published, and in the form that is wanted now.
	Intact(ctx context.Context) (bool, error)
	// Take replaces the target's copy by the order's, in one step, and returns the copy that it then holds.
	// That may be the earlier one if the order is of the present, and every row has proved to be the same.
	// The caller keeps the exports alive, and ends them.
	Take(ctx context.Context, order *Order) (Copy, error)
	// Settle removes what the copy that the target holds has made needless, and returns variables for the command of --then, as NAME=value.
	// It is called at the end of every run that succeeds, whether or not that has published anything.
	// A [Keeper] leaves so many copies, with the current one.
	Settle(ctx context.Context, keep int) (env []string, err error)
	// Lend has the processes that start before end is called keep other syncs out too. Unless end takes that back, they do so for as long as any of them lives.
	Lend() (end func(takeBack bool), err error)
	Close() error
}

// Keeper is a [Target] that keeps earlier copies.
type Keeper interface {
	// HasMoreThan reports whether keeping only so many would remove any, of the tables that it holds or of some others.
	HasMoreThan(ctx context.Context, copies int, tables []string) (bool, error)
}

// Session is a [Target] that keeps other machines' syncs out only for as long as a connection lasts.
type Session interface {
	// Ping fails if the target must be opened again.
	Ping(ctx context.Context) error
}

// A target's errors wrap these.
var (
	// ErrUnfit says that the target cannot take a table as that now is, and that only a person can change that.
	ErrUnfit = errors.New("the target cannot take the copy")
	// ErrUnreachable says that the target may answer later.
	ErrUnreachable = errors.New("the target cannot be reached")
	// ErrUnfinished comes with another error, and says that the target has the new rows all the same.
	ErrUnfinished = errors.New("the new rows are in place, but the new tables and columns lack their names until the next run")
	// ErrInUse says that another sync has the target open, or has left its command running.
	ErrInUse = errors.New("another tidemark sync or its command is using the target")
)

// Copy describes some tables at one instant. A target stores it with them.
type Copy struct {
	// ID tells it from every other copy, even of the same instant.
	ID           string                 `json:"copy,omitempty"`
	SnapshotTS   client.Timestamp       `json:"snapshot_ts,string"`
	SnapshotTime time.Time              `json:"snapshot_time,omitzero"`
	Snapshot     string                 `json:"snapshot,omitempty"`
	LateSeconds  float64                `json:"late_s,omitzero"`
	Source       *client.SourcePosition `json:"source,omitempty"`
	Tables       []Table                `json:"tables"`
}

// Table describes one table of a copy. Bytes, Checksum and SliceID are its export's.
type Table struct {
	Table    string        `json:"table"`
	Rows     int64         `json:"rows"`
	Bytes    int64         `json:"bytes"`
	Checksum string        `json:"checksum"`
	SliceID  string        `json:"slice_id,omitempty"`
	Schema   *client.Table `json:"schema,omitempty"`
}

// Resembles reports whether two tables have the same name, columns and totals. Their rows may still differ, since changes can cancel in a checksum.
func (t Table) Resembles(other Table) bool {
	t.SliceID = other.SliceID
	return reflect.DeepEqual(t, other)
}

// Is reports whether two tables of one instant are known to have the same rows. A grant can change, so that takes the same slice.
func (t Table) Is(other Table) bool {
	return t.SliceID != "" && t.SliceID == other.SliceID && t.Resembles(other)
}

// MayStandFor reports whether a target that holds the copy need not publish another, once their rows have been found to be the same.
// A snapshot is always published once, since readers go by its name.
func (c Copy) MayStandFor(next Copy) bool {
	return next.Snapshot == "" || next.SnapshotTS == c.SnapshotTS
}

func copyOf(id string, exports []client.Export) Copy {
	first := exports[0]
	c := Copy{ID: id, SnapshotTS: first.SnapshotTS, SnapshotTime: first.SnapshotTime, Snapshot: first.Snapshot, LateSeconds: first.LateSeconds, Source: first.Source}
	for _, e := range exports {
		c.Tables = append(c.Tables, Table{e.Table, e.Rows, e.Bytes, e.Checksum, e.SliceID, e.Schema})
	}
	return c
}

// has reports whether the copy is known to have a table of some instant.
func (c Copy) has(instant client.Timestamp, table Table) bool {
	return c.SnapshotTS == instant && slices.ContainsFunc(c.Tables, table.Is)
}

func (c Copy) sameAs(other Copy) bool {
	return len(c.Tables) == len(other.Tables) && !slices.ContainsFunc(other.Tables, func(t Table) bool { return !c.has(other.SnapshotTS, t) })
}

// haveOneGrant reports whether nothing shows that two sets of exports were made under different grants.
// A node of release 0.5 gives no revision, and conditions then show only at one instant.
func haveOneGrant(earlier, later []client.Export) bool {
	c, other := copyOf("", earlier), copyOf("", later)
	if later[0].KeyRevision > earlier[0].KeyRevision {
		return false
	} else if c.SnapshotTS == other.SnapshotTS {
		return slices.EqualFunc(c.Tables, other.Tables, func(a, b Table) bool { return a.Is(b) || a.Resembles(b) && (a.SliceID == "" || b.SliceID == "") })
	}
	return slices.EqualFunc(c.Tables, other.Tables, func(a, b Table) bool { return reflect.DeepEqual(a.Schema, b.Schema) })
}

// Memo is what one run leaves for the next. A target only stores it, as JSON.
type Memo struct {
	// Key is the idempotency key of the last request for exports, and the ID of the copy that they make. It is empty once they have been ended.
	Key      string                 `json:"idempotency_key,omitempty"`
	Requests []client.ExportRequest `json:"requests,omitempty"`
	Exports  []string               `json:"exports,omitempty"`
	// Delivered says that the target holds what those exports have, and that it only remains to end them.
	Delivered bool `json:"delivered,omitempty"`
	// ThenAfter, unless it is nil, says that the command of --then is owed once the target holds a copy with any other ID.
	ThenAfter *string `json:"then_after,omitempty"`
	// Keep is how many copies stay, or zero if that is not known.
	Keep int `json:"keep,omitempty"`
}

// Order is a copy that a target is to take.
type Order struct {
	// Copy describes it, and Held the one that it replaces.
	Copy, Held Copy
	// Exports are active, and in the order of Copy.Tables.
	Exports []client.Export
	// Jobs has one for each export, with its client, request, limit and callbacks. The target adds the container and the base.
	Jobs []pull.Job
	// Sums may be filled in by the target, for each export, so that the cluster's record of the delivery has its SHA-256.
	Sums []pull.Sums
}

// Holds reports whether the target was given that table of the order before. It must still check that it has not been altered since.
func (o *Order) Holds(i int) bool { return o.Held.has(o.Copy.SnapshotTS, o.Copy.Tables[i]) }
