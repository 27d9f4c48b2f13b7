package input

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// MaxRows is the most rows that a page, or a read of several keys, may ask for.
	MaxRows     = 10_000
	defaultRows = 100
)

// Scan is a request for one page of the rows whose keys have a prefix.
type Scan struct {
	ranges.Query
	table  string
	prefix base.Key
}

// prefixColumns returns the key columns that a scan gives, either as parameters or in the JSON object _prefix.
func prefixColumns(t *schema.Table, query url.Values) (url.Values, error) {
	columns := maps.Clone(query)
	maps.DeleteFunc(columns, func(name string, _ []string) bool { return slices.Contains(schema.ScanOptions, name) })
	object := strings.TrimSpace(query.Get("_prefix"))
	if strings.HasPrefix(object, "{") && len(columns) == 0 {
		return t.PrefixQuery([]byte(object))
	}
	for _, name := range schema.ScanOptions {
		if query.Has(name) && t.InKey(name) {
			return nil, base.Errorf(base.BadRequest, "%s is both an option and a key column: give the key's columns as a JSON object in _prefix, which may be {}", name)
		}
	}
	if query.Has("_prefix") {
		return nil, base.Errorf(base.BadRequest, "_prefix must be a JSON object, and no key column may be given beside it")
	}
	return columns, nil
}

// ParseScan reads the first columns of a key, with _limit, _order and _after.
func ParseScan(t *meta.OpenTable, query url.Values) (s Scan, err error) {
	columns, err := prefixColumns(t.Schema, query)
	if err != nil {
		return s, err
	}
	prefix, err := t.Schema.ParsePrefixQuery(columns)
	if err != nil {
		return s, err
	}
	s.Span, s.Rows = base.PrefixSpan(t.ID, prefix), defaultRows
	s.table, s.prefix = t.Schema.Definition().Name, s.Span.Start
	if query.Has("_limit") {
		limit, _ := parseCount(query.Get("_limit"))
		if limit < 1 || limit > MaxRows {
			return s, base.Errorf(base.BadRequest, "_limit must be a whole number from 1 to %d, not %.100q", MaxRows, query.Get("_limit"))
		}
		s.Rows = int(limit)
	}
	order := query.Get("_order")
	s.Descending = order == "desc"
	if query.Has("_order") && order != "asc" && order != "desc" {
		return s, base.Errorf(base.BadRequest, "_order must be asc or desc, not %.100q", order)
	}
	if cursor := query.Get("_after"); cursor != "" {
		err = s.resume(cursor)
	}
	return s, err
}

// A cursor is the key at which a page ended, less the prefix, and a checksum that ties it to its scan. It grants nothing, so it is not signed.

// Cursor returns the _after that asks for the rest of the scan.
func (s *Scan) Cursor(rest base.Span) string {
	bound := []byte((*s.boundOf(&rest))[len(s.prefix):])
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(bound, s.checksum(bound)))
}

func (s *Scan) resume(cursor string) error {
	b, err := base64.RawURLEncoding.DecodeString(cursor)
	n := len(b) - crc32.Size
	if err != nil || n < 0 || binary.BigEndian.Uint32(b[n:]) != s.checksum(b[:n]) {
		return base.Errorf(base.BadRequest, `_after must be the "next" of a page with the same table, key columns and _order, not %.100q`, cursor)
	}
	*s.boundOf(&s.Span) = s.prefix + base.Key(b[:n])
	return nil
}

// boundOf returns the end of a span at which the scan enters it.
func (s *Scan) boundOf(span *base.Span) *base.Key {
	if s.Descending {
		return &span.End
	}
	return &span.Start
}

func (s *Scan) checksum(bound []byte) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %x %t %s", s.table, s.prefix.PrimaryKey(), s.Descending, bound))
}
