package layout

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// A measured export is cut where its own rows say so: a row's checksum decides whether a run begins with it. So its pieces
// show nothing of the rows that it leaves out, and sections of the table can be measured apart, before any offset is known.
const (
	// runBits gives runs of half a mebibyte of NDJSON, on average.
	runBits = 19
	// A run also ends once it has maxRunBytes, which never happens by chance. That keeps a piece within what clients take.
	maxRunBytes = 32 << runBits
	// A piece is the fewest runs that have leastPieceBytes.
	leastPieceBytes = 2 << 20

	// MaxSectionsBytes is about the most that the sections of a measurement take in the meta group.
	MaxSectionsBytes = 64 << 10
	// extentBytes is about what an extent takes there besides its keys.
	extentBytes = 96
)

func textBytes(t base.Totals) int64 { return t.In[base.NDJSON].Bytes }

// AddRow adds the next row, which has some totals, to runs. It asks for the row's key only if that begins a run.
func AddRow(runs []piece.Run, row base.Totals, key func() base.Key) []piece.Run {
	const mix = 0x9e3779b97f4a7c15 // the CRCs of similar rows are not independent
	cut := int64(row.In[base.NDJSON].Checksum*mix>>(64-runBits)) < textBytes(row)
	if len(runs) == 0 || cut || textBytes(runs[len(runs)-1].Totals) >= maxRunBytes {
		runs = append(runs, piece.Run{Start: key(), Cut: cut})
	}
	runs[len(runs)-1].Totals.Add(row)
	return runs
}

// Joiner joins consecutive runs into extents that tile a span.
type Joiner struct {
	span    base.Span
	extents []base.Extent
	least   int64 // bytes that complete an extent
	uncut   int64 // bytes since a run last began
	bounded bool
	size    int // of the extents, as a message
}

// JoinPieces returns a joiner of the pieces of a measured export's section.
func JoinPieces(section base.Span) *Joiner { return &Joiner{span: section, least: leastPieceBytes} }

// JoinSections returns a joiner of a measured export's sections. Each is as long as a piece, unless they would then take over [MaxSectionsBytes].
func JoinSections(keys base.Span) *Joiner {
	return &Joiner{span: keys, least: leastPieceBytes, bounded: true}
}

// Add takes the next runs, and ignores those outside the span.
func (j *Joiner) Add(runs []piece.Run) {
	for _, run := range runs {
		if j.span.Contains(run.Start) {
			j.add(run)
		}
	}
}

func (j *Joiner) add(run piece.Run) {
	begins := run.Cut || j.uncut >= maxRunBytes
	if begins {
		j.uncut = 0
	}
	j.uncut += textBytes(run.Totals)
	switch last := len(j.extents) - 1; {
	case last < 0:
		j.begin(base.Extent{Span: j.span, Totals: run.Totals})
	case begins && textBytes(j.extents[last].Totals) >= j.least:
		j.begin(base.Extent{Span: base.Span{Start: run.Start, End: j.span.End}, Totals: run.Totals})
	default:
		j.extents[last].Totals.Add(run.Totals)
	}
	if j.bounded && j.size > MaxSectionsBytes {
		j.halve()
	}
}

func (j *Joiner) begin(e base.Extent) {
	if len(j.extents) > 0 {
		j.extents[len(j.extents)-1].Span.End = e.Span.Start
	}
	j.extents, j.size = append(j.extents, e), j.size+extentBytes+2*len(e.Span.Start)
}

// halve joins the extents in pairs, and makes later ones as long.
func (j *Joiner) halve() {
	old := j.extents
	j.extents, j.size, j.least = nil, 0, 2*j.least
	for i, e := range old {
		e.Span.End = j.span.End
		if i%2 == 0 {
			j.begin(e)
		} else {
			j.extents[i/2].Totals.Add(e.Totals)
		}
	}
}

// Extents returns what the runs so far make. There are none if there was no run.
func (j *Joiner) Extents() []base.Extent { return j.extents }
