package meta

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// An export with an encoder is a row of parts, whose lengths are known only once they have been made. It is preparing until the last is listed.
// The active exports with the same rows and encoder share one list, which is in the store and not in the catalog, and is kept for as long as any of them is.

// MaxReportedParts keeps a report within [PageBytes], however long the keys are.
const MaxReportedParts = 32

// partsHashSince is the version from which a measured export has an [Export.PartsHash].
const partsHashSince base.Version = 7

// PartsID is everything that an export's parts depend on.
type PartsID struct {
	TS      base.Timestamp
	Table   base.TableID
	Recipe  base.RecipeID `msg:",omitempty"`
	Format  base.Format
	Encoder base.Encoder
}

//msgp:vartuple ExportPart

// ExportPart describes some consecutive rows of an export, and the bytes that its encoder makes of them.
type ExportPart struct {
	base.Extent
	First, Last base.Key // of its rows; empty if it has none
	Offset      int64    // the sum of the lengths of the parts before it
	Bytes       int64
	SHA256      [32]byte
}

// End returns the offset of the next part.
func (p *ExportPart) End() int64 { return p.Offset + p.Bytes }

// IsLast reports whether no part follows.
func (p *ExportPart) IsLast() bool { return p.Span.End == base.TableSpan(p.Span.Start.Table()).End }

// Parts are consecutive.
type Parts []ExportPart

// PartsReport adds to a list of parts. They follow from the rows alone, so any node may report them, and the first report stands.
type PartsReport struct {
	Of    PartsID
	From  int // the number of the first
	Parts Parts
}

// Completes reports whether the report has the last part. No other changes the catalog.
func (r *PartsReport) Completes() bool { return len(r.Parts) > 0 && r.Parts[len(r.Parts)-1].IsLast() }

// PartsQuery asks for at most so many parts, from a number on.
type PartsQuery struct {
	Of         PartsID
	From, Most int
}

// PartsID returns the name of the export's list of parts.
func (e *Export) PartsID() PartsID {
	return PartsID{TS: e.TS, Table: e.Table, Recipe: e.RecipeID(), Format: e.Format, Encoder: e.Encoder}
}

// FormatName returns the export's format as users name it.
func (e *Export) FormatName() string { return e.Encoder.FormatName(e.Format) }

// PartName returns the file name of a measured export's part. Names sort in key order.
// They differ between instants and slices, since tools that synchronise folders keep a file that has the same name and length.
// Two slices of regular rows often have the same checksum, so a slice's names have a hash of its recipe in place of that.
func (e *Export) PartName(number int) string {
	return fmt.Sprintf("part-%07d-%s-%08x.%s", number, e.TS, cmp.Or(e.PartsHash, uint32(e.Size.Checksum)), e.FormatName())
}

// PartNumber is the inverse of [Export.PartName]. It does not say that there are so many parts.
func (e *Export) PartNumber(name string) (_ int, ok bool) {
	var number uint32
	_, err := fmt.Sscanf(name, "part-%d-", &number)
	return int(number), err == nil && name == e.PartName(int(number))
}

// key returns where the report is stored that ends before some number.
func (id PartsID) key(end int) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %x %d %s", id.TS, id.Table, id.Recipe, id.Format, id.Encoder))
	return partsSpace + string(binary.BigEndian.AppendUint64(sum[:16], uint64(end)))
}

func (id PartsID) pastKeys() string { return id.key(-1) }

func (e *Export) awaitsParts(id PartsID) bool {
	return e.Preparing() && !e.Unmeasured() && e.PartsID() == id
}

// Parts returns those of the parts asked for that have been listed so far.
func (m *Machine) Parts(q PartsQuery) (found Parts) {
	m.store.Scan(q.Of.key(q.From+1), q.Of.pastKeys(), func(key, value []byte) bool {
		var report Parts
		if _, err := report.UnmarshalMsg(value); err != nil {
			panic(fmt.Sprintf("undecodable parts: %v", err))
		}
		first := int(binary.BigEndian.Uint64(key[len(key)-8:])) - len(report)
		found = append(found, report[max(0, q.From-first):]...)
		return len(found) < q.Most
	})
	return found[:min(len(found), q.Most)]
}

// addParts lists the parts of a report that are new, if they follow the last that is listed.
func (m *Machine) addParts(c *PartsReport) Result {
	if !slices.ContainsFunc(m.Catalog.Exports, func(e Export) bool { return e.awaitsParts(c.Of) }) {
		return Result{}
	}
	before := min(c.From, 1)
	known := m.Parts(PartsQuery{Of: c.Of, From: c.From - before, Most: before + len(c.Parts)})
	if len(known) < before {
		return failure(base.Conflict, "the parts before number %d are no longer listed", c.From)
	}
	fresh, count := c.Parts[len(known)-before:], c.From+len(c.Parts)
	if len(fresh) == 0 {
		return Result{}
	}
	if last := len(known) - 1; last >= 0 && (fresh[0].Offset != known[last].End() || fresh[0].Span.Start != known[last].Span.End) {
		return failure(base.Conflict, "part %d does not follow the one that is listed before it", count-len(fresh))
	}
	m.store.Set(c.Of.key(count), statemachine.Encode(nil, fresh))
	if c.Completes() {
		m.Catalog.Encoded(c.Of, count, fresh[len(fresh)-1].End())
		m.changed()
	}
	return Result{}
}

// Encoded makes the exports active that wait for a list of parts.
func (c *Catalog) Encoded(id PartsID, parts int, bytes int64) {
	for i := range c.Exports {
		if e := &c.Exports[i]; e.awaitsParts(id) {
			e.Parts, e.Size.Bytes = parts, bytes
		}
	}
}

// sharerOfParts returns an export that has not ended and has the same parts as e, or nil.
func (m *Machine) sharerOfParts(e *Export) *Export {
	id := e.PartsID()
	return find(m.Catalog.Exports, func(o Export) bool { return o.Ended == "" && o.PartsID() == id })
}

// shareParts gives a new export the names of its parts, and the parts that another has.
func (m *Machine) shareParts(e *Export) {
	if e.Encoder == "" {
		return
	}
	if other := m.sharerOfParts(e); other != nil {
		e.Parts, e.Size.Bytes, e.PartsHash = other.Parts, other.Size.Bytes, other.PartsHash
	} else if e.Recipe != nil && m.Format >= partsHashSince {
		// Partners are not shown the cluster's id, so they cannot test guesses at their grants' conditions.
		sum := sha256.Sum256([]byte("parts of " + m.Catalog.Cluster + string(e.Recipe.ID)))
		e.PartsHash = binary.BigEndian.Uint32(sum[:])
	}
}

// dropParts deletes the lists that only some exports, which have just ended, had.
func (m *Machine) dropParts(ended []Export) {
	for i := range ended {
		if e := &ended[i]; e.Encoder != "" && m.sharerOfParts(e) == nil {
			m.store.DeleteRange(e.PartsID().key(0), e.PartsID().pastKeys())
		}
	}
}

// partHolding returns the part of an active export that holds an offset below its size.
func (m *Machine) partHolding(e *Export, offset int64) *ExportPart {
	part := func(number int) *ExportPart { return &m.Parts(PartsQuery{Of: e.PartsID(), From: number, Most: 1})[0] }
	return part(sort.Search(e.Parts, func(i int) bool { return part(i).End() > offset }))
}
