package control

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// With hundreds of partners the catalog is nearly all exports and keys, and changes hundreds of times a second.
// So a node that has one of the leader's recent editions is sent only the exports and keys that differ from those.

// keptEditions are a few seconds' worth at the busiest.
const keptEditions = 512

// editions makes the copies of the catalog that briefings share, and that nobody may change.
type editions struct {
	catalog *meta.Catalog
	rest    *meta.Catalog // the same, without exports and keys
	parts   func() []catalogPart
	recent  []edition // the last is the catalog's
	exports records[meta.Export, *meta.Export]
	keys    records[meta.Key, *meta.Key]
}

// edition lists the records of one copy.
type edition struct {
	id            EditionID
	exports, keys []serial
}

// serial numbers one state of a record. Later states have greater ones.
type serial uint64

func (e *editions) latest() edition { return e.recent[len(e.recent)-1] }

// publish makes a new edition.
func (e *editions) publish(c *meta.Catalog) {
	rest := *c
	rest.Exports, rest.Keys = nil, nil
	e.rest = new(meta.Catalog)
	_, _ = e.rest.UnmarshalMsg(statemachine.Encode(nil, &rest)) // it has just been encoded
	whole, made := *e.rest, edition{id: EditionID(rand.Uint64() | 1)}
	whole.Exports, made.exports = e.exports.copyOf(c.Exports)
	whole.Keys, made.keys = e.keys.copyOf(c.Keys)
	e.catalog, e.recent = &whole, base.KeepLast(e.recent, keptEditions, made)
	e.parts = sync.OnceValue(func() []catalogPart { return cutIntoParts(statemachine.Encode(nil, &whole)) })
}

// brief gives a node the latest edition in the shortest way.
func (e *editions) brief(hb *Heartbeat, b *Briefing) {
	b.Edition = e.latest().id
	if i := slices.IndexFunc(e.recent, func(had edition) bool { return had.id == hb.Edition }); i >= 0 {
		edits := &Edits{Rest: e.rest}
		edits.KeptExports, edits.Exports = editsOf(e.recent[i].exports, e.latest().exports, e.catalog.Exports)
		edits.KeptKeys, edits.Keys = editsOf(e.recent[i].keys, e.latest().keys, e.catalog.Keys)
		if edits.Msgsize() <= meta.PageBytes {
			b.Edits = edits
			return
		}
	}
	if e.parts() == nil {
		b.Catalog = e.catalog
	} else {
		b.Outline = outline(e.parts(), hb.Parts)
	}
}

// records copies one of the catalog's lists, and decodes only the records that have changed since it last did.
type records[T any, P interface {
	*T
	msgp.Marshaler
	msgp.Unmarshaler
}] struct {
	byText map[string]*record[T]
	last   serial
	pass   int
}

type record[T any] struct {
	value  T
	serial serial
	pass   int // in which it was last seen
}

func (r *records[T, P]) copyOf(list []T) (copied []T, serials []serial) {
	r.pass++
	if r.byText == nil {
		r.byText = map[string]*record[T]{}
	}
	copied, serials = slices.Grow(copied, len(list)), slices.Grow(serials, len(list))
	var text []byte
	for i := range list {
		text = statemachine.Encode(text[:0], P(&list[i]))
		known := r.byText[string(text)]
		if known == nil {
			r.last++
			known = &record[T]{serial: r.last}
			_, _ = P(&known.value).UnmarshalMsg(slices.Clone(text)) // it has just been encoded
			r.byText[string(text)] = known
		}
		known.pass, copied, serials = r.pass, append(copied, known.value), append(serials, known.serial)
	}
	if len(r.byText) > len(list) {
		maps.DeleteFunc(r.byText, func(_ string, known *record[T]) bool { return known.pass != r.pass })
	}
	return copied, serials
}

// editsOf describes a list by an earlier one.
func editsOf[T any](earlier, now []serial, list []T) (kept []Kept, fresh []T) {
	var newest serial
	if len(earlier) > 0 {
		newest = slices.Max(earlier)
	}
	next := 0
	for to, number := range now {
		skipped := -1
		if number <= newest {
			skipped = slices.Index(earlier[next:], number)
		}
		switch last := len(kept) - 1; {
		case skipped < 0:
			fresh = append(fresh, list[to])
		case skipped == 0 && last >= 0 && kept[last].To+kept[last].Count == to:
			kept[last].Count++
		default:
			kept = append(kept, Kept{From: next + skipped, To: to, Count: 1})
		}
		next += skipped + 1
	}
	return kept, fresh
}

// edited is the inverse of [editsOf].
func edited[T any](earlier []T, kept []Kept, fresh []T) (list []T) {
	list = slices.Grow(list, len(earlier)+len(fresh))
	for _, run := range kept {
		before := run.To - len(list)
		list, fresh = append(append(list, fresh[:before]...), earlier[run.From:][:run.Count]...), fresh[before:]
	}
	return append(list, fresh...)
}

// on returns the catalog that the edits make of an earlier one.
func (e *Edits) on(earlier *meta.Catalog) *meta.Catalog {
	c := *e.Rest
	c.Exports, c.Keys = edited(earlier.Exports, e.KeptExports, e.Exports), edited(earlier.Keys, e.KeptKeys, e.Keys)
	return &c
}
