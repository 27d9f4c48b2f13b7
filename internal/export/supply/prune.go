package supply

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// A piece's newest rendering outlives its exports, so that the next instant can build on it.
const (
	// spareFor is how long it may lie unused while the table has other exports.
	spareFor = 20 * time.Second
	// lingerFor is how long it may lie unused while the table has no export. It bridges the gaps between exports that end quickly.
	lingerFor = 3 * time.Second
)

// borrowFor is how long a borrowed piece may lie unused.
const borrowFor = 10 * time.Second

// demand is what the active exports have yet to read, by table. Each list is in order of time.
type demand map[base.TableID][]unread

// unread is the rest of an export's file.
type unread struct {
	ts      base.Timestamp
	format  base.Format
	from    base.Key
	recipe  base.RecipeID
	encoder base.Encoder
}

// takesForm reports whether the export has the format and the encoder of a piece. A sorted batch has neither, and a Parquet part no format.
func (f unread) takesForm(id piece.ID) bool {
	return id.SortedBy != "" || f.encoder == id.Encoder && (f.format == id.Format || id.Encoder.IsParquet())
}

// serves reports whether a piece or a sorted batch can be of use to an export with a recipe, or with none.
func serves(id piece.ID, recipe base.RecipeID) bool {
	if id.SortedBy != "" {
		return recipe != ""
	}
	return id.Recipe == recipe
}

func demandIn(v *meta.View) demand {
	d := demand{}
	for e := range v.Served {
		if pinned := v.Pinned(e.TS, e.Table); pinned != nil {
			d[e.Table] = append(d[e.Table], unread{e.TS, e.Format, pinned.From, e.RecipeID(), e.Encoder})
		}
	}
	for _, files := range d {
		slices.SortFunc(files, func(a, b unread) int { return cmp.Compare(a.ts, b.ts) })
	}
	return d
}

// needs reports whether an export has yet to read a piece, at an instant from one up to another.
func (d demand) needs(id piece.ID, from, until base.Timestamp) bool {
	files := d[id.Span.Start.Table()]
	for i := sort.Search(len(files), func(i int) bool { return files[i].ts >= from }); i < len(files) && files[i].ts < until; i++ {
		if f := files[i]; serves(id, f.recipe) && f.takesForm(id) && id.Span.Start >= f.from {
			return true
		}
	}
	return false
}

// Prune drops the renderings that no active export in v can read, or is likely to build on.
// Those of a named snapshot stay for as long as it does and there is room, since its partners may come hours apart.
func (s *Supplier) Prune(v *meta.View, now time.Time) {
	d, named := demandIn(v), map[base.Timestamp]bool{}
	for i := range v.Snapshots {
		named[v.Snapshots[i].TS] = true
	}
	recipes := map[base.RecipeID]bool{}
	for e := range v.Served {
		recipes[e.RecipeID()] = true
	}
	for id := range s.recipes.Range {
		if !recipes[id.(base.RecipeID)] {
			s.recipes.Delete(id)
		}
	}
	s.noteConditions(v)
	s.layouts.Retain(v)
	s.pruneStanding(v)
	if len(d) == 0 {
		s.standing.CloseIdle()
		s.batchings.Purge()
	}
	s.cache.Retain(func(is cache.Info) bool {
		if is.Piece.Recipe != "" || is.Piece.SortedBy != "" { // no other instant builds on it
			return named[is.TS] || now.Sub(is.Used) < lingerFor || d.needs(is.Piece, is.TS, is.TS+1)
		}
		unused := now.Sub(is.Used)
		spare := unused < lingerFor || unused < spareFor && len(d[is.Piece.Span.Start.Table()]) > 0
		return named[is.TS] || is.Until == cache.Forever && spare || d.needs(is.Piece, is.TS, is.Until)
	})
	s.borrowed.Retain(func(is cache.Info) bool { return now.Sub(is.Used) < borrowFor && d.needs(is.Piece, is.TS, is.TS+1) })
}
