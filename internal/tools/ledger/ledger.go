// Package ledger makes up a table of accounts, in one of several shapes, for benchmarks and demos.
//
// A row is a pure function of the seed, its id, its revision and its balance, so a table of any size
// can be rendered again without being stored. Keys sort as ids do, whatever their shape.
//
// The package writes rows with its own code, not with the server's: it is the reference that
// exports are checked against.
package ledger

import (
	"cmp"
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// KeyShape is the form of the primary key.
type KeyShape string

// The key shapes.
const (
	IntKey       KeyShape = "int"       // id
	StringKey    KeyShape = "string"    // id, as text such as "acct-000000000042"
	UUIDKey      KeyShape = "uuid"      // id, as a UUID that rises with it
	CompositeKey KeyShape = "composite" // tenant, id
)

// Limits on a [Spec].
const (
	MinRows  = 100
	MaxRows  = 100_000_000_000
	MinWidth = 240
	MaxWidth = 900_000 // so that the widest row, an eighth above the mean, fits in 1 MiB
)

// Spec describes a ledger.
type Spec struct {
	Seed  uint64   `json:"seed"`
	Rows  int64    `json:"rows"`  // at the start
	Width int      `json:"width"` // the mean length of an NDJSON line. Every shape but the ledger has its own, which New sets
	Key   KeyShape `json:"key"`
	Shape Shape    `json:"shape,omitempty"` // the ledger if empty
	// SkewedTenants, if not 0, is how many tenants there are, of which the first has a quarter of the rows. Otherwise there are 1,000 of equal size.
	SkewedTenants int `json:"skewed_tenants,omitempty"`
}

// Ledger renders the rows of one [Spec]. It is safe for concurrent use.
type Ledger struct {
	Spec
	columns      []column
	tenantBounds []float64 // nil unless they are skewed
}

// New returns the ledger that spec describes.
func New(spec Spec) (*Ledger, error) {
	switch {
	case spec.Rows < MinRows || spec.Rows > MaxRows:
		return nil, fmt.Errorf("a ledger has %d to %d rows, not %d", MinRows, MaxRows, spec.Rows)
	case spec.Width < MinWidth || spec.Width > MaxWidth:
		return nil, fmt.Errorf("a row is %d to %d bytes wide, not %d", MinWidth, MaxWidth, spec.Width)
	case spec.Key != IntKey && spec.Key != StringKey && spec.Key != UUIDKey && spec.Key != CompositeKey:
		return nil, fmt.Errorf("unknown key shape %q: use int, string, uuid or composite", spec.Key)
	case spec.Shape == Tasks && spec.Key != IntKey:
		return nil, fmt.Errorf("tasks have int keys, not %s", spec.Key)
	case spec.SkewedTenants < 0 || spec.SkewedTenants > MaxTenants:
		return nil, fmt.Errorf("a ledger has at most %d tenants, not %d", MaxTenants, spec.SkewedTenants)
	}
	spec.Shape = cmp.Or(spec.Shape, Accounts)
	memoLen := new(int)
	l := &Ledger{Spec: spec, columns: spec.Shape.columns(memoLen)}
	if l.columns == nil {
		return nil, fmt.Errorf("unknown shape %q: use ledger, tickets, events, orders, features, articles or tasks", spec.Shape)
	}
	if spec.SkewedTenants > 0 {
		l.tenantBounds = skewedBounds(spec.SkewedTenants)
	}
	if spec.Shape == Accounts {
		*memoLen = spec.Width - l.meanWidth(64)
	} else {
		l.Width = l.meanWidth(2048)
	}
	return l, nil
}

func (l *Ledger) meanWidth(samples int64) int {
	var line []byte
	sum := 0
	for i := range samples {
		line = l.AppendJSON(line[:0], l.Row(i*l.End()/samples, 0))
		sum += len(line) + len("\n")
	}
	return sum / int(samples)
}

// Table returns the definition of a table that holds the ledger.
func (l *Ledger) Table(name string) schema.Definition {
	def := schema.Definition{Name: name, PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64},
		{Name: "revision", Type: schema.Int64},
		{Name: BalanceColumn, Type: schema.Int64},
		{Name: TenantColumn, Type: schema.String},
	}}
	for _, c := range l.columns {
		if !c.hidden {
			def.Columns = append(def.Columns, c.Column)
		}
	}
	switch l.Key {
	case StringKey:
		def.Columns[0].Type = schema.String
	case UUIDKey:
		def.Columns[0].Type = schema.UUID
	case CompositeKey:
		def.PrimaryKey = []string{TenantColumn, "id"}
	}
	return def
}

// BalanceColumn is the column that transfers add to.
const BalanceColumn = "balance"

// Row is all that distinguishes one row of a ledger from another.
type Row struct {
	ID       int64
	Revision uint32 // 0 at the start; the other columns follow from it
	Balance  int64
}

// Row returns a row with the opening balance of its revision.
func (l *Ledger) Row(id int64, revision uint32) Row {
	if l.Shape == Tasks {
		return Row{ID: id, Revision: revision, Balance: taskBalance}
	}
	r := l.random(id, revision)
	return Row{ID: id, Revision: revision, Balance: int64(r.below(100_000_000))}
}

// Ids come in groups. Most of a group are accounts, which always exist, so a transfer never fails.
// The last two are transient, for inserts and deletes in mid-table: one starts present, one absent.
const (
	groupIDs        = 32
	groupAccounts   = 30
	groupTransients = groupIDs - groupAccounts
)

// groupRows returns how many of a group's rows exist at the start. Tasks have no gaps.
func (l *Ledger) groupRows() int64 {
	if l.Shape == Tasks {
		return groupIDs
	}
	return groupIDs - 1
}

// ID returns the id of the nth row at the start.
func (l *Ledger) ID(n int64) int64 { return n/l.groupRows()*groupIDs + n%l.groupRows() }

// End returns an id above those of all rows at the start.
func (l *Ledger) End() int64 { return l.ID(l.Rows) }

// Initial reports whether a row exists at the start.
func (l *Ledger) Initial(id int64) bool { return id < l.End() && id%groupIDs < l.groupRows() }

// IsAccount reports whether a row is one of those that are never deleted.
func (l *Ledger) IsAccount(id int64) bool { return id < l.End() && id%groupIDs < groupAccounts }

// Accounts returns the number of accounts.
func (l *Ledger) Accounts() int64 {
	return l.Rows/l.groupRows()*groupAccounts + min(l.Rows%l.groupRows(), groupAccounts)
}

// Account returns the id of the nth account.
func (l *Ledger) Account(n int64) int64 { return n/groupAccounts*groupIDs + n%groupAccounts }

// Transients returns the number of ids, spread among the accounts, whose rows may come and go.
func (l *Ledger) Transients() int64 { return l.Rows / l.groupRows() * groupTransients }

// Transient returns the nth of those ids.
func (l *Ledger) Transient(n int64) int64 {
	return n/groupTransients*groupIDs + groupAccounts + n%groupTransients
}
