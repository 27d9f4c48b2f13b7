package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//msgp:ignore View OpenTable

// View is a catalog with indexes. It is safe for concurrent use and never changes.
type View struct {
	Catalog

	// Edition is the version of the whole catalog that the view was made from. Only [Progress] has come since.
	Edition CatalogVersion

	storageNodes int

	nodes   map[base.NodeID]*Node
	tables  map[string]*OpenTable
	byID    map[base.TableID]*OpenTable
	keys    map[[32]byte]*Key
	exports map[ExportID]int // into Exports
}

// OpenTable is a table that is ready to parse and render rows.
type OpenTable struct {
	ID        base.TableID
	Schema    *schema.Table
	Succeeded base.Time // see [Table]
	ETag      ETag
	Source    string // that owns it, if any

	Withheld bool // see [Catalog.Withholds]
	// Predecessors are the tables that it has replaced, as long as they have ranges.
	Predecessors []Predecessor
	named        bool
	version      base.Version // the cluster's
	evolution    *Evolution
}

// ParseRow is [schema.Table.ParseRow] for a row that is to be stored. It keeps to the limits of every release that the cluster may go back to.
func (t *OpenTable) ParseRow(dst, object []byte) (schema.Row, error) {
	row, err := t.Schema.ParseRow(dst, object)
	if err == nil && t.version < largerRowsSince {
		err = t.Schema.CheckSizeAtVersion4(row[len(dst):])
	}
	return row, err
}

// NewView indexes a catalog, which the caller must not change afterwards.
func NewView(c Catalog) *View {
	v := &View{
		Catalog: c,
		Edition: c.Version,
		nodes:   index(c.Nodes, func(n *Node) base.NodeID { return n.ID }),
		keys:    bySecret(c.Keys),
		exports: make(map[ExportID]int, len(c.Exports)),
		tables:  map[string]*OpenTable{},
		byID:    map[base.TableID]*OpenTable{},
	}
	for i := range c.Exports {
		v.exports[c.Exports[i].ID] = i
	}
	v.storageNodes = len(StorageNode.Among(c.Nodes))
	open := func(t Table) *OpenTable {
		v.byID[t.ID] = &OpenTable{ID: t.ID, Schema: t.Schema(), version: c.ClusterVersion, evolution: t.Evolution, Succeeded: t.Succeeded, ETag: t.ETag()}
		return v.byID[t.ID]
	}
	for _, t := range c.Tables {
		named := open(t)
		named.Source = c.OwnerOf(t.Definition.Name)
		named.named, named.Withheld, v.tables[t.Definition.Name] = true, c.Withholds(t), named
	}
	for _, l := range c.Loads {
		open(l.Table)
	}
	for _, t := range c.Closing {
		open(t)
		if t.Until != 0 {
			successor := v.tables[t.Definition.Name]
			successor.Predecessors = append(successor.Predecessors, Predecessor{t.ID, t.Until})
		}
	}
	return v
}

func index[K comparable, V any](items []V, key func(*V) K) map[K]*V {
	m := make(map[K]*V, len(items))
	for i := range items {
		m[key(&items[i])] = &items[i]
	}
	return m
}

// Node returns a member, or nil.
func (v *View) Node(id base.NodeID) *Node { return v.nodes[id] }

// StorageNodes returns how many of the members are storage nodes.
func (v *View) StorageNodes() int { return v.storageNodes }

// Table returns the table with the given name, or nil.
func (v *View) Table(name string) *OpenTable { return v.tables[name] }

// Serves reports whether a table's rows may be read and written.
func (v *View) Serves(id base.TableID) bool { return v.byID[id] != nil && v.byID[id].named }

// TableByID returns a table that has ranges, or nil. An export may be of one that has been replaced.
func (v *View) TableByID(id base.TableID) *OpenTable { return v.byID[id] }

// Key returns the API key whose secret has the given SHA-256, or nil.
func (v *View) Key(hash [32]byte) *Key { return v.keys[hash] }

// KeyByID returns a key even if it has expired, or nil.
func (v *View) KeyByID(id KeyID) *Key {
	if i, found := slices.BinarySearchFunc(v.Keys, id, func(k Key, id KeyID) int { return cmp.Compare(k.ID, id) }); found {
		return &v.Keys[i]
	}
	return nil
}

// Export returns an export that is active or ended lately, or nil.
func (v *View) Export(id ExportID) *Export {
	if i, ok := v.exports[id]; ok {
		return &v.Exports[i]
	}
	return nil
}

// Pinned returns a table's part of the pin at ts, or nil.
func (c *Catalog) Pinned(ts base.Timestamp, table base.TableID) *PinnedTable {
	for i := range c.Pins {
		if c.Pins[i].TS == ts {
			return find(c.Pins[i].Tables, func(t PinnedTable) bool { return t.Table == table })
		}
	}
	return nil
}

// IsReady reports whether a table is pinned at ts, and its totals are known.
func (c *Catalog) IsReady(ts base.Timestamp, table base.TableID) bool {
	return c.Pinned(ts, table) != nil && slices.ContainsFunc(c.Pins, func(p Pin) bool { return p.TS == ts && p.Ready })
}

// Deleted reports whether a table is known to have been deleted or replaced, and not just newer than the catalog.
func (c *Catalog) Deleted(table base.TableID) bool {
	return table <= c.LastTable && !slices.ContainsFunc(c.Tables, hasID(table)) &&
		!slices.ContainsFunc(c.Loads, func(l HiddenTable) bool { return l.Table.ID == table })
}

// Purged reports whether a table is deleted, and there is no more use for its ranges.
func (c *Catalog) Purged(table base.TableID) bool {
	return c.Deleted(table) && !slices.ContainsFunc(c.Closing, hasID(table))
}

// Released reports whether a range no longer needs the pin at ts.
//
// A pin begins while its timestamp is the ceiling. So a catalog with a higher ceiling
// has seen the pin begin, and if that catalog does not have the pin, the pin has ended.
func (c *Catalog) Released(ts base.Timestamp, span base.Span) bool {
	pinned := c.Pinned(ts, span.Start.Table())
	return ts < c.Ceiling && (pinned == nil || span.End <= pinned.From)
}
