package changes

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

const (
	// A long transaction is handed on in pieces of about this size.
	pieceRows, pieceBytes = 1024, 512 << 10
	// changeBytes is about what a change takes in memory besides its row.
	changeBytes = 160
	// unsentBytes is allowed for a row that has yet to be read from elsewhere.
	unsentBytes = 128 << 10
	slabBytes   = 64 << 10
	keyFlag     = 1
)

// MarkPrefix tells followers' marks from the other messages in PostgreSQL's log.
const MarkPrefix = "tidemark"

// Change is what a statement did to one row.
type Change struct {
	Table *Table
	// Old is the row's key before, and Key its key afterwards. Each is empty if there is no such row.
	Old, Key string
	// Row is nil if it is deleted, or has a value that the cluster cannot hold.
	Row schema.Row
	// Kept has the columns whose values were not sent. They are null in Row.
	Kept []int
}

// Piece is a transaction or a part of one. One without an XID only says that the stream has come to End.
type Piece struct {
	XID uint32
	// Time is that of the commit. It is zero if that was replicated from another server, since the stream then has only that server's time.
	Time time.Time
	// Reach is the first position that has the transaction.
	Reach LSN
	// End is the position after the transaction, or zero if another piece of it follows.
	End     LSN
	Changes []Change
	// Truncated has the tables that are emptied after those changes.
	Truncated []*Table
	// Rows is the most keys that the changes write, and Bytes about the memory that they take.
	Rows, Bytes int
	// Mark is the text of a follower's mark, in a stream that has asked for those.
	Mark string
	// Gap, if it is set, ends the stream.
	Gap *Gap
}

// IsUndated reports whether it is of a transaction whose time is not known.
func (p Piece) IsUndated() bool { return p.XID != 0 && p.Time.IsZero() }

// Gap says that the stream does not tell what has become of a table's rows.
type Gap struct {
	Table string
	Cause string
}

func (g *Gap) Error() string { return fmt.Sprintf("table %q %s", g.Table, g.Cause) }

// relation is a table as the stream describes it.
type relation struct {
	message *pglogrepl.RelationMessage
	// converter is set once a change needs it, and the message has been checked.
	converter *Converter
}

// Decoder reads the messages of pgoutput's first protocol, in which each transaction comes whole and after its commit.
type Decoder struct {
	tables    map[uint32]*Table
	holding   map[uint32]*Table // by the relations that hold their rows
	relations map[uint32]*relation

	piece     Piece
	open      bool
	described uint32 // by the last message. Before a partition's first change, that is the partition, although the change names its root.
	old, new  [][]byte
	slab      []byte
}

// NewDecoder returns a decoder for a new connection.
func NewDecoder(tables []*Table) *Decoder {
	d := &Decoder{tables: map[uint32]*Table{}, holding: map[uint32]*Table{}, relations: map[uint32]*relation{}}
	for _, t := range tables {
		d.tables[t.OID] = t
		for _, holder := range t.Partitions {
			d.holding[holder] = t
		}
	}
	return d
}

// InTransaction reports whether a transaction has begun and not ended.
func (d *Decoder) InTransaction() bool { return d.open }

// Decode takes the next message, of which it keeps nothing, and returns a piece if one is complete.
func (d *Decoder) Decode(data []byte) (_ Piece, complete bool, _ error) {
	err := d.take(data)
	if gap, ok := errors.AsType[*Gap](err); ok {
		d.piece.Gap = gap
	} else if err != nil {
		return Piece{}, false, fmt.Errorf("a replication message cannot be read: %w", err)
	}
	piece := d.piece
	if piece.End == 0 && piece.Gap == nil && piece.Truncated == nil && piece.Rows < pieceRows && piece.Bytes < pieceBytes {
		return Piece{}, false, nil
	}
	d.piece = Piece{XID: piece.XID, Time: piece.Time, Reach: piece.Reach}
	return piece, true, nil
}

func (d *Decoder) take(data []byte) error {
	if m, ok := cutRowMessage(data); ok {
		return d.change(m)
	}
	message, err := contain.Value(func() (pglogrepl.Message, error) { return pglogrepl.Parse(data) }) // it trusts the lengths in a message
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		d.piece, d.open = Piece{XID: m.Xid, Time: m.CommitTime, Reach: m.FinalLSN + 1}, true
	case *pglogrepl.OriginMessage:
		d.piece.Time = time.Time{}
	case *pglogrepl.CommitMessage:
		d.piece.End, d.open, d.described = m.TransactionEndLSN, false, 0
	case *pglogrepl.RelationMessage:
		d.relations[m.RelationID], d.described = &relation{message: m}, m.RelationID
	case *pglogrepl.TruncateMessage:
		d.described = 0
		for _, oid := range m.RelationIDs {
			if t := d.table(oid); t != nil {
				d.piece.Truncated = append(d.piece.Truncated, t)
			}
		}
	case *pglogrepl.LogicalDecodingMessage:
		if m.Transactional && m.Prefix == MarkPrefix {
			d.piece.Mark = string(m.Content)
		}
	}
	return nil
}

// table returns nil if a relation is not followed, or if its copy has the transaction.
func (d *Decoder) table(oid uint32) *Table {
	if t := d.tables[oid]; t != nil && d.piece.Reach > t.Copied {
		return t
	}
	return nil
}

func (d *Decoder) change(m rowMessage) (err error) {
	partition := d.described
	d.described = 0
	if partition != 0 && partition != m.relation {
		err = d.checkPartition(m.relation, partition)
	}
	t := d.table(m.relation)
	if err != nil || t == nil {
		return err
	}
	r := d.relations[m.relation]
	if r == nil {
		return errors.New("a row has come before its table's description")
	}
	if r.converter == nil {
		err = r.match(t, d.piece.Reach)
	}
	if err != nil {
		return err
	}
	c := Change{Table: t}
	hasOld := m.takeTag(pglogrepl.UpdateMessageTupleTypeKey) || m.takeTag(pglogrepl.UpdateMessageTupleTypeOld)
	if hasOld {
		if d.old, _, err = r.spread(d.old, &m, nil); err != nil {
			return err
		}
		if c.Old, err = r.converter.Key(d.old); err != nil {
			return unfitKey(t, err)
		}
	}
	hasNew := m.takeTag(pglogrepl.UpdateMessageTupleTypeNew)
	if hasNew {
		err = d.convert(&c, r, &m, hasOld)
	}
	if err != nil {
		return err
	} else if len(m.rest) > 0 || hasNew == (m.kind == pglogrepl.MessageTypeDelete) || !hasNew && !hasOld {
		return errMalformed
	}
	if m.kind == pglogrepl.MessageTypeUpdate && !hasOld {
		c.Old = c.Key
	}
	d.add(c)
	return nil
}

func (d *Decoder) add(c Change) {
	d.piece.Changes = append(d.piece.Changes, c)
	d.piece.Rows++
	if c.Old != "" && c.Key != "" && c.Old != c.Key {
		d.piece.Rows++
	}
	if c.Key != "" && (c.Row == nil || c.Kept != nil && c.Old != c.Key) {
		d.piece.Bytes += unsentBytes
	}
	d.piece.Bytes += changeBytes + len(c.Row) + len(c.Key) + len(c.Old)
}

// precedesDescription reports whether the transaction had committed when a table was described for its copy.
func (d *Decoder) precedesDescription(t *Table) bool {
	return d.piece.Reach <= t.Copied && int32(d.piece.XID-t.Described) < 0
}

// checkPartition goes before a partition's first change since it was described. The later ones do not name it, so that holds even if the copy has this one.
// But what was wrong with it before the table was described had ended by then, and PostgreSQL describes a partition again once it has changed.
func (d *Decoder) checkPartition(root, partition uint32) error {
	if owner := d.holding[partition]; owner != nil && owner.OID != root && !d.precedesDescription(owner) {
		return &Gap{owner.Name, "has been published through another table for a while"}
	}
	t := d.tables[root]
	if t == nil || d.precedesDescription(t) {
		return nil
	}
	if !slices.Contains(t.Partitions, partition) {
		return &Gap{t.Name, "has had another partition for a while"}
	}
	if slices.ContainsFunc(t.Newcomers, func(a Arrival) bool { return a.Partition == partition && a.mayBeMadeBy(&d.piece) }) {
		return &Gap{t.Name, "has got a partition that may have been written and truncated by the transaction which made it"}
	}
	return checkIdentity(t, d.relations[partition].message)
}

// checkIdentity fails if a change of the key would not be sent.
func checkIdentity(t *Table, m *pglogrepl.RelationMessage) error {
	for _, c := range m.Columns {
		if place, known := t.Schema.Column(c.Name); known && !t.Columns[place].Nullable && c.Flags&keyFlag == 0 {
			return &Gap{t.Name, "has had another replica identity for a while"}
		}
	}
	return nil
}

func unfitKey(t *Table, err error) error {
	return &Gap{t.Name, "has had a key that cannot be held (" + err.Error() + ")"}
}

func (d *Decoder) convert(c *Change, r *relation, m *rowMessage, hasOld bool) (err error) {
	var old [][]byte
	if hasOld {
		old = d.old
	}
	if d.new, c.Kept, err = r.spread(d.new, m, old); err != nil {
		return err
	}
	if cap(d.slab) < slabBytes/64 {
		d.slab = make([]byte, 0, slabBytes)
	}
	row, unfit := r.converter.AppendRow(d.slab, d.new)
	if unfit == nil {
		c.Row, c.Key, d.slab = slices.Clip(row), c.Table.KeyOf(row), row[len(row):]
		return nil
	}
	c.Kept = nil
	if c.Key, err = r.converter.Key(d.new); err != nil {
		return unfitKey(c.Table, err)
	}
	return nil
}

// match requires the message to have the table's first columns, each with its name and type. The others must have been added later, and are null.
func (r *relation) match(t *Table, reach LSN) error {
	for i, c := range r.message.Columns {
		if i >= len(t.Columns) || c.Name != t.Columns[i].Name || (Type{c.DataType, c.TypeModifier}) != t.Types[i] {
			return &Gap{t.Name, fmt.Sprintf("has had another column %q for a while", c.Name)}
		}
	}
	for _, c := range t.Columns[len(r.message.Columns):] {
		if reach > t.Added[c.Name] {
			return &Gap{t.Name, fmt.Sprintf("has been published without its column %q for a while", c.Name)}
		}
	}
	if err := checkIdentity(t, r.message); err != nil {
		return err
	}
	r.converter = t.NewConverter()
	return nil
}

// spread returns the next tuple's values by the table's columns. One that is unchanged comes from the old tuple, or else is listed as kept.
// Such a value is never null, so a null in the old tuple only means that it was not sent there either.
func (r *relation) spread(room [][]byte, m *rowMessage, old [][]byte) (values [][]byte, kept []int, _ error) {
	count := m.takeWidth()
	if count != len(r.message.Columns) {
		return nil, nil, errMalformed
	}
	width := len(r.converter.table.Columns)
	values = slices.Grow(room[:0], width)[:width]
	clear(values)
	for place := range count {
		value, unchanged, err := m.takeValue()
		switch {
		case err != nil:
			return nil, nil, err
		case !unchanged:
			values[place] = value
		case old != nil && old[place] != nil:
			values[place] = old[place]
		default:
			kept = append(kept, place)
		}
	}
	return values, kept, nil
}
