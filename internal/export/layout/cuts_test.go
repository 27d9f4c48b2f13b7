package layout

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// measure cuts rows of one length into runs, as the homes of sections of so many rows would.
func measure(rows, rowsPerSection int, rowBytes int64, checksum func() uint64) (runs []piece.Run, all base.Extent) {
	all.Span = base.TableSpan(1)
	var section []piece.Run
	for i := range rows {
		row := base.Totals{Rows: 1, In: [2]base.Size{{Bytes: rowBytes, Checksum: checksum()}}}
		section = AddRow(section, row, func() base.Key { return base.RowKey(1, binary.BigEndian.AppendUint32(nil, uint32(i))) })
		all.Totals.Add(row)
		if (i+1)%rowsPerSection == 0 || i == rows-1 {
			runs, section = append(runs, section...), nil
		}
	}
	return runs, all
}

func joined(j *Joiner, runs []piece.Run) []base.Extent {
	j.Add(runs)
	return j.Extents()
}

func TestAHugeSliceHasFewSectionsWhicheverWayTheTableIsCut(t *testing.T) {
	var first []base.Extent
	for _, rowsPerSection := range []int{7, 100_000} {
		random := rand.New(rand.NewPCG(1, 2))
		runs, all := measure(400_000, rowsPerSection, 50_000, func() uint64 { return uint64(random.Uint32()) })
		sections := joined(JoinSections(all.Span), runs)
		must.Get(newTiling(all, sections))
		if size := len(must.Get(meta.Sections(sections).MarshalMsg(nil))); size > MaxSectionsBytes || len(sections) < 200 {
			t.Errorf("%d sections take %d bytes", len(sections), size)
		}
		if first == nil {
			first = sections
		}
		must.Equal(t, "the sections are the same", slices.Equal(sections, first), true)
		for _, section := range sections[:20] {
			pieces := joined(JoinPieces(section.Span), runs)
			must.Get(newTiling(section, pieces))
			for _, p := range pieces[:len(pieces)-1] {
				if bytes := textBytes(p.Totals); bytes < leastPieceBytes || bytes > piece.MaxBytes {
					t.Errorf("a piece has %d bytes", bytes)
				}
			}
		}
	}
}

func TestRowsThatNeverAskForACutAreStillCut(t *testing.T) {
	for _, rowsPerSection := range []int{3000, 1 << 20} {
		runs, all := measure(200_000, rowsPerSection, 1000, func() uint64 { return 1 })
		pieces := joined(JoinPieces(all.Span), runs)
		must.Get(newTiling(all, pieces))
		for _, p := range pieces {
			if bytes := textBytes(p.Totals); bytes > 2*maxRunBytes+leastPieceBytes {
				t.Errorf("a piece has %d bytes", bytes)
			}
		}
	}
}
