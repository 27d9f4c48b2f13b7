package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Publication describes what is to be followed.
type Publication struct {
	Name   string
	Tables []*Table // by name
	// Probe is as of the description, and Relations is what to give the next one.
	Probe     Probe
	Relations []uint32

	published map[string]bool // each table's [Shape.Published], even if it cannot be followed
}

// Publishes reports whether it has a table in the same way as when that had some shape.
func (p *Publication) Publishes(s Shape) bool { return p.published[s.Published] }

// Table returns the table that has a name in the cluster, or nil.
func (p *Publication) Table(name string) *Table {
	if i := slices.IndexFunc(p.Tables, func(t *Table) bool { return t.Definition.Name == name }); i >= 0 {
		return p.Tables[i]
	}
	return nil
}

// ReadsAs reports whether two descriptions have the same tables, columns, labels and partitions, so that a decoder of one serves for the other.
func (p *Publication) ReadsAs(other *Publication) bool {
	return slices.EqualFunc(p.Tables, other.Tables, func(a, b *Table) bool {
		return a.OID == b.OID && a.relation == b.relation && a.filter == b.filter && slices.Equal(a.types, b.types) && slices.Equal(slices.Sorted(maps.Keys(a.holders)), slices.Sorted(maps.Keys(b.holders))) &&
			reflect.DeepEqual(a.Definition, b.Definition) &&
			slices.EqualFunc(a.Shape.Columns, b.Shape.Columns, func(x, y ColumnShape) bool { return x.Number == y.Number && maps.Equal(x.Labels, y.Labels) })
	})
}

// SameShapes reports whether no table has been altered, truncated or published anew between two descriptions.
func (p *Publication) SameShapes(other *Publication) bool {
	return slices.EqualFunc(p.Tables, other.Tables, func(a, b *Table) bool { return a.Shape.Equal(b.Shape) })
}

// relationRow and the types below are the catalog's rows, as tablesQuery gives them.
type relationRow struct {
	OID                     uint32
	Schema, Name            string
	Partitioned             bool
	Published               []string
	Listed                  bool // the publication has a list of its columns
	Filter                  string
	Entries                 string // the rows of the catalog by which it is published
	Named                   bool   // by the publication, and not only through its schema or a parent
	YieldsToParent          bool
	Toast                   uint32
	SeesPartitions          bool // the role may read tableoid
	LastColumn              int
	Secured, SendsGenerated bool
	Columns                 []columnRow
	Primary                 []string
	PrimaryGuard            uint32
	Deferrable              bool
	// Holders has the table itself, and then the partitions that hold its rows.
	Holders []holderRow
}

type columnRow struct {
	Name                       string
	Number                     int
	Type                       uint32
	Modifier                   int32
	Writer                     uint32
	Generated, Readable, Plain bool // Plain says that its collation orders by bytes
}

type holderRow struct {
	OID           uint32
	Schema, Name  string
	Logged        bool
	Storage       string // changes with its file, and when it is attached
	Identity      string
	IdentityKey   []string
	IdentityGuard uint32
	Maker         uint32   // the transaction that made it
	Born          bool     // it has its first file, and it and its parents were made as partitions and never detached
	Defaulted     []string // columns that were added with a default, which older rows have without having been written
}

type typeRow struct {
	OID, Base, Element uint32
	Name               string
	Steady             bool // its text depends only on the value, the settings that are fixed, and its elements' text or its labels
	Modifier           int32
	Labels             map[uint32]Label
}

// ATTACH and DETACH write the row of each of a table's own columns, and nothing writes that of "ctid". So a table was made as a partition,
// and has been one ever since, if an inherited column's row is still from the very command that wrote the other.
const tablesQuery = `WITH keys AS NOT MATERIALIZED (
	SELECT indrelid, indisprimary, indisreplident, indimmediate, ARRAY(SELECT attname FROM unnest(indkey::int2[]) WITH ORDINALITY k(attnum, place)
		JOIN pg_attribute a USING (attnum) WHERE attrelid = indrelid AND place <= indnkeyatts ORDER BY place) AS names,
		coalesce((SELECT min(oid) FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')), indexrelid)::int8 AS guard
	FROM pg_index WHERE indisvalid)
SELECT json_build_object('OID', c.oid::int8, 'Schema', n.nspname, 'Name', c.relname, 'Partitioned', c.relkind = 'p', 'Published', t.attnames, 'Filter', t.rowfilter,
	'Listed', listed, 'YieldsToParent', c.relispartition AND p.pubviaroot AND NOT p.puballtables,
	'Entries', concat_ws(' ', p.oid, p.xmin, ARRAY(SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (line) ORDER BY 1),
		ARRAY(SELECT concat(s.oid, ':', d.xmin) FROM pg_depend d LEFT JOIN pg_publication_namespace s ON s.pnpubid = p.oid AND s.pnnspid = d.refobjid
			WHERE d.classid = 'pg_class'::regclass AND d.objid = ANY (line) AND d.refclassid = 'pg_namespace'::regclass ORDER BY 1),
		ARRAY(SELECT a.xmin::text FROM pg_publication_rel r JOIN pg_depend d ON d.classid = 'pg_publication_rel'::regclass AND d.objid = r.oid AND d.refclassid = 'pg_class'::regclass
			JOIN pg_attribute a ON a.attrelid = d.refobjid AND a.attnum = d.refobjsubid WHERE r.prpubid = p.oid AND r.prrelid = c.oid AND a.attname <> ALL (t.attnames) ORDER BY a.attnum),
		ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid = ANY (line) AND c.relispartition ORDER BY inhrelid)),
	'Named', EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid), 'Toast', c.reltoastrelid::int8,
	'SeesPartitions', has_column_privilege(c.oid, 'tableoid', 'SELECT'), 'LastColumn', CASE WHEN listed THEN 0 ELSE c.relnatts END, 'Secured', row_security_active(c.oid), 'SendsGenerated', current_setting('server_version_num')::int >= 180000,
	'Columns', (SELECT json_agg(json_build_object('Name', attname, 'Number', attnum, 'Writer', xmin::text::int8, 'Type', atttypid::int8, 'Modifier', atttypmod, 'Generated', attgenerated <> '',
			'Readable', has_column_privilege(c.oid, attnum, 'SELECT') AND has_schema_privilege(n.oid, 'USAGE'),
			'Plain', EXISTS (SELECT FROM pg_collation l, pg_database d WHERE l.oid = attcollation AND d.datname = current_database()
				AND (l.collname IN ('C', 'POSIX') OR l.collname = 'default' AND d.datlocprovider = 'c' AND d.datcollate IN ('C', 'POSIX')))) ORDER BY attnum)
		FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
	'Primary', (SELECT names FROM keys WHERE indrelid = c.oid AND indisprimary),
	'PrimaryGuard', (SELECT guard FROM keys WHERE indrelid = c.oid AND indisprimary),
	'Deferrable', (SELECT NOT indimmediate FROM keys WHERE indrelid = c.oid AND indisprimary),
	'Holders', (SELECT json_agg(json_build_object('OID', h.oid::int8, 'Schema', (SELECT nspname FROM pg_namespace WHERE oid = h.relnamespace), 'Name', h.relname,
			'Logged', h.relpersistence = 'p' AND h.relkind <> 'f', 'Identity', h.relreplident,
			'Storage', concat_ws(' ', h.reltablespace, h.relfilenode, ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid IN (SELECT pg_partition_ancestors(h.oid)) ORDER BY inhrelid)),
			'IdentityKey', (SELECT names FROM keys WHERE indrelid = h.oid AND (h.relreplident = 'd' AND indisprimary OR h.relreplident = 'i' AND indisreplident)),
			'IdentityGuard', (SELECT guard FROM keys WHERE indrelid = h.oid AND indisreplident),
			'Maker', (SELECT xmin::text::int8 FROM pg_attribute WHERE attrelid = h.oid AND attname = 'ctid'),
			'Born', h.relfilenode = h.oid AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid IN (SELECT pg_partition_ancestors(h.oid)) AND NOT EXISTS (
				SELECT FROM pg_attribute own JOIN pg_attribute made USING (attrelid) WHERE attrelid = inhrelid AND made.attname = 'ctid'
					AND own.attnum > 0 AND own.attinhcount > 0 AND own.xmin = made.xmin AND own.cmin = made.cmin AND own.xmax = '0' AND made.xmax = '0')),
			'Defaulted', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = h.oid AND atthasmissing)) ORDER BY h.oid <> c.oid, h.oid)
		FROM pg_class h WHERE h.oid = ANY (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid) WHERE isleaf))))
FROM pg_publication p JOIN pg_publication_tables t USING (pubname) JOIN pg_namespace n ON n.nspname = t.schemaname
	JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename,
	LATERAL (SELECT c.oid || ARRAY(SELECT pg_partition_ancestors(c.oid)::oid) AS line) l,
	LATERAL (SELECT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (line) AND prattrs IS NOT NULL) AS listed) list
WHERE pubname = $1 ORDER BY c.relname COLLATE "C", n.nspname`

// A type's function says whether it prints a value always alike. Those of money, aclitem, composite and reg types say that they do not.
const typesQuery = `SELECT json_build_object('OID', oid::int8, 'Name', typname,
	'Steady', typtype = 'd' OR (SELECT provolatile = 'i' OR oid < 16384 AND proname IN ('date_out', 'timestamp_out', 'timestamptz_out', 'interval_out',
		'array_out', 'range_out', 'multirange_out', 'enum_out') FROM pg_proc WHERE oid = typoutput),
	'Base', typbasetype::int8, 'Modifier', typtypmod,
	'Element', CASE WHEN typcategory = 'A' OR typoutput = 'array_out'::regproc THEN typelem::int8 WHEN typtype IN ('r', 'm') THEN (SELECT rngsubtype::int8 FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) END,
	'Labels', (SELECT json_object_agg(e.oid, json_build_object('Text', enumlabel, 'Writer', e.xmin::text::int8)) FROM pg_enum e WHERE enumtypid = t.oid)) FROM pg_type t`

// Describe reads a publication's tables as they are between two changes of the catalog. Its error names every table that cannot be followed,
// and then comes with a description that serves only for [Publication.Publishes].
func (c *Conn) Describe(ctx context.Context, name string) (*Publication, error) {
	for relations := []uint32{}; ; {
		before, err := c.Probe(ctx, relations)
		if err != nil {
			return nil, err
		}
		p, failure := c.describe(ctx, name)
		after, err := c.Probe(ctx, relations)
		switch {
		case err != nil:
			return nil, err
		case before.Fingerprint != after.Fingerprint:
		case p != nil && !slices.Equal(relations, p.Relations): // the fingerprint has not covered its columns
			relations = p.Relations
		case failure != nil:
			return p, failure
		default:
			p.Probe = after
			return p, nil
		}
	}
}

// describe returns the relations even if some cannot be followed.
func (c *Conn) describe(ctx context.Context, name string) (*Publication, error) {
	var omitted []string
	var utf8 bool
	const query = `SELECT ARRAY(SELECT name FROM (VALUES ('insert', pubinsert), ('update', pubupdate), ('delete', pubdelete), ('truncate', pubtruncate)) o(name, sent) WHERE NOT sent),
		getdatabaseencoding() IN ('UTF8', 'SQL_ASCII') FROM pg_publication WHERE pubname = $1`
	err := c.conn.QueryRow(ctx, query, name).Scan(&omitted, &utf8)
	switch quoted := quoteName(name); {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, Unfit("this database has no publication %s: make it with CREATE PUBLICATION %[1]s FOR TABLE ...", quoted) //nolint:revive // SQL
	case err != nil:
		return nil, err
	case len(omitted) > 0:
		return nil, Unfit("publication %s omits %s, so its tables' copies would be wrong: run ALTER PUBLICATION %[1]s SET (publish = 'insert, update, delete, truncate')",
			quoted, strings.Join(omitted, " and "))
	}
	relations, err := collect[relationRow](ctx, c, tablesQuery, name)
	if err != nil {
		return nil, err
	}
	types, err := collect[typeRow](ctx, c, typesQuery)
	if err != nil {
		return nil, err
	}
	return newPublication(name, relations, types, utf8)
}

func collect[Row any](ctx context.Context, c *Conn, query string, args ...any) ([]Row, error) {
	rows, _ := c.conn.Query(ctx, query, args...) // the rows have the error
	return pgx.CollectRows(rows, pgx.RowTo[Row])
}

func newPublication(name string, relations []relationRow, types []typeRow, utf8 bool) (*Publication, error) {
	if len(relations) == 0 {
		return nil, Unfit("publication %s has no tables: add some with ALTER PUBLICATION %[1]s ADD TABLE", quoteName(name))
	}
	typeByOID := make(map[uint32]typeRow, len(types))
	for _, t := range types {
		typeByOID[t.OID] = t
	}
	p := &Publication{Name: name, published: map[string]bool{}}
	var faults []error
	for i, r := range relations {
		t, err := newTable(r, typeByOID, utf8)
		if i > 0 && relations[i-1].Name == r.Name {
			err = fmt.Errorf("has the name of a table in schema %s: rename one, or leave it out of the publication", quoteName(relations[i-1].Schema))
		}
		if err != nil {
			faults = append(faults, fmt.Errorf("table %s %w", quoteName(r.Schema, r.Name), err))
		}
		p.Tables, p.published[r.published()] = append(p.Tables, t), true
		for _, h := range r.Holders {
			p.Relations = append(p.Relations, h.OID)
		}
	}
	if len(faults) > 0 {
		return p, UnfitError{errors.Join(faults...)}
	}
	return p, nil
}

func quoteName(parts ...string) string { return pgx.Identifier(parts).Sanitize() }
